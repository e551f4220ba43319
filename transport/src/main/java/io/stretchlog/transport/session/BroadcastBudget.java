package io.stretchlog.transport.session;

import java.util.concurrent.TimeUnit;

/**
 * Limits the extra heartbeats that announce changes of a node's judgement. Load makes every node
 * change it often, so without a limit their number grows with the square of the cluster's size
 * exactly when the cluster has no capacity to spare. See journal/health-at-scale.md.
 */
final class BroadcastBudget {
  private static final long NANOS_PER_HEARTBEAT = TimeUnit.SECONDS.toNanos(1) / 250;
  private static final long MAX_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The time up to which the budget has been spent. */
  private long spentUntilNanos;

  BroadcastBudget(long nowNanos) {
    spentUntilNanos = nowNanos - MAX_CREDIT_NANOS;
  }

  /** Returns whether {@code heartbeatCount} heartbeats may be sent, and charges them if so. */
  boolean tryCharge(int heartbeatCount, long nowNanos) {
    long creditNanos = Math.min(nowNanos - spentUntilNanos, MAX_CREDIT_NANOS);
    if (creditNanos <= 0) {
      return false;
    }
    spentUntilNanos = nowNanos - creditNanos + heartbeatCount * NANOS_PER_HEARTBEAT;
    return true;
  }
}
