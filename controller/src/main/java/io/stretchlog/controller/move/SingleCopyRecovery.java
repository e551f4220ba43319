package io.stretchlog.controller.move;

import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.agent.OffsetRangeCodec;
import io.stretchlog.controller.gate.BlockerList;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.controller.gate.Prober;
import io.stretchlog.controller.lease.RecoveryFence;
import io.stretchlog.controller.placement.Assignments;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The operator's last resort for partitions that have lost their majority for good. The surviving
 * voter becomes the whole history, and the two other replicas start again empty. Gaps that no
 * remaining replica can fill are abandoned. The survivor leads only once a {@link RecoveryFence}
 * holds. If it is interrupted, a new plan completes it.
 */
public final class SingleCopyRecovery {
  private static final String WARNING =
      "The records in the listed offset ranges are lost for good, and consumers skip them; a lost"
          + " tombstone revives its key. Where brokers are abandoned, acknowledged messages and"
          + " committed group offsets after the end of the surviving copy are lost too, and their"
          + " offsets are reused, so consumers that read them must be reset. A committed"
          + " transaction can lose a part of its records: those in the listed partitions, or any"
          + " if a listed offsets shard has lost its decision. Open transactions of the listed"
          + " partitions and shards are aborted, and their producers must be restarted. The"
          + " abandoned copies are deleted when their brokers return.";

  private static final int PLAN_ID_LENGTH = 12;

  private final MetadataWriter writer;
  private final NodeReports reports;
  private final Prober prober;
  private final RecoveryFence fence;

  public SingleCopyRecovery(
      MetadataWriter writer, NodeReports reports, Prober prober, RecoveryFence fence) {
    this.fence = fence;
    this.writer = writer;
    this.reports = reports;
    this.prober = prober;
  }

  /**
   * Plans the recovery, and executes it if the request accepts the loss of that very plan. May
   * throw {@link RequestException}.
   */
  public void recoverPartitions(
      Actor actor,
      RecoveryInfo.Request request,
      Consumer<RecoveryInfo> onSuccess,
      Consumer<ControllerResult> onFailure) {
    if (request.acceptDataLoss() != (request.planId() != null)) {
      throw new RequestException(
          ControllerError.INVALID_REQUEST,
          "to execute a recovery, send both acceptDataLoss and the planId of its plan");
    }
    MetadataImage image = writer.getCommittedImage();
    Node broker =
        Assignments.requireBroker(image, request.survivorBrokerId(), ControllerError.NOT_FOUND);
    UUID topicId =
        request.topic() == null ? null : Assignments.requireTopic(image, request.topic()).id();
    List<Partition> partitions =
        image.getPartitions().stream()
            .filter(partition ->
                partition.hasMemberOn(broker.nodeId())
                    && (topicId == null || partition.topicId().equals(topicId)))
            .toList();
    prober.probeGroups(
        image,
        partitions,
        List.of(broker.nodeId()),
        evidence -> {
          if (evidence.findResponse(broker.nodeId()) == null) {
            onFailure.accept(
                new ControllerResult(
                    ControllerError.BLOCKED,
                    BlockerList.formatNode(broker) + " did not answer the probe"));
            return;
          }
          List<RecoveryCandidate> candidates =
              partitions.stream()
                  .flatMap(partition ->
                      RecoveryCandidate.findCandidate(image, partition, broker.nodeId(), evidence)
                          .stream())
                  .toList();
          if (candidates.stream()
              .map(candidate -> candidate.survivor().group())
              .anyMatch(group -> group.getHasGaps() && !group.hasGaps())) {
            onFailure.accept(
                new ControllerResult(
                    ControllerError.CONFLICT,
                    BlockerList.formatNode(broker)
                        + " has gaps, which its release cannot recover; upgrade it first"));
            return;
          }
          processPlan(actor, request, image, candidates, onSuccess, onFailure);
        });
  }

  private void processPlan(
      Actor actor,
      RecoveryInfo.Request request,
      MetadataImage image,
      List<RecoveryCandidate> candidates,
      Consumer<RecoveryInfo> onSuccess,
      Consumer<ControllerResult> onFailure) {
    Node broker = image.getNode(request.survivorBrokerId());
    String planId = computePlanId(candidates);
    if (request.acceptDataLoss() && !planId.equals(request.planId())) {
      onFailure.accept(
          new ControllerResult(
              ControllerError.CONFLICT,
              "plan "
                  + request.planId()
                  + " is not the current plan, so it was not executed; print the plan"
                  + " again"));
      return;
    }
    List<RecoveryInfo.PartitionRecovery> descriptions =
        candidates.stream().map(candidate -> describeCandidate(image, candidate)).toList();
    RecoveryFence.Scope scope =
        new RecoveryFence.Scope(
            broker.region(), findAbandonedBrokerIds(candidates), request.endedNodeIds());
    fence.checkPlan(
        image,
        scope,
        status -> {
          RecoveryInfo info =
              new RecoveryInfo(
                  request.acceptDataLoss(),
                  WARNING,
                  descriptions,
                  planId,
                  status.unfencedNodeIds(),
                  status.waitMillis());
          if (request.acceptDataLoss()) {
            continueIfFenced(
                status,
                () ->
                    executeRecovery(
                        actor, broker, candidates, scope, () -> onSuccess.accept(info), onFailure),
                onFailure);
          } else {
            onSuccess.accept(info);
          }
        });
  }

  private static void continueIfFenced(
      RecoveryFence.Status status, Runnable nextStep, Consumer<ControllerResult> onFailure) {
    ControllerResult result = status.toResult();
    if (result.isSuccess()) {
      nextStep.run();
    } else {
      onFailure.accept(result);
    }
  }

  /** After an interrupted recovery, only the survivor's configuration names the former voters. */
  private static Set<Integer> findAbandonedBrokerIds(List<RecoveryCandidate> candidates) {
    Set<Integer> brokerIds = new HashSet<>();
    for (RecoveryCandidate candidate : candidates) {
      if (candidate.isSingleCopy()) {
        Wire.GroupEvidence group = candidate.survivor().group();
        group.getVotersList().forEach(voter -> brokerIds.add(voter.getNodeId()));
        group.getOutgoingVotersList().forEach(voter -> brokerIds.add(voter.getNodeId()));
        candidate.listAbandonedMembers().forEach(member -> brokerIds.add(member.nodeId()));
        brokerIds.remove(candidate.survivor().replica().nodeId());
      }
    }
    return brokerIds;
  }

  /** Covers which copy each partition keeps, and everything that it discards. */
  private static String computePlanId(List<RecoveryCandidate> candidates) {
    StringBuilder plan = new StringBuilder();
    for (RecoveryCandidate candidate : candidates) {
      plan.append(
          List.of(
              candidate.partition().topicId(),
              candidate.partition().groupId(),
              candidate.survivor().replica(),
              candidate.isSingleCopy() ? candidate.survivor().group().getLastIndex() : 0,
              candidate.listAbandonedMembers(),
              candidate.lostRanges()));
    }
    UUID digest = UUID.nameUUIDFromBytes(plan.toString().getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits(digest.getLeastSignificantBits(), PLAN_ID_LENGTH);
  }

  private static RecoveryInfo.PartitionRecovery describeCandidate(
      MetadataImage image, RecoveryCandidate candidate) {
    return new RecoveryInfo.PartitionRecovery(
        image.formatName(candidate.partition()),
        candidate.survivor().group().getLastIndex(),
        candidate.listAbandonedMembers().stream().map(ReplicaId::nodeId).distinct().toList(),
        candidate.lostRanges());
  }

  private void executeRecovery(
      Actor actor,
      Node broker,
      List<RecoveryCandidate> candidates,
      RecoveryFence.Scope scope,
      Runnable onSuccess,
      Consumer<ControllerResult> onFailure) {
    List<Wire.GroupCommand> commands = new ArrayList<>();
    writer.update(
        actor,
        (image, delta) -> {
          BrokerLoads loads = new BrokerLoads(image, groupId -> 1);
          for (RecoveryCandidate candidate : candidates) {
            Partition partition = candidate.partition();
            if (!partition.equals(image.findPartition(partition.groupId()))) {
              throw new RequestException(
                  ControllerError.BLOCKED,
                  "the placement of group "
                      + partition.groupId()
                      + " changed during the probe; try again");
            }
            if (!candidate.isSingleCopy()) {
              continue;
            }
            ReplicaId survivor = candidate.survivor().replica();
            List<ReplicaId> voters =
                partition.replicas().stream()
                    .map(replica ->
                        replica.region().equals(survivor.region())
                            ? survivor
                            : chooseNode(image, loads, partition, replica)
                                .toReplicaId(partition.generation() + 1))
                    .toList();
            delta.putPartition(partition.withRecovery(voters));
            commands.add(createForceCommand(candidate.survivor(), voters));
          }
        },
        result -> {
          if (!result.isSuccess()) {
            onFailure.accept(result);
            return;
          }
          // In this order, an interrupted recovery still qualifies when it is repeated.
          Runnable recovery =
              () ->
                  sendCommands(
                      broker,
                      createAbandonCommands(candidates),
                      () -> sendCommands(broker, commands, onSuccess, onFailure),
                      onFailure);
          fence.confirmFence(
              writer.getCommittedImage(),
              scope,
              status -> continueIfFenced(status, recovery, onFailure));
        });
  }

  static Wire.GroupCommand createForceCommand(Evidence.Answer survivor, List<ReplicaId> voters) {
    return Wire.GroupCommand.newBuilder()
        .setGroupId(survivor.group().getGroupId())
        .setForceVoters(
            Wire.Membership.newBuilder()
                .setExpectedConfigurationIndex(survivor.group().getConfigurationIndex())
                .addAllVoters(MetadataCodec.encodeReplicas(voters)))
        .build();
  }

  private static List<Wire.GroupCommand> createAbandonCommands(List<RecoveryCandidate> candidates) {
    return candidates.stream()
        .filter(candidate -> !candidate.lostRanges().isEmpty())
        .map(candidate ->
            Wire.GroupCommand.newBuilder()
                .setGroupId(candidate.partition().groupId())
                .setAbandonGaps(OffsetRangeCodec.encodeRanges(candidate.lostRanges()))
                .build())
        .toList();
  }

  private void sendCommands(
      Node broker,
      List<Wire.GroupCommand> commands,
      Runnable onSuccess,
      Consumer<ControllerResult> onFailure) {
    prober.sendCommands(
        broker.nodeId(),
        commands,
        refusals -> {
          if (refusals.isEmpty()) {
            onSuccess.run();
          } else {
            onFailure.accept(
                new ControllerResult(
                    ControllerError.BLOCKED,
                    refusals.size()
                        + " partitions were not recovered; repeat the request. The first reason: "
                        + refusals.values().iterator().next()));
          }
        });
  }

  /** Keeps the replica's broker, unless it is down or degraded and its region has a better one. */
  private Node chooseNode(
      MetadataImage image, BrokerLoads loads, Partition partition, ReplicaId replica) {
    Node current = image.getNode(replica.nodeId());
    List<Node> brokers = image.getActiveBrokers(replica.region());
    List<Node> targets =
        brokers.stream().filter(broker -> reports.canReceiveReplicas(broker.nodeId())).toList();
    if (targets.isEmpty()) {
      targets = brokers.stream().filter(broker -> reports.isUp(broker.nodeId())).toList();
    }
    return targets.isEmpty() || targets.contains(current)
        ? current
        : loads.chooseTarget(partition, targets);
  }
}
