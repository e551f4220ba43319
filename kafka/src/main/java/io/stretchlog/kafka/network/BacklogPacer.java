package io.stretchlog.kafka.network;

import static io.stretchlog.replication.congestion.CongestionMonitor.MAX_LATENCY_RISE_MILLIS;

import org.agrona.collections.IntArrayList;

/**
 * Finds the highest rate at which a gateway's backlog leaves the latency of other regions' writes
 * near its usual value. It sets a rate and not a window, because one request of a backlog can be
 * larger than the spare capacity of a round trip. See journal/traffic-priority.md.
 */
final class BacklogPacer {
  // In multiples of baseBytes per second. All brokers of a region start at once, on the same links.
  private static final double INITIAL_RATE_FACTOR = 1;
  private static final double MIN_RATE_FACTOR = 0.5;

  // The growth per interval. It is small after a decrease, when the capacity is near.
  private static final double MAX_GROWTH = 0.05;
  private static final double GROWTH_STEP = 0.001;

  /** Bounds the growth after a pause of the event loop, in which the rate was not tested. */
  private static final double MAX_LATE_INTERVAL_COUNT = 3;

  private static final double MIN_DECREASE = 0.01;
  private static final double MAX_DECREASE = 0.05;

  /**
   * The rise at which the rate is halved at once. That drains a queue before the estimate of the
   * capacity has followed. Reports are about 150 ms old, so a much smaller value oscillates.
   */
  private static final double HALVING_RISE_MILLIS = 100;

  private static final int UNRELATED_RISE_INTERVAL_COUNT = 40;

  /** On a nearly full link the lowest rates do cause the rise, so the estimate grows slowly. */
  private static final int MAX_UNRELATED_RISE_STEP_MILLIS = 2 * MAX_LATENCY_RISE_MILLIS;

  /** The rate falls faster than it grows, so a lower quantile of noise would keep it down. */
  private static final double UNRELATED_RISE_QUANTILE = 0.9;

  private final double minBytesPerSecond;
  private final double initialBytesPerSecond;
  private final IntArrayList recentRises = new IntArrayList();
  private boolean wasLowRate;
  private double capacityBytesPerSecond;
  private double growth = MAX_GROWTH;
  private int riseMillis;

  /** The part of the reported rise that the backlog does not cause. */
  private int unrelatedRiseMillis;

  BacklogPacer(double baseBytes) {
    minBytesPerSecond = MIN_RATE_FACTOR * baseBytes;
    initialBytesPerSecond = INITIAL_RATE_FACTOR * baseBytes;
    capacityBytesPerSecond = initialBytesPerSecond;
  }

  double getBytesPerSecond() {
    double riseRatio = riseMillis / HALVING_RISE_MILLIS;
    // On a nearly full link, even the minimum rates of a region's brokers lengthen the queue.
    double floorBytesPerSecond = minBytesPerSecond / Math.clamp(riseRatio, 1, 2);
    return Math.max(floorBytesPerSecond, capacityBytesPerSecond / (1 + riseRatio));
  }

  boolean isAtMinimum() {
    return getBytesPerSecond() <= minBytesPerSecond;
  }

  /**
   * Adjusts the rate after one interval.
   *
   * @param reportedRiseMillis how much slower than usual other regions' writes are
   * @param wasLimiting whether writes waited for the rate; an unused rate is untested
   * @param intervalCount the length of the interval, which exceeds 1 on a busy event loop
   */
  void updateRate(int reportedRiseMillis, boolean wasLimiting, double intervalCount) {
    updateUnrelatedRise(reportedRiseMillis);
    int newRiseMillis = Math.max(0, reportedRiseMillis - unrelatedRiseMillis);
    // A pause of an event loop delays one interval's writes, but rarely those of two.
    int standingRiseMillis = Math.min(riseMillis, newRiseMillis);
    riseMillis = newRiseMillis;
    double riseRatio = (double) standingRiseMillis / MAX_LATENCY_RISE_MILLIS;
    if (riseRatio > 1) {
      double decrease = Math.min(MIN_DECREASE * riseRatio, MAX_DECREASE);
      capacityBytesPerSecond = Math.max(minBytesPerSecond, capacityBytesPerSecond * (1 - decrease));
      growth /= 2;
    } else if (wasLimiting) {
      growth = Math.min(growth + GROWTH_STEP, MAX_GROWTH);
      capacityBytesPerSecond *=
          1 + growth * (1 - riseRatio) * Math.min(intervalCount, MAX_LATE_INTERVAL_COUNT);
    }
  }

  /**
   * A rise that occurs at the lowest rates too has another cause, such as noisy machines. Yielding
   * to it would hold the gateway below its live rate, so that its backlog never ended. Other rates
   * can only add to it, so they only lower the estimate.
   */
  private void updateUnrelatedRise(int reportedRiseMillis) {
    boolean isLowRate = capacityBytesPerSecond <= initialBytesPerSecond;
    if (isLowRate != wasLowRate) {
      recentRises.clear();
      wasLowRate = isLowRate;
    }
    recentRises.addInt(reportedRiseMillis);
    if (recentRises.size() == UNRELATED_RISE_INTERVAL_COUNT) {
      recentRises.sort(null);
      int highRiseMillis =
          recentRises.getInt((int) (UNRELATED_RISE_QUANTILE * UNRELATED_RISE_INTERVAL_COUNT));
      unrelatedRiseMillis =
          isLowRate
              ? Math.min(highRiseMillis, unrelatedRiseMillis + MAX_UNRELATED_RISE_STEP_MILLIS)
              : Math.min(unrelatedRiseMillis, (unrelatedRiseMillis + highRiseMillis) / 2);
      recentRises.clear();
    }
  }
}
