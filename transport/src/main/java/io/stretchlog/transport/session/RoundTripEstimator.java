package io.stretchlog.transport.session;

import io.stretchlog.transport.RoundTripTime;
import java.util.Arrays;

/** Reduces round-trip samples to a {@link RoundTripTime}. */
final class RoundTripEstimator {
  private final long[] recentSamples = new long[RoundTripTime.RECENT_SAMPLE_COUNT];

  private long minNanos;
  private long sampleCount;

  RoundTripEstimator() {
    resetPath();
  }

  /** Forgets the samples of the previous path. */
  void resetPath() {
    minNanos = Long.MAX_VALUE;
    Arrays.fill(recentSamples, Long.MAX_VALUE);
  }

  RoundTripTime addSample(long sampleNanos) {
    recentSamples[(int) (sampleCount++ % recentSamples.length)] = sampleNanos;
    minNanos = Math.min(minNanos, sampleNanos);
    long recentNanos = sampleNanos;
    for (long sample : recentSamples) {
      recentNanos = Math.min(recentNanos, sample);
    }
    return new RoundTripTime(minNanos, recentNanos, sampleCount);
  }
}
