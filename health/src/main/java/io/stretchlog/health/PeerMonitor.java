package io.stretchlog.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import io.stretchlog.health.proto.HealthReport;
import io.stretchlog.transport.LiveTraffic;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.RoundTripTime;
import io.stretchlog.transport.Transport;

/**
 * What this node has observed of one peer. A peer is suspected only by comparison with a reference:
 * a peer in the third region that behaves well. So a node whose own process or network is at fault
 * suspects nobody, and neither does one that could form no quorum without the suspect.
 */
final class PeerMonitor {
  /**
   * Late responses count once the reference has delivered this many messages promptly since the
   * first. Packet loss that affects all links would have shown there by then.
   */
  private static final int MIN_REFERENCE_MESSAGE_COUNT = 250;

  private static final int MAX_RETURN_DOUBLING_COUNT = 4;
  private static final long DISCONNECTION_MEMORY_NANOS = MILLISECONDS.toNanos(600_000);
  private static final long NEVER = Long.MIN_VALUE / 2;

  final int nodeId;
  final String region;
  final ProbeHistory probes;
  final ConnectionLoad load;
  private final HealthTimeouts timeouts;
  private final RoundTripBaseline baseline;
  private final Hysteresis suspicion;
  private final Hysteresis linkFault;

  /** Separate from {@code suspicion}, because a healthy node can cause a few while it warms up. */
  private final Hysteresis interruptions;

  // What the peer says; empty without a session.
  int flags;
  HealthReport report = HealthReport.getDefaultInstance();

  /** Whether the peer shares a group with this node that has had work in the last second. */
  boolean isActive;

  /** Whether the peer has stopped as planned, and has not served clients since. */
  boolean hasDrained;

  /**
   * Whether the session with a broker of this region has timed out before a probe could show its
   * silence. The missing heartbeat then counts as an unanswered probe.
   */
  boolean awaitsHeartbeat;

  /** Whether the present session has been stable, so that the peer may have got leaderships. */
  boolean hasBeenStable;

  private boolean isConnected;
  private boolean isRelayed;
  private boolean isBusierThanReference;

  /** The suspicion during an overload, which ends with its evidence unless a verdict follows. */
  private Reason overloadSuspicion = Reason.NONE;

  private long incarnation;
  private long connectionNanos;
  private long disconnectionNanos = NEVER;
  private long previousDisconnectionNanos = NEVER;
  private int disconnectionCount;
  private long impairmentNanos = NEVER;
  private long slowRoundTripNanos = NEVER;
  private long accusationNanos = NEVER;
  private long neighborResponseNanos = NEVER;
  private RoundTripTime roundTripTime = RoundTripTime.UNKNOWN;
  private long receivedMessageCount;
  private long newMessageCount;
  private long processedBytes;
  private long newProcessedBytes;
  private long referenceMessageCount;
  private long interruptionReferenceCount;
  private long lastSampleNanos;
  private long lastHeardNanos;

  PeerMonitor(NodeInfo peer, HealthTimeouts timeouts) {
    nodeId = peer.nodeId();
    region = peer.region();
    this.timeouts = timeouts;
    baseline = new RoundTripBaseline(timeouts);
    probes = new ProbeHistory(timeouts);
    load = new ConnectionLoad(timeouts);
    suspicion = new Hysteresis(timeouts.holdNanos());
    interruptions = new Hysteresis(timeouts.holdNanos());
    linkFault = new Hysteresis(timeouts.holdNanos());
  }

  void onConnected(NodeInfo peer, long nowNanos) {
    if (incarnation != peer.incarnation()) {
      incarnation = peer.incarnation();
      suspicion.reset();
      linkFault.reset();
      interruptions.reset();
      probes.clearResponses();
      disconnectionNanos = NEVER;
      previousDisconnectionNanos = NEVER;
    }
    isConnected = true;
    awaitsHeartbeat = false;
    connectionNanos = nowNanos;
    lastHeardNanos = nowNanos;
  }

  /**
   * A session that this node did not need may have ended because it was idle, which is no fault.
   */
  void onDisconnected(boolean wasNeeded, long nowNanos) {
    if (wasNeeded) {
      boolean wasStable = nowNanos - connectionNanos > DISCONNECTION_MEMORY_NANOS;
      disconnectionCount = wasStable ? 1 : disconnectionCount + 1;
      previousDisconnectionNanos = disconnectionNanos;
      disconnectionNanos = nowNanos;
    }
    isConnected = false;
    hasBeenStable = false;
    overloadSuspicion = Reason.NONE;
    hasDrained |= hasFlag(PeerFlags.DRAINING) && hasFlag(PeerFlags.SERVING_CLIENTS);
    flags = 0;
    report = HealthReport.getDefaultInstance();
    roundTripTime = RoundTripTime.UNKNOWN;
    receivedMessageCount = 0;
    processedBytes = 0;
    probes.clearUnansweredProbes();
    load.clearSession();
  }

  /** Reads the session's counters, once per tick. See {@link ConnectionLoad#recordTick}. */
  void sampleSession(
      Transport transport, boolean isOverloaded, int connectionCount, long nowNanos) {
    overloadSuspicion = Reason.NONE;
    RoundTripTime previous = roundTripTime;
    roundTripTime = transport.getRoundTripTime(nodeId);
    isRelayed = transport.isRelayed(nodeId);
    flags = transport.getPeerFlags(nodeId);
    hasDrained &= !hasFlag(PeerFlags.SERVING_CLIENTS);
    newMessageCount = transport.getReceivedLiveMessageCount(nodeId) - receivedMessageCount;
    receivedMessageCount += newMessageCount;
    probes.recordMessages(newMessageCount, nowNanos);
    if (newMessageCount > 0 || roundTripTime.sampleCount() > previous.sampleCount()) {
      lastHeardNanos = Math.max(lastHeardNanos, lastSampleNanos);
    }
    if (roundTripTime.sampleCount() > 0) {
      baseline.addSample(
          roundTripTime.recentNanos(), nowNanos - Math.max(lastSampleNanos, connectionNanos));
    }
    if (hasSlowRoundTrips(1)) {
      slowRoundTripNanos = nowNanos;
    }
    LiveTraffic traffic = transport.getLiveTraffic(nodeId);
    newProcessedBytes = traffic.sentBytes() + traffic.receivedBytes() - processedBytes;
    processedBytes += newProcessedBytes;
    sampleLoad(traffic.receivedBytes(), isOverloaded, connectionCount, nowNanos);
    lastSampleNanos = nowNanos;
  }

  /**
   * Returns the live bytes that this node has sent or received in the last tick. A sent byte has
   * cost its CPU and disk time long before the peer confirms it.
   */
  long getNewProcessedBytes() {
    return newProcessedBytes;
  }

  /**
   * Load excuses a suspected peer or a very long queue only if the reference carries less, and so
   * has not shown that it would do better.
   */
  private void sampleLoad(
      long receivedBytes, boolean isOverloaded, int connectionCount, long nowNanos) {
    long lagNanos = getRecentLagNanos(nowNanos);
    load.recordTick(
        receivedBytes, lagNanos, isOverloaded, connectionCount, nowNanos - lastSampleNanos);
    boolean isExcused =
        isBusierThanReference
            || (!suspicion.isActive(nowNanos) && lagNanos < timeouts.maxQueueingNanos());
    probes.setQueueingNanos(isExcused ? load.getQueueingNanos() : 0);
  }

  /** {@code sentBytes} is the total of the session's live channel. */
  void onProbeSent(long sentBytes, long nowNanos) {
    probes.recordProbe(nowNanos);
    load.recordProbe(sentBytes);
  }

  /** Returns the probe's round trip, or -1 if none was outstanding. */
  long onProbeResponse(long nowNanos) {
    long roundTripNanos = probes.getPendingAgeNanos(nowNanos);
    probes.recordResponse(getPathNanos(), nowNanos);
    load.recordResponse();
    return roundTripNanos;
  }

  /** Updates the suspicion of a peer in this region, whose other faults the other regions judge. */
  void checkResponsiveness(PeerMonitor reference, long nowNanos) {
    if (hasStalled(timeouts.unresponsiveNanos(), reference, nowNanos)) {
      suspicion.trigger(Reason.UNRESPONSIVE, nowNanos);
      awaitsHeartbeat = false;
    }
  }

  /**
   * Updates the suspicion of a peer in another region, and of the link to it.
   *
   * @param queueingNanos the longest recent delay that load has caused on any connection
   * @param isOverloaded whether this node or a peer reports an overload
   */
  void compareWith(PeerMonitor reference, long queueingNanos, boolean isOverloaded, long nowNanos) {
    isBusierThanReference = load.isBusierThan(reference.load);
    // A slow path delays probes and heartbeats alike. On a full link, only the probes also wait in
    // the sender's queue. A path that is faster than the reference's queue is no worse than it.
    boolean isPathSlow =
        getExcessRoundTripNanos()
            > Math.max(queueingNanos / 2, reference.load.getPeakQueueingNanos());
    long noiseNanos = 2 * reference.getPeakLagNanos(nowNanos);
    int lateCount =
        isActive
            ? probes.countLateProbes(
                timeouts.lateResponseNanos() + noiseNanos + getReportedLoopDelayNanos(),
                getPathNanos(),
                nowNanos)
            : 0;
    long lateDurationNanos = lateCount * timeouts.activeTickNanos();
    referenceMessageCount = lateCount == 0 ? 0 : referenceMessageCount + reference.newMessageCount;
    interruptionReferenceCount =
        probes.getInterruptionCount() == 0 || noiseNanos > timeouts.interruptionNanos()
            ? 0
            : interruptionReferenceCount + reference.newMessageCount;
    Reason reason = findFault(reference, isPathSlow, lateDurationNanos, nowNanos);
    // Trouble with both other regions, at once or in turn, is congestion. Moving work adds to it.
    boolean isOnlyFault =
        !reference.suspicion.isActive(nowNanos)
            && nowNanos - reference.slowRoundTripNanos > timeouts.holdNanos();
    if (isOverloaded && reason != Reason.FLAPPING && !isConfirmedFault(nowNanos)) {
      judgeDuringOverload(reference, isPathSlow, nowNanos);
    } else if (reason != Reason.NONE && isOnlyFault) {
      suspicion.trigger(reason, nowNanos);
    } else if (reason != Reason.NONE
        || lateDurationNanos >= timeouts.impairmentNanos() / 3
        || (isPathSlow && hasSlowRoundTrips(2))) {
      suspicion.extend(nowNanos);
    }
    int minInterruptionCount = lateDurationNanos > timeouts.impairmentNanos() / 2 ? 2 : 3;
    if (isOnlyFault
        && !isOverloaded
        && probes.getInterruptionCount() >= minInterruptionCount
        && interruptionReferenceCount >= 2 * MIN_REFERENCE_MESSAGE_COUNT) {
      interruptions.trigger(Reason.INTERRUPTIONS, nowNanos);
    }
    if ((!hasDirectSession() || (hasSlowRoundTrips(1) && suspicion.isActive(nowNanos)))
        && reference.report.getResponsiveNodeIdsList().contains(nodeId)) {
      linkFault.trigger(Reason.SLOW_LINK, nowNanos);
    }
  }

  /**
   * Returns the lag that the peer's own event loop explains. The peer judges that delay itself,
   * because only it can compare it with its throughput and with the other brokers of its region.
   */
  private long getReportedLoopDelayNanos() {
    return Math.min(
        DelayMeter.computeMaxDelayNanos(PeerFlags.decodeLevel(PeerFlags.LOOP_LATENCY, flags)),
        timeouts.impairmentNanos() / 2);
  }

  /**
   * Full links lose packets and queue unequally, so lag is no evidence. A suspicion takes a loss of
   * throughput, and no hold makes it overlap with another region's later one.
   */
  private void judgeDuringOverload(PeerMonitor reference, boolean isPathSlow, long nowNanos) {
    suspicion.reset();
    long minLagNanos =
        Math.max(timeouts.impairmentNanos(), 2 * reference.getRecentLagNanos(nowNanos));
    if (load.getShortfallNanos() < timeouts.impairmentNanos() * 2 / 3
        || getRecentLagNanos(nowNanos) < minLagNanos
        || !reference.isHeard(nowNanos)
        || reference.suspicion.isActive(nowNanos)
        || isReturning(nowNanos)
        || isLateOnlyHere(nowNanos)) {
      return;
    }
    overloadSuspicion = Reason.LATE_RESPONSES;
    if (isPathSlow && hasSlowerPathThan(reference)) {
      suspicion.trigger(Reason.SLOW_LINK, nowNanos);
    } else if (isImpaired(nowNanos)) {
      suspicion.trigger(Reason.LATE_RESPONSES, nowNanos);
    }
  }

  /** Returns whether others share the suspicion, or heartbeats have shown a slow path. */
  private boolean isConfirmedFault(long nowNanos) {
    return suspicion.isActive(nowNanos)
        && (isImpaired(nowNanos) || hasLinkFault(nowNanos) || hasSlowRoundTrips(1));
  }

  private boolean isImpaired(long nowNanos) {
    return nowNanos - impairmentNanos < timeouts.impairmentNanos();
  }

  /**
   * Returns whether a lag concerns only this connection, which carries no replication. Forwarded
   * requests can fill it, and their sender's load must not get the substitute judged.
   */
  private boolean isLateOnlyHere(long nowNanos) {
    return !isActive && nowNanos - neighborResponseNanos < timeouts.impairmentNanos() / 2;
  }

  /** Records that another broker of this region gets prompt responses from the peer. */
  void recordNeighborResponse(long nowNanos) {
    neighborResponseNanos = nowNanos;
  }

  /** A returning peer's responses queue behind its backlog, and it leads nothing yet. */
  private boolean isReturning(long nowNanos) {
    return disconnectionCount > 0 && nowNanos - connectionNanos < timeouts.leaderReturnNanos();
  }

  /** Returns whether the other brokers of the peer's region may still be reconnecting. */
  boolean hasJustReconnected(long nowNanos) {
    return disconnectionCount > 0
        && nowNanos - connectionNanos < timeouts.regionRecoverySkewNanos();
  }

  private boolean hasSlowerPathThan(PeerMonitor reference) {
    return hasSlowRoundTrips(1)
        && getExcessRoundTripNanos() > 3 * reference.getExcessRoundTripNanos();
  }

  private Reason findFault(
      PeerMonitor reference, boolean isPathSlow, long lateDurationNanos, long nowNanos) {
    if (isPathSlow && hasSlowerPathThan(reference)) {
      return Reason.SLOW_LINK;
    }
    if (isFlapping(nowNanos) && reference.connectionNanos < previousDisconnectionNanos) {
      return Reason.FLAPPING;
    }
    if ((hasStalled(timeouts.impairmentNanos(), reference, nowNanos) && !isLateOnlyHere(nowNanos))
        || (lateDurationNanos >= timeouts.impairmentNanos()
            && referenceMessageCount >= MIN_REFERENCE_MESSAGE_COUNT)) {
      return isReturning(nowNanos) && !suspicion.isActive(nowNanos)
          ? Reason.NONE
          : Reason.LATE_RESPONSES;
    }
    return Reason.NONE;
  }

  /** Returns why this node suspects the peer or the link to it, or {@link Reason#NONE}. */
  Reason getSuspicion(long nowNanos) {
    if (suspicion.isActive(nowNanos)) {
      return suspicion.getReason(nowNanos);
    }
    if (overloadSuspicion != Reason.NONE) {
      return overloadSuspicion;
    }
    return hasLinkFault(nowNanos) || (isActive && !hasDirectSession())
        ? Reason.NO_SESSION
        : interruptions.getReason(nowNanos);
  }

  /** Returns whether to ask the third region now, so that its answer precedes a suspicion. */
  boolean isResponseOverdue(boolean isOverloaded, long nowNanos) {
    long delayNanos =
        isOverloaded && isActive ? load.getShortfallNanos() : getPendingLagNanos(nowNanos);
    return delayNanos > timeouts.impairmentNanos() / 2;
  }

  /** Returns whether the link is cut or slow, although the third region reaches the peer. */
  boolean hasLinkFault(long nowNanos) {
    return linkFault.isActive(nowNanos);
  }

  boolean isAccused() {
    return accusationNanos != NEVER;
  }

  /** Records whether any other peer suspects this one. */
  void setAccused(boolean isAccused, long nowNanos) {
    if (isAccused != isAccused()) {
      accusationNanos = isAccused ? nowNanos : NEVER;
    }
  }

  /**
   * Returns whether another peer suspects this one, and this node has evidence to the contrary: a
   * session that is older than the suspicion has remained prompt after it.
   */
  boolean contradictsAccusation(long nowNanos) {
    long lateNanos = timeouts.lateResponseNanos();
    return isAccused()
        && hasDirectSession()
        && nowNanos - connectionNanos > timeouts.regionRecoverySkewNanos()
        && lastHeardNanos > accusationNanos + lateNanos
        && !suspicion.isActive(nowNanos)
        && Math.max(getPendingLagNanos(nowNanos), getExcessRoundTripNanos()) < lateNanos;
  }

  /** Returns what the peer reports about {@code suspectNodeId}. */
  Reason getReportedSuspicion(int suspectNodeId) {
    return decode(Reason.class, report.getSuspicionsOrDefault(suspectNodeId, 0));
  }

  Condition getReportedCondition() {
    return Condition.of(
        decode(State.class, report.getState()), decode(Reason.class, report.getReason()));
  }

  void recordImpairment(long nowNanos) {
    impairmentNanos = nowNanos;
  }

  /** Returns whether the peer has been connected and unimpaired for long enough to lead. */
  boolean isStable(long nowNanos) {
    int doublingCount = Math.clamp(disconnectionCount - 1, 0, MAX_RETURN_DOUBLING_COUNT);
    return nowNanos - connectionNanos >= timeouts.leaderReturnNanos() << doublingCount
        && nowNanos - impairmentNanos >= timeouts.leaderReturnNanos();
  }

  boolean isConnected() {
    return isConnected;
  }

  /** A session with slow heartbeats outlives its peer by seconds. */
  boolean isHeard(long nowNanos) {
    return isConnected && nowNanos - lastHeardNanos < timeouts.silenceNanos();
  }

  /** Returns whether a new session has not shown a usual round trip yet, and may be slow. */
  boolean isUnproven(long nowNanos) {
    return !isStable(nowNanos)
        && !isRelayed
        && !hasLinkFault(nowNanos)
        && (roundTripTime.sampleCount() == 0
            || roundTripTime.minNanos() - baseline.getNanos() > baseline.getMaxExcessNanos());
  }

  long getLastHeardNanos() {
    return lastHeardNanos;
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  long getRecentLagNanos(long nowNanos) {
    return probes.getRecentLagNanos(getPathNanos(), nowNanos);
  }

  long getPeakLagNanos(long nowNanos) {
    return probes.getPeakLagNanos(getPathNanos(), nowNanos);
  }

  private long getPendingLagNanos(long nowNanos) {
    return awaitsHeartbeat
        ? nowNanos - lastHeardNanos
        : probes.getFaultLagNanos(getPathNanos(), nowNanos);
  }

  private boolean hasStalled(long minLagNanos, PeerMonitor reference, long nowNanos) {
    long lagNanos = getPendingLagNanos(nowNanos);
    return lagNanos > Math.max(minLagNanos, 4 * reference.getPeakLagNanos(nowNanos))
        && reference.lastHeardNanos > nowNanos - lagNanos;
  }

  private long getPathNanos() {
    return isRelayed
        ? Math.max(baseline.getNanos(), roundTripTime.minNanos())
        : baseline.getNanos();
  }

  private boolean hasDirectSession() {
    return isConnected && !isRelayed;
  }

  private boolean isFlapping(long nowNanos) {
    return nowNanos - previousDisconnectionNanos < timeouts.flappingNanos();
  }

  /** A {@code sensitivity} of 1 requires at least twice the usual round trip. */
  private boolean hasSlowRoundTrips(int sensitivity) {
    return getExcessRoundTripNanos() * sensitivity > baseline.getMaxExcessNanos();
  }

  /** The first samples of a session include the delays of a starting process. */
  private long getExcessRoundTripNanos() {
    return roundTripTime.sampleCount() < RoundTripTime.RECENT_SAMPLE_COUNT
        ? 0
        : roundTripTime.recentNanos() - baseline.getNanos();
  }

  /** Returns the first constant for an ordinal of a later release. */
  private static <E extends Enum<E>> E decode(Class<E> type, int ordinal) {
    E[] constants = type.getEnumConstants();
    return constants[ordinal >= 0 && ordinal < constants.length ? ordinal : 0];
  }
}
