package io.stretchlog.controller;

import io.stretchlog.controller.admin.AdminRouter;
import io.stretchlog.controller.admin.ControllerRecovery;
import io.stretchlog.controller.admin.InspectionRoutes;
import io.stretchlog.controller.admin.PlacementMerger;
import io.stretchlog.controller.admin.StatusBuilder;
import io.stretchlog.controller.admin.UpgradeFinalizer;
import io.stretchlog.controller.audit.AuditTrail;
import io.stretchlog.controller.gate.PermitChanges;
import io.stretchlog.controller.gate.PermitCoordinator;
import io.stretchlog.controller.gate.Prober;
import io.stretchlog.controller.inspection.LoadSurvey;
import io.stretchlog.controller.lease.ChangeConfirmer;
import io.stretchlog.controller.lease.LeaseSurveyor;
import io.stretchlog.controller.lease.RecoveryFence;
import io.stretchlog.controller.move.LeaderElection;
import io.stretchlog.controller.move.MoveChanges;
import io.stretchlog.controller.move.MoveCoordinator;
import io.stretchlog.controller.move.Rebalancer;
import io.stretchlog.controller.move.SingleCopyRecovery;
import io.stretchlog.controller.placement.Assignments;
import io.stretchlog.controller.placement.DeletedTopics;
import io.stretchlog.controller.placement.NodeChanges;
import io.stretchlog.controller.placement.TopicChanges;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Release;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Everything that a controller does only while it leads. One instance serves one term. */
final class ControllerLeader {
  private static final long STARTUP_POLL_MILLIS = 200;

  /** How long a new cluster waits for configured brokers that have not registered. */
  private static final long BROKER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final EventLoop loop;
  private final ControllerOptions options;
  private final Release release;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final TopicChanges topics;
  private final DeletedTopics deletedTopics;
  private final PermitCoordinator permits;
  private final MoveCoordinator moves;
  private final Rebalancer rebalancer;
  private final LeaderElection elections;
  private final ChangeConfirmer changes;
  private final AdminRouter admin;
  private final ClusterFormation formation;
  private final ControllerRecovery recovery;
  private final PlacementMerger placementMerger;
  private final RequestAuditor auditor;
  private final StateRecorder stateRecorder;
  private long lastRegistrationNanos;

  ControllerLeader(
      EventLoop loop,
      ControllerOptions options,
      Release release,
      MetadataWriter writer,
      NodeReports reports,
      AuditTrail auditTrail,
      Prober prober,
      LeaseSurveyor surveyor,
      InspectionRoutes inspection,
      StatusBuilder status,
      ClusterFormation formation,
      ControllerRecovery recovery) {
    this.loop = loop;
    this.options = options;
    this.release = release;
    this.writer = writer;
    this.formation = formation;
    this.recovery = recovery;
    placementMerger = recovery.createPlacementMerger(writer, prober);
    Tuning tuning = options.agent().tuning();
    this.reports = reports;
    topics = new TopicChanges(tuning, loop.getRandom(), reports::getMaxHeapBytes);
    permits = new PermitCoordinator(loop, writer, reports, prober, tuning);
    LoadSurvey loadSurvey = new LoadSurvey(loop, inspection.getBrokerQueries());
    moves = new MoveCoordinator(loop, writer, reports, prober, loadSurvey);
    rebalancer = new Rebalancer(loop, writer, reports, loadSurvey, tuning);
    elections = new LeaderElection(writer, prober);
    changes = new ChangeConfirmer(surveyor, writer::getCommittedImage);
    deletedTopics = new DeletedTopics(loop, writer, reports, changes);
    auditor = new RequestAuditor(loop, writer);
    stateRecorder = new StateRecorder(loop, writer, reports, auditTrail);
    admin =
        new AdminRouter(
            loop,
            writer,
            reports,
            topics,
            deletedTopics,
            changes,
            permits,
            moves,
            new SingleCopyRecovery(writer, reports, prober, new RecoveryFence(loop, surveyor)),
            new UpgradeFinalizer(loop, writer, reports),
            inspection,
            status);
  }

  void start() {
    lastRegistrationNanos = loop.nanoTime();
    if (!formation.isMarked() && recovery.isLoadRequired(writer.getCommittedImage())) {
      recovery.loadMetadata(writer, this::initializeCluster);
    } else {
      initializeCluster();
    }
    deletedTopics.start();
    permits.start();
    moves.start();
    rebalancer.start();
    stateRecorder.start();
  }

  void close() {
    writer.close();
  }

  PlacementMerger getPlacementMerger() {
    return placementMerger;
  }

  void handleAdminRequest(
      Wire.AdminRequest request, Consumer<Wire.ControllerResponse.Builder> responder) {
    admin.routeRequest(
        request,
        response -> {
          auditor.recordAdminResult(request, MetadataCodec.decodeResult(response.build()));
          responder.accept(response);
        });
  }

  /** Executes a node's request, other than an admin request. */
  void handleRequest(
      NodeInfo peer, Wire.ControllerRequest request, Consumer<ControllerResult> responder) {
    Consumer<ControllerResult> callback =
        responder.andThen(result -> auditor.recordClientResult(request, result));
    if (request.hasCreateTopic()) {
      deletedTopics.awaitRelease(
          request.getCreateTopic().getName(), () -> executeRequest(peer, request, callback));
    } else if ((request.hasUpdateSettings() || request.hasAlterTopicConfig())
        && !request.getValidateOnly()) {
      executeRequest(peer, request, changes.delaySuccess(callback));
    } else {
      executeRequest(peer, request, callback);
    }
  }

  private void executeRequest(
      NodeInfo peer, Wire.ControllerRequest request, Consumer<ControllerResult> callback) {
    try {
      HistoryCheck.requireAncestor(
          writer.getPendingImage(),
          peer.nodeId(),
          options.listInitialVoters().stream().anyMatch(voter -> voter.nodeId() == peer.nodeId()),
          request);
      switch (request.getRequestCase()) {
        case CONFIRM_STOP -> permits.confirmStop(peer, request.getValidateOnly(), callback);
        case ELECT_LEADER ->
            elections.electPreferredLeader(
                requirePartition(writer.getCommittedImage(), request.getElectLeader()), callback);
        case RECORD_EVENTS ->
            writer.appendEvents(
                request.getRecordEvents().toBuilder().getEventsBuilderList(), callback);
        default ->
            writer.update(
                request.hasActor() ? Actor.decode(request.getActor()) : Actor.ofNode(peer),
                (image, delta) ->
                    computeChange(
                        image,
                        request.getValidateOnly() ? new MetadataDelta.Builder(image) : delta,
                        peer,
                        request),
                callback);
      }
    } catch (RequestException e) {
      callback.accept(e.toResult());
    }
  }

  private void computeChange(
      MetadataImage image,
      MetadataDelta.Builder delta,
      NodeInfo peer,
      Wire.ControllerRequest request) {
    if (image.getRegions().isEmpty()) {
      throw new RequestException(ControllerError.NOT_LEADER, "the cluster is being initialized");
    }
    switch (request.getRequestCase()) {
      case REGISTER -> registerNode(image, delta, peer, request);
      case CREATE_TOPIC -> topics.createTopic(image, delta, request.getCreateTopic());
      case DELETE_TOPIC ->
          topics.deleteTopic(image, delta, MetadataCodec.decodeTopicId(request.getDeleteTopic()));
      case CREATE_PARTITIONS ->
          topics.createPartitions(image, delta, request.getCreatePartitions());
      case ALTER_TOPIC_CONFIG -> topics.alterConfig(image, delta, request.getAlterTopicConfig());
      case UPDATE_SETTINGS -> topics.updateSettings(image, delta, request.getUpdateSettings());
      case ACKNOWLEDGE_WITHDRAWAL_PERMIT_ID ->
          PermitChanges.acknowledgeWithdrawal(
              image, delta, request.getAcknowledgeWithdrawalPermitId(), peer);
      case REASSIGN -> {
        Partition partition = requirePartition(image, request.getReassign().getPartition());
        if (request.getReassign().getBrokerIdsCount() == 0) {
          MoveChanges.cancelMove(image, delta, partition);
        } else {
          MoveChanges.reassignPartition(
              image,
              reports,
              moves.requireDiskBudget(image),
              delta,
              partition,
              request.getReassign().getBrokerIdsList());
        }
      }
      default ->
          throw new RequestException(
              ControllerError.INVALID_REQUEST,
              "this controller does not support request " + request.getRequestCase());
    }
  }

  private void registerNode(
      MetadataImage image,
      MetadataDelta.Builder delta,
      NodeInfo peer,
      Wire.ControllerRequest request) {
    Node node;
    try {
      node = MetadataCodec.decodeNode(request.getRegister());
    } catch (IllegalArgumentException e) {
      throw new RequestException(ControllerError.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    // The session's identity is the one that the certificate vouches for.
    if (!peer.equals(new NodeInfo(node.peerAddress(), node.diskId(), node.incarnation()))) {
      throw new RequestException(ControllerError.CONFLICT, peer + " cannot register as " + node);
    }
    NodeChanges.registerNode(image, delta, node);
    if (image.findNode(node.nodeId()) == null) {
      lastRegistrationNanos = loop.nanoTime();
    }
  }

  private static Partition requirePartition(MetadataImage image, Wire.PartitionName name) {
    return Assignments.requirePartition(image, name.getTopic(), name.getPartitionIndex());
  }

  /** Records the controllers, and later the consumer offsets topic, unless a predecessor has. */
  private void initializeCluster() {
    if (writer.isClosed() || writer.getCommittedImage().findTopic(Topic.CONSUMER_OFFSETS) != null) {
      return;
    }
    writer.update((image, delta) -> {
      if (image.getRegions().isEmpty()) {
        NodeChanges.bootstrapCluster(
            delta,
            options.listControllers(
                formation.getVoters().stream()
                    .collect(Collectors.toMap(ReplicaId::nodeId, ReplicaId::diskId))),
            release.maxFeatureLevel());
      } else if (image.findTopic(Topic.CONSUMER_OFFSETS) == null && haveBrokersRegistered(image)) {
        topics.createOffsetsTopic(image, delta);
      }
    });
    loop.scheduleMillis(STARTUP_POLL_MILLIS, this::initializeCluster);
  }

  private boolean haveBrokersRegistered(MetadataImage image) {
    return image.getRegions().stream().noneMatch(region -> image.getActiveBrokers(region).isEmpty())
        && (options.configuredBrokerIds().stream().allMatch(id -> image.findNode(id) != null)
            || loop.nanoTime() - lastRegistrationNanos > BROKER_WAIT_NANOS);
  }
}
