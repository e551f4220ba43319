package io.stretchlog.kafka.fetch;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two responses to a consumer that has caught up. Without one, fast
 * commits make consumers fetch about once per record. The interval follows the rate of appends that
 * consumers wait for, which it does not itself affect, so a quiet broker adds no delay. The
 * measurements are in {@code journal/batching.md}.
 */
final class FetchPacer {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final double FULL_LOAD_APPENDS_PER_NANO = 8_000 / 1e9;

  private final long maxIntervalNanos;
  private final int loopCount;
  private long windowStartNanos;
  private long appendCount;
  private long intervalNanos;

  /** The broker's rate counts as {@code loopCount} times that of this loop. */
  FetchPacer(long maxIntervalNanos, int loopCount, long nowNanos) {
    this.loopCount = loopCount;
    this.maxIntervalNanos = maxIntervalNanos;
    this.windowStartNanos = nowNanos;
  }

  /** Counts one append for one session that reads its partition. */
  void countAppend() {
    appendCount++;
  }

  long getIntervalNanos(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double load = appendCount * loopCount / (elapsedNanos * FULL_LOAD_APPENDS_PER_NANO);
      intervalNanos = (long) (maxIntervalNanos * Math.min(1, load));
      windowStartNanos = nowNanos;
      appendCount = 0;
    }
    return intervalNanos;
  }
}
