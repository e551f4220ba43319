package io.stretchlog.replication.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stretchlog.health.LinkLoad;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.transport.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * Tells each class of traffic how congested it is, and how much it delays the classes above it.
 * Live writes come first, then the backlog of a region that returns, then backfill. No class reacts
 * to a class below it.
 *
 * <p>A write commits on two replicas, so its gateway cannot observe the queue that it causes in
 * front of the third. Each replication message therefore carries the sender's measurements. Latency
 * covers links, disks and CPU alike. Confined to the event loop. See journal/traffic-priority.md.
 */
public final class CongestionMonitor {
  /** How much a backlog may add to the latency of other regions' live writes. */
  public static final int MAX_LATENCY_RISE_MILLIS = 16;

  /** No peer has live writes. */
  public static final int NOT_REPORTED = -1;

  /** After a shorter interruption, the waiting writes count as live. */
  private static final long MIN_OUTAGE_NANOS = SECONDS.toNanos(1);

  /** Covers the time that producers need to reconnect. */
  private static final long BACKLOG_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /**
   * The intervals for which a backlog's minimum rate must leave other regions' writes waiting. The
   * return itself delays them for some seconds, in which the region leads nothing.
   */
  private static final int SHARING_INTERVAL_COUNT = 200;

  /** Backfill yields to a longer delay of probes or writes. Busy hosts cause shorter ones. */
  private static final long MAX_BACKFILL_LAG_NANOS = MILLISECONDS.toNanos(250);

  /** A delay above this multiple of its region's median is that of a stalled connection. */
  private static final long MAX_MEDIAN_RATIO = 4;

  private static final long REPORT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Heartbeats miss the short queues of a nearly full link, which then pass for host delay. */
  private static final long QUIET_HOST_DELAY_NANOS = MILLISECONDS.toNanos(15);

  /** The peaks of busy hosts' delay, as a multiple of its mean above the quiet value. */
  private static final int HOST_NOISE_FACTOR = 5;

  /** The same for heartbeats and their lowest mean: busy hosts delay those too, but always. */
  private static final int PATH_NOISE_FACTOR = 3;

  // The queues that a backlog may build on its own links, for which no live write waits at first.
  // Probes also wait for the event loop, which is slow after a restart.
  private static final long MAX_OWN_PATH_QUEUEING_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_OWN_PROBE_LAG_NANOS = MILLISECONDS.toNanos(250);

  /**
   * What the monitor reads from the rest of the node.
   *
   * @param maxRoundTripNanos the longest round trip to a peer, without queueing
   * @param pathDelayNanos the longest delay of heartbeats to a peer that may lead
   * @param storagePressure see {@link io.stretchlog.storage.api.WriteAheadLog#getPressure}
   * @param isImpaired selects the nodes with a fault of their own, which writes no longer wait for
   */
  public record Signals(
      LongSupplier maxRoundTripNanos,
      LongSupplier pathDelayNanos,
      DoubleSupplier storagePressure,
      IntPredicate isImpaired,
      Supplier<LinkLoad> linkLoad) {}

  private record PeerReport(int nodeId, String region, PeerBatch header, long receivedNanos) {}

  private final EventLoop loop;
  private final int localNodeId;
  private final Signals signals;
  private final BacklogShaper shaper;
  private final Int2ObjectHashMap<PeerReport> reports = new Int2ObjectHashMap<>();
  private final DelayAverage pathDelay = new DelayAverage();

  /** The part of the latency that neither a round trip nor a link's queue explains. */
  private final DelayAverage hostDelay = new DelayAverage();

  private Runnable returnListener = () -> {};
  private int localDelayMillis;
  private int localRiseMillis = NOT_REPORTED;
  private long backlogDeadlineNanos;
  private int starvedIntervalCount;
  private boolean hasWaitingWrites;
  private boolean hasStandingQueue;
  private long lastWaitNanos;
  private int connectedRegionCount;
  private boolean isDisconnected;
  private long disconnectionNanos;

  public CongestionMonitor(EventLoop loop, int localNodeId, Signals signals) {
    this.loop = loop;
    this.localNodeId = localNodeId;
    this.signals = signals;
    shaper = new BacklogShaper(loop);
    backlogDeadlineNanos = loop.nanoTime();
  }

  public BacklogShaper getShaper() {
    return shaper;
  }

  /**
   * Records the latency of this gateway's writes.
   *
   * @param standingNanos the mean that has persisted for longer than an election
   * @param recentNanos a high percentile of the latest writes
   */
  public void recordLocalLatency(long standingNanos, long recentNanos) {
    long roundTripNanos = signals.maxRoundTripNanos().getAsLong();
    localDelayMillis = convertToMillis(standingNanos - roundTripNanos);
    long delayNanos = recentNanos - roundTripNanos;
    long pathDelayNanos = signals.pathDelayNanos().getAsLong();
    pathDelay.addSample(loop.nanoTime(), pathDelayNanos);
    // Heartbeats show the queues of routers. Probes show those of sockets, but busy loops too.
    long linkNanos =
        Math.max(
            pathDelayNanos - PATH_NOISE_FACTOR * pathDelay.getLowestMeanNanos(),
            getLinkLoad().queueingNanos());
    hostDelay.addSample(loop.nanoTime(), Math.max(0, delayNanos - linkNanos));
    // A backlog's writes wait for the same hosts, so its window bounds the delay that it adds.
    long toleranceNanos =
        2 * hostDelay.getLowestMeanNanos()
            + HOST_NOISE_FACTOR * Math.max(0, hostDelay.getMeanNanos() - QUIET_HOST_DELAY_NANOS);
    localRiseMillis = convertToMillis(delayNanos - (hasStandingQueue ? 0 : toleranceNanos));
  }

  /**
   * Records how requests wait for admission.
   *
   * @param hasWaited whether any has waited in the last interval
   * @param isQueueStanding whether some have waited throughout the last several intervals
   */
  public void recordWaitingWrites(boolean hasWaited, boolean isQueueStanding) {
    hasStandingQueue = isQueueStanding;
    lastWaitNanos = hasWaited ? loop.nanoTime() : lastWaitNanos;
    hasWaitingWrites =
        hasWaited || (hasWaitingWrites && loop.nanoTime() - lastWaitNanos < REPORT_TIMEOUT_NANOS);
  }

  /** Returns whether requests wait for a window in every other region that has live writes. */
  private boolean hasWaitingPeerWrites() {
    return findAgreedValue(
            header ->
                header.hasLatencyRiseMillis()
                    ? (header.getHasWaitingWrites() ? 1 : 0)
                    : NOT_REPORTED,
            IntArrayList::getLast)
        > 0;
  }

  /** Records an interval without a response, so that one slow write is not reported for long. */
  public void decayLocalLatency() {
    localRiseMillis = Math.floorDiv(localRiseMillis, 2);
  }

  /** Records that this gateway has no writes. */
  public void clearLocalLatency() {
    localDelayMillis = 0;
    hasWaitingWrites = false;
    hasStandingQueue = false;
    localRiseMillis = NOT_REPORTED;
  }

  /** Returns whether this gateway's writes are a backlog, and not live traffic. */
  public boolean hasBacklog() {
    return loop.nanoTime() - backlogDeadlineNanos < 0;
  }

  /** Returns whether this gateway has a backlog that must yield to other regions' writes. */
  public boolean shouldYield() {
    return hasBacklog() && starvedIntervalCount < SHARING_INTERVAL_COUNT;
  }

  /**
   * Records an interval of a backlog. If live writes exceed the capacity without it, a backlog that
   * yielded would only leave its region's links idle, so it gets an equal share meanwhile.
   */
  public void recordBacklogInterval(boolean isAtMinimumRate) {
    if (!hasWaitingPeerWrites()) {
      starvedIntervalCount = 0;
    } else if (isAtMinimumRate) {
      starvedIntervalCount = Math.min(starvedIntervalCount + 1, SHARING_INTERVAL_COUNT);
    }
  }

  /** Makes {@link #hasBacklog} hold for the next seconds. */
  public void markBacklog() {
    backlogDeadlineNanos = loop.nanoTime() + BACKLOG_TIMEOUT_NANOS;
  }

  /** Runs {@code listener} when this node returns from an outage, before it resends any write. */
  public void setReturnListener(Runnable listener) {
    returnListener = listener;
  }

  /** Records a change in the connections to the nodes that share a group with this one. */
  public void setConnected(boolean hasAnyPeer) {
    if (!hasAnyPeer && !isDisconnected) {
      disconnectionNanos = loop.nanoTime();
    } else if (isDisconnected && loop.nanoTime() - disconnectionNanos >= MIN_OUTAGE_NANOS) {
      markBacklog();
      starvedIntervalCount = 0;
      returnListener.run();
    }
    isDisconnected = !hasAnyPeer;
  }

  /**
   * Records in how many other regions this node has a connected peer. The failure of one ends a
   * backlog: this gateway then gets that region's live writes, and no third copy exists.
   */
  public void setConnectedRegionCount(int regionCount) {
    if (regionCount == 1 && connectedRegionCount > 1) {
      loop.scheduleNanos(
          MIN_OUTAGE_NANOS,
          () -> {
            if (connectedRegionCount == 1) {
              backlogDeadlineNanos = loop.nanoTime();
            }
          });
    }
    connectedRegionCount = regionCount;
  }

  public LinkLoad getLinkLoad() {
    return signals.linkLoad().get();
  }

  /** Returns how long writes take beyond their round trip, here or in both other regions. */
  public long getQueueingDelayNanos() {
    int peerDelayMillis = findAgreedValue(CongestionMonitor::getDelayMillis, IntArrayList::getLast);
    return MILLISECONDS.toNanos(Math.max(localDelayMillis, peerDelayMillis));
  }

  /**
   * Returns the longest such delay of any gateway, so that all gateways react to the same value. A
   * peer's delay above {@link #MAX_MEDIAN_RATIO} times its region's median is ignored, so one
   * stalled connection throttles only its own ends.
   */
  public long getSharedQueueingDelayNanos() {
    int delayMillis = localDelayMillis;
    for (IntArrayList delays : listValuesByRegion(CongestionMonitor::getDelayMillis)) {
      long maxDelayMillis = MAX_MEDIAN_RATIO * getMedian(delays);
      delays.removeIfInt(peerDelayMillis -> peerDelayMillis > maxDelayMillis);
      delayMillis = Math.max(delayMillis, delays.getLast());
    }
    return MILLISECONDS.toNanos(delayMillis);
  }

  private static int getDelayMillis(PeerBatch header) {
    boolean hasWrites = header.hasLatencyRiseMillis() || header.getQueueingDelayMillis() > 0;
    return hasWrites ? header.getQueueingDelayMillis() : NOT_REPORTED;
  }

  /** Returns by how much the queue on this gateway's links exceeds what a backlog may build. */
  public int getExcessQueueingMillis() {
    return convertToMillis(
        Math.max(
            signals.pathDelayNanos().getAsLong() - MAX_OWN_PATH_QUEUEING_NANOS,
            getLinkLoad().queueingNanos() - MAX_OWN_PROBE_LAG_NANOS));
  }

  /**
   * Returns how much slower than usual other regions' live writes are, or {@link #NOT_REPORTED}.
   */
  public int getPeerLatencyRiseMillis() {
    return findAgreedValue(
        header -> header.hasLatencyRiseMillis() ? header.getLatencyRiseMillis() : NOT_REPORTED,
        IntArrayList::getLast);
  }

  /** Returns the highest storage pressure, in [0, 1], of the nodes that writes depend on. */
  public double getStoragePressure() {
    double pressure =
        signals.isImpaired().test(localNodeId) ? 0 : signals.storagePressure().getAsDouble();
    for (PeerReport report : reports.values()) {
      if (isRelevant(report)) {
        pressure = Math.max(pressure, report.header().getStoragePressurePercent() / 100.0);
      }
    }
    return Math.min(1, pressure);
  }

  /**
   * Returns whether this gateway's writes wait and are slow, so that backfill must leave them the
   * hosts. Writes that wait only for the link between the other regions are fast.
   */
  public boolean shouldBackfillYield() {
    return hasStandingQueue && MILLISECONDS.toNanos(localDelayMillis) > MAX_BACKFILL_LAG_NANOS;
  }

  /**
   * Returns whether an overload delays live writes. They then wait in gateways and sockets, where
   * backfill sees no queue, so it would take the capacity that they need to catch up.
   *
   * @param sourceLagNanos the lag of probes to backfill's source; another peer's may be its own
   */
  public boolean shouldBackfillPause(long sourceLagNanos) {
    LinkLoad linkLoad = getLinkLoad();
    return Math.min(linkLoad.queueingNanos(), sourceLagNanos) > MAX_BACKFILL_LAG_NANOS
        || (linkLoad.isClusterOverloaded() && hasWaitingPeerWrites());
  }

  /** Adds this node's measurements to {@code header}, unless {@link #shouldYield} holds. */
  public void fillHeader(PeerBatch.Builder header) {
    if (shouldYield()) {
      return;
    }
    header.setStoragePressurePercent((int) (100 * signals.storagePressure().getAsDouble()));
    if (localRiseMillis != NOT_REPORTED) {
      header
          .setQueueingDelayMillis(localDelayMillis)
          .setLatencyRiseMillis(localRiseMillis)
          .setHasWaitingWrites(hasWaitingWrites);
    }
  }

  public void recordPeerHeader(int nodeId, String region, PeerBatch header) {
    reports.put(nodeId, new PeerReport(nodeId, region, header, loop.nanoTime()));
  }

  /**
   * Returns the largest value that every region with live writes confirms. A queue between two
   * regions delays both, but a lossy or starved node delays only its own clients.
   *
   * @param selector selects a region's value from the sorted ones of its gateways
   */
  private int findAgreedValue(
      ToIntFunction<PeerBatch> field, ToIntFunction<IntArrayList> selector) {
    return listValuesByRegion(field).stream().mapToInt(selector).min().orElse(NOT_REPORTED);
  }

  /** Returns the sorted values of each region, without {@link #NOT_REPORTED}. */
  private Collection<IntArrayList> listValuesByRegion(ToIntFunction<PeerBatch> field) {
    Map<String, IntArrayList> valuesByRegion = new HashMap<>();
    for (PeerReport report : reports.values()) {
      int value = field.applyAsInt(report.header());
      if (value >= 0 && isRelevant(report)) {
        valuesByRegion.computeIfAbsent(report.region(), _ -> new IntArrayList()).addInt(value);
      }
    }
    valuesByRegion.values().forEach(values -> values.sort(null));
    return valuesByRegion.values();
  }

  private static int getMedian(IntArrayList sortedValues) {
    return sortedValues.getInt(sortedValues.size() / 2);
  }

  private boolean isRelevant(PeerReport report) {
    return loop.nanoTime() - report.receivedNanos() < REPORT_TIMEOUT_NANOS
        && !signals.isImpaired().test(report.nodeId());
  }

  private static int convertToMillis(long nanos) {
    return Math.clamp(NANOSECONDS.toMillis(nanos), 0, Integer.MAX_VALUE);
  }
}
