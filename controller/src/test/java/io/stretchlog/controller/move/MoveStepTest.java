package io.stretchlog.controller.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.Blocker;
import io.stretchlog.controller.TestImages;
import io.stretchlog.controller.gate.BlockerList;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * What a move does on scripted evidence. Replica {@code b} moves to {@code newB}; {@code a} leads
 * term 5.
 */
class MoveStepTest {
  private static final long GROUP_ID = 1;

  private final MetadataImage cluster = TestImages.createCluster(6);
  private final ReplicaId a = cluster.getNode(1).toReplicaId(0);
  private final ReplicaId b = cluster.getNode(2).toReplicaId(0);
  private final ReplicaId c = cluster.getNode(3).toReplicaId(0);
  private final ReplicaId newB = cluster.getNode(5).toReplicaId(1);
  private final Topic topic =
      new Topic(new UUID(1, 1), "orders", List.of(GROUP_ID), TopicConfig.DEFAULT);
  private final MetadataImage image =
      TestImages.applyChange(cluster, (base, delta) -> delta.putTopic(topic));
  private final BlockerList blockers = new BlockerList(image);
  private final Partition unmoved = Partition.create(GROUP_ID, topic.id(), 0, List.of(a, b, c), 1);

  /** The replicas that answer the probe, with their terms. */
  private final Map<ReplicaId, Long> terms =
      new LinkedHashMap<>(Map.of(a, 5L, b, 5L, c, 5L, newB, 5L));

  private int degradedNodeId;

  @Test
  void sourceIsKeptWhileAnyNewVoterHasAGap() {
    List<ReplicaId> newVoters = List.of(a, newB, c);
    assertThat(decideAction(Move.Phase.SWAPPING, newVoters, List.of(), List.of(a, c))).isNull();
    assertThat(decideAction(Move.Phase.SWAPPING, newVoters, List.of(), List.of(a, newB))).isNull();
    assertThat(blockers.toList())
        .extracting(Blocker::describe)
        .containsExactly(
            "broker 5 (region b) is not in sync: orders-0",
            "broker 3 (region c) is not in sync: orders-0");
    assertThat(decideAction(Move.Phase.SWAPPING, newVoters, List.of(), newVoters))
        .isEqualTo(new MoveStep.UpdatePlacement(unmoved.withReplicas(newVoters)));
  }

  @Test
  void swapIsRecordedBeforeItIsCommandedAndTheCommandIsFenced() {
    assertThat(decideAction(Move.Phase.COPYING, List.of(a, b, c), List.of(newB), List.of(a, b, c)))
        .isNull();
    assertThat(
            decideAction(Move.Phase.COPYING, List.of(a, b, c), List.of(newB), List.of(a, c, newB)))
        .isEqualTo(
            new MoveStep.UpdatePlacement(unmoved.withMove(new Move(b, newB, Move.Phase.SWAPPING))));
    MoveStep.SendCommand send =
        (MoveStep.SendCommand)
            decideAction(Move.Phase.SWAPPING, List.of(a, b, c), List.of(newB), List.of(a, c, newB));
    assertThat(send.command().getChangeMembership().getExpectedConfigurationIndex()).isEqualTo(9);
    assertThat(MetadataCodec.decodeReplicas(send.command().getChangeMembership().getVotersList()))
        .containsExactlyInAnyOrder(a, newB, c);
  }

  @Test
  void degradedTargetDoesNotBecomeAVoter() {
    degradedNodeId = newB.nodeId();
    assertThat(
            decideAction(
                Move.Phase.SWAPPING, List.of(a, b, c), List.of(newB), List.of(a, b, c, newB)))
        .isNull();
    assertThat(blockers.toList())
        .extracting(Blocker::reason)
        .containsExactly("broker 5 (region b) is degraded");
  }

  @Test
  void deposedLeaderIsNotEvidence() {
    terms.put(c, 6L);
    assertThat(
            decideAction(Move.Phase.SWAPPING, List.of(a, newB, c), List.of(), List.of(a, newB, c)))
        .isNull();
    assertThat(blockers.toList())
        .extracting(Blocker::reason)
        .containsExactly("no confirmed leader");
  }

  @Test
  void followerThatDidNotAnswerIsNotInSyncWhateverItsLeaderSays() {
    terms.remove(c);
    assertThat(
            decideAction(Move.Phase.SWAPPING, List.of(a, newB, c), List.of(), List.of(a, newB, c)))
        .isNull();
    assertThat(blockers.toList())
        .extracting(Blocker::reason)
        .containsExactly("broker 3 (region c) did not answer the probe");
  }

  @Test
  void driftedVoterIsReplacedThroughALearner() {
    MoveStep.SendCommand send =
        (MoveStep.SendCommand) decideAction(null, List.of(a, newB, c), List.of(), List.of(a, c));
    assertThat(MetadataCodec.decodeReplicas(send.command().getChangeMembership().getLearnersList()))
        .containsExactly(b);
    send =
        (MoveStep.SendCommand)
            decideAction(null, List.of(a, newB, c), List.of(b), List.of(a, b, c));
    assertThat(MetadataCodec.decodeReplicas(send.command().getChangeMembership().getVotersList()))
        .containsExactlyInAnyOrder(a, b, c);
  }

  private MoveStep.Action decideAction(
      Move.Phase phase, List<ReplicaId> voters, List<ReplicaId> learners, List<ReplicaId> inSync) {
    Evidence evidence = new Evidence();
    terms.forEach((replica, term) -> {
      Wire.GroupEvidence.Builder group =
          Wire.GroupEvidence.newBuilder()
              .setGroupId(GROUP_ID)
              .setTerm(term)
              .setGeneration(replica.generation());
      if (replica.equals(a)) {
        group
            .setIsLeader(true)
            .setConfigurationIndex(9)
            .setCommitIndex(9)
            .addAllVoters(MetadataCodec.encodeReplicas(voters))
            .addAllLearners(MetadataCodec.encodeReplicas(learners));
        inSync.forEach(member ->
            group
                .addInSyncMembersBuilder()
                .setReplica(MetadataCodec.encodeReplica(member))
                .setIncarnation(member.nodeId()));
      }
      evidence.addResponse(
          image.getNode(replica.nodeId()),
          Wire.AgentResponse.newBuilder()
              .setDiskId(replica.diskId())
              .setIncarnation(replica.nodeId())
              .addGroups(group)
              .build());
    });
    return MoveStep.decideAction(
        image,
        phase == null ? unmoved : unmoved.withMove(new Move(b, newB, phase)),
        evidence,
        nodeId -> nodeId == degradedNodeId,
        _ -> Wire.ObjectAvailability.OBJECTS_READABLE,
        blockers);
  }
}
