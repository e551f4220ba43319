package io.stretchlog.controller;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStopInfo;
import io.stretchlog.admin.ControllerRecoveryInfo;
import io.stretchlog.admin.LatencyInfo;
import io.stretchlog.admin.StatusHistory;
import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.agent.ControllerChannel;
import io.stretchlog.agent.FeatureLevelTracker;
import io.stretchlog.agent.LocalReplicas;
import io.stretchlog.agent.NodeAgent;
import io.stretchlog.agent.StopControl;
import io.stretchlog.agent.lease.LeaseGrantor;
import io.stretchlog.controller.admin.AdminCall;
import io.stretchlog.controller.admin.AdminRouter;
import io.stretchlog.controller.admin.ClusterStop;
import io.stretchlog.controller.admin.CoalescedRead;
import io.stretchlog.controller.admin.ControllerRecovery;
import io.stretchlog.controller.admin.EventRoutes;
import io.stretchlog.controller.admin.InspectionRoutes;
import io.stretchlog.controller.admin.NewPartitions;
import io.stretchlog.controller.admin.StatusBuilder;
import io.stretchlog.controller.admin.TokenRoutes;
import io.stretchlog.controller.admin.UpgradeFinalizer;
import io.stretchlog.controller.gate.Prober;
import io.stretchlog.controller.inspection.HistorySampler;
import io.stretchlog.controller.inspection.StageLatencies;
import io.stretchlog.controller.lease.LeaseSurveyor;
import io.stretchlog.controller.lease.StoredLeaseVersion;
import io.stretchlog.controller.state.MetadataPublisher;
import io.stretchlog.controller.state.MetadataStateMachine;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.DenialLog;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.replication.host.ReplicationNode;
import io.stretchlog.storage.Storage;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Release;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One controller: a replica of the controller group, the source of its region's metadata, and,
 * while it leads, the cluster's decision maker. It reaches the clock, network and disk only through
 * its arguments, so it also runs under simulation. Create and use it on the loop.
 */
public final class ControllerNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerNode.class);
  private static final long GROUP_ID = Partition.CONTROLLER_GROUP_ID;
  private static final long STATUS_TIMEOUT_MILLIS = 1_500;
  private static final long READ_TIMEOUT_MILLIS = 3_000;
  private static final long WRITE_TIMEOUT_MILLIS = 15_000;
  private static final long HISTORY_COPY_TIMEOUT_MILLIS = 60_000;
  private static final long STOP_POLL_INTERVAL_MILLIS = 100;

  private final EventLoop loop;
  private final Transport transport;
  private final ControllerOptions options;
  private final ReplicaId self;
  private final Release release;
  private final ReplicationHost groups;
  private final MetadataStateMachine state;
  private final MetadataPublisher publisher;
  private final NodeReports reports;
  private final StatusBuilder status;
  private final InspectionRoutes inspection;
  private final EventRoutes events;
  private final HistorySampler history;
  private final CoalescedRead staleStatusRead;
  private final ControllerChannel controllers;
  private final NodeAgent agent;
  private final ClusterFormation formation;
  private final ControllerRecovery recovery;
  private final Consumer<Throwable> onFatalError;
  private final boolean isStartedFromCopy;
  private @Nullable ControllerLeader leader;

  /** The requests to stop the cluster whose response has not left. They defer this node's stop. */
  private int clusterStopCount;

  /**
   * Starts the storage and registers the peer services. {@code onFatalError} must stop the process.
   */
  public ControllerNode(
      EventLoop loop,
      Transport transport,
      Storage storage,
      ControllerOptions options,
      ReplicationOptions replicationOptions,
      Consumer<Throwable> onFatalError)
      throws IOException {
    this.loop = loop;
    this.transport = transport;
    this.options = options;
    this.onFatalError = onFatalError;
    isStartedFromCopy = storage.isUnverifiedCopy();
    release = transport.getRelease();
    NodeInfo local = transport.getLocalNode();
    self = new ReplicaId(local.nodeId(), local.diskId(), local.region(), 0);
    List<Integer> controllerIds =
        options.listInitialVoters().stream().map(ReplicaId::nodeId).toList();
    groups =
        new ReplicationNode(
                OwnerLoops.createWithoutReplicaLoops(loop),
                transport,
                Node.Role.CONTROLLER,
                storage,
                groupId -> groupId == GROUP_ID ? controllerIds : List.of(),
                replicationOptions,
                onFatalError)
            .getCoreGroups();
    Callbacks callbacks = new Callbacks();
    state = new MetadataStateMachine(callbacks);
    FeatureLevelTracker featureLevel = new FeatureLevelTracker(transport, storage);
    featureLevel.subscribeTo(state);
    publisher = new MetadataPublisher(loop, state);
    reports = new NodeReports(loop, transport, groups.getHealth());
    status =
        new StatusBuilder(
            options.clusterId(), local.nodeId(), state, reports, new NewPartitions(loop, state));
    inspection = new InspectionRoutes(loop, transport, state, reports);
    history = new HistorySampler(loop, state::getImage, reports::getReports);
    staleStatusRead =
        new CoalescedRead(loop, () -> status.buildStatus(Groups.NO_NODE, true, _ -> List.of()));
    controllers = NodeAgent.createChannel(loop, transport, options.agent());
    controllers.setHandler(this::handleRequest);
    events = new EventRoutes(state, controllers);
    agent =
        new NodeAgent(
            loop,
            transport,
            groups.getNode(),
            callbacks,
            state,
            controllers,
            options.agent(),
            callbacks);
    agent.addReportSource(featureLevel::extendReport);
    agent.setLeaseGrantor(
        new LeaseGrantor(loop, transport, state, new StoredLeaseVersion(local, state, storage)));
    formation =
        new ClusterFormation(
            groups, reports, storage.getSmallFiles(), controllerIds, local.nodeId());
    agent.addReportSource(formation::extendReport);
    recovery =
        new ControllerRecovery(
            loop,
            groups,
            reports,
            agent.getAgentRpc(),
            controllers,
            storage.getSmallFiles(),
            options.listInitialVoters());
  }

  public void start() {
    List<ReplicaId> initialVoters = options.listInitialVoters();
    if (!initialVoters.contains(self) && !formation.isMarked()) {
      LOGGER.info(
          "Controller {} runs on a replacement disk; it votes only as a member that the other two"
              + " have added",
          self.nodeId());
    }
    groups.openGroup(
        GROUP_ID,
        self,
        initialVoters.contains(self) ? initialVoters : List.of(),
        initialVoters.getFirst().nodeId(),
        state);
    // Only the first election needs a preferred leader. Returning leadership to it would interrupt
    // the gate.
    groups.setPreferredLeader(GROUP_ID, Groups.NO_NODE);
    agent.start();
    history.start();
    copyHistoryFromLeader();
  }

  private void copyHistoryFromLeader() {
    var request = Wire.AdminRequest.newBuilder().setMethod("GET").setPath(StatusHistory.PATH);
    controllers.callLeader(
        Wire.ControllerRequest.newBuilder().setAdmin(request).build(),
        HISTORY_COPY_TIMEOUT_MILLIS,
        response -> {
          if (MetadataCodec.decodeResult(response).isSuccess()) {
            history.prependSamples(AdminCall.decodeSuccess(response, StatusHistory.class));
          }
        });
  }

  /** May be called on any thread. */
  public StopControl getStopControl() {
    return agent.getStopControl();
  }

  /** See {@link NodeAgent#addReportSource}. */
  void addReportSource(Consumer<Wire.NodeReport.Builder> source) {
    agent.addReportSource(source);
  }

  /** See {@link NodeAgent#prepareToStop}. */
  public void prepareToStop(Runnable onReady) {
    if (clusterStopCount > 0) {
      loop.scheduleMillis(STOP_POLL_INTERVAL_MILLIS, () -> prepareToStop(onReady));
    } else {
      agent.prepareToStop(onReady);
    }
  }

  /**
   * Reports that admin tokens cross the network unencrypted, which blocks finalizing an upgrade.
   */
  public void reportExposedAdminTokens() {
    agent.addReportSource(report -> report.setExposesAdminTokens(true));
  }

  /** Stops at once and closes the storage. */
  public void close(Runnable onClosed) {
    agent.close();
    endLeadership();
    groups.getNode().close(() -> agent.confirmStop(onClosed));
  }

  /** Returns this controller's committed metadata. */
  public MetadataSource getMetadata() {
    return state;
  }

  public ReplicationHost getGroups() {
    return groups;
  }

  /** Returns whether this controller has caught up with the log as of its own start. */
  public boolean isServing() {
    return agent.isRegistered();
  }

  /** Returns the status from this controller's own view, without asking the leader. */
  public ClusterStatus getLocalStatus() {
    int leaderNodeId = groups.getLeaderNodeId(GROUP_ID);
    return status.buildStatus(leaderNodeId, leaderNodeId == Groups.NO_NODE, permitId -> List.of());
  }

  /**
   * Has the leader execute an authenticated admin request. Without a leader, the status is answered
   * locally and marked stale, and every other request fails, except a recovery of the controllers.
   */
  public void executeAdminRequest(
      Wire.AdminRequest request, Consumer<Wire.ControllerResponse> callback) {
    ControllerResult refusal = TokenRoutes.findRefusal(state.getImage(), request);
    if (refusal != null) {
      DenialLog.logAuthenticationFailure(
          Actor.decode(request.getActor()), "admin API", refusal.message());
      callback.accept(MetadataCodec.encodeResult(refusal).build());
      return;
    }
    if (request.getMethod().equals("POST")
        && request.getPath().equals(ControllerRecoveryInfo.PATH)) {
      recovery.handleRequest(request, response -> callback.accept(response.build()));
      return;
    }
    if (request.getMethod().equals("POST") && request.getPath().equals(ClusterStopInfo.PATH)) {
      clusterStopCount++;
      Consumer<Wire.ControllerResponse> onResponse =
          callback.andThen(_ ->
              loop.scheduleMillis(NodeAgent.CLUSTER_STOP_DELAY_MILLIS, () -> clusterStopCount--));
      new ClusterStop(loop, transport, agent.getAgentRpc(), self.nodeId(), request, onResponse)
          .stopNodes(state.getImage(), loop.currentTimeMillis());
      return;
    }
    boolean isRead = request.getMethod().equals("GET");
    Object localView = isRead ? findLocalView(request.getPath()) : null;
    if (localView != null) {
      callback.accept(AdminCall.encodeSuccess(localView).build());
      return;
    }
    if (isRead && EventRoutes.matchesPath(request.getPath())) {
      events.listEvents(request, callback);
      return;
    }
    boolean isStatus = isRead && request.getPath().equals(AdminRouter.STATUS_PATH);
    controllers.callLeader(
        Wire.ControllerRequest.newBuilder().setAdmin(request).build(),
        isStatus ? STATUS_TIMEOUT_MILLIS : isRead ? READ_TIMEOUT_MILLIS : WRITE_TIMEOUT_MILLIS,
        response -> {
          if (isStatus && !MetadataCodec.decodeResult(response).isSuccess()) {
            staleStatusRead.addRequest(stale -> callback.accept(stale.build()));
          } else {
            callback.accept(response);
          }
        });
  }

  /** Every controller gets the nodes' reports, and the leader may run the previous release. */
  private @Nullable Object findLocalView(String path) {
    return switch (path) {
      case UpgradeStatus.PATH -> UpgradeFinalizer.describeUpgrade(state.getImage(), reports);
      case LatencyInfo.PATH ->
          StageLatencies.describeLatency(state.getImage(), reports.getReports());
      case StatusHistory.PATH -> history.getHistory();
      default -> null;
    };
  }

  private void handleRequest(
      NodeInfo peer, Wire.ControllerRequest request, Consumer<Wire.ControllerResponse> responder) {
    Consumer<Wire.ControllerResponse.Builder> respond =
        response ->
            responder.accept(
                response
                    .setLeaderNodeId(groups.getLeaderNodeId(GROUP_ID))
                    .setVersion(state.getImage().getVersion())
                    .build());
    ControllerLeader currentLeader = leader;
    if (request.hasReport()) {
      handleReport(peer, request, respond);
    } else if (request.hasFetchAfterVersion()) {
      publisher.fetchDeltas(
          peer.nodeId(),
          request.getFetchAfterVersion(),
          deltas -> respond.accept(createDeltasResponse(peer, request, deltas)));
    } else if (request.hasRecovery() && isController(peer)) {
      recovery.handleStep(request.getRecovery(), respond);
    } else if (currentLeader == null) {
      respond.accept(createNotLeaderResponse());
    } else if (!request.hasAdmin()) {
      currentLeader.handleRequest(
          peer, request, result -> respond.accept(MetadataCodec.encodeResult(result)));
    } else if (!isController(peer)) {
      respond.accept(
          MetadataCodec.encodeResult(
              new ControllerResult(
                  ControllerError.FORBIDDEN, "only a controller may forward admin requests")));
    } else {
      // A deposed leader must not show a scheduler a permit that has since ended.
      groups.confirmRead(
          GROUP_ID,
          isConfirmed ->
              loop.execute(() -> {
                if (isConfirmed
                    && currentLeader.equals(leader)
                    && state.getImage().getVersion() > 0) {
                  executeAsLeader(currentLeader, request.getAdmin(), respond);
                } else {
                  respond.accept(createNotLeaderResponse());
                }
              }));
    }
  }

  private void executeAsLeader(
      ControllerLeader currentLeader,
      Wire.AdminRequest request,
      Consumer<Wire.ControllerResponse.Builder> respond) {
    // The controller that has forwarded the request may not know of a revocation yet.
    ControllerResult refusal = TokenRoutes.findRefusal(state.getImage(), request);
    if (refusal != null) {
      respond.accept(MetadataCodec.encodeResult(refusal));
    } else if (request.getMethod().equals("GET") && EventRoutes.matchesPath(request.getPath())) {
      respond.accept(events.listLocalEvents(request, false));
    } else if (request.getMethod().equals("GET") && request.getPath().equals(StatusHistory.PATH)) {
      respond.accept(AdminCall.encodeSuccess(history.getHistory()));
    } else {
      currentLeader.handleAdminRequest(request, respond);
    }
  }

  private boolean isController(NodeInfo peer) {
    return options.agent().controllers().stream()
        .anyMatch(address -> address.nodeId() == peer.nodeId());
  }

  private void handleReport(
      NodeInfo peer,
      Wire.ControllerRequest request,
      Consumer<Wire.ControllerResponse.Builder> respond) {
    ControllerResult admission =
        HistoryCheck.checkSender(state.getImage(), peer.nodeId(), isController(peer), request);
    if (admission.isSuccess()) {
      reports.addReport(peer, request.getReport());
      formation.formGroupIfComplete();
    } else if (leader != null && !isController(peer)) {
      leader.getPlacementMerger().mergeIfNeeded(peer.nodeId(), request.getPosition());
    }
    if (admission.error() != ControllerError.CONFLICT || leader == null) {
      respond.accept(Wire.ControllerResponse.newBuilder());
      return;
    }
    // The refusal stops a controller, and only a quorum shows which of two histories is in use.
    groups.confirmRead(
        GROUP_ID,
        isConfirmed ->
            respond.accept(
                MetadataCodec.encodeResult(isConfirmed ? admission : ControllerResult.SUCCESS)));
  }

  private Wire.ControllerResponse.Builder createDeltasResponse(
      NodeInfo peer, Wire.ControllerRequest request, Wire.DeltaList deltas) {
    // Checked now and not on arrival, because the image can change while the fetch is held.
    ControllerResult admission =
        HistoryCheck.checkSender(state.getImage(), peer.nodeId(), false, request);
    if (!admission.isSuccess()) {
      return MetadataCodec.encodeResult(admission);
    }
    Wire.ControllerResponse.Builder response =
        Wire.ControllerResponse.newBuilder().setDeltas(deltas);
    Wire.ReplicaSyncState syncState = reports.getReplicaSyncState();
    return syncState == null ? response : response.setReplicaSyncState(syncState);
  }

  private Wire.ControllerResponse.Builder createNotLeaderResponse() {
    return MetadataCodec.encodeResult(
        new ControllerResult(
            ControllerError.NOT_LEADER, "controller " + self.nodeId() + " does not lead"));
  }

  private void endLeadership() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  private final class Callbacks
      implements MetadataStateMachine.LeadershipListener, LocalReplicas, NodeAgent.Owner {
    @Override
    public void onLeadershipGained(long term) {
      LOGGER.info("Controller {} leads term {}", self.nodeId(), term);
      leader =
          new ControllerLeader(
              loop,
              options,
              release,
              new MetadataWriter(
                  loop, groups, state, reports, term, isStartedFromCopy && !agent.isRegistered()),
              reports,
              state.getAuditTrail(),
              new Prober(loop, agent.getAgentRpc()),
              new LeaseSurveyor(loop, agent.getAgentRpc()),
              inspection,
              status,
              formation,
              recovery);
      loop.execute(leader::start);
    }

    @Override
    public void onLeadershipLost() {
      endLeadership();
    }

    @Override
    public boolean isServing() {
      return ControllerNode.this.isServing();
    }

    @Override
    public void onRejected(String message) {
      onFatalError.accept(new IOException(message));
    }
  }
}
