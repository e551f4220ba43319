package io.stretchlog.transport.netty;

/**
 * The highest rate of one socket on an overloaded link. BBR ignores loss, so several saturated
 * connections lose a fifth of their packets, and some then stall for seconds. This limit falls
 * while the loss is higher than a lossy path explains. See journal/overload-control.md.
 */
final class PacingLimit {
  static final long INTERVAL_MILLIS = 200;

  /** The share of retransmitted bytes at which the limit starts. */
  private static final double START_LOSS = 0.05;

  /** The limit falls above this loss, plus the two terms below. */
  private static final double TOLERATED_LOSS = 0.01;

  /** Over the square root of the rate. Slower sockets tolerate more, so the shares converge. */
  private static final double FAIRNESS_FACTOR = 5;

  /** Over the rate. A socket that BBR had starved when its limit began recovers within seconds. */
  private static final double ADDED_BYTES_PER_SECOND = 40e3;

  private static final double MAX_DECREASE = 0.15;

  /** The added growth for each interval in a row that had no more than the tolerated loss. */
  private static final double GROWTH_STEP = 0.01;

  /** After this many such intervals, the link has room and the limit ends. */
  private static final int MAX_QUIET_INTERVAL_COUNT = 15;

  /** A limit far above the rate would take seconds to have an effect. */
  private static final double MAX_RATE_RATIO = 1.5;

  private static final double MIN_BYTES_PER_SECOND = 200e3;
  private static final long MIN_SAMPLE_BYTES = 30_000;
  private static final int SMOOTHING_INTERVAL_COUNT = 4;

  private double limitBytesPerSecond = Double.POSITIVE_INFINITY;
  private double sentBytesPerSecond;
  private int quietIntervalCount;

  /**
   * Returns the limit after an interval, or infinity.
   *
   * @param sentBytes includes the resent ones
   * @param isCatchingUp whether the peer has just returned. No write waits for the entries that it
   *     has missed, so its socket yields to all others, at the least loss.
   */
  double recordInterval(long sentBytes, long resentBytes, boolean isCatchingUp) {
    double loss = sentBytes < MIN_SAMPLE_BYTES ? 0 : (double) resentBytes / (double) sentBytes;
    double bytesPerSecond = 1e3 * (double) sentBytes / INTERVAL_MILLIS;
    sentBytesPerSecond += (bytesPerSecond - sentBytesPerSecond) / SMOOTHING_INTERVAL_COUNT;
    quietIntervalCount = loss > TOLERATED_LOSS ? 0 : quietIntervalCount + 1;
    if (quietIntervalCount > MAX_QUIET_INTERVAL_COUNT) {
      limitBytesPerSecond = Double.POSITIVE_INFINITY;
    } else if (isCatchingUp && loss > TOLERATED_LOSS) {
      limitBytesPerSecond = (1 - MAX_DECREASE) * Math.min(limitBytesPerSecond, bytesPerSecond);
    } else if (Double.isFinite(limitBytesPerSecond)) {
      double change =
          TOLERATED_LOSS
              + FAIRNESS_FACTOR / Math.sqrt(limitBytesPerSecond)
              + ADDED_BYTES_PER_SECOND / limitBytesPerSecond
              - loss;
      if (change < 0) {
        limitBytesPerSecond = Math.min(limitBytesPerSecond, MAX_RATE_RATIO * sentBytesPerSecond);
      }
      limitBytesPerSecond *= 1 + Math.max(change, -MAX_DECREASE) + GROWTH_STEP * quietIntervalCount;
    } else if (loss > START_LOSS) {
      sentBytesPerSecond = Math.max(sentBytesPerSecond, bytesPerSecond);
      limitBytesPerSecond = sentBytesPerSecond;
    }
    limitBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, limitBytesPerSecond);
    return limitBytesPerSecond;
  }
}
