package io.stretchlog.controller.admin;

import static io.stretchlog.metadata.MetadataHistory.VERSIONS_PER_EPOCH;

import io.stretchlog.admin.ControllerRecoveryInfo;
import io.stretchlog.agent.ControllerChannel;
import io.stretchlog.agent.LoopbackRpc;
import io.stretchlog.controller.gate.Prober;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataHistory.Relation;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.SmallFileStore;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.NodeInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's last resort when the controller group has lost its majority for good. Three
 * controllers with empty disks form a new group, whose first change is the newest copy of the
 * metadata that a broker has. A surviving controller's own copy is not used: it may lack topics
 * that brokers already serve.
 */
public final class ControllerRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerRecovery.class);
  private static final String WARNING =
      "Metadata changes that no reachable broker has stored are lost for good. If an unreachable"
          + " broker has newer metadata, it deletes the topics and partitions that only its copy"
          + " names. Its moves are restored when it returns, unless the feature level is below 3 or"
          + " the partition has continued on its former replicas.";

  private static final String ACCEPTED_VERSION_FILE = "accepted-recovery";

  /** Exceeds the rate of changes, so that a later recovery from the same copy starts higher. */
  private static final long VERSIONS_PER_SECOND = 100;

  /** Exceeds the number of group ids that the lost changes can have allocated. */
  private static final long MIN_SKIPPED_GROUP_ID_COUNT = 100_000_000;

  /** The count is random, so that two recoveries from the same copy allocate different ids. */
  private static final long MAX_SKIPPED_GROUP_ID_COUNT = 1L << 41;

  private static final long FETCH_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_MILLIS = 4_000;
  private static final int MAX_BROKER_WAIT_COUNT = 5;

  /** {@code plannedVersion} is the version of the last plan that any controller remembers. */
  private record BrokerCopy(
      int brokerId, MetadataImage image, List<Integer> unreachableBrokerIds, long plannedVersion) {}

  private final EventLoop loop;
  private final Groups groups;
  private final NodeReports reports;
  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> agents;
  private final ControllerChannel controllers;
  private final SmallFileStore files;
  private final List<ReplicaId> initialVoters;

  /** An execution refuses a copy that is older than the one that the last plan showed. */
  private long plannedVersion;

  /** A leader loads no copy that is older than the one that the operator accepted. */
  private long acceptedVersion;

  public ControllerRecovery(
      EventLoop loop,
      Groups groups,
      NodeReports reports,
      LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> agents,
      ControllerChannel controllers,
      SmallFileStore files,
      List<ReplicaId> initialVoters)
      throws IOException {
    this.loop = loop;
    this.groups = groups;
    this.reports = reports;
    this.agents = agents;
    this.controllers = controllers;
    this.files = files;
    this.initialVoters = initialVoters;
    byte[] stored = files.read(ACCEPTED_VERSION_FILE);
    acceptedVersion =
        stored == null ? 0 : Wire.RecoveryRequest.parseFrom(stored).getAcceptedVersion();
    plannedVersion = acceptedVersion;
  }

  /** Plans the recovery, and forms the new group if the request accepts the loss. */
  public void handleRequest(
      Wire.AdminRequest request, Consumer<Wire.ControllerResponse.Builder> responder) {
    AdminCall call = new AdminCall(request, List.of(), responder);
    call.runGuarded(() -> {
      call.requireAuthority(null);
      boolean isExecuted = call.parseBody(ControllerRecoveryInfo.Request.class).acceptDataLoss();
      List<ReplicaId> voters = initialVoters.stream().map(this::requireEmptyReplacement).toList();
      Consumer<String> onFailure =
          reason -> call.fail(new ControllerResult(ControllerError.BLOCKED, reason));
      fetchNewestCopy(
          copy -> {
            long version = copy.image().getVersion();
            if (isExecuted && version < copy.plannedVersion()) {
              onFailure.accept(
                  "the plan had metadata version %d, but brokers %s are not reachable and the newest copy now has version %d. Start them, or print the plan again"
                      .formatted(copy.plannedVersion(), copy.unreachableBrokerIds(), version));
              return;
            }
            Wire.RecoveryRequest.Builder step = Wire.RecoveryRequest.newBuilder();
            callControllers(
                isExecuted ? step.setAcceptedVersion(version) : step.setPlannedVersion(version),
                _ -> call.runGuarded(() -> completeRequest(call, isExecuted, voters, copy)),
                onFailure);
          },
          onFailure);
    });
  }

  private void completeRequest(
      AdminCall call, boolean isExecuted, List<ReplicaId> voters, BrokerCopy copy) {
    if (isExecuted) {
      formGroup(voters);
    }
    call.respond(
        new ControllerRecoveryInfo(
            isExecuted,
            WARNING,
            copy.brokerId(),
            copy.image().getVersion(),
            copy.image().getTopics().size(),
            copy.unreachableBrokerIds()));
  }

  /** Executes a step that a controller, possibly this one, asks of all three. */
  public void handleStep(
      Wire.RecoveryRequest request, Consumer<Wire.ControllerResponse.Builder> responder) {
    Wire.ControllerResponse.Builder success =
        Wire.ControllerResponse.newBuilder().setRecovery(Wire.RecoveryResponse.newBuilder());
    if (request.hasAcceptedVersion()) {
      acceptedVersion = request.getAcceptedVersion();
      plannedVersion = acceptedVersion;
      files.write(ACCEPTED_VERSION_FILE, request.toByteArray(), () -> responder.accept(success));
    } else if (request.hasPlannedVersion()) {
      plannedVersion = request.getPlannedVersion();
      responder.accept(success);
    } else {
      fetchReachableCopy(responder);
    }
  }

  /** Returns whether a recovery has formed this group, and its metadata must still be loaded. */
  public boolean isLoadRequired(MetadataImage image) {
    return image.getVersion() == 0 && !getVoters().containsAll(initialVoters);
  }

  /** On a leader: commits the newest copy, after a limited wait for unreachable brokers. */
  public void loadMetadata(MetadataWriter writer, Runnable onLoaded) {
    attemptLoad(writer, 0, onLoaded);
  }

  /** Returns the merger for the term of {@code writer}. */
  public PlacementMerger createPlacementMerger(MetadataWriter writer, Prober prober) {
    return new PlacementMerger(writer, agents, prober);
  }

  private void attemptLoad(MetadataWriter writer, int waitCount, Runnable onLoaded) {
    if (writer.isClosed()) {
      return;
    }
    if (writer.getCommittedImage().getVersion() > 0) {
      onLoaded.run();
      return;
    }
    Consumer<Integer> retry =
        count ->
            loop.scheduleMillis(RETRY_DELAY_MILLIS, () -> attemptLoad(writer, count, onLoaded));
    fetchNewestCopy(
        copy -> {
          if (copy.image().getVersion() < acceptedVersion) {
            LOGGER.warn(
                "The recovery waits for metadata version {} from one of brokers {}",
                acceptedVersion,
                copy.unreachableBrokerIds());
          } else if (copy.unreachableBrokerIds().isEmpty() || waitCount >= MAX_BROKER_WAIT_COUNT) {
            writer.update((image, delta) -> {
              if (image.getVersion() == 0) {
                copyImage(copy, delta);
              }
            });
          }
          retry.accept(waitCount + 1);
        },
        reason -> {
          LOGGER.warn("The recovery cannot load the metadata yet: {}", reason);
          retry.accept(waitCount);
        });
  }

  private void copyImage(BrokerCopy copy, MetadataDelta.Builder delta) {
    MetadataImage source = copy.image();
    // With a wrong clock, the brokers of an earlier recovery are refused instead of superseded.
    long epochOffset =
        Math.clamp(
            loop.currentTimeMillis() / 1000 * VERSIONS_PER_SECOND, 0, VERSIONS_PER_EPOCH / 2);
    delta.advanceCounters(
        (source.getVersion() / VERSIONS_PER_EPOCH + 1) * VERSIONS_PER_EPOCH + epochOffset,
        source.getNextGroupId()
            + loop.getRandom().nextLong(MIN_SKIPPED_GROUP_ID_COUNT, MAX_SKIPPED_GROUP_ID_COUNT));
    source.getNodes().forEach(delta::putNode);
    source.getTopics().forEach(delta::putTopic);
    boolean mayLackMoves =
        source.getFeatureLevel() >= FeatureLevel.LEVEL_3 && !copy.unreachableBrokerIds().isEmpty();
    for (Partition partition : source.getPartitions()) {
      delta.putPartition(mayLackMoves ? PlacementMerger.skipGenerations(partition) : partition);
    }
    source.getSettings().forEach(delta::putSetting);
    delta.recordRecovery(source);
    if (source.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
      delta.setRecoverySource(source);
    }
    source.getPermits().forEach(delta::putPermit);
    for (ReplicaId voter : getVoters()) {
      Node old = source.getNode(voter.nodeId());
      delta.putNode(new Node(old.role(), old.peerAddress(), "", 0, voter.diskId(), 0, old.state()));
    }
    delta.putPartition(
        source.getPartition(Partition.CONTROLLER_GROUP_ID).withReplicas(getVoters()));
  }

  private ReplicaId requireEmptyReplacement(ReplicaId initialVoter) {
    int nodeId = initialVoter.nodeId();
    Wire.NodeReport report = reports.findReport(nodeId);
    NodeInfo process = reports.findProcess(nodeId);
    if (report == null || process == null) {
      throw new RequestException(
          ControllerError.BLOCKED,
          "controller " + nodeId + " is not reachable; all three must run");
    }
    if (report.getMetadataVersion() > 0
        || report.getAwaitsFormation()
        || process.diskId() == initialVoter.diskId()) {
      throw new RequestException(
          ControllerError.CONFLICT,
          "the data directory of controller %d is not empty. Only if two controllers have lost their disks for good, restart all three on empty directories"
              .formatted(nodeId));
    }
    return new ReplicaId(nodeId, process.diskId(), process.region(), 0);
  }

  private void formGroup(List<ReplicaId> voters) {
    String refusal =
        getVoters().equals(voters)
            ? null
            : groups.forceVoters(Partition.CONTROLLER_GROUP_ID, voters);
    if (refusal != null) {
      throw new RequestException(ControllerError.CONFLICT, refusal);
    }
  }

  /** Asks all three controllers, because a broker may know the address of only some of them. */
  private void fetchNewestCopy(Consumer<BrokerCopy> onSuccess, Consumer<String> onFailure) {
    callControllers(
        Wire.RecoveryRequest.newBuilder().setFetchNewestCopy(true),
        responses -> {
          MetadataImage newest = MetadataImage.EMPTY;
          int brokerId = Groups.NO_NODE;
          long lastPlannedVersion = 0;
          Set<Integer> reportingNodeIds = new HashSet<>();
          for (Wire.RecoveryResponse response : responses) {
            lastPlannedVersion = Math.max(lastPlannedVersion, response.getPlannedVersion());
            reportingNodeIds.addAll(response.getReportingNodeIdsList());
            MetadataImage image =
                response.getMetadata().isEmpty()
                    ? MetadataImage.EMPTY
                    : MetadataImage.EMPTY.apply(MetadataCodec.decodeDelta(response.getMetadata()));
            if (image.getVersion() > newest.getVersion()) {
              newest = image;
              brokerId = response.getBrokerId();
            }
          }
          if (newest.getVersion() == 0) {
            onFailure.accept("no reachable broker has a copy of the metadata");
            return;
          }
          List<Integer> divergedIds = listDivergedBrokers(newest, responses);
          if (!divergedIds.isEmpty()) {
            onFailure.accept(
                "brokers %s have metadata of another history than broker %d, as after a restore that missed a broker. Stop the brokers of the abandoned history"
                    .formatted(divergedIds, brokerId));
            return;
          }
          List<Integer> unreachableIds =
              newest.getBrokers().stream()
                  .map(Node::nodeId)
                  .filter(nodeId -> !reportingNodeIds.contains(nodeId))
                  .toList();
          onSuccess.accept(new BrokerCopy(brokerId, newest, unreachableIds, lastPlannedVersion));
        },
        onFailure);
  }

  /** A higher version is newer only within one history. */
  private static List<Integer> listDivergedBrokers(
      MetadataImage newest, List<Wire.RecoveryResponse> responses) {
    return responses.stream()
        .flatMap(response -> response.getPositionsByBrokerIdMap().entrySet().stream())
        .filter(entry -> newest.compareCopy(entry.getValue()) == Relation.DIVERGED)
        .map(Map.Entry::getKey)
        .distinct()
        .sorted()
        .toList();
  }

  /** Calls one controller after the other, and ends at the first failure. */
  private void callControllers(
      Wire.RecoveryRequest.Builder step,
      Consumer<List<Wire.RecoveryResponse>> onSuccess,
      Consumer<String> onFailure) {
    callNextController(
        Wire.ControllerRequest.newBuilder().setRecovery(step).build(),
        new ArrayList<>(),
        onSuccess,
        onFailure);
  }

  private void callNextController(
      Wire.ControllerRequest request,
      List<Wire.RecoveryResponse> responses,
      Consumer<List<Wire.RecoveryResponse>> onSuccess,
      Consumer<String> onFailure) {
    if (responses.size() == initialVoters.size()) {
      onSuccess.accept(responses);
      return;
    }
    int nodeId = initialVoters.get(responses.size()).nodeId();
    controllers.call(
        nodeId,
        request,
        2 * FETCH_TIMEOUT_MILLIS,
        response -> {
          if (response.hasRecovery()) {
            responses.add(response.getRecovery());
            callNextController(request, responses, onSuccess, onFailure);
          } else {
            onFailure.accept(response.getMessage());
          }
        },
        failure -> onFailure.accept("controller " + nodeId + " did not answer: " + failure));
  }

  private void fetchReachableCopy(Consumer<Wire.ControllerResponse.Builder> responder) {
    Map<Integer, Wire.NodeReport> current = reports.getReports();
    Wire.RecoveryResponse.Builder response =
        Wire.RecoveryResponse.newBuilder()
            .setPlannedVersion(plannedVersion)
            .addAllReportingNodeIds(current.keySet());
    Integer brokerId =
        current.entrySet().stream()
            .filter(entry -> entry.getValue().getMetadataVersion() > 0)
            .max(Comparator.comparingLong(entry -> entry.getValue().getMetadataVersion()))
            .map(Map.Entry::getKey)
            .orElse(null);
    if (brokerId == null) {
      responder.accept(Wire.ControllerResponse.newBuilder().setRecovery(response));
      return;
    }
    agents.call(
        brokerId,
        Wire.AgentRequest.newBuilder().setNeedsMetadata(true).build(),
        FETCH_TIMEOUT_MILLIS,
        copy ->
            fetchPositions(
                response.setBrokerId(brokerId).setMetadata(copy.getMetadata()), responder),
        failure ->
            responder.accept(
                MetadataCodec.encodeResult(
                    new ControllerResult(
                        ControllerError.BLOCKED,
                        "broker " + brokerId + " did not send its metadata: " + failure))));
  }

  /** A node that does not answer counts as unreachable. */
  private void fetchPositions(
      Wire.RecoveryResponse.Builder response, Consumer<Wire.ControllerResponse.Builder> responder) {
    List<Integer> nodeIds = List.copyOf(response.getReportingNodeIdsList());
    Set<Integer> pendingIds = new HashSet<>(nodeIds);
    response.clearReportingNodeIds();
    for (int nodeId : nodeIds) {
      Runnable onCompleted =
          () -> {
            if (pendingIds.remove(nodeId) && pendingIds.isEmpty()) {
              responder.accept(Wire.ControllerResponse.newBuilder().setRecovery(response));
            }
          };
      agents.call(
          nodeId,
          Wire.AgentRequest.newBuilder().setNeedsMetadataPosition(true).build(),
          FETCH_TIMEOUT_MILLIS / 2,
          answer -> {
            response.addReportingNodeIds(nodeId);
            response.putPositionsByBrokerId(nodeId, answer.getMetadataPosition());
            onCompleted.run();
          },
          _ -> onCompleted.run());
    }
  }

  private List<ReplicaId> getVoters() {
    return Objects.requireNonNull(groups.getStatus(Partition.CONTROLLER_GROUP_ID)).voters();
  }
}
