package io.stretchlog.controller.admin;

import io.stretchlog.admin.LiveSettingList;
import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.admin.RevokedTokens;
import io.stretchlog.admin.RollingRestartInfo;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.agent.StopControl;
import io.stretchlog.controller.gate.PermitChanges;
import io.stretchlog.controller.gate.PermitCoordinator;
import io.stretchlog.controller.lease.ChangeConfirmer;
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
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Executes the admin API's requests on the controller leader. Reads use the committed image. */
public final class AdminRouter {
  public static final String STATUS_PATH = "/v1/status";

  private record Route(String method, Pattern path, Consumer<AdminCall> handler) {}

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final TopicChanges topics;
  private final DeletedTopics deletedTopics;
  private final ChangeConfirmer changes;
  private final PermitCoordinator permits;
  private final MoveCoordinator moves;
  private final SingleCopyRecovery recovery;
  private final StatusBuilder status;
  private final List<Route> routes = new ArrayList<>();

  public AdminRouter(
      EventLoop loop,
      MetadataWriter writer,
      NodeReports reports,
      TopicChanges topics,
      DeletedTopics deletedTopics,
      ChangeConfirmer changes,
      PermitCoordinator permits,
      MoveCoordinator moves,
      SingleCopyRecovery recovery,
      UpgradeFinalizer upgrade,
      InspectionRoutes inspection,
      StatusBuilder status) {
    this.loop = loop;
    this.writer = writer;
    this.reports = reports;
    this.topics = topics;
    this.deletedTopics = deletedTopics;
    this.changes = changes;
    this.permits = permits;
    this.moves = moves;
    this.recovery = recovery;
    this.status = status;
    CoalescedRead statusRead =
        new CoalescedRead(loop, () -> status.buildLeaderStatus(permits::getBlockers));
    addRoute("GET", STATUS_PATH, call -> call.respondFrom(statusRead));
    addRoute("GET", "/v1/leader", call -> call.respond(status.describeLeader()));
    addRoute(
        "GET",
        "/v1/nodes/ID",
        call ->
            call.respond(
                status.describeLiveness(PermitChanges.requireNode(getImage(), call.getNumber(0)))));
    addRoute("POST", UpgradeStatus.FINALIZE_PATH, upgrade::finalizeUpgrade);
    inspection.createHandlers().forEach((path, handler) -> addRoute("GET", path, handler));
    SettingRoutes settings = new SettingRoutes(writer);
    addRoute("GET", LiveSettingList.PATH, call -> call.respond(settings.listSettings()));
    addRouteWithBody("POST", LiveSettingList.PATH, settings::changeSettings);
    TokenRoutes tokens = new TokenRoutes(writer, topics);
    addRoute("GET", RevokedTokens.PATH, call -> call.respond(tokens.listRevokedTokens()));
    addRouteWithBody("POST", RevokedTokens.PATH, tokens::revokeToken);
    addTopicRoutes();
    addPermitRoutes();
    addMoveRoutes();
  }

  public void routeRequest(
      Wire.AdminRequest request, Consumer<Wire.ControllerResponse.Builder> responder) {
    for (Route route : routes) {
      Matcher matcher = route.path().matcher(request.getPath());
      if (route.method().equals(request.getMethod()) && matcher.matches()) {
        AdminCall call =
            new AdminCall(
                request,
                IntStream.rangeClosed(1, matcher.groupCount()).mapToObj(matcher::group).toList(),
                responder);
        call.runGuarded(() -> route.handler().accept(call));
        return;
      }
    }
    responder.accept(
        MetadataCodec.encodeResult(
            new ControllerResult(
                ControllerError.NOT_FOUND,
                "the admin API has no " + request.getMethod() + " " + request.getPath())));
  }

  /** Adds a route that refuses a body with fields, rather than acting as if they were absent. */
  private void addRoute(String method, String pathTemplate, Consumer<AdminCall> handler) {
    addRouteWithBody(
        method,
        pathTemplate,
        call -> {
          call.requireEmptyBody();
          handler.accept(call);
        });
  }

  /** Adds a route whose handler parses the body. */
  private void addRouteWithBody(String method, String pathTemplate, Consumer<AdminCall> handler) {
    routes.add(
        new Route(
            method,
            Pattern.compile(pathTemplate.replace("NAME", "([^/]+)").replace("ID", "([0-9]{1,9})")),
            handler));
  }

  private void addTopicRoutes() {
    addRoute(
        "GET",
        "/v1/topics",
        call ->
            call.respond(
                getImage().getTopics().stream().map(StatusBuilder::summarizeTopic).toList()));
    addRoute(
        "GET",
        "/v1/topics/NAME",
        call ->
            call.respond(
                status.describeTopic(Assignments.requireTopic(getImage(), call.getText(0)))));
    addRouteWithBody("POST", "/v1/topics", this::createTopic);
    addRouteWithBody("POST", "/v1/topics/NAME", this::alterTopic);
    addRouteWithBody("DELETE", "/v1/topics/NAME", this::deleteTopic);
  }

  private void addPermitRoutes() {
    addRoute(
        "GET",
        "/v1/permits",
        call -> call.respond(StatusBuilder.listOpenPermits(getImage(), permits::getBlockers)));
    addRoute(
        "GET",
        "/v1/permits/ID",
        call -> {
          // Only a caller that could have made the request keeps it alive.
          if (call.hasAuthority(
              PermitChanges.requirePermit(getImage(), call.getNumber(0)).region())) {
            permits.renewLease(call.getNumber(0));
          }
          call.respond(describePermit(call.getNumber(0)));
        });
    addRouteWithBody("POST", "/v1/permits", this::requestPermit);
    addRoute(
        "POST",
        "/v1/permits/ID/confirm",
        call -> {
          long permitId = authorizePermit(call);
          permits.confirmPermit(
              call.getActor(), permitId, call.respondAfterCommit(() -> describePermit(permitId)));
        });
    addRoute(
        "DELETE",
        "/v1/permits/ID",
        call -> {
          long permitId = authorizePermit(call);
          writer.update(
              call.getActor(),
              (image, delta) -> PermitChanges.withdrawPermit(image, delta, permitId),
              call.respondAfterCommit(() -> describePermit(permitId)));
        });
    addRoute(
        "POST",
        "/v1/permits/ID/revoke",
        call -> {
          call.requireAuthority(null);
          long permitId = call.getNumber(0);
          permits.revokePermit(
              call.getActor(), permitId, call.respondAfterCommit(() -> describePermit(permitId)));
        });
    addRouteWithBody("POST", "/v1/rolling-restarts", this::startRollingRestart);
    addRoute(
        "GET",
        "/v1/rolling-restarts/ID",
        call -> call.respond(describeRollingRestart(call.getNumber(0))));
    addRoute(
        "DELETE",
        "/v1/rolling-restarts/ID",
        call -> {
          long id = call.getNumber(0);
          PermitChanges.requireRollingRestart(getImage(), id)
              .forEach(permit -> call.requireAuthority(permit.region()));
          writer.update(
              call.getActor(),
              (image, delta) -> PermitChanges.cancelRollingRestart(image, delta, id),
              call.respondAfterCommit(() -> describeRollingRestart(id)));
        });
  }

  private void addMoveRoutes() {
    addRoute(
        "GET",
        "/v1/moves",
        call ->
            call.respond(getImage().getMovingGroups().stream().map(this::describeMove).toList()));
    addRouteWithBody(
        "POST",
        "/v1/moves",
        call -> {
          MoveInfo.Request request =
              call.parseBody(MoveInfo.Request.class, "topic", "partition", "targetBrokerId");
          updateAsOperator(
              call,
              (image, delta) ->
                  MoveChanges.moveReplica(
                      image,
                      reports,
                      moves.requireDiskBudget(image),
                      delta,
                      Assignments.requirePartition(image, request.topic(), request.partition()),
                      request.targetBrokerId()));
        });
    addRoute(
        "DELETE",
        "/v1/moves/NAME/ID",
        call ->
            updateAsOperator(
                call,
                (image, delta) ->
                    MoveChanges.cancelMove(
                        image,
                        delta,
                        Assignments.requirePartition(image, call.getText(0), call.getNumber(1)))));
    addRoute(
        "POST",
        "/v1/brokers/ID/decommission",
        call -> {
          int brokerId = authorizeNode(call, call.getNumber(0));
          writer.update(
              call.getActor(),
              (image, delta) -> NodeChanges.decommissionBroker(image, delta, brokerId),
              call.respondAfterCommit(Map::of));
        });
    addRoute(
        "DELETE",
        "/v1/brokers/ID/decommission",
        call -> {
          int brokerId = authorizeNode(call, call.getNumber(0));
          writer.update(
              call.getActor(),
              (image, delta) -> {
                permits.requireNoRemoval(image, brokerId);
                NodeChanges.recommissionBroker(image, delta, brokerId);
              },
              call.respondAfterCommit(Map::of));
        });
    addRoute(
        "GET",
        "/v1/rebalancing",
        call -> call.respond(new MoveInfo.Rebalancing(Rebalancer.isEnabled(getImage()))));
    addRouteWithBody(
        "POST",
        "/v1/rebalancing",
        call -> {
          boolean isEnabled = call.parseBody(MoveInfo.Rebalancing.class, "isEnabled").isEnabled();
          updateAsOperator(call, (image, delta) -> Rebalancer.setEnabled(delta, isEnabled));
        });
    addRouteWithBody(
        "POST",
        "/v1/recoveries",
        call -> {
          call.requireAuthority(null);
          recovery.recoverPartitions(
              call.getActor(),
              call.parseBody(RecoveryInfo.Request.class, "survivorBrokerId"),
              call::respond,
              call::fail);
        });
  }

  private void createTopic(AdminCall call) {
    call.requireAuthority(null);
    TopicInfo.CreateRequest request =
        call.parseBody(TopicInfo.CreateRequest.class, "name", "partitionCount");
    Wire.CreateTopic topic =
        Wire.CreateTopic.newBuilder()
            .setName(request.name())
            .setPartitionCount(request.partitionCount())
            .setReplicationFactor(-1)
            .putAllConfigs(request.configs())
            .build();
    deletedTopics.awaitRelease(
        request.name(),
        () ->
            writer.update(
                call.getActor(),
                (image, delta) -> topics.createTopic(image, delta, topic),
                call.respondAfterCommit(() -> summarizeTopic(request.name()))));
  }

  private void deleteTopic(AdminCall call) {
    UUID expectedId = call.parseBody(TopicInfo.DeleteRequest.class).topicId();
    updateAsOperator(
        call,
        (image, delta) -> {
          Topic topic = Assignments.requireTopic(image, call.getText(0));
          if (expectedId != null && !expectedId.equals(topic.id())) {
            throw new RequestException(
                ControllerError.UNKNOWN_TOPIC_OR_PARTITION,
                "topic '" + topic.name() + "' has id " + topic.id() + ", not " + expectedId);
          }
          topics.deleteTopic(image, delta, topic.id());
        });
  }

  private void alterTopic(AdminCall call) {
    call.requireAuthority(null);
    String name = call.getText(0);
    TopicInfo.AlterRequest request = call.parseBody(TopicInfo.AlterRequest.class);
    try {
      request.resetConfigs().forEach(TopicConfig::requireKey);
    } catch (IllegalArgumentException e) {
      throw new RequestException(ControllerError.INVALID_CONFIG, String.valueOf(e.getMessage()));
    }
    Wire.AlterTopicConfig configChange =
        Wire.AlterTopicConfig.newBuilder()
            .setTopic(name)
            .putAllUpdates(request.setConfigs())
            .addAllRemovals(request.resetConfigs())
            .build();
    Consumer<ControllerResult> callback = call.respondAfterCommit(() -> summarizeTopic(name));
    writer.update(
        call.getActor(),
        (image, delta) -> {
          topics.alterConfig(image, delta, configChange);
          if (request.partitionCount() != 0) {
            // The growth is computed from the new settings, so that one delta carries both.
            topics.createPartitions(
                image.apply(delta.build()),
                delta,
                Wire.CreatePartitions.newBuilder()
                    .setTopic(name)
                    .setTotalCount(request.partitionCount())
                    .build());
          }
        },
        request.setConfigs().isEmpty() && request.resetConfigs().isEmpty()
            ? callback
            : changes.delaySuccess(callback));
  }

  private void requestPermit(AdminCall call) {
    PermitRequest request = call.parseBody(PermitRequest.class, "nodeId");
    authorizeNode(call, request.nodeId());
    AtomicLong permitId = new AtomicLong();
    writer.update(
        call.getActor(),
        (image, delta) -> permitId.set(permits.requestPermit(image, delta, request)),
        call.respondAfterCommit(() -> {
          Permit permit = PermitChanges.requirePermit(getImage(), permitId.get());
          // A requester that waits for another one's permit to end must not keep it alive.
          if (permit.reason().equals(request.reason())
              || !StopControl.isEveryStopGated(getImage())) {
            permits.renewLease(permit.permitId());
          }
          // An earlier confirmation says nothing about the present: this requester needs its own.
          return StatusBuilder.describePermit(
              permit.state() == Permit.State.STOPPING
                  ? permit.withState(Permit.State.GRANTED)
                  : permit,
              permits::getBlockers);
        }));
  }

  private void startRollingRestart(AdminCall call) {
    String region = call.parseBody(RollingRestartInfo.Request.class).region();
    call.requireAuthority(region);
    AtomicLong id = new AtomicLong();
    writer.update(
        call.getActor(),
        (image, delta) ->
            id.set(
                PermitChanges.startRollingRestart(image, delta, region, loop.currentTimeMillis())),
        call.respondAfterCommit(() -> describeRollingRestart(id.get())));
  }

  private void updateAsOperator(
      AdminCall call, BiConsumer<MetadataImage, MetadataDelta.Builder> change) {
    call.requireAuthority(null);
    writer.update(call.getActor(), change, call.respondAfterCommit(Map::of));
  }

  private int authorizeNode(AdminCall call, int nodeId) {
    call.requireAuthority(PermitChanges.requireNode(getImage(), nodeId).region());
    return nodeId;
  }

  private long authorizePermit(AdminCall call) {
    Permit permit = PermitChanges.requirePermit(getImage(), call.getNumber(0));
    call.requireAuthority(permit.region());
    return permit.permitId();
  }

  private TopicInfo summarizeTopic(String name) {
    return StatusBuilder.summarizeTopic(Assignments.requireTopic(getImage(), name));
  }

  private PermitInfo describePermit(long permitId) {
    return StatusBuilder.describePermit(
        PermitChanges.requirePermit(getImage(), permitId), permits::getBlockers);
  }

  private RollingRestartInfo describeRollingRestart(long id) {
    List<Permit> members = PermitChanges.requireRollingRestart(getImage(), id);
    return new RollingRestartInfo(
        id,
        members.size(),
        (int) members.stream().filter(permit -> permit.state() == Permit.State.RELEASED).count(),
        members.stream().allMatch(permit -> permit.state().isFinal()),
        members.stream()
            .map(permit -> StatusBuilder.describePermit(permit, permits::getBlockers))
            .toList());
  }

  private MoveInfo describeMove(Partition partition) {
    Move move = Objects.requireNonNull(partition.move());
    return new MoveInfo(
        getImage().formatName(partition),
        partition.groupId(),
        move.source().region(),
        move.source().nodeId(),
        move.target().nodeId(),
        move.phase(),
        moves.getBlockers(partition.groupId()));
  }

  private MetadataImage getImage() {
    return writer.getCommittedImage();
  }
}
