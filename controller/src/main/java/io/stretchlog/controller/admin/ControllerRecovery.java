package io.stretchlog.controller.admin;

import io.stretchlog.controller.api.ControllerRecoveryInfo;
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
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.Groups;
import io.stretchlog.replication.agent.LoopbackRpc;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The operator's last resort when the controller group has lost its majority for good. Three
 * controllers with empty disks form a new group, whose first change is the newest copy of the
 * metadata that a broker has. A surviving controller's own copy is not used: it may lack topics
 * that brokers already serve.
 */
public final class ControllerRecovery {
  private static final String WARNING =
      "Metadata changes that no reachable broker has stored are lost for good. If an unreachable"
          + " broker has newer metadata, it deletes the replicas that only its copy names.";

  /** A recovery continues at the next multiple, which is above the version of every broker. */
  private static final long VERSIONS_PER_EPOCH = 1_000_000_000_000L;

  /** Exceeds the number of group ids that the lost changes can have allocated. */
  private static final long SKIPPED_GROUP_ID_COUNT = 100_000_000;

  private static final long FETCH_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_MILLIS = 4_000;
  private static final int MAX_BROKER_WAIT_COUNT = 5;

  private record BrokerCopy(
      int brokerId, MetadataImage image, List<Integer> unreachableBrokerIds) {}

  private final EventLoop loop;
  private final Groups groups;
  private final NodeReports reports;
  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> agents;
  private final List<ReplicaId> initialVoters;

  public ControllerRecovery(
      EventLoop loop,
      Groups groups,
      NodeReports reports,
      LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> agents,
      List<ReplicaId> initialVoters) {
    this.loop = loop;
    this.groups = groups;
    this.reports = reports;
    this.agents = agents;
    this.initialVoters = initialVoters;
  }

  /** Refuses a controller whose disk holds the log of a group from before a recovery. */
  public static void checkEpoch(MetadataImage image, Node node, long nodeMetadataVersion) {
    if (!node.isBroker()
        && nodeMetadataVersion > 0
        && nodeMetadataVersion / VERSIONS_PER_EPOCH != image.getVersion() / VERSIONS_PER_EPOCH) {
      throw new RequestException(
          ControllerError.CONFLICT,
          "the data directory of controller %d predates a recovery of the controllers. Move its content away to rejoin with an empty disk"
              .formatted(node.nodeId()));
    }
  }

  /** Plans the recovery, and forms the new group if the request accepts the loss. */
  public void handleRequest(
      Wire.AdminRequest request, Consumer<Wire.ControllerResponse.Builder> responder) {
    AdminCall call = new AdminCall(request, List.of(), responder);
    call.runGuarded(() -> {
      call.requireAuthority(null);
      boolean isExecuted = call.parseBody(ControllerRecoveryInfo.Request.class).acceptDataLoss();
      List<ReplicaId> voters = initialVoters.stream().map(this::requireEmptyReplacement).toList();
      fetchNewestCopy(
          copy ->
              call.runGuarded(() -> {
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
              }),
          reason -> call.fail(new ControllerResult(ControllerError.BLOCKED, reason)));
    });
  }

  /** Returns whether a recovery has formed this group, and its metadata must still be loaded. */
  public boolean isLoadRequired(MetadataImage image) {
    return image.getVersion() == 0 && !getVoters().containsAll(initialVoters);
  }

  /** On a leader: commits the newest copy, after a limited wait for unreachable brokers. */
  public void loadMetadata(MetadataWriter writer, Runnable onLoaded) {
    attemptLoad(writer, 0, onLoaded);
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
          if (copy.unreachableBrokerIds().isEmpty() || waitCount >= MAX_BROKER_WAIT_COUNT) {
            writer.update((image, delta) -> {
              if (image.getVersion() == 0) {
                copyImage(copy.image(), delta);
              }
            });
          }
          retry.accept(waitCount + 1);
        },
        _ -> retry.accept(waitCount));
  }

  private void copyImage(MetadataImage source, MetadataDelta.Builder delta) {
    delta.advanceCounters(
        (source.getVersion() / VERSIONS_PER_EPOCH + 1) * VERSIONS_PER_EPOCH,
        source.getNextGroupId() + SKIPPED_GROUP_ID_COUNT);
    source.getNodes().forEach(delta::putNode);
    source.getTopics().forEach(delta::putTopic);
    source.getPartitions().forEach(delta::putPartition);
    source.getSettings().forEach(delta::putSetting);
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

  private void fetchNewestCopy(Consumer<BrokerCopy> onSuccess, Consumer<String> onFailure) {
    Integer brokerId =
        reports.getReports().entrySet().stream()
            .filter(entry -> entry.getValue().getMetadataVersion() > 0)
            .max(Comparator.comparingLong(entry -> entry.getValue().getMetadataVersion()))
            .map(Map.Entry::getKey)
            .orElse(null);
    if (brokerId == null) {
      onFailure.accept("no reachable broker has a copy of the metadata");
      return;
    }
    agents.call(
        brokerId,
        Wire.AgentRequest.newBuilder().setNeedsMetadata(true).build(),
        FETCH_TIMEOUT_MILLIS,
        response -> {
          MetadataImage image =
              MetadataImage.EMPTY.apply(MetadataCodec.decodeDelta(response.getMetadata()));
          if (image.getVersion() == 0) {
            onFailure.accept("broker " + brokerId + " has lost its copy of the metadata");
            return;
          }
          List<Integer> unreachableIds =
              image.getBrokers().stream()
                  .map(Node::nodeId)
                  .filter(nodeId -> reports.findReport(nodeId) == null)
                  .toList();
          onSuccess.accept(new BrokerCopy(brokerId, image, unreachableIds));
        },
        failure ->
            onFailure.accept("broker " + brokerId + " did not send its metadata: " + failure));
  }

  private List<ReplicaId> getVoters() {
    return Objects.requireNonNull(groups.getStatus(Partition.CONTROLLER_GROUP_ID)).voters();
  }
}
