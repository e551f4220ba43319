package io.stretchlog.health;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.health.proto.HealthReport;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns every health signal into a {@link NodeStatus} per node, and is the only writer of this
 * node's {@link PeerFlags}. A status decides where work goes, never what is committed. Confined to
 * the event loop. See docs/health.md and journal/degraded-nodes.md.
 */
public final class NodeHealth implements HealthView, ReplicaHealth {
  /**
   * Each update judges every peer, and every peer's report causes one. After this many judgements
   * in a tick, further reports wait for the next one. See journal/health-at-scale.md.
   */
  private static final int MAX_JUDGEMENTS_PER_TICK = 256;

  private final EventLoop loop;
  private final Transport transport;
  private final Supplier<DiskSample> disk;
  private final NodeInfo self;
  private final HealthTimeouts timeouts;
  private final LocalMonitor local;
  private final PeerMonitors peers;
  private final LoopWatcher otherLoops;
  private final Prober prober;
  private final StatusTable statuses;
  private final Set<Integer> startedBrokerIds = new HashSet<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final Map<Integer, BrokerReport> brokerReports = new HashMap<>();
  private final SilentBrokerAddresses silentBrokers = new SilentBrokerAddresses();
  private @Nullable Supplier<BrokerReport> brokerReporter;
  private Set<Integer> activePeerIds = Set.of();
  private List<Integer> watchedNodeIds = List.of();

  /** The {@link PeerFlags} that other components have set. */
  private int declaredFlags;

  private volatile long lastTickNanos;
  private long nextTickNanos;
  private int judgementCount;

  /** The loop's time at the start, plus all lateness of the tick since: see {@link #readClock}. */
  private long clockOffsetNanos;

  private LinkLoad linkLoad = LinkLoad.NONE;
  private volatile long lastAbsenceNanos;
  private boolean hasImpairedDisk;
  private boolean hasLostAllSessions;
  private boolean hearsOnlyControllers;
  private boolean hasLinkFault;
  private boolean hasDrainingRemotePeer;
  private boolean hasUnreportedChange;

  /**
   * Starts to monitor the node and its peers. Call it in the task that creates the node.
   *
   * @param leaderReturnDelayMillis how long a peer is {@link State#RECOVERING} after a fault
   */
  public NodeHealth(
      EventLoop loop,
      Transport transport,
      Node.Role role,
      Supplier<DiskSample> disk,
      long leaderReturnDelayMillis) {
    this.loop = loop;
    this.transport = transport;
    this.disk = disk;
    self = transport.getLocalNode();
    timeouts = HealthTimeouts.deriveFrom(role, transport.getOptions(), leaderReturnDelayMillis);
    local = new LocalMonitor(timeouts);
    peers = new PeerMonitors(transport, timeouts);
    statuses = new StatusTable(self, timeouts, peers);
    clockOffsetNanos = loop.nanoTime();
    lastAbsenceNanos = clockOffsetNanos;
    otherLoops = new LoopWatcher(loop, timeouts.unresponsiveNanos(), lastAbsenceNanos);
    prober = new Prober(transport, timeouts, peers, otherLoops, this::readClock);
    SessionEvents events = new SessionEvents();
    transport.addSessionListener(events);
    scheduleTick();
    transport.getPeers().forEach(events::onSessionUp);
  }

  @Override
  public NodeStatus getStatus(int nodeId) {
    return statuses.getStatus(nodeId);
  }

  @Override
  public RegionStatus getRegionStatus(String region) {
    long nowNanos = readClock();
    return region.equals(self.region()) || isIsolated(nowNanos)
        ? RegionStatus.HEALTHY
        : statuses.judgeRegion(region, nowNanos);
  }

  @Override
  public boolean isAssumedToServe(int nodeId) {
    return hasLostAllSessions
        || (hearsOnlyControllers && startedBrokerIds.contains(nodeId))
        || ((declaredFlags & PeerFlags.REGION_STARTING) != 0 && !startedBrokerIds.contains(nodeId));
  }

  @Override
  public boolean hasLostAllSessions() {
    return hasLostAllSessions;
  }

  @Override
  public long getLastAbsenceNanos() {
    long nowNanos = loop.nanoTime();
    return hasStalledLoop(nowNanos) ? nowNanos : otherLoops.includeStalls(lastAbsenceNanos);
  }

  @Override
  public boolean hasStalledLoop() {
    return hasStalledLoop(loop.nanoTime());
  }

  private boolean hasStalledLoop(long nowNanos) {
    return nowNanos - lastTickNanos > timeouts.unresponsiveNanos()
        || otherLoops.hasStalledLoop(nowNanos);
  }

  /** Makes a delay of {@code replicaLoop} count like one of this loop. */
  public void watchReplicaLoop(EventLoop replicaLoop) {
    otherLoops.addLoop(replicaLoop, timeouts.lateResponseNanos(), true);
  }

  /** Makes a long delay of {@code clientLoop} count. A short one moves no leadership. */
  public void watchClientLoop(EventLoop clientLoop) {
    otherLoops.addLoop(clientLoop, timeouts.idleTickNanos(), false);
  }

  @Override
  public void setBrokerReporter(Supplier<BrokerReport> reporter) {
    brokerReporter = reporter;
    setBrokerReport(self.nodeId(), reporter.get());
  }

  @Override
  public @Nullable BrokerReport findBrokerReport(int nodeId) {
    return brokerReports.get(nodeId);
  }

  @Override
  public Collection<BrokerReport> listBrokerReports() {
    return brokerReports.values();
  }

  @Override
  public List<BrokerReport> listSilentBrokerAddresses() {
    return peers.getAll().stream()
        .flatMap(peer -> peer.report.getSilentBrokersList().stream())
        .distinct()
        .toList();
  }

  private void recordSilence(PeerMonitor peer, long nowNanos) {
    if (peer.report.hasBroker() && transport.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
      silentBrokers.recordSilence(peer.nodeId, peer.report.getBroker(), nowNanos);
    }
  }

  private void setBrokerReport(int nodeId, @Nullable BrokerReport report) {
    BrokerReport previous =
        report == null ? brokerReports.remove(nodeId) : brokerReports.put(nodeId, report);
    hasUnreportedChange |= brokerReporter != null && !Objects.equals(previous, report);
  }

  @Override
  public void watchBrokers(List<Integer> nodeIds) {
    for (int nodeId : watchedNodeIds) {
      if (!nodeIds.contains(nodeId)) {
        transport.setInterest(Service.CLIENT_ROUTING, nodeId, PeerInterest.NONE);
      }
    }
    nodeIds.forEach(
        nodeId -> transport.setInterest(Service.CLIENT_ROUTING, nodeId, PeerInterest.SLOW));
    watchedNodeIds = nodeIds;
  }

  @Override
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public boolean hasImpairedDisk() {
    return hasImpairedDisk;
  }

  @Override
  public boolean hasLinkFault(int nodeId) {
    PeerMonitor peer = hasLinkFault ? peers.find(nodeId) : null;
    return peer != null && peer.hasLinkFault(readClock());
  }

  /** Returns by how much the latest probe to {@code nodeId} was later than its round trip. */
  public long getProbeLagNanos(int nodeId) {
    PeerMonitor peer = peers.find(nodeId);
    return peer == null ? 0 : peer.getRecentLagNanos(readClock());
  }

  @Override
  public boolean isCongested(int nodeId) {
    PeerMonitor peer = peers.find(nodeId);
    long limitNanos =
        linkLoad.isOverloaded() ? timeouts.maxQueueingNanos() : timeouts.impairmentNanos() / 2;
    return peer != null && peer.getPeakLagNanos(readClock()) > limitNanos;
  }

  @Override
  public LinkLoad getLinkLoad() {
    return linkLoad;
  }

  @Override
  public boolean hasAnyLinkFault() {
    return hasLinkFault;
  }

  @Override
  public boolean hasImpairedNode() {
    return statuses.getAll().values().stream()
        .anyMatch(status -> status.isImpaired() && status.isReachable());
  }

  @Override
  public boolean shouldCampaign() {
    return RoutingPolicy.shouldCampaign(getStatus(self.nodeId()))
        && !(isBackfilling() && hasImpairedLeader());
  }

  /** A restarted broker can be slow while its code is cold, but it leads nothing yet. */
  private boolean hasImpairedLeader() {
    return peers.getAll().stream()
        .anyMatch(peer -> peer.hasBeenStable && getStatus(peer.nodeId).isImpaired());
  }

  @Override
  public boolean isSuspectedBy(int observerNodeId, int suspectNodeId) {
    PeerMonitor observer = peers.find(observerNodeId);
    return observer != null && observer.getReportedSuspicion(suspectNodeId) != Reason.NONE;
  }

  /** Returns whether a peer has just begun to serve, with no broker of its region before it. */
  public boolean isStartingRegion(int nodeId) {
    PeerMonitor peer = peers.find(nodeId);
    return peer != null && peer.hasFlag(PeerFlags.REGION_STARTING);
  }

  @Override
  public boolean hasDrainingRemotePeer() {
    return hasDrainingRemotePeer;
  }

  /** Returns an immutable copy of the present answers, for other loops. */
  public ReplicaHealth takeSnapshot() {
    Map<Integer, Set<Integer>> suspects = new HashMap<>();
    peers
        .getAll()
        .forEach(peer -> suspects.put(peer.nodeId, peer.report.getSuspicionsMap().keySet()));
    return ReplicaHealthSnapshot.copyFrom(this, statuses.getAll(), suspects);
  }

  /** Sets the nodes that share a group with recent work. Only those are probed across regions. */
  public void setActivePeers(Set<Integer> nodeIds) {
    if (activePeerIds.equals(nodeIds)) {
      return;
    }
    activePeerIds = nodeIds;
    for (PeerMonitor peer : peers.getAll()) {
      peer.isActive = nodeIds.contains(peer.nodeId);
      if (!peer.isActive) {
        peer.probes.clearResponses();
      }
    }
    peers.updateReferences();
  }

  public boolean hasActivePeers() {
    return !activePeerIds.isEmpty();
  }

  public void setServingClients(boolean isServing) {
    declareFlag(PeerFlags.SERVING_CLIENTS, isServing);
  }

  /**
   * Ends a {@link Reason#SLOW_PROCESS} judgement whose cause has ended. New pauses start another.
   */
  public void discardPauses() {
    local.discardPauses();
    updateStatuses();
  }

  public void setDraining(boolean isDraining) {
    declareFlag(PeerFlags.DRAINING, isDraining);
  }

  @Override
  public boolean isBackfilling() {
    return (declaredFlags & PeerFlags.BACKFILLING) != 0;
  }

  public void setBackfilling(boolean isBackfilling) {
    declareFlag(PeerFlags.BACKFILLING, isBackfilling);
  }

  /** See {@link #isStartingRegion}. */
  public void setStartingRegion(boolean isStarting) {
    declareFlag(PeerFlags.REGION_STARTING, isStarting);
  }

  /** See {@link NodeStatus#withheldShareCount}. */
  public void setWithheldShareCount(int shareCount) {
    declareFlags(PeerFlags.WITHHELD_SHARES, PeerFlags.encodeWithheldShares(shareCount));
  }

  private void declareFlag(int flag, boolean isSet) {
    declareFlags(flag, isSet ? flag : 0);
  }

  private void declareFlags(int mask, int bits) {
    if ((declaredFlags & mask) != bits) {
      declaredFlags = (declaredFlags & ~mask) | bits;
      hasUnreportedChange = true;
      updateStatuses();
    }
  }

  /**
   * Returns the time since the start, without this loop's pauses. A peer's response may have been
   * waiting in the socket during one.
   */
  private long readClock() {
    return Math.min(loop.nanoTime() - clockOffsetNanos, nextTickNanos - clockOffsetNanos);
  }

  private void scheduleTick() {
    long periodNanos = hasActivePeers() ? timeouts.activeTickNanos() : timeouts.idleTickNanos();
    // A fixed period could stay in phase with a periodic pause, and never sample it.
    long delayNanos = periodNanos + loop.getRandom().nextLong(-periodNanos / 8, periodNanos / 8);
    lastTickNanos = loop.nanoTime();
    nextTickNanos = lastTickNanos + delayNanos;
    loop.scheduleNanos(delayNanos, this::runTick);
  }

  private void runTick() {
    judgementCount = 0;
    hasUnreportedChange |= getLastAbsenceNanos() != lastAbsenceNanos;
    lastAbsenceNanos = hasLostAllSessions ? loop.nanoTime() : getLastAbsenceNanos();
    long elapsedNanos = loop.nanoTime() - lastTickNanos;
    long latenessNanos = Math.max(0, lastTickNanos + elapsedNanos - nextTickNanos);
    clockOffsetNanos += latenessNanos;
    scheduleTick();
    long nowNanos = readClock();
    long newBytes = peers.sampleSessions(linkLoad.isOverloaded(), nowNanos);
    long slowestNanos = Math.max(latenessNanos, otherLoops.pollDelayNanos(latenessNanos));
    long pendingNanos = otherLoops.getPendingDelayNanos(loop.nanoTime());
    otherLoops.sendPings();
    local.sampleLoad(newBytes, Math.max(slowestNanos, pendingNanos), elapsedNanos);
    peers.judgePeers(isOverloaded(), this::getStatus, nowNanos);
    linkLoad = peers.measureLinkLoad(this::getStatus, nowNanos);
    local.sampleLoop(slowestNanos, this::getUsualLoopLevel, elapsedNanos, nowNanos);
    local.sampleDisk(
        disk.get(),
        latenessNanos,
        peers.getPeerLevel(PeerFlags.WRITE_LATENCY),
        elapsedNanos,
        nowNanos);
    if (transport.getFeatureLevel() >= FeatureLevel.LEVEL_1) {
      prober.sendProbes(getStatus(self.nodeId()).isServingClients(), nowNanos);
    }
    if (brokerReporter != null) {
      setBrokerReport(self.nodeId(), brokerReporter.get());
    }
    updateStatuses();
  }

  /** Returns whether added load delays this node's own connections, loops or disk. */
  public boolean isOverloaded() {
    return linkLoad.isOverloaded() || local.isOverloaded();
  }

  /** A burst of one region's clients slows all its brokers, and is no fault of any. */
  private int getUsualLoopLevel() {
    return Math.max(
        peers.getPeerLevel(PeerFlags.LOOP_LATENCY), peers.getNeighborLevel(PeerFlags.LOOP_LATENCY));
  }

  /** Passes each probe's round trip in nanoseconds. Probes queue behind replicated data. */
  public void setRoundTripObserver(ObjLongConsumer<NodeInfo> observer) {
    prober.setRoundTripObserver(observer);
  }

  private boolean isIsolated(long nowNanos) {
    return nowNanos - peers.getLastRemoteContactNanos() >= timeouts.silenceNanos();
  }

  private void updateStatuses() {
    judgementCount += peers.getAll().size();
    long nowNanos = readClock();
    HealthReport.Builder report = HealthReport.newBuilder().setIsOverloaded(isOverloaded());
    BrokerReport brokerReport = findBrokerReport(self.nodeId());
    if (brokerReport != null) {
      report.setBroker(brokerReport);
    }
    peers.collectSuspicions(report, nowNanos);
    silentBrokers.addToReport(report, nowNanos);
    int flags = declaredFlags | local.getFlags() | (isIsolated(nowNanos) ? PeerFlags.ISOLATED : 0);
    Condition condition =
        statuses.combineEvidence(self.nodeId(), self.region(), flags, local.getCondition(nowNanos));
    publishCondition(flags, condition, report);

    boolean hasSession = false;
    boolean heardOnlyControllers = hearsOnlyControllers;
    hearsOnlyControllers = !isIsolated(nowNanos);
    boolean hadLinkFault = hasLinkFault;
    hasLinkFault = false;
    hasDrainingRemotePeer = false;
    for (PeerMonitor peer : peers.getAll()) {
      hasSession |= peer.isConnected();
      hearsOnlyControllers &= !peer.hasFlag(PeerFlags.SERVING_CLIENTS);
      hasLinkFault |= peer.hasLinkFault(nowNanos);
      hasDrainingRemotePeer |= !peers.isLocal(peer) && peer.hasFlag(PeerFlags.DRAINING);
      if (peers.isLocal(peer) && peer.hasFlag(PeerFlags.SERVING_CLIENTS)) {
        startedBrokerIds.add(peer.nodeId);
      }
      if (peer.report.hasBroker() && getStatus(peer.nodeId).reason() == Reason.UNRESPONSIVE) {
        recordSilence(peer, nowNanos);
      }
    }
    hasUnreportedChange |= statuses.updateStatuses(condition, flags, nowNanos);
    hasUnreportedChange |= hearsOnlyControllers != heardOnlyControllers;
    hasUnreportedChange |= hasLostAllSessions != (!hasSession && isIsolated(nowNanos));
    hasLostAllSessions = !hasSession && isIsolated(nowNanos);
    hasUnreportedChange |=
        hasLinkFault != hadLinkFault || hasImpairedDisk != local.hasImpairedDisk(nowNanos);
    hasImpairedDisk = local.hasImpairedDisk(nowNanos);
    if (hasUnreportedChange) {
      hasUnreportedChange = false;
      listeners.forEach(Runnable::run);
    }
  }

  private void publishCondition(int flags, Condition condition, HealthReport.Builder report) {
    transport.setLocalStatus(
        condition.state() == State.DEGRADED && condition.reason() != Reason.ISOLATED
            ? flags | PeerFlags.DEGRADED
            : flags,
        report
            .setState(condition.state().ordinal())
            .setReason(condition.reason().ordinal())
            .build()
            .toByteString());
  }

  private final class SessionEvents implements SessionListener {
    @Override
    public void onSessionUp(NodeInfo peer) {
      PeerMonitor monitor = peers.getOrCreate(peer);
      monitor.onConnected(peer, readClock());
      monitor.isActive = activePeerIds.contains(peer.nodeId());
      peers.updateReferences();
      readReport(peer);
      updateStatuses();
    }

    @Override
    public void onHeartbeatTimeout(NodeInfo peer) {
      PeerMonitor monitor = peers.getOrCreate(peer);
      recordSilence(monitor, readClock());
      monitor.awaitsHeartbeat =
          peers.isLocal(monitor)
              && monitor.hasFlag(PeerFlags.SERVING_CLIENTS)
              && getStatus(peer.nodeId()).reason() != Reason.UNRESPONSIVE;
    }

    @Override
    public void onSessionDown(NodeInfo peer) {
      peers.getOrCreate(peer).onDisconnected(transport.hasInterest(peer.nodeId()), readClock());
      otherLoops.discardResponses(peer.nodeId());
      setBrokerReport(peer.nodeId(), null);
      peers.updateReferences();
      updateStatuses();
    }

    @Override
    public void onStatusChanged(NodeInfo peer) {
      int previousFlags = peers.getOrCreate(peer).flags;
      readReport(peer);
      if (judgementCount < MAX_JUDGEMENTS_PER_TICK
          || hasUnreportedChange
          || PeerFlags.differInDeclarations(previousFlags, transport.getPeerFlags(peer.nodeId()))) {
        updateStatuses();
      }
    }

    private void readReport(NodeInfo peer) {
      PeerMonitor monitor = peers.getOrCreate(peer);
      monitor.flags = transport.getPeerFlags(peer.nodeId());
      List<BrokerReport> previousAddresses = monitor.report.getSilentBrokersList();
      try {
        monitor.report = HealthReport.parseFrom(transport.getPeerHealthReport(peer.nodeId()));
      } catch (InvalidProtocolBufferException e) {
        transport.endSession(peer.nodeId(), "malformed health report: " + e.getMessage());
      }
      hasUnreportedChange |=
          brokerReporter != null
              && !previousAddresses.containsAll(monitor.report.getSilentBrokersList());
      setBrokerReport(
          peer.nodeId(), monitor.report.hasBroker() ? monitor.report.getBroker() : null);
    }
  }
}
