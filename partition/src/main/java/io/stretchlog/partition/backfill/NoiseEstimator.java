package io.stretchlog.partition.backfill;

import java.util.concurrent.TimeUnit;

/**
 * Estimates delays that last for whole rounds but do not depend on the window, such as those of a
 * busy host or hypervisor. A queue of backfill shrinks only when the windows do, so any other fall
 * of the round trip shows such a delay.
 */
final class NoiseEstimator {
  /** Bursts of live traffic on a nearly full link cause falls of up to this. */
  private static final long IGNORED_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

  /** Bounds the effect of a single stall. */
  private static final long MAX_FALL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private static final double RISE_GAIN = 1.0 / 2;
  private static final double DECAY_SECONDS = 4;

  /** A change of the window shows in the round trips of up to this many rounds. */
  private static final int LAG_ROUND_COUNT = 3;

  private final double[] limitBytesByRound = new double[LAG_ROUND_COUNT];
  private long roundCount;
  private long previousRttNanos;
  private long previousNanos;
  private double noiseNanos;

  /** Records a round's smallest RTT, and the lowest and highest limit of bytes in flight in it. */
  void addRound(long nowNanos, long rttNanos, double minLimitBytes, double maxLimitBytes) {
    limitBytesByRound[(int) (roundCount++ % LAG_ROUND_COUNT)] = maxLimitBytes;
    double recentLimitBytes = 0;
    for (double limitBytes : limitBytesByRound) {
      recentLimitBytes = Math.max(recentLimitBytes, limitBytes);
    }
    double expectedRttNanos = previousRttNanos * minLimitBytes / recentLimitBytes;
    double fallNanos = Math.min(expectedRttNanos - rttNanos, MAX_FALL_NANOS);
    noiseNanos /= 1 + Math.abs(nowNanos - previousNanos) / 1e9 / DECAY_SECONDS;
    noiseNanos += RISE_GAIN * Math.max(0, fallNanos - noiseNanos);
    previousRttNanos = rttNanos;
    previousNanos = nowNanos;
  }

  long getNoiseNanos() {
    return Math.max(0, (long) noiseNanos - IGNORED_NANOS);
  }
}
