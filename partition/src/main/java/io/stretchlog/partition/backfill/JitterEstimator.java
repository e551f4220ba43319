package io.stretchlog.partition.backfill;

import java.util.Arrays;

/**
 * Estimates jitter as the median minus the minimum of a series of round trips. A standing queue
 * delays all samples alike and a short stall delays few, so neither counts as jitter.
 */
final class JitterEstimator {
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int MIN_FIRST_SAMPLE_COUNT = 20;

  private final long[] samples = new long[256];
  private int sampleCount;
  private long jitterNanos = -1;

  void addSample(long rttNanos) {
    samples[sampleCount++ % samples.length] = rttNanos;
  }

  /** Updates the estimate and starts a new series, unless this one has too few samples. */
  void finishSeries() {
    int count = Math.min(sampleCount, samples.length);
    if (count >= (hasEstimate() ? MIN_SAMPLE_COUNT : MIN_FIRST_SAMPLE_COUNT)) {
      Arrays.sort(samples, 0, count);
      long seriesNanos = samples[count / 2] - samples[0];
      // The largest estimate on a link sets its queue, so estimates fall faster than they rise.
      long divisor = !hasEstimate() ? 1 : seriesNanos < jitterNanos ? 2 : 4;
      jitterNanos = Math.min(jitterNanos + (seriesNanos - jitterNanos) / divisor, 2 * seriesNanos);
      sampleCount = 0;
    }
  }

  boolean hasEstimate() {
    return jitterNanos >= 0;
  }

  long getJitterNanos() {
    return Math.max(0, jitterNanos);
  }
}
