package io.stretchlog.replication;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Condenses the latency of this node's WAL writes into a level: 0 up to 11 ms, then one more for
 * each factor of √2. So level 4 is 32 ms, and level 12 is 512 ms. The latency includes the wait for
 * the event loop, so it also shows a node that lacks CPU time.
 */
final class WriteLatencyMeter {
  private static final double BASE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final int MEDIAN_SAMPLE_COUNT = 20;
  private static final int SUSTAINED_SAMPLE_COUNT = 10;
  private static final int PEAK_SAMPLE_COUNT = 100;

  // Both are ordered from newest to oldest.
  private final int[] sampleLevels = new int[MEDIAN_SAMPLE_COUNT];
  private final int[] medianLevels = new int[PEAK_SAMPLE_COUNT];

  private long lastWriteCount;
  private long lastTotalWriteNanos;
  private long meanWriteNanos;

  /**
   * Takes the WAL's counters every 100 ms.
   *
   * @param runningWriteNanos the age of the running write, or 0 if none runs
   */
  void addSample(long writeCount, long totalWriteNanos, long runningWriteNanos) {
    if (writeCount > lastWriteCount) {
      meanWriteNanos = (totalWriteNanos - lastTotalWriteNanos) / (writeCount - lastWriteCount);
    } else if (runningWriteNanos == 0) {
      meanWriteNanos = 0;
    }
    lastWriteCount = writeCount;
    lastTotalWriteNanos = totalWriteNanos;
    prepend(sampleLevels, computeLevel(Math.max(meanWriteNanos, runningWriteNanos)));
    int[] sortedLevels = sampleLevels.clone();
    Arrays.sort(sortedLevels);
    prepend(medianLevels, sortedLevels[MEDIAN_SAMPLE_COUNT / 2]);
  }

  /** Returns the highest 2-second median of the last 10 s. */
  int getPeakLevel() {
    return Arrays.stream(medianLevels).reduce(0, Math::max);
  }

  /** Returns the lowest 2-second median of the last second, or the present level if it is lower. */
  int getSustainedLevel() {
    return Arrays.stream(medianLevels, 0, SUSTAINED_SAMPLE_COUNT)
        .reduce(sampleLevels[0], Math::min);
  }

  private static int computeLevel(long latencyNanos) {
    double ratio = latencyNanos / BASE_NANOS;
    return Math.max(0, Math.getExponent(ratio * ratio));
  }

  private static void prepend(int[] levels, int level) {
    System.arraycopy(levels, 0, levels, 1, levels.length - 1);
    levels[0] = level;
  }
}
