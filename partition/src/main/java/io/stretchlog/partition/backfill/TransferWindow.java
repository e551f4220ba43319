package io.stretchlog.partition.backfill;

import io.stretchlog.replication.congestion.WindowedMinimum;
import java.util.concurrent.TimeUnit;

/**
 * The bytes that one receiver may have in flight from one source. It grows while the link's queue
 * drains in every round trip, slowly at first and then ever faster, and shrinks when the queue
 * stands for two. All windows on a link see the same queue and apply the same factors, so they add
 * up to just under the spare capacity, however many there are. While a {@link NoiseEstimator} finds
 * delays of another cause, a {@link RateFollower} sizes it instead. See journal/backfill-pacing.md.
 */
final class TransferWindow {
  static final int MIN_SLICE_BYTES = 1 << 10;

  private static final int MAX_SLICE_BYTES = 64 << 10;
  private static final int SLICES_PER_WINDOW = 32;

  /** Guarantees progress: this much arrives per round trip, on average, whatever the delay. */
  private static final int MIN_BYTES = 1 << 10;

  private static final int MAX_BYTES = 16 << 20;
  private static final int INITIAL_BYTES = 8 << 10;

  /** The minimum of fewer samples is too noisy to count as a queue. */
  private static final int MIN_DELAYED_ROUND_SAMPLE_COUNT = 3;

  /** A growing queue shows in the last samples of a round, one round before it shows in all. */
  private static final int DELAYED_SAMPLES_TO_HOLD = 4;

  /** A lower rate is not what slows a WAL or an event loop, so neither reduces it further. */
  private static final double MIN_HOST_LOAD_BYTES_PER_SECOND = 2e6;

  // Large jitter raises even the smallest sample of a round, so the allowed delay grows with it.
  private static final long IGNORED_JITTER_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

  /** A larger allowance can overflow the link's queue, whose losses then pass for more jitter. */
  private static final long MAX_JITTER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** Noise counts from this much above the mean of the target and the allowed delay. */
  private static final long IGNORED_NOISE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Below 1, so that the window limits the rate: only the window reacts within a round trip. */
  private static final double SPACING_FACTOR = 0.9;

  /** Under noise, the end of a delay would otherwise refill the queue in a burst. */
  private static final double NOISY_SPACING_FACTOR = 1.05;

  // The growth per round. A full link is near after a decrease, so it stays small for some rounds.
  private static final double MIN_GROWTH = 0.004;
  private static final double MAX_GROWTH = 0.2;
  private static final int SLOW_GROWTH_ROUND_COUNT = 6;
  private static final int GROWTH_DOUBLING_ROUND_COUNT = 3;

  /** The share of the unused allowed delay that a round fills at least. */
  private static final double HEADROOM_GAIN = 0.25;

  /** The value of {@link #growthRoundCount} at which the growth reaches its maximum. */
  private static final int MAX_GROWTH_ROUND_COUNT = 23;

  /** Takes a decrease below the link's capacity, so that bursts of live traffic drain quickly. */
  private static final double BACKOFF_FACTOR = 0.99;

  /** {@link #setMinRate} yields to a longer queue, because the link may be slower than its rate. */
  private static final long MAX_MIN_RATE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final double MIN_FACTOR = 0.7;
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_TIMER_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long IDLE_RESTART_NANOS = TimeUnit.SECONDS.toNanos(2);

  // A machine's own delays change with its load, so the base RTT follows the last probe. If
  // clock skew keeps the probes from draining the queue, a long-term minimum bounds its drift.
  private static final long PATH_RTT_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long MAX_BASE_DRIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  // All receivers shrink their windows at the same wall-clock times. The queue then drains, so they
  // measure a base RTT and a jitter that backfill has not caused.
  private static final long PROBE_PERIOD_MILLIS = 2_000;
  private static final long PROBE_DURATION_MILLIS = 200;
  private static final double PROBE_FACTOR = 0.8;

  private final long targetNanos;
  private final WindowedMinimum pathRtt = new WindowedMinimum(PATH_RTT_PERIOD_NANOS);
  private final JitterEstimator jitter = new JitterEstimator();
  private final HostDelayDetector host = new HostDelayDetector();
  private final NoiseEstimator noise = new NoiseEstimator();
  private final RateFollower follower;
  private double windowBytes;
  private double minLimitBytes;
  private boolean isProbing;
  private long rttNanos;
  private long pathRttNanos;

  /** The smallest RTT since the start of the last finished probe. */
  private long recentMinRttNanos = Long.MAX_VALUE;

  private long probeMinRttNanos = Long.MAX_VALUE;
  private long spacingRttNanos;

  /** The base RTT over the RTT outside probes: the part of the window that is not in a queue. */
  private double unqueuedFraction = 1;

  private long lastSampleNanos;
  private long lastYieldNanos;
  private long previousLinkRttNanos;

  /** The rounds in which the window grew. Each decrease halves it. */
  private int growthRoundCount;

  /** The factor of the last increase, or 1 once it is undone. */
  private double lastIncreaseFactor = 1;

  /** The latest consecutive samples that exceeded the allowed delay. */
  private int delayedSampleCount;

  // The current round.
  private long roundStartNanos;
  private long roundMinRttNanos = Long.MAX_VALUE;
  private Departure roundFastestDeparture = new Departure(0, 0, 0, false);
  private int roundSampleCount;
  private long roundMaxInFlightBytes;
  private boolean isRoundDiskCongested;
  private boolean hasRoundProbeSample;

  /**
   * The state in which a slice was requested.
   *
   * @param inFlightBytes includes the slice itself
   * @param limitBytes the limit of {@code inFlightBytes}, which one slice can exceed
   */
  record Departure(long sentNanos, long inFlightBytes, double limitBytes, boolean isProbe) {}

  /** A {@code targetNanos} of 0 gives a constant window of {@link #MAX_BYTES}. */
  TransferWindow(long targetNanos) {
    this.targetNanos = targetNanos;
    follower = new RateFollower(targetNanos);
    windowBytes = targetNanos == 0 ? MAX_BYTES : INITIAL_BYTES;
  }

  int getBytes() {
    return (int) windowBytes;
  }

  /** Describes what sizes the window, for the log. */
  String describeState() {
    return "window %d KiB, round trip %.1f ms (at best %.1f), noise %.1f ms"
        .formatted(
            getBytes() >> 10, rttNanos / 1e6, pathRttNanos / 1e6, noise.getNoiseNanos() / 1e6);
  }

  /** Sets the rate that the in-flight limit permits whatever the window; 0 is none. */
  void setMinRate(double bytesPerSecond) {
    minLimitBytes =
        bytesPerSecond * Math.min(rttNanos, pathRttNanos + MAX_MIN_RATE_DELAY_NANOS) / 1e9;
  }

  /** Starts or ends a probe at wall-clock {@code nowMillis}, and returns the in-flight limit. */
  int updateLimitBytes(long nowMillis) {
    isProbing =
        targetNanos != 0 && Math.floorMod(nowMillis, PROBE_PERIOD_MILLIS) < PROBE_DURATION_MILLIS;
    return (int) getLimitBytes();
  }

  /** Returns the size of a slice: small enough not to build a queue by itself. */
  int getSliceBytes() {
    return Math.clamp(
        (long) Math.max(windowBytes, minLimitBytes) / SLICES_PER_WINDOW,
        MIN_SLICE_BYTES,
        MAX_SLICE_BYTES);
  }

  /** Returns the interval that spreads slices of {@code sliceBytes} over a round trip. */
  long getSpacingNanos(int sliceBytes) {
    return targetNanos == 0
        ? 0
        : (long) (SPACING_FACTOR * spacingRttNanos * sliceBytes / getLimitBytes());
  }

  /** Returns the delay above the base RTT that counts as a queue. */
  private long getAllowedDelayNanos() {
    long jitterDelayNanos = jitter.getJitterNanos() - IGNORED_JITTER_NANOS;
    return Math.max(targetNanos, Math.min(jitterDelayNanos, MAX_JITTER_DELAY_NANOS));
  }

  /** Returns how much lateness of the spacing timer later slices may make up for. */
  long getBurstNanos() {
    return Math.max(getAllowedDelayNanos(), rttNanos - host.getLinkRttNanos(rttNanos));
  }

  Departure createDeparture(long nowNanos, long inFlightBytes) {
    return new Departure(nowNanos, inFlightBytes, getLimitBytes(), isProbing);
  }

  /**
   * Restarts from the initial window if the source has been idle, since the load may differ now.
   *
   * @param heartbeatRttNanos the session's smallest heartbeat RTT, or 0. It serves as the base RTT
   *     until the next probe, because other receivers may have filled the queue already.
   */
  void restartIfIdle(long nowNanos, long heartbeatRttNanos) {
    if (targetNanos != 0 && isIdle(nowNanos)) {
      if (heartbeatRttNanos > 0) {
        recentMinRttNanos = heartbeatRttNanos;
        rttNanos = heartbeatRttNanos;
        spacingRttNanos = heartbeatRttNanos;
      }
      lastSampleNanos = nowNanos;
      restartGrowth(nowNanos);
    }
  }

  boolean isIdle(long nowNanos) {
    return rttNanos == 0 || nowNanos - lastSampleNanos > IDLE_RESTART_NANOS;
  }

  /**
   * Like {@link #restartGrowth}, because an overload delays live writes. The window halves in each
   * round trip, so that a short pause does not cost all its growth.
   */
  void yieldToWrites(long nowNanos) {
    boolean isNextRound = Math.abs(nowNanos - lastYieldNanos) >= rttNanos;
    lastYieldNanos = isNextRound ? nowNanos : lastYieldNanos;
    follower.recordPause(nowNanos);
    restartGrowth(nowNanos, isNextRound ? Math.max(INITIAL_BYTES, windowBytes / 2) : windowBytes);
  }

  /**
   * Records by how much a spacing timer was late. The slow loops of a restarted broker would use up
   * the time for a search, without which a window hardly grows under noise.
   */
  void recordTimerLateness(long nowNanos, long latenessNanos) {
    if (latenessNanos > MAX_TIMER_LATENESS_NANOS) {
      follower.extendSearch(nowNanos);
    }
  }

  /** Returns to the initial window and to the fastest growth. */
  void restartGrowth(long nowNanos) {
    restartGrowth(nowNanos, INITIAL_BYTES);
  }

  private void restartGrowth(long nowNanos, double maxBytes) {
    if (targetNanos != 0) {
      windowBytes = Math.min(windowBytes, maxBytes);
      growthRoundCount = MAX_GROWTH_ROUND_COUNT;
      previousLinkRttNanos = 0;
      noise.discardRounds();
      follower.restart(nowNanos);
      startRound(nowNanos);
    }
  }

  /**
   * Records the arrival of one slice.
   *
   * @param heartbeatRttNanos the recent heartbeat RTT, or 0
   * @param isDiskCongested whether the WAL of the source or the receiver is slower than usual
   */
  void addSample(
      long nowNanos, Departure departure, long heartbeatRttNanos, boolean isDiskCongested) {
    if (targetNanos == 0) {
      return;
    }
    long sampleNanos = Math.max(1, nowNanos - departure.sentNanos());
    long baseNanos = updateBaseRtt(nowNanos, sampleNanos, departure.isProbe());
    lastSampleNanos = nowNanos;
    boolean isDelayed = sampleNanos - baseNanos > getAllowedDelayNanos() + jitter.getJitterNanos();
    delayedSampleCount = isDelayed ? delayedSampleCount + 1 : 0;
    // A full link scatters the samples too, and counting that would allow an ever longer queue.
    if (departure.isProbe() || !jitter.hasEstimate()) {
      jitter.addSample(sampleNanos);
    }
    if (!departure.isProbe()) {
      jitter.finishSeries();
    }
    // The minimum of a round ignores short stalls and bursts, and keeps the standing queue.
    if (sampleNanos < roundMinRttNanos) {
      roundMinRttNanos = sampleNanos;
      roundFastestDeparture = departure;
    }
    roundMaxInFlightBytes = Math.max(roundMaxInFlightBytes, departure.inFlightBytes());
    isRoundDiskCongested |= isDiskCongested;
    hasRoundProbeSample |= departure.isProbe();
    boolean isConclusive =
        (++roundSampleCount >= MIN_DELAYED_ROUND_SAMPLE_COUNT && jitter.hasEstimate())
            || roundMinRttNanos - baseNanos < getAllowedDelayNanos();
    if (isConclusive && nowNanos - roundStartNanos >= Math.max(roundMinRttNanos, MIN_ROUND_NANOS)) {
      rttNanos = roundMinRttNanos;
      host.addRound(rttNanos, heartbeatRttNanos);
      if (!hasRoundProbeSample) {
        unqueuedFraction = (double) baseNanos / rttNanos;
      }
      // The window includes a queue. Sending it in less time would refill that queue in a burst.
      spacingRttNanos = Math.max(rttNanos, baseNanos + targetNanos);
      finishRound(nowNanos, baseNanos);
      startRound(nowNanos);
    }
  }

  private long updateBaseRtt(long nowNanos, long sampleNanos, boolean isProbe) {
    if (isProbe) {
      probeMinRttNanos = Math.min(probeMinRttNanos, sampleNanos);
    } else if (probeMinRttNanos != Long.MAX_VALUE) {
      recentMinRttNanos = probeMinRttNanos;
      probeMinRttNanos = Long.MAX_VALUE;
    }
    recentMinRttNanos = Math.min(recentMinRttNanos, sampleNanos);
    pathRttNanos = pathRtt.addSample(nowNanos, sampleNanos);
    return Math.min(recentMinRttNanos, pathRttNanos + MAX_BASE_DRIFT_NANOS);
  }

  private double getLimitBytes() {
    // A probe must drain the queue however long it is, or the queue would pass for jitter.
    double limitBytes = Math.max(windowBytes, minLimitBytes);
    return isProbing
        ? Math.max(MIN_BYTES, limitBytes * PROBE_FACTOR * unqueuedFraction)
        : limitBytes;
  }

  private void finishRound(long nowNanos, long baseNanos) {
    double minHostLoadBytes = MIN_HOST_LOAD_BYTES_PER_SECOND * rttNanos / 1e9;
    long linkRttNanos = windowBytes < minHostLoadBytes ? host.getLinkRttNanos(rttNanos) : rttNanos;
    // A stall of an event loop can delay one whole round, but rarely two.
    Round round =
        new Round(
            nowNanos,
            roundFastestDeparture,
            linkRttNanos,
            Math.min(linkRttNanos, previousLinkRttNanos),
            pathRttNanos,
            (double) roundMaxInFlightBytes + getSliceBytes(),
            hasRoundProbeSample);
    previousLinkRttNanos = linkRttNanos;
    long allowedRttNanos = baseNanos + getAllowedDelayNanos();
    noise.addRound(
        round, allowedRttNanos, (targetNanos + getAllowedDelayNanos()) / 2 + IGNORED_NOISE_NANOS);
    if (isRoundDiskCongested && windowBytes > minHostLoadBytes) {
      windowBytes = Math.max(minHostLoadBytes, windowBytes * MIN_FACTOR);
      noise.discardRounds();
      follower.restart(nowNanos);
    } else if (noise.isNoisy()) {
      windowBytes = follower.resizeWindow(round, windowBytes, noise.getNoiseNanos());
      // The rate stays even when the noise changes.
      spacingRttNanos =
          (long) (NOISY_SPACING_FACTOR * follower.getAllowedRttNanos(round, noise.getNoiseNanos()));
    } else {
      follower.addQuietRound(round);
      followDelay(round, allowedRttNanos);
    }
    windowBytes = Math.clamp(windowBytes, MIN_BYTES, MAX_BYTES);
  }

  private void followDelay(Round round, long allowedRttNanos) {
    if (round.standingRttNanos() > allowedRttNanos) {
      decreaseWindow((double) allowedRttNanos / round.standingRttNanos());
    } else if (round.rttNanos() > allowedRttNanos
        || (delayedSampleCount >= DELAYED_SAMPLES_TO_HOLD && round.rttNanos() == rttNanos)) {
      undoLastIncrease();
    } else if (!hasRoundProbeSample) {
      increaseWindow((double) allowedRttNanos / round.rttNanos(), round.usedBytes());
    }
    if (!hasRoundProbeSample) {
      // This term favors small windows, which makes the shares of competing receivers converge.
      // Their jitter estimates differ, so it grows with the jitter.
      double jitterWeight = Math.max(1, (double) jitter.getJitterNanos() / targetNanos / 2);
      windowBytes +=
          Math.sqrt(Math.min(windowBytes, (double) roundMaxInFlightBytes)) * jitterWeight;
    }
  }

  private void decreaseWindow(double rttRatio) {
    // The next round still shows the same queue, so each corrects half of it.
    windowBytes *= Math.max(MIN_FACTOR, Math.sqrt(rttRatio)) * BACKOFF_FACTOR;
    growthRoundCount /= 2;
  }

  /** The last increase before a queue shows came after the link was full. */
  private void undoLastIncrease() {
    windowBytes /= lastIncreaseFactor;
    lastIncreaseFactor = 1;
  }

  private void increaseWindow(double rttRatio, double usedBytes) {
    growthRoundCount = Math.min(growthRoundCount + 1, MAX_GROWTH_ROUND_COUNT);
    double doublingCount =
        (double) Math.max(0, growthRoundCount - SLOW_GROWTH_ROUND_COUNT)
            / GROWTH_DOUBLING_ROUND_COUNT;
    double growth =
        Math.min(
            MAX_GROWTH,
            Math.max(
                MIN_GROWTH * StrictMath.pow(2, doublingCount), HEADROOM_GAIN * (rttRatio - 1)));
    // The samples describe what was in flight one increase ago. An unused window does not grow.
    lastIncreaseFactor = Math.clamp(usedBytes * (1 + 2 * growth) / windowBytes, 1, 1 + growth);
    windowBytes *= lastIncreaseFactor;
  }

  private void startRound(long nowNanos) {
    roundStartNanos = nowNanos;
    roundMinRttNanos = Long.MAX_VALUE;
    roundSampleCount = 0;
    roundMaxInFlightBytes = 0;
    isRoundDiskCongested = false;
    hasRoundProbeSample = false;
  }
}
