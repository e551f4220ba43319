package io.stretchlog.health;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import java.util.concurrent.TimeUnit;

/**
 * Judges one resource of this node by the delay that it causes. Nodes compare delays as levels: 0
 * up to 11 ms, then one more for each factor of √2, so level 2 is 16 ms and level 10 is 256 ms.
 */
final class DelayMeter {
  private static final double BASE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** A factor of four. */
  private static final int OUTLIER_LEVEL_DIFFERENCE = 4;

  private static final int MIN_OUTLIER_LEVEL = 2;

  /** A resource that delays requests for more than this share of the time makes its node slow. */
  private static final double SLOW_TIME_SHARE = 0.05;

  private static final double DEGRADED_TIME_SHARE = 0.25;

  /** A leaky bucket of delay, which starts its hold when it is full. */
  private final class Accumulator {
    private final Hysteresis hysteresis = new Hysteresis(timeouts.holdNanos());
    private long totalNanos;

    void add(long delayNanos, long leakNanos, boolean isLoad, long nowNanos) {
      long limitNanos = timeouts.impairmentNanos();
      if (delayNanos > 0 && totalNanos > limitNanos / 2) {
        hysteresis.extend(nowNanos);
      }
      totalNanos = Math.min(Math.max(0, totalNanos - leakNanos) + delayNanos, limitNanos);
      if (totalNanos == limitNanos && delayNanos > 0 && !isLoad) {
        hysteresis.trigger(reason, nowNanos);
      }
    }

    void reset() {
      totalNanos = 0;
      hysteresis.reset();
    }
  }

  private final HealthTimeouts timeouts;
  private final Reason reason;
  private final long peakDurationNanos;
  private final Accumulator slow;
  private final Accumulator degraded;
  private int currentPeakLevel;
  private int previousPeakLevel;
  private long peakStartNanos;

  /** {@link #getPeakLevel} covers between one and two times {@code peakDurationNanos}. */
  DelayMeter(HealthTimeouts timeouts, Reason reason, long peakDurationNanos) {
    this.timeouts = timeouts;
    this.reason = reason;
    this.peakDurationNanos = peakDurationNanos;
    slow = new Accumulator();
    degraded = new Accumulator();
  }

  /** Includes a sample in {@link #getPeakLevel}. */
  void recordSample(long delayNanos, long nowNanos) {
    if (nowNanos - peakStartNanos >= peakDurationNanos) {
      peakStartNanos = nowNanos;
      previousPeakLevel = currentPeakLevel;
      currentPeakLevel = 0;
    }
    currentPeakLevel = Math.max(currentPeakLevel, computeLevel(delayNanos));
  }

  /**
   * Returns whether a delay is much longer than the peers'. An overload slows all nodes, and moving
   * work between them would only add to it.
   */
  boolean isOutlier(long delayNanos, int peerLevel, long nowNanos) {
    // Level 0 includes delays far below its upper limit, so a smaller difference suffices there.
    int requiredDifference = Math.min(peerLevel + MIN_OUTLIER_LEVEL, OUTLIER_LEVEL_DIFFERENCE);
    return computeLevel(delayNanos) - peerLevel
        >= requiredDifference - (slow.hysteresis.isActive(nowNanos) ? 1 : 0);
  }

  /**
   * Accounts for the {@code elapsedNanos} since the last call.
   *
   * @param leaderDelayNanos the delay that counts towards {@link State#SLOW}
   * @param clientDelayNanos the delay that counts towards {@link State#DEGRADED}
   * @param isLoad whether added load explains the delay, which then starts no judgement
   */
  void addDelay(
      long leaderDelayNanos,
      long clientDelayNanos,
      boolean isLoad,
      long elapsedNanos,
      long nowNanos) {
    slow.add(leaderDelayNanos, (long) (elapsedNanos * SLOW_TIME_SHARE), isLoad, nowNanos);
    degraded.add(clientDelayNanos, (long) (elapsedNanos * DEGRADED_TIME_SHARE), isLoad, nowNanos);
  }

  /** Discards the accumulated delay and the judgement. */
  void reset() {
    slow.reset();
    degraded.reset();
  }

  /** Returns whether {@code delayNanos} would be an outlier beside peers without any delay. */
  static boolean isNoticeable(long delayNanos) {
    return computeLevel(delayNanos) >= MIN_OUTLIER_LEVEL;
  }

  int getPeakLevel() {
    return Math.max(currentPeakLevel, previousPeakLevel);
  }

  Condition getCondition(long nowNanos) {
    return Condition.of(State.DEGRADED, degraded.hysteresis.getReason(nowNanos))
        .selectWorse(Condition.of(State.SLOW, slow.hysteresis.getReason(nowNanos)));
  }

  /** Returns the least delay above those of {@code level}, or 0 if those are not noticeable. */
  static long computeMaxDelayNanos(int level) {
    return level < MIN_OUTLIER_LEVEL ? 0 : (long) (BASE_NANOS * Math.pow(2, (level + 1) / 2.0));
  }

  private static int computeLevel(long delayNanos) {
    double ratio = delayNanos / BASE_NANOS;
    return Math.max(0, Math.getExponent(ratio * ratio));
  }
}
