package io.stretchlog.agent.lease;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The end of a lease on both clocks. The monotonic clock stops while a machine is suspended, and
 * the wall clock can be set back, so whichever passes it first ends the lease.
 */
record LeaseDeadline(long monotonicNanos, long wallClockMillis) {
  static LeaseDeadline of(Wire.LeaseStart start, LeaseKind kind) {
    return new LeaseDeadline(
        start.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(kind.getDurationMillis()),
        start.getWallClockMillis() + kind.getDurationMillis());
  }

  boolean hasPassed(EventLoop loop) {
    return loop.nanoTime() - monotonicNanos >= 0 || loop.currentTimeMillis() >= wallClockMillis;
  }

  /** Returns the earlier of the two deadlines on each clock. */
  LeaseDeadline limitTo(LeaseDeadline other) {
    return new LeaseDeadline(
        monotonicNanos - other.monotonicNanos < 0 ? monotonicNanos : other.monotonicNanos,
        Math.min(wallClockMillis, other.wallClockMillis));
  }
}
