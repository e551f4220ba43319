package io.stretchlog.partition.backfill;

import io.stretchlog.replication.congestion.WindowedMinimum;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sizes a {@link TransferWindow} under noise, where one slow round says nothing about the queue.
 * Noise only lowers the delivered rate, so the highest rate of the last seconds is one that the
 * link carries. The window is that rate times the allowed RTT. So it grows whenever a round is
 * faster than allowed, and shrinks when none has been for seconds.
 *
 * <p>When the capacity is unknown, a search raises the window for as long as the rate follows it.
 * That ends with a queue, and takes from other receivers' shares, so it does not repeat.
 */
final class RateFollower {
  private static final long RATE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Covers several probes, so a higher minimum RTT is a lasting change of the path or a host. */
  private static final long BASE_RTT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The queue refills after a probe, and until then a round overstates the rate. */
  private static final int REFILL_ROUND_COUNT = 3;

  /** The queue beyond the target, as a share of the noise. It keeps the link busy in a delay. */
  private static final double QUEUE_NOISE_FACTOR = 0.16;

  // A longer delay than the larger of these is no noise: it ends a search, and shrinks the window.
  private static final double MAX_DELAY_NOISE_FACTOR = 2;
  private static final long MIN_MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final double SEARCH_GROWTH = 0.25;

  // A search ends after this many rounds with the longest delay, unless the rate rises in between.
  private static final int FULL_ROUND_COUNT = 2;
  private static final double FULL_RATE_RATIO = 1.3;

  /** Covers three probes, which is how long noise can take to show. */
  private static final long START_NANOS = TimeUnit.MILLISECONDS.toNanos(6500);

  private static final long MAX_SEARCH_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Live connections yield to a search, and queue in their sockets, which can pause backfill. So
   * the search after such a pause stops at this share of the interrupted one's rate.
   */
  private static final double INTERRUPTED_RATE_SHARE = 0.8;

  private static final long INTERRUPTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  // A round with less than this share of the allowed queue shows that the link is not full. Each
  // one that raises the rate doubles a share that is added to the window.
  private static final double UNUSED_QUEUE_RATIO = 0.6;
  private static final double MIN_BOOST = 0.02;
  private static final double MAX_BOOST = 0.25;
  private static final long BOOST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Weighs a term that favors small windows, so that the shares of receivers converge. */
  private static final double FAIRNESS_FACTOR = 2;

  private final long targetNanos;
  private final WindowedMinimum baseRtt = new WindowedMinimum(BASE_RTT_PERIOD_NANOS);
  private WindowedMinimum megabyteTime = new WindowedMinimum(RATE_PERIOD_NANOS);
  private long baseRttNanos;
  private double maxBytesPerNano;
  private int refillRoundCount;

  private long startNanos;
  private long searchStartNanos;
  private boolean isSearching;
  private int fullRoundCount;
  private double fullBytesPerNano;
  private double maxSearchBytesPerNano = Double.POSITIVE_INFINITY;

  /** The last round of a search, or null if a pause has followed it. */
  private @Nullable Round lastSearchRound;

  private double boost;
  private long boostNanos;
  private double boostBytesPerNano;

  RateFollower(long targetNanos) {
    this.targetNanos = targetNanos;
  }

  /** Forgets the rate, and starts a search. */
  void restart(long nowNanos) {
    megabyteTime = new WindowedMinimum(RATE_PERIOD_NANOS);
    startNanos = nowNanos;
    searchStartNanos = nowNanos;
    isSearching = true;
    fullRoundCount = 0;
    boost = 0;
    boostNanos = nowNanos;
  }

  /** Restarts the timeouts of a search that has not ended. */
  void extendSearch(long nowNanos) {
    startNanos = nowNanos;
    searchStartNanos = nowNanos;
  }

  /** Records that live writes are delayed. Call it before {@link #restart}. */
  void recordPause(long nowNanos) {
    if (lastSearchRound != null) {
      maxSearchBytesPerNano =
          nowNanos - lastSearchRound.endNanos() < INTERRUPTION_NANOS
              ? INTERRUPTED_RATE_SHARE * maxBytesPerNano
              : Double.POSITIVE_INFINITY;
      lastSearchRound = null;
    }
  }

  /** Returns the RTT of a full link without noise. */
  long getAllowedRttNanos(Round round, long noiseNanos) {
    long queueNanos = (long) (QUEUE_NOISE_FACTOR * noiseNanos);
    long shiftNanos = Math.min(baseRttNanos - round.pathRttNanos(), noiseNanos);
    return round.pathRttNanos() + targetNanos + Math.max(queueNanos, shiftNanos);
  }

  /** Records a round without noise, so that the rate is known when noise starts. */
  void addQuietRound(Round round) {
    updateRate(round);
    searchStartNanos = round.endNanos();
    isSearching &= round.endNanos() - startNanos < START_NANOS;
  }

  /** Records a round under noise, and returns the next size of the window. */
  double resizeWindow(Round round, double windowBytes, long noiseNanos) {
    if (!updateRate(round)) {
      return windowBytes;
    }
    long allowedRttNanos = getAllowedRttNanos(round, noiseNanos);
    double maxRttNanos =
        allowedRttNanos + Math.max(MIN_MAX_DELAY_NANOS, MAX_DELAY_NOISE_FACTOR * noiseNanos);
    double provenBytes = maxBytesPerNano * allowedRttNanos;
    double maxBytes = maxBytesPerNano * maxRttNanos;
    double roundBytes = round.departure().limitBytes();
    if (isSearching) {
      updateSearch(round.endNanos(), roundBytes > maxBytes);
      lastSearchRound = round;
    } else {
      updateBoost(round, allowedRttNanos);
    }
    if (round.standingRttNanos() > maxRttNanos) {
      return Math.min(windowBytes, roundBytes * allowedRttNanos / round.standingRttNanos());
    }
    double nextBytes =
        isSearching
            ? Math.clamp(
                (1 + SEARCH_GROWTH) * windowBytes, provenBytes, (1 + SEARCH_GROWTH / 2) * maxBytes)
            : (1 + boost) * provenBytes + FAIRNESS_FACTOR * Math.sqrt(provenBytes);
    // An unused window does not grow.
    return Math.min(nextBytes, Math.max(windowBytes, (1 + 2 * SEARCH_GROWTH) * round.usedBytes()));
  }

  private void updateSearch(long nowNanos, boolean isFull) {
    if (maxBytesPerNano > FULL_RATE_RATIO * fullBytesPerNano) {
      fullRoundCount = 0;
    }
    if (isFull && fullRoundCount++ == 0) {
      fullBytesPerNano = maxBytesPerNano;
    }
    isSearching =
        maxBytesPerNano < maxSearchBytesPerNano
            && fullRoundCount < FULL_ROUND_COUNT
            && nowNanos - searchStartNanos < MAX_SEARCH_NANOS;
  }

  private void updateBoost(Round round, long allowedRttNanos) {
    boolean isUnused =
        round.rttNanos() - baseRttNanos < UNUSED_QUEUE_RATIO * (allowedRttNanos - baseRttNanos);
    if (isUnused && maxBytesPerNano > (1 + MIN_BOOST) * boostBytesPerNano) {
      boost = Math.clamp(2 * boost, MIN_BOOST, MAX_BOOST);
      boostNanos = round.endNanos();
      boostBytesPerNano = maxBytesPerNano;
    } else if (round.endNanos() - boostNanos > BOOST_TIMEOUT_NANOS) {
      boost = 0;
      boostBytesPerNano = maxBytesPerNano;
    }
  }

  /** Returns whether {@code round} is a valid sample of the rate. */
  private boolean updateRate(Round round) {
    baseRttNanos = baseRtt.addSample(round.endNanos(), round.rttNanos());
    refillRoundCount =
        round.hasProbeSample() ? REFILL_ROUND_COUNT + 1 : Math.max(0, refillRoundCount - 1);
    if (refillRoundCount > 0) {
      return false;
    }
    long nanosPerMegabyte = (long) (1e6 * round.rttNanos() / round.departure().limitBytes());
    maxBytesPerNano = 1e6 / Math.max(1, megabyteTime.addSample(round.endNanos(), nanosPerMegabyte));
    return true;
  }
}
