package io.stretchlog.kafka.fetch;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two responses to a consumer that has caught up. Without one, fast
 * commits make consumers fetch about once per record. The interval follows the rate of appends that
 * consumers wait for, so a quiet broker adds no delay, and the number of sessions that they reach,
 * because each response has a fixed cost. It affects neither. The measurements are in {@code
 * journal/fetch-pacing.md}.
 */
final class FetchPacer {
  /** No window has this index. */
  static final long NO_WINDOW = -1;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final double FULL_LOAD_APPENDS_PER_NANO = 8_000 / 1e9;
  private static final double FULL_LOAD_SESSION_COUNT = 75;

  /** Fewer sessions count as this many. */
  private static final double MIN_SESSION_COUNT = 24;

  private final long maxIntervalNanos;
  private final int loopCount;
  private long windowIndex;
  private long windowStartNanos;
  private long appendCount;
  private long activeSessionCount;
  private long intervalNanos;

  /** The broker's load counts as {@code loopCount} times that of this loop. */
  FetchPacer(long maxIntervalNanos, int loopCount, long nowNanos) {
    this.loopCount = loopCount;
    this.maxIntervalNanos = maxIntervalNanos;
    this.windowStartNanos = nowNanos;
  }

  /**
   * Counts one append for one session that reads its partition, and returns the current window.
   *
   * @param lastWindowIndex the result of that session's last call, or {@link #NO_WINDOW}
   */
  long countAppend(long lastWindowIndex) {
    appendCount++;
    if (lastWindowIndex != windowIndex) {
      activeSessionCount++;
    }
    return windowIndex;
  }

  long getIntervalNanos(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double appendLoad = appendCount * loopCount / (elapsedNanos * FULL_LOAD_APPENDS_PER_NANO);
      double sessionLoad =
          Math.max(MIN_SESSION_COUNT, activeSessionCount * loopCount) / FULL_LOAD_SESSION_COUNT;
      intervalNanos =
          Math.round(maxIntervalNanos * Math.min(1, appendLoad) * Math.min(1, sessionLoad));
      windowIndex++;
      windowStartNanos = nowNanos;
      appendCount = 0;
      activeSessionCount = 0;
    }
    return intervalNanos;
  }
}
