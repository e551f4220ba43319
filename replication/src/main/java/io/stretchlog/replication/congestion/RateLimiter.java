package io.stretchlog.replication.congestion;

import java.util.concurrent.TimeUnit;

/** Spaces events in time. It allows a short burst, so that a late timer does not lower the rate. */
public final class RateLimiter {
  private static final long MIN_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private long nextNanos;

  public RateLimiter(long nowNanos) {
    nextNanos = nowNanos;
  }

  /** Returns the time until the next event may happen; zero or less if it may happen now. */
  public long getWaitNanos(long nowNanos) {
    return nextNanos - nowNanos;
  }

  /** Records an event. Later events make up for at most {@code burstNanos} of its lateness. */
  public void recordEvent(long nowNanos, long spacingNanos, long burstNanos) {
    long latenessNanos = Math.min(nowNanos - nextNanos, Math.max(burstNanos, MIN_BURST_NANOS));
    nextNanos = nowNanos - latenessNanos + spacingNanos;
  }
}
