package io.stretchlog.kafka.network;

import java.util.Arrays;

/** Summarizes the latencies of a gateway's Produce requests, one interval at a time. */
final class LatencyMeter {
  /** The writes that an election held are answered within fewer intervals; a queue stands. */
  private static final int STANDING_INTERVAL_COUNT = 5;

  /** A queue on one link delays only the writes to one region's leaders: a third or a half. */
  private static final double RECENT_QUANTILE = 0.8;

  private final long[] sampleNanos = new long[256];
  private final long[] meanNanosByInterval = new long[STANDING_INTERVAL_COUNT];
  private int sampleCount;
  private long answeredBytes;
  private double latencyByteNanos;
  private int intervalIndex;
  private long recentNanos;

  void recordResponse(int requestBytes, long latencyNanos) {
    sampleNanos[sampleCount++ % sampleNanos.length] = latencyNanos;
    answeredBytes += requestBytes;
    latencyByteNanos += requestBytes * (double) latencyNanos;
  }

  /** Updates the getters' values, and returns the request bytes that the interval answered. */
  long endInterval() {
    long intervalBytes = answeredBytes;
    if (intervalBytes == 0) {
      return 0;
    }
    intervalIndex = (intervalIndex + 1) % STANDING_INTERVAL_COUNT;
    meanNanosByInterval[intervalIndex] = (long) (latencyByteNanos / (double) intervalBytes);
    int retainedCount = Math.min(sampleCount, sampleNanos.length);
    Arrays.sort(sampleNanos, 0, retainedCount);
    recentNanos = sampleNanos[(int) (retainedCount * RECENT_QUANTILE)];
    sampleCount = 0;
    answeredBytes = 0;
    latencyByteNanos = 0;
    return intervalBytes;
  }

  /** Forgets the intervals that have ended. */
  void clearIntervals() {
    Arrays.fill(meanNanosByInterval, 0);
  }

  /** Returns the mean, weighted by bytes, of the last interval that had a response. */
  long getMeanNanos() {
    return meanNanosByInterval[intervalIndex];
  }

  /** Returns the smallest mean of the last few intervals that had a response. */
  long getStandingNanos() {
    return Arrays.stream(meanNanosByInterval).min().orElseThrow();
  }

  /** Returns a high percentile of the last interval that had a response. */
  long getRecentNanos() {
    return recentNanos;
  }
}
