package io.stretchlog.health;

import io.stretchlog.health.NodeStatus.Reason;

/**
 * Holds a judgement after its evidence has ended. The hold time doubles with each relapse, because
 * a node may look healthy only as long as it is spared the load.
 */
final class Hysteresis {
  private static final int MAX_DOUBLING_COUNT = 4;

  /** In hold times: a judgement that returns within this time is a relapse. */
  private static final int RELAPSE_PERIOD_COUNT = 12;

  private final long baseHoldNanos;
  private Reason reason = Reason.NONE;
  private long expiryNanos;
  private int doublingCount;

  Hysteresis(long baseHoldNanos) {
    this.baseHoldNanos = baseHoldNanos;
  }

  /** Starts or extends the hold. */
  void trigger(Reason newReason, long nowNanos) {
    if (!isActive(nowNanos)) {
      boolean isRelapse =
          reason != Reason.NONE && nowNanos - expiryNanos < RELAPSE_PERIOD_COUNT * baseHoldNanos;
      doublingCount = isRelapse ? Math.min(doublingCount + 1, MAX_DOUBLING_COUNT) : 0;
    }
    reason = newReason;
    expiryNanos = nowNanos + (baseHoldNanos << doublingCount);
  }

  /** Extends a running hold, on evidence that would be too weak to start one. */
  void extend(long nowNanos) {
    if (isActive(nowNanos)) {
      trigger(reason, nowNanos);
    }
  }

  void reset() {
    reason = Reason.NONE;
  }

  boolean isActive(long nowNanos) {
    return reason != Reason.NONE && nowNanos < expiryNanos;
  }

  /** Returns the reason of the running hold, or {@link Reason#NONE}. */
  Reason getReason(long nowNanos) {
    return isActive(nowNanos) ? reason : Reason.NONE;
  }
}
