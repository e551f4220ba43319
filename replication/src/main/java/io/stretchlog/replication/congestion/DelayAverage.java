package io.stretchlog.replication.congestion;

import java.util.concurrent.TimeUnit;

/**
 * The moving average of a delay, and the minimum of that average in the last one to two minutes.
 */
final class DelayAverage {
  private static final int SMOOTHING_SAMPLE_COUNT = 32;

  private final WindowedMinimum minimum = new WindowedMinimum(TimeUnit.SECONDS.toNanos(60));
  private int sampleCount;
  private long meanNanos;
  private long lowestMeanNanos;

  void addSample(long nowNanos, long delayNanos) {
    meanNanos += (delayNanos - meanNanos) / SMOOTHING_SAMPLE_COUNT;
    if (sampleCount < SMOOTHING_SAMPLE_COUNT) {
      sampleCount++;
    } else {
      lowestMeanNanos = minimum.addSample(nowNanos, meanNanos);
    }
  }

  long getMeanNanos() {
    return meanNanos;
  }

  /** Returns 0 until the average has {@link #SMOOTHING_SAMPLE_COUNT} samples. */
  long getLowestMeanNanos() {
    return lowestMeanNanos;
  }
}
