package io.stretchlog.agent;

import io.stretchlog.agent.lease.LeaseGrantor;
import io.stretchlog.health.NodeHealth;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What brokers and controllers alike do for the controller leader: register, report, answer probes
 * and drain. Runs on the core loop.
 */
public final class NodeAgent {
  /** The time between two reports of a node. */
  public static final long REPORT_INTERVAL_MILLIS = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeAgent.class);
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;
  private static final int REPORTS_PER_ADDRESS_CHANGE = 3;

  /** Lets the responses to a stop of the cluster leave before the process exits. */
  public static final long CLUSTER_STOP_DELAY_MILLIS = 500;

  /** What differs between a broker and a controller. */
  public interface Owner {
    /** Returns whether the node has finished starting. */
    boolean isServing();

    /** The cluster has refused this node, which must stop. */
    void onRejected(String message);
  }

  private final EventLoop loop;
  private final Transport transport;
  private final NodeGroups groups;
  private final LocalReplicas replicas;
  private final MetadataSource metadata;
  private final Tuning fileTuning;
  private final ControllerChannel controllers;
  private final List<PeerAddress> controllerAddresses;
  private final NodeHealth health;
  private final Owner owner;
  private final Node self;
  private final PeerDirectory peers;
  private final DrainCoordinator drain;
  private final ProbeRouter probes;

  /** By loop index. */
  private final List<GroupScanner> scanners = new ArrayList<>();

  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> agentRpc;
  private final List<Consumer<Wire.NodeReport.Builder>> reportSources = new ArrayList<>();
  private final List<Consumer<Wire.AgentResponse>> stopResponders = new ArrayList<>();
  private long reportCount;
  private @Nullable LeaseGrantor leaseGrantor;
  private boolean isRegistering;
  private boolean isClosed;

  /** Creates the node's channel to the controllers; a node has one. */
  public static ControllerChannel createChannel(
      EventLoop loop, Transport transport, AgentConfig config) {
    return new ControllerChannel(loop, transport, config.controllers());
  }

  public NodeAgent(
      EventLoop loop,
      Transport transport,
      NodeGroups groups,
      LocalReplicas replicas,
      MetadataSource metadata,
      ControllerChannel controllers,
      AgentConfig config,
      Owner owner) {
    this.loop = loop;
    this.transport = transport;
    this.groups = groups;
    this.replicas = replicas;
    this.metadata = metadata;
    this.controllers = controllers;
    this.owner = owner;
    fileTuning = config.tuning();
    controllerAddresses = config.controllers();
    controllers.setImageSupplier(metadata::getImage);
    health = groups.getHealth();
    NodeInfo local = transport.getLocalNode();
    self =
        new Node(
            config.role(),
            local.address(),
            config.clientHost(),
            config.clientPort(),
            local.diskId(),
            local.incarnation(),
            Node.State.ACTIVE);
    peers = new PeerDirectory(transport, metadata, self, config.controllers());
    drain =
        new DrainCoordinator(
            loop,
            transport,
            groups,
            metadata,
            controllers,
            self.isBroker() ? config.tuning().get(Settings.CONTROLLER_CLIENT_DRAIN_MS) : 0,
            config.tuning().get(Settings.CONTROLLER_SHUTDOWN_DRAIN_TIMEOUT_MS));
    for (int index = 0; index < groups.getLoops().getCount(); index++) {
      EventLoop ownerLoop = groups.getLoops().getLoop(index);
      scanners.add(
          new GroupScanner(ownerLoop, groups.getGroups(index), metadata::getImage, self.nodeId()));
    }
    agentRpc =
        new LoopbackRpc<>(
            loop,
            transport,
            Service.BROKER_AGENT,
            Wire.AgentRequest.parser(),
            Wire.AgentResponse.parser());
    probes = new ProbeRouter(groups, this::createProbeResponse);
    agentRpc.setHandler((peer, request, responder) -> {
      if (request.getAwaitsStop()) {
        stopResponders.add(responder);
        groups.keepSessionsAfterStop();
      } else {
        probes.onRequest(peer, request, responder);
      }
    });
  }

  /** Has probes ask {@code check} about a group's objects, on the loop that owns the group. */
  void setObjectCheck(LongFunction<Wire.ObjectAvailability> check) {
    probes.setObjectCheck(check);
  }

  /** Has {@code source} add its fields to every report. */
  public void addReportSource(Consumer<Wire.NodeReport.Builder> source) {
    reportSources.add(source);
  }

  /** Has {@code grantor} answer the controller leader's queries for leases. */
  public void setLeaseGrantor(LeaseGrantor grantor) {
    leaseGrantor = grantor;
  }

  public void start() {
    peers.start(groups.isUnverifiedCopy());
    // A later task: a controller's image changes inside the replication host's apply loop.
    metadata.addListener((previous, image, delta) -> loop.execute(this::updateDrain));
    LiveSettings.subscribeToTuning(metadata, fileTuning, self.region(), new LogLevelUpdater());
    runPeriodicTasks();
  }

  public void close() {
    isClosed = true;
  }

  /** Tells a waiting controller that the storage is closed, then calls {@code onSent}. */
  public void confirmStop(Runnable onSent) {
    if (stopResponders.isEmpty()) {
      onSent.run();
      return;
    }
    stopResponders.forEach(
        responder -> responder.accept(Wire.AgentResponse.newBuilder().setHasStopped(true).build()));
    loop.scheduleMillis(CLUSTER_STOP_DELAY_MILLIS, onSent);
  }

  /** Returns the channel on which a controller leader probes and commands the nodes. */
  public LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> getAgentRpc() {
    return agentRpc;
  }

  /** Returns whether the local image describes this process. */
  public boolean isRegistered() {
    Node registered = metadata.getImage().findNode(self.nodeId());
    return registered != null && registered.equals(self.withState(registered.state()));
  }

  public boolean isDraining() {
    return drain.isDraining();
  }

  /** Makes each drain last until {@code condition} holds. */
  public void setClientDrainCondition(BooleanSupplier condition) {
    drain.setClientDrainCondition(condition);
  }

  /** Calls {@code listener} whenever {@link #isDraining} has changed. */
  public void addDrainListener(Runnable listener) {
    drain.addListener(listener);
  }

  /**
   * Drains the node, then calls {@code onReady}. Unless {@link StopControl} bypasses the gate, it
   * first waits, without limit, until the controller's last check passes. The drain after that is
   * limited by {@code controller.shutdown_drain_timeout_ms}.
   */
  public void prepareToStop(Runnable onReady) {
    drain.prepareToStop(onReady);
  }

  /** May be called on any thread. */
  public StopControl getStopControl() {
    return drain.getStopControl();
  }

  private void updateDrain() {
    if (!isClosed) {
      drain.update();
    }
  }

  private void runPeriodicTasks() {
    if (isClosed) {
      return;
    }
    List<PeerAddress> refusers =
        controllerAddresses.stream()
            .filter(controller -> transport.isRefusedAsDuplicate(controller.nodeId()))
            .toList();
    if (refusers.size() > controllerAddresses.size() / 2) {
      owner.onRejected(
          "another process runs as node %d, and has sessions with the controllers %s. Stop one of the two for good"
              .formatted(self.nodeId(), refusers.stream().map(PeerAddress::nodeId).toList()));
      return;
    }
    if (++reportCount % REPORTS_PER_ADDRESS_CHANGE == 0) {
      peers.alternateControllerAddresses();
    }
    registerIfNeeded();
    if (isRegistered() && replicas.isIdle()) {
      groups.onAssignedGroupsOpened();
    }
    drain.update();
    groups
        .getLoops()
        .<Wire.NodeReport.Builder>queryAll(
            (loopIndex, onAnswer) -> scanners.get(loopIndex).scanGroups(onAnswer),
            parts -> {
              sendReport(mergeScans(parts));
              loop.scheduleMillis(REPORT_INTERVAL_MILLIS, this::runPeriodicTasks);
            });
  }

  private static Wire.NodeReport.Builder mergeScans(List<Wire.NodeReport.Builder> parts) {
    int replicaCount = parts.stream().mapToInt(Wire.NodeReport.Builder::getReplicaCount).sum();
    Wire.NodeReport.Builder report = parts.getFirst();
    parts.stream().skip(1).forEach(part -> report.mergeFrom(part.build()));
    return report.setReplicaCount(replicaCount);
  }

  private void registerIfNeeded() {
    if (isRegistering || isRegistered()) {
      return;
    }
    isRegistering = true;
    controllers.callLeader(
        Wire.ControllerRequest.newBuilder()
            .setRegister(MetadataCodec.encodeNode(self))
            .setMetadataVersion(metadata.getImage().getVersion())
            .build(),
        REQUEST_TIMEOUT_MILLIS,
        response -> {
          isRegistering = false;
          ControllerResult result = MetadataCodec.decodeResult(response);
          if (result.error() == ControllerError.CONFLICT) {
            owner.onRejected(result.message());
          } else if (!result.isSuccess()) {
            LOGGER.warn("Node {} is not registered yet: {}", self.nodeId(), result.message());
          }
        });
  }

  private void sendReport(Wire.NodeReport.Builder report) {
    if (isClosed) {
      return;
    }
    report
        .setMetadataVersion(metadata.getImage().getVersion())
        .setIsApplyingMetadata(!replicas.isIdle())
        .setIsDraining(drain.isDraining())
        .setIsServing(owner.isServing());
    transport.getPeers().forEach(peer -> report.addConnectedNodeIds(peer.nodeId()));
    reportSources.forEach(source -> source.accept(report));
    controllers.callAll(
        Wire.ControllerRequest.newBuilder().setReport(report).build(),
        REQUEST_TIMEOUT_MILLIS,
        response -> {
          ControllerResult result = MetadataCodec.decodeResult(response);
          if (result.error() == ControllerError.CONFLICT && !isClosed) {
            owner.onRejected(result.message());
          }
        });
  }

  private Wire.AgentResponse.Builder createProbeResponse(Wire.AgentRequest request) {
    Wire.AgentResponse.Builder response = Wire.AgentResponse.newBuilder();
    if (request.getStopsCluster()) {
      loop.scheduleMillis(CLUSTER_STOP_DELAY_MILLIS, getStopControl()::requestClusterStop);
      metadata.getImage().getNodes().stream()
          .filter(node -> node.state() != Node.State.DECOMMISSIONED)
          .forEach(node -> response.addRegisteredNodeIds(node.nodeId()));
    }
    if (request.getNeedsMetadata()) {
      response.setMetadata(MetadataCodec.encodeSnapshot(metadata.getImage()));
    }
    if (request.hasLeaseVersionLimit() && leaseGrantor != null) {
      response.setLeaseState(leaseGrantor.describeState(request.getLeaseVersionLimit()));
    }
    if (request.getNeedsMetadataPosition()) {
      response.setMetadataPosition(metadata.getImage().encodePosition());
    }
    transport.getPeers().forEach(peer -> response.addConnectedNodeIds(peer.nodeId()));
    return response
        .setIncarnation(self.incarnation())
        .setDiskId(self.diskId())
        .setIsDrained(drain.isDrained())
        .setIsStopping(drain.isStopping())
        .setIsServing(
            owner.isServing() && health.getStatus(self.nodeId()).withheldShareCount() == 0);
  }
}
