package io.stretchlog.replication.congestion;

/** The smallest sample of the current and the previous period. */
public final class WindowedMinimum {
  private final long periodNanos;
  private long periodStartNanos;
  private long current = Long.MAX_VALUE;
  private long previous = Long.MAX_VALUE;

  public WindowedMinimum(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  /** Adds a sample and returns the minimum. A period without samples is skipped. */
  public long addSample(long nowNanos, long sample) {
    if (current == Long.MAX_VALUE || nowNanos - periodStartNanos >= periodNanos) {
      previous = current;
      current = sample;
      periodStartNanos = nowNanos;
    }
    current = Math.min(current, sample);
    return Math.min(current, previous);
  }
}
