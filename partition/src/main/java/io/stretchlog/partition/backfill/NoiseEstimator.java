package io.stretchlog.partition.backfill;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the delay that backfill does not cause, such as that of busy hosts. All windows on a
 * link shrink together, in a probe or when the queue stands, and their queue shrinks in proportion.
 * A delay is noise if it outlasts such a decrease, or falls without one.
 */
final class NoiseEstimator {
  private static final long MAX_NOISE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long DECAY_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final double RISE_GAIN = 0.5;

  /** Applies after each probe without a delay. */
  private static final double CLEAN_PROBE_FACTOR = 0.7;

  /** RTTs within this ratio count as equal. */
  private static final double EQUAL_RTT_RATIO = 0.9;

  /** A larger fall than this is not that of other windows, which shrink a little more or sooner. */
  private static final double UNEXPLAINED_FALL_RATIO = 0.85;

  /** A probe that lowers the RTT to this share has drained a queue. */
  private static final double DRAINED_RTT_RATIO = 0.75;

  // The share of a queue-free window below which a delay is noise. The margin covers receivers
  // that shrink later or less, as those under noise do.
  private static final double PROBE_MARGIN = 0.9;
  private static final double DECREASE_MARGIN = 0.8;
  private static final double NOISY_DECREASE_MARGIN = 0.5;

  private double noiseNanos;
  private long lastRoundNanos;
  private boolean isNoisy;

  // The last round outside a probe.
  private long lastRttNanos;
  private double lastBytes;
  private double lastLimitBytes;

  // The largest values in the current series of equally delayed rounds.
  private long maxDelayedRttNanos;
  private double maxDelayedLimitBytes;

  private int probeRoundCount;
  private boolean isProbeDelayed;

  /**
   * Whether no delay has outlasted the last probe. That of other rounds is then the queue of other
   * receivers, such as those that have just started.
   */
  private boolean wasProbeClean = true;

  /**
   * Records a round.
   *
   * @param allowedRttNanos the RTT above which the round counts as delayed
   * @param thresholdNanos the estimate above which {@link #isNoisy} starts to hold
   */
  void addRound(Round round, long allowedRttNanos, long thresholdNanos) {
    noiseNanos /= 1 + (double) Math.abs(round.endNanos() - lastRoundNanos) / DECAY_NANOS;
    lastRoundNanos = round.endNanos();
    if (round.departure().isProbe()) {
      addProbeRound(round, allowedRttNanos);
    } else {
      addRegularRound(round, allowedRttNanos);
    }
    isNoisy = noiseNanos > (isNoisy ? thresholdNanos / 2 : thresholdNanos);
  }

  /** Forgets the last rounds, because the window has shrunk without the others on its link. */
  void discardRounds() {
    lastRttNanos = 0;
    maxDelayedRttNanos = 0;
    maxDelayedLimitBytes = 0;
  }

  boolean isNoisy() {
    return isNoisy;
  }

  long getNoiseNanos() {
    return (long) noiseNanos;
  }

  private void addProbeRound(Round round, long allowedRttNanos) {
    if (lastRttNanos == 0) {
      return;
    }
    boolean isDelayed = round.rttNanos() > allowedRttNanos;
    wasProbeClean = !isDelayed || round.rttNanos() < DRAINED_RTT_RATIO * lastRttNanos;
    // The queue is still draining in the first round.
    if (++probeRoundCount == 1 || !isDelayed) {
      return;
    }
    isProbeDelayed = true;
    double expectedRttNanos = lastRttNanos * countBytes(round) / lastBytes;
    boolean isNoise =
        isNoisy
            ? expectedRttNanos < allowedRttNanos
            : expectedRttNanos < PROBE_MARGIN * allowedRttNanos
                && round.rttNanos() > EQUAL_RTT_RATIO * lastRttNanos;
    if (isNoise) {
      addNoise(round.rttNanos() - round.pathRttNanos());
    }
  }

  private void addRegularRound(Round round, long allowedRttNanos) {
    boolean followsProbe = probeRoundCount > 0;
    if (followsProbe) {
      noiseNanos *= probeRoundCount > 1 && !isProbeDelayed ? CLEAN_PROBE_FACTOR : 1;
      probeRoundCount = 0;
      isProbeDelayed = false;
    }
    double limitBytes = round.departure().limitBytes();
    if (updateDelayedSeries(round, allowedRttNanos) && !wasProbeClean) {
      addNoise(round.rttNanos() - round.pathRttNanos());
    }
    if (lastRttNanos > 0 && !followsProbe && !wasProbeClean && !isNoisy) {
      double expectedRttNanos = lastRttNanos * Math.min(1, limitBytes / lastLimitBytes);
      if (round.rttNanos() < UNEXPLAINED_FALL_RATIO * expectedRttNanos) {
        addNoise(lastRttNanos - round.pathRttNanos());
      }
    }
    lastRttNanos = round.rttNanos();
    lastBytes = countBytes(round);
    lastLimitBytes = limitBytes;
  }

  /** Returns whether the delay has outlasted a decrease that drains a queue of its length. */
  private boolean updateDelayedSeries(Round round, long allowedRttNanos) {
    if (round.rttNanos() <= Math.max(allowedRttNanos, EQUAL_RTT_RATIO * maxDelayedRttNanos)) {
      maxDelayedRttNanos = 0;
      maxDelayedLimitBytes = 0;
    }
    if (round.rttNanos() <= allowedRttNanos) {
      return false;
    }
    double limitBytes = round.departure().limitBytes();
    maxDelayedRttNanos = Math.max(maxDelayedRttNanos, round.rttNanos());
    maxDelayedLimitBytes = Math.max(maxDelayedLimitBytes, limitBytes);
    double expectedRttNanos = maxDelayedRttNanos * limitBytes / maxDelayedLimitBytes;
    return expectedRttNanos < (isNoisy ? NOISY_DECREASE_MARGIN : DECREASE_MARGIN) * allowedRttNanos;
  }

  private void addNoise(long delayNanos) {
    noiseNanos += RISE_GAIN * Math.max(0, Math.min(delayNanos, MAX_NOISE_NANOS) - noiseNanos);
  }

  /** One slice can take a small window well past its limit. */
  private static double countBytes(Round round) {
    return Math.max((double) round.departure().inFlightBytes(), round.departure().limitBytes());
  }
}
