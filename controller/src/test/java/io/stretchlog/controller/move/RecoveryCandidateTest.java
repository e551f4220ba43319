package io.stretchlog.controller.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.controller.TestImages;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * Which copy may survive, on scripted evidence. Replica {@code a} is being replaced by {@code
 * newA}.
 */
class RecoveryCandidateTest {
  private final MetadataImage image = TestImages.createCluster(6);
  private final ReplicaId a = image.getNode(1).toReplicaId(0);
  private final ReplicaId b = image.getNode(2).toReplicaId(0);
  private final ReplicaId c = image.getNode(3).toReplicaId(0);
  private final ReplicaId newA = image.getNode(4).toReplicaId(1);
  private final Partition partition =
      Partition.create(1, new UUID(1, 1), 0, List.of(a, b, c), 1)
          .withMove(new Move(a, newA, Move.Phase.SWAPPING));
  private final Evidence evidence = new Evidence();

  @Test
  void jointConfigurationIsRecoveredFromTheCopyWithTheLatestTerm() {
    addJointAnswer(b, 5, 20);
    addJointAnswer(newA, 4, 30);
    assertThat(findCandidate(b).orElseThrow().listAbandonedMembers()).containsExactly(a, c, newA);
    assertThat(findCandidate(newA)).isEmpty();
  }

  @Test
  void jointConfigurationWithBothMajoritiesIsLeftAlone() {
    addJointAnswer(b, 5, 20);
    addJointAnswer(c, 5, 20);
    assertThat(findCandidate(b)).isEmpty();
  }

  @Test
  void brokerThatHasNotOpenedItsReplicaIsNotLost() {
    addJointAnswer(b, 5, 20);
    assertThat(findCandidate(b)).isPresent();
    evidence.addResponse(
        image.getNode(c.nodeId()), Wire.AgentResponse.newBuilder().setDiskId(c.diskId()).build());
    assertThat(findCandidate(b)).isEmpty();
  }

  private Optional<RecoveryCandidate> findCandidate(ReplicaId survivor) {
    return RecoveryCandidate.findCandidate(image, partition, survivor.nodeId(), evidence);
  }

  private void addJointAnswer(ReplicaId replica, long lastTerm, long lastIndex) {
    evidence.addResponse(
        image.getNode(replica.nodeId()),
        Wire.AgentResponse.newBuilder()
            .setDiskId(replica.diskId())
            .addGroups(
                Wire.GroupEvidence.newBuilder()
                    .setGroupId(partition.groupId())
                    .setGeneration(replica.generation())
                    .setTerm(5)
                    .setLastTerm(lastTerm)
                    .setLastIndex(lastIndex)
                    .addAllVoters(MetadataCodec.encodeReplicas(List.of(newA, b, c)))
                    .addAllOutgoingVoters(MetadataCodec.encodeReplicas(List.of(a, b, c))))
            .build());
  }
}
