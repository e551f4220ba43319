package io.stretchlog.transport.session;

import io.stretchlog.transport.ControllerAddresses;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Release;
import io.stretchlog.transport.Timer;
import io.stretchlog.transport.proto.ControlMessage;
import io.stretchlog.transport.proto.Hello;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which sessions exist. Runs on the control loop, so that a busy core loop does not delay
 * heartbeats, and talks to the core loop only by posting tasks.
 */
final class ControlPlane {
  private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);
  private static final String STOPPED = "the transport is not running";

  private final NodeContext context;
  private final DataPlane dataPlane;
  private final HealthMonitor health;
  private final RunningClock clock;
  private final Map<Integer, PeerControl> peers = new TreeMap<>();
  private final RegionSilenceDetector regionSilence;
  private final BroadcastBudget broadcastBudget;
  private final ControllerAddressCheck controllerCheck = new ControllerAddressCheck();

  private int enforcedFeatureLevel;
  private @Nullable String unavailableReason = STOPPED;
  private @Nullable Timer tickTimer;
  private PeerStatus localStatus = PeerStatus.EMPTY;

  ControlPlane(NodeContext context, DataPlane dataPlane, HealthMonitor health) {
    this.context = context;
    this.dataPlane = dataPlane;
    this.health = health;
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(context.options().heartbeatIntervalMillis());
    clock = new RunningClock(context.controlLoop(), periodNanos);
    broadcastBudget = new BroadcastBudget(context.controlLoop().nanoTime());
    regionSilence = new RegionSilenceDetector(context, peers.values());
  }

  /** Runs now and once per heartbeat interval: one wake-up serves all sessions. */
  void tick() {
    tickTimer =
        context
            .controlLoop()
            .scheduleMillis(context.options().heartbeatIntervalMillis(), this::tick);
    String problem = health.findProblem(clock.readNanos());
    if (problem != null && isAvailable()) {
      LOG.warn("Node {} ends its sessions until it is healthy: {}", context.nodeId(), problem);
    }
    setUnavailableReason(problem);
    disconnectOlderPeers();
    regionSilence.tick();
    for (PeerControl peer : peers.values()) {
      ControlSession session = peer.getSession();
      if (session != null) {
        session.tick();
      }
    }
  }

  void stop() {
    if (tickTimer != null) {
      tickTimer.cancel();
    }
    setUnavailableReason(STOPPED);
  }

  boolean isAvailable() {
    return unavailableReason == null;
  }

  void acceptConnection(Connection connection) {
    new Handshake(context.controlLoop(), connection, new InboundHandshake(this));
  }

  PeerControl getPeerControl(int nodeId) {
    return peers.computeIfAbsent(nodeId, id -> new PeerControl(context, this, clock, id));
  }

  @Nullable ControlSession findSession(int nodeId) {
    PeerControl peer = peers.get(nodeId);
    return peer == null ? null : peer.getSession();
  }

  void removePeer(int nodeId) {
    PeerControl peer = peers.remove(nodeId);
    if (peer != null) {
      peer.setInterest(PeerInterest.NONE);
      peer.disconnect("the peer was removed");
    }
  }

  /** Ends the session {@code state} if it is still the current one. */
  @SuppressWarnings("ReferenceEquality")
  void endSession(SessionState state, String reason) {
    ControlSession session = findSession(state.peer.nodeId());
    if (session != null && session.state == state) {
      getPeerControl(state.peer.nodeId()).endSession(reason);
    }
  }

  PeerStatus getLocalStatus() {
    return localStatus;
  }

  void setLocalStatus(PeerStatus status) {
    boolean isUrgent = status.differsUrgentlyFrom(localStatus);
    boolean isDeclaration = PeerFlags.differInDeclarations(status.flags(), localStatus.flags());
    localStatus = status;
    if (!isUrgent) {
      return;
    }
    List<ControlSession> sessions =
        peers.values().stream().map(PeerControl::getSession).filter(Objects::nonNull).toList();
    // Otherwise each session's next regular heartbeat carries the change.
    if (isDeclaration
        || broadcastBudget.tryCharge(sessions.size(), context.controlLoop().nanoTime())) {
      sessions.forEach(ControlSession::sendHeartbeat);
    }
  }

  void setControllerAddresses(ControllerAddresses addresses) {
    controllerCheck.setAddresses(addresses);
  }

  /** {@code dialedRoute} is null at the acceptor. */
  Hello createHello(int targetNodeId, @Nullable Route dialedRoute) {
    NodeInfo local = context.localNode();
    return controllerCheck
        .fillHello(Hello.newBuilder(), dialedRoute)
        .setClusterId(context.clusterId())
        .setNodeId(local.nodeId())
        .setRegion(local.region())
        .setHost(local.address().host())
        .setPort(local.address().port())
        .setDiskId(local.diskId())
        .setIncarnation(local.incarnation())
        .setFlags(localStatus.flags())
        .setTargetNodeId(targetNodeId)
        .setRelayed(dialedRoute != null && dialedRoute.isRelayed())
        .setMaxFeatureLevel(context.release().maxFeatureLevel())
        .build();
  }

  /**
   * Returns the sender of a hello or a welcome.
   *
   * @param dialedRoute null at the acceptor
   * @throws IOException with the reason, if this node must not have a session with the sender
   */
  NodeInfo identifyPeer(Hello hello, Connection connection, @Nullable Route dialedRoute)
      throws IOException {
    int peerId = hello.getNodeId();
    if (!hello.getClusterId().equals(context.clusterId())) {
      throw new IOException(
          "node %d is in cluster '%s', but node %d is in cluster '%s'"
              .formatted(peerId, hello.getClusterId(), context.nodeId(), context.clusterId()));
    }
    if (hello.getTargetNodeId() != context.nodeId() || peerId == context.nodeId()) {
      throw new IOException(
          "node %d expected node %d but reached node %d"
              .formatted(peerId, hello.getTargetNodeId(), context.nodeId()));
    }
    if (!PeerFrames.isCertifiedFor(connection, hello.getRegion())) {
      throw new IOException(
          "node %d claims region '%s', but its certificate is for region '%s'"
              .formatted(peerId, hello.getRegion(), connection.getCertifiedRegion()));
    }
    String declaredRegion = context.directory().findDeclaredRegion(peerId);
    if (declaredRegion != null && !declaredRegion.equals(hello.getRegion())) {
      throw new IOException(
          "node %d claims region '%s', but is registered in region '%s'"
              .formatted(peerId, hello.getRegion(), declaredRegion));
    }
    int featureLevel = context.featureLevel().get();
    if (hello.getMaxFeatureLevel() < featureLevel || controllerCheck.lacksRequiredHashes(hello)) {
      throw new IOException(describeRequiredRelease(peerId, featureLevel));
    }
    if (unavailableReason != null) {
      throw new IOException("node " + context.nodeId() + " is unavailable: " + unavailableReason);
    }
    NodeInfo peer = PeerFrames.toNodeInfo(hello);
    if (!controllerCheck.admitPeer(peer.address(), hello, dialedRoute)) {
      throw new IOException(
          "nodes %d and %d are configured with different addresses for all controllers: one is of a restored copy of the cluster, or its configuration is outdated"
              .formatted(peerId, context.nodeId()));
    }
    context.directory().setMaxFeatureLevel(peerId, hello.getMaxFeatureLevel());
    return peer;
  }

  /** Ends the sessions and handshakes that a raised feature level no longer allows. */
  private void disconnectOlderPeers() {
    int featureLevel = context.featureLevel().get();
    if (featureLevel == enforcedFeatureLevel) {
      return;
    }
    enforcedFeatureLevel = featureLevel;
    peers.forEach((nodeId, peer) -> {
      if (context.directory().getMaxFeatureLevel(nodeId, featureLevel) < featureLevel) {
        peer.disconnect(describeRequiredRelease(nodeId, featureLevel));
      }
    });
  }

  private String describeRequiredRelease(int nodeId, int featureLevel) {
    return "node %d needs release %s or later to run beside release %s at feature level %d"
        .formatted(
            nodeId, Release.getMinVersion(featureLevel), context.release().version(), featureLevel);
  }

  boolean isMissingRegion() {
    return regionSilence.isMissingRegion();
  }

  /**
   * Picks a random node of a third region, preferring those that are directly reachable.
   *
   * @param isForced whether to pick one even if all of them report a missing region
   */
  @Nullable PeerAddress chooseRelay(PeerAddress target, boolean isForced) {
    String localRegion = context.localNode().region();
    if (target.region().equals(localRegion)) {
      return null;
    }
    List<PeerAddress> known = context.directory().listOutside(localRegion, target.region());
    List<PeerAddress> reachable = known.stream().filter(this::hasDirectSession).toList();
    if (!isForced
        && !reachable.isEmpty()
        && reachable.stream().allMatch(this::reportsMissingRegion)) {
      return null;
    }
    List<PeerAddress> candidates = reachable.isEmpty() ? known : reachable;
    return candidates.isEmpty()
        ? null
        : candidates.get(context.controlLoop().getRandom().nextInt(candidates.size()));
  }

  void publishSessionStart(SessionState state, int peerFlags) {
    Consumer<String> onEnd =
        reason -> context.controlLoop().execute(() -> endSession(state, reason));
    context.coreLoop().execute(() -> dataPlane.startSession(state, peerFlags, onEnd));
  }

  void publishSessionEnd(SessionState state, String reason) {
    context.coreLoop().execute(() -> dataPlane.endSession(state, reason));
  }

  void publishPeerStatus(SessionState state, PeerStatus status) {
    context.coreLoop().execute(() -> dataPlane.setPeerStatus(state, status));
  }

  void publishMessage(SessionState state, ControlMessage message) {
    context.coreLoop().execute(() -> dataPlane.deliverControlMessage(state, message));
  }

  void publishRoute(SessionState state, Route route) {
    context.coreLoop().execute(() -> dataPlane.moveToRoute(state, route));
  }

  private boolean reportsMissingRegion(PeerAddress node) {
    ControlSession session = findSession(node.nodeId());
    return session != null && session.isPeerMissingRegion();
  }

  private boolean hasDirectSession(PeerAddress node) {
    ControlSession session = findSession(node.nodeId());
    return session != null && !session.state.relayed;
  }

  private void setUnavailableReason(@Nullable String reason) {
    boolean wasAvailable = isAvailable();
    unavailableReason = reason;
    if (wasAvailable && reason != null) {
      peers.values().forEach(peer -> peer.disconnect(reason));
    } else if (!wasAvailable && reason == null) {
      peers.values().forEach(peer -> peer.restartDialer(0));
    }
  }
}
