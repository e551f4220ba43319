package io.stretchlog.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * Wall-clock time that the wrong clocks of one region cannot move. Each region has one vote: this
 * node's clock for its own, and the median of the connected peers for another. Confined to the core
 * loop, except that any thread may read the times after {@link #keepRefreshed}. See
 * journal/cluster-clock.md.
 */
public final class ClusterClock implements AgreedTime {
  /** A time that is not known. */
  public static final long UNKNOWN = -1;

  /** Clocks that differ by at most this much agree. It exceeds the age of any last heartbeat. */
  public static final long TOLERANCE_MILLIS = 5_000;

  private static final long REFRESH_INTERVAL_MILLIS = 100;

  /** Immutable. */
  private static final class Votes {
    /** The values of {@code offsetsByRegion}, ascending. */
    final long[] sortedOffsets;

    /** The clocks of the connected other regions, ascending. */
    final long[] reportedMillis;

    Votes(long[] sortedOffsets, long[] reportedMillis) {
      this.sortedOffsets = sortedOffsets;
      this.reportedMillis = reportedMillis;
    }
  }

  private final EventLoop loop;
  private final Transport transport;

  /** Each other region's last known clock, minus the local monotonic clock. */
  private final Map<String, Long> offsetsByRegion = new HashMap<>();

  private volatile Votes votes = new Votes(new long[0], new long[0]);
  private boolean isKeptRefreshed;
  private Map<String, Long> restoredSkewsByRegion = Map.of();
  private long nextRefreshMillis = Long.MIN_VALUE;

  public ClusterClock(EventLoop loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
  }

  /**
   * Returns the time for new timestamps: the local clock if it agrees with the regions' median, and
   * otherwise that median. Of two clocks the later one counts, since an early timestamp expires
   * early. A disconnected region keeps its vote.
   */
  @Override
  public long getTimeMillis() {
    long monotonicMillis = refreshIfDue();
    long[] sortedOffsets = votes.sortedOffsets;
    long localMillis = loop.currentTimeMillis();
    if (sortedOffsets.length == 0) {
      return localMillis;
    }
    long maxMillis = sortedOffsets.length > 1 ? monotonicMillis + sortedOffsets[1] : Long.MAX_VALUE;
    long medianMillis = Math.clamp(localMillis, monotonicMillis + sortedOffsets[0], maxMillis);
    return isWithinTolerance(medianMillis, localMillis) ? localMillis : medianMillis;
  }

  /**
   * Returns whether no single region's clocks can have determined {@link #getTimeMillis}: another
   * region is connected, and it agrees with the local clock or a third region has voted.
   */
  public boolean isTimeAgreed() {
    refreshIfDue();
    Votes current = votes;
    return current.reportedMillis.length > 0
        && (current.sortedOffsets.length > 1
            || isWithinTolerance(current.reportedMillis[0], loop.currentTimeMillis()));
  }

  @Override
  public boolean isAgreedTime(long timeMillis) {
    return isTimeAgreed() && isWithinTolerance(timeMillis, getTimeMillis());
  }

  /** Reads the peers' clocks on a timer from now on, because other loops cannot do so on demand. */
  public void keepRefreshed() {
    if (!isKeptRefreshed) {
      isKeptRefreshed = true;
      refreshPeriodically();
    }
  }

  private void refreshPeriodically() {
    nextRefreshMillis = Long.MIN_VALUE;
    refreshIfDue();
    loop.scheduleAligned(REFRESH_INTERVAL_MILLIS, this::refreshPeriodically);
  }

  public static boolean isWithinTolerance(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= TOLERANCE_MILLIS;
  }

  /** Returns the vote of each other region that has one, minus the local wall clock. */
  public Map<String, Long> getSkewsByRegion() {
    long localOffsetMillis = loop.currentTimeMillis() - refreshIfDue();
    Map<String, Long> skewsByRegion = new HashMap<>();
    offsetsByRegion.forEach(
        (region, offset) -> skewsByRegion.put(region, offset - localOffsetMillis));
    return skewsByRegion;
  }

  /**
   * Takes {@link #getSkewsByRegion} of an earlier process. They become votes only if the first
   * region that reports still has its skew, since otherwise the local clock may have been set.
   */
  public void restoreSkews(Map<String, Long> skewsByRegion) {
    restoredSkewsByRegion = skewsByRegion;
  }

  private void applyRestoredSkews(Map<String, Long> clocksByRegion, long monotonicMillis) {
    long localMillis = loop.currentTimeMillis();
    boolean isUnchanged =
        clocksByRegion.entrySet().stream()
            .allMatch(clock -> {
              Long skewMillis = restoredSkewsByRegion.get(clock.getKey());
              return skewMillis != null
                  && isWithinTolerance(clock.getValue(), localMillis + skewMillis);
            });
    if (isUnchanged) {
      restoredSkewsByRegion.forEach((region, skewMillis) ->
          offsetsByRegion.putIfAbsent(region, localMillis + skewMillis - monotonicMillis));
    }
    restoredSkewsByRegion = Map.of();
  }

  /**
   * Returns the time for deleting data: the latest that the clocks of two regions have reached, or
   * {@link #UNKNOWN}.
   */
  public long getConfirmedTimeMillis() {
    refreshIfDue();
    long localMillis = loop.currentTimeMillis();
    long[] reportedMillis = votes.reportedMillis;
    return switch (reportedMillis.length) {
      case 0 -> UNKNOWN;
      case 1 -> Math.min(localMillis, reportedMillis[0]);
      default -> Math.clamp(localMillis, reportedMillis[0], reportedMillis[1]);
    };
  }

  /** Returns whether two connected regions agree with {@link #getTimeMillis}. */
  public boolean isTimeConfirmed() {
    long confirmedMillis = getConfirmedTimeMillis();
    return confirmedMillis != UNKNOWN && getTimeMillis() - confirmedMillis <= 2 * TOLERANCE_MILLIS;
  }

  /** Returns the monotonic clock in milliseconds. */
  private long refreshIfDue() {
    long monotonicMillis = NANOSECONDS.toMillis(loop.nanoTime());
    if (loop.inEventLoop() && monotonicMillis >= nextRefreshMillis) {
      nextRefreshMillis = monotonicMillis + REFRESH_INTERVAL_MILLIS;
      Map<String, Long> clocksByRegion = readRegionMedians(transport::getPeerClockMillis);
      readRegionMedians(transport::estimatePeerClockMillis)
          .forEach((region, millis) -> offsetsByRegion.put(region, millis - monotonicMillis));
      if (!clocksByRegion.isEmpty() && !restoredSkewsByRegion.isEmpty()) {
        applyRestoredSkews(clocksByRegion, monotonicMillis);
      }
      votes = new Votes(sortValues(offsetsByRegion), sortValues(clocksByRegion));
    }
    return monotonicMillis;
  }

  private Map<String, Long> readRegionMedians(IntToLongFunction readPeerMillis) {
    Map<String, List<Long>> peerClocksByRegion = new HashMap<>();
    for (NodeInfo peer : transport.getPeers()) {
      if (!peer.region().equals(transport.getLocalNode().region())) {
        long millis = transport.getPeerClockMillis(peer.nodeId());
        // The upper bound keeps sums from overflowing.
        if (millis > 0 && millis < Long.MAX_VALUE / 2) {
          peerClocksByRegion
              .computeIfAbsent(peer.region(), _ -> new ArrayList<>())
              .add(readPeerMillis.applyAsLong(peer.nodeId()));
        }
      }
    }
    Map<String, Long> mediansByRegion = new HashMap<>();
    peerClocksByRegion.forEach((region, clocks) -> {
      clocks.sort(null);
      mediansByRegion.put(region, clocks.get((clocks.size() - 1) / 2));
    });
    return mediansByRegion;
  }

  private static long[] sortValues(Map<String, Long> valuesByRegion) {
    return valuesByRegion.values().stream().mapToLong(Long::longValue).sorted().toArray();
  }
}
