package io.stretchlog.controller.move;

import io.stretchlog.controller.api.RecoveryInfo;
import io.stretchlog.controller.gate.BlockerList;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.controller.gate.Prober;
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
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.agent.OffsetRangeCodec;
import io.stretchlog.storage.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The operator's last resort for partitions that have lost their majority for good. The surviving
 * voter becomes the whole history, and the two other replicas start again empty. Gaps that no
 * remaining replica can fill are abandoned. If it is interrupted, the same request completes it.
 */
public final class SingleCopyRecovery {
  private static final String WARNING =
      "The records in the listed offset ranges are lost for good, and consumers skip them; a lost"
          + " tombstone revives its key. Where brokers are abandoned, acknowledged messages and"
          + " committed group offsets after the end of the surviving copy are lost too, and their"
          + " offsets are reused, so consumers that read them must be reset. The abandoned copies"
          + " are deleted when their brokers return.";

  /**
   * Unless {@code isSingleCopy}, the partition keeps its replicas and only loses {@code
   * lostRanges}.
   */
  private record Candidate(
      Partition partition,
      Evidence.Answer survivor,
      boolean isSingleCopy,
      List<OffsetRange> lostRanges) {}

  private final MetadataWriter writer;
  private final NodeReports reports;
  private final Prober prober;

  public SingleCopyRecovery(MetadataWriter writer, NodeReports reports, Prober prober) {
    this.writer = writer;
    this.reports = reports;
    this.prober = prober;
  }

  /**
   * Plans the recovery, and executes it if the request accepts the loss. May throw {@link
   * RequestException}.
   */
  public void recoverPartitions(
      RecoveryInfo.Request request,
      Consumer<RecoveryInfo> onSuccess,
      Consumer<ControllerResult> onFailure) {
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
          List<Candidate> candidates =
              partitions.stream()
                  .flatMap(partition ->
                      findSingleCopy(partition, broker, evidence)
                          .or(() -> findCommonGaps(partition, broker, evidence))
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
          RecoveryInfo info =
              new RecoveryInfo(
                  request.acceptDataLoss(),
                  WARNING,
                  candidates.stream()
                      .map(candidate -> describeCandidate(image, candidate))
                      .toList());
          if (request.acceptDataLoss()) {
            executeRecovery(broker, candidates, () -> onSuccess.accept(info), onFailure);
          } else {
            onSuccess.accept(info);
          }
        });
  }

  /**
   * A partition qualifies if the broker's copy knows no leader, votes, and is the only voter that
   * answered.
   */
  private static Optional<Candidate> findSingleCopy(
      Partition partition, Node broker, Evidence evidence) {
    List<Evidence.Answer> answers = evidence.getAnswers(partition.groupId());
    return answers.stream()
        .filter(
            answer -> answer.replica().nodeId() == broker.nodeId() && !answer.group().getIsLeader())
        .filter(survivor -> {
          List<ReplicaId> voters = MetadataCodec.decodeReplicas(survivor.group().getVotersList());
          return answers.stream()
              .map(Evidence.Answer::replica)
              .filter(voters::contains)
              .toList()
              .equals(List.of(survivor.replica()));
        })
        .map(survivor -> new Candidate(partition, survivor, true, listGaps(survivor)))
        .findFirst();
  }

  /** Finds the ranges that every member lacks, such as damage that shows only after a recovery. */
  private static Optional<Candidate> findCommonGaps(
      Partition partition, Node broker, Evidence evidence) {
    List<Evidence.Answer> answers = evidence.getAnswers(partition.groupId());
    if (!answers.stream()
        .map(Evidence.Answer::replica)
        .toList()
        .containsAll(partition.getMembers())) {
      return Optional.empty();
    }
    List<OffsetRange> lostRanges =
        answers.stream()
            .map(SingleCopyRecovery::listGaps)
            .reduce(OffsetRange::intersectRanges)
            .orElseThrow();
    return answers.stream()
        .filter(answer -> answer.replica().nodeId() == broker.nodeId() && !lostRanges.isEmpty())
        .map(answer -> new Candidate(partition, answer, false, lostRanges))
        .findFirst();
  }

  private static List<OffsetRange> listGaps(Evidence.Answer answer) {
    return OffsetRangeCodec.decodeRanges(answer.group().getGaps());
  }

  private static RecoveryInfo.PartitionRecovery describeCandidate(
      MetadataImage image, Candidate candidate) {
    ReplicaId survivor = candidate.survivor().replica();
    return new RecoveryInfo.PartitionRecovery(
        image.formatName(candidate.partition()),
        candidate.survivor().group().getLastIndex(),
        candidate.partition().getMembers().stream()
            .filter(member -> candidate.isSingleCopy() && !member.equals(survivor))
            .map(ReplicaId::nodeId)
            .distinct()
            .toList(),
        candidate.lostRanges());
  }

  private void executeRecovery(
      Node broker,
      List<Candidate> candidates,
      Runnable onSuccess,
      Consumer<ControllerResult> onFailure) {
    List<Wire.GroupCommand> commands = new ArrayList<>();
    writer.update(
        (image, delta) -> {
          BrokerLoads loads = new BrokerLoads(image, groupId -> 1);
          for (Candidate candidate : candidates) {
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
            delta.putPartition(partition.withRecovery(survivor, voters));
            commands.add(
                Wire.GroupCommand.newBuilder()
                    .setGroupId(partition.groupId())
                    .setForceVoters(
                        Wire.Membership.newBuilder()
                            .setExpectedConfigurationIndex(
                                candidate.survivor().group().getConfigurationIndex())
                            .addAllVoters(MetadataCodec.encodeReplicas(voters)))
                    .build());
          }
        },
        result -> {
          if (!result.isSuccess()) {
            onFailure.accept(result);
            return;
          }
          // In this order, an interrupted recovery still qualifies when it is repeated.
          sendCommands(
              broker,
              createAbandonCommands(candidates),
              () -> sendCommands(broker, commands, onSuccess, onFailure),
              onFailure);
        });
  }

  private static List<Wire.GroupCommand> createAbandonCommands(List<Candidate> candidates) {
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

  /** Keeps the replica's broker, unless it is down and another of its region is up. */
  private Node chooseNode(
      MetadataImage image, BrokerLoads loads, Partition partition, ReplicaId replica) {
    Node current = image.getNode(replica.nodeId());
    List<Node> upBrokers =
        image.getActiveBrokers(replica.region()).stream()
            .filter(broker -> reports.isUp(broker.nodeId()))
            .toList();
    return upBrokers.isEmpty() || upBrokers.contains(current)
        ? current
        : loads.chooseTarget(partition, upBrokers);
  }
}
