package io.stretchlog.transport.netty;

/** Decides when a {@link PacedLoop} polls its sockets again. Confined to the loop's own thread. */
final class PollTimer {
  private final long intervalNanos;
  private long nextPollNanos;
  private long workStartNanos;

  PollTimer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    nextPollNanos = nowNanos;
  }

  /** Returns 0 or less if a poll is due. */
  long getRemainingNanos(long nowNanos) {
    return nextPollNanos - nowNanos;
  }

  /** Precedes a poll. If that blocks for the whole interval, the next one is not delayed. */
  void startInterval(long nowNanos) {
    nextPollNanos = nowNanos + intervalNanos;
  }

  /** Records when the poll found its events. */
  void startWork(long nowNanos) {
    workStartNanos = nowNanos;
  }

  /**
   * Lets a thread that is over half busy pause for as long as it has worked, within twice the
   * interval. Only for a thread with guests: between separate threads, each hand-off would wait.
   */
  void extendInterval(long nowNanos) {
    long workNanos = nowNanos - workStartNanos;
    if (2 * workNanos > intervalNanos) {
      nextPollNanos = workStartNanos + 2 * Math.min(workNanos, intervalNanos);
    }
  }
}
