package io.stretchlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.PeerAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Deltas and snapshots must reproduce an image exactly. */
class MetadataCodecTest {
  private static final List<ReplicaId> REPLICAS =
      List.of(
          new ReplicaId(1, 11, "a", 0), new ReplicaId(2, 12, "b", 0), new ReplicaId(3, 13, "c", 0));

  @Test
  void followerOfDeltasAndFollowerOfSnapshotsReachTheSameImage() {
    Random random = new Random(1);
    MetadataImage image = MetadataImage.EMPTY;
    MetadataImage byDeltas = image;
    MetadataImage bySnapshots = image;
    for (int step = 1; step <= 300; step++) {
      MetadataDelta delta = createRandomDelta(image, random);
      image = image.apply(delta);
      byDeltas = byDeltas.apply(MetadataCodec.decodeDelta(MetadataCodec.encodeDelta(delta)));
      assertSameContent(byDeltas, image);
      if (step % 25 == 0) {
        MetadataImage snapshot =
            MetadataImage.EMPTY.apply(
                MetadataCodec.decodeDelta(MetadataCodec.encodeSnapshot(image)));
        bySnapshots = bySnapshots.apply(MetadataDelta.between(bySnapshots, snapshot));
        assertSameContent(bySnapshots, image);
      }
    }
  }

  @Test
  void deltaOfAnotherBaseOrFormatIsRefused() {
    MetadataDelta delta =
        new MetadataDelta.Builder(MetadataImage.EMPTY).putSetting("key", "value").build();
    assertThatThrownBy(() -> MetadataImage.EMPTY.apply(delta).apply(delta))
        .hasMessageContaining("baseVersion 0");
    assertThatThrownBy(() ->
            MetadataCodec.decodeDelta(
                Wire.Delta.newBuilder().setFormatVersion(2).build().toByteString()))
        .hasMessageContaining("format_version 2");
  }

  @Test
  void placementWithTwoReplicasInOneRegionCannotExist() {
    ReplicaId secondInA = new ReplicaId(4, 14, "a", 1);
    assertThatThrownBy(() ->
            Partition.create(
                1, new UUID(1, 1), 0, List.of(REPLICAS.get(0), REPLICAS.get(1), secondInA), 1))
        .hasMessageContaining("one replica in each");
    assertThatThrownBy(() -> new Move(REPLICAS.get(1), secondInA, Move.Phase.COPYING))
        .hasMessageContaining("one region");
  }

  private static MetadataDelta createRandomDelta(MetadataImage image, Random random) {
    MetadataDelta.Builder delta = new MetadataDelta.Builder(image);
    String name = "topic" + random.nextInt(4);
    Topic topic = image.findTopic(name);
    if (topic == null) {
      List<Long> groupIds = List.of(delta.allocateGroupId(), delta.allocateGroupId());
      UUID id = new UUID(random.nextLong(), random.nextLong());
      delta.putTopic(new Topic(id, name, groupIds, TopicConfig.parse(Map.of("retention.ms", "7"))));
      groupIds.forEach(groupId ->
          delta.putPartition(
              Partition.create(groupId, id, groupIds.indexOf(groupId), REPLICAS, 2)));
    } else if (random.nextInt(5) == 0) {
      delta.removeTopic(topic.id());
    } else {
      Partition partition = image.getPartition(topic.getGroupId(random.nextInt(2)));
      ReplicaId target = new ReplicaId(5, random.nextLong(), "b", partition.generation() + 1);
      delta.putPartition(
          partition.move() == null
              ? partition.withMove(
                  new Move(partition.replicas().get(1), target, Move.Phase.SWAPPING))
              : random.nextBoolean()
                  ? partition.withReplicas(partition.getTargetVoters())
                  : partition.withRecovery(partition.getTargetVoters()));
    }
    delta.putNode(
        new Node(
            Node.Role.BROKER,
            new PeerAddress(random.nextInt(3), "a", "peer", 1),
            "client",
            2,
            random.nextLong(),
            random.nextLong(),
            Node.State.DECOMMISSIONING));
    delta
        .removeSetting("key" + random.nextInt(5))
        .putSetting("key" + random.nextInt(5), "value" + random.nextInt());
    delta
        .removePermit(random.nextInt(5))
        .putPermit(
            new Permit(
                random.nextInt(5),
                1,
                "a",
                random.nextLong(),
                Permit.State.STOPPING,
                random.nextBoolean(),
                random.nextBoolean(),
                3,
                "why",
                4,
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean()));
    return delta.build();
  }

  private static void assertSameContent(MetadataImage actual, MetadataImage expected) {
    assertThat(MetadataDelta.between(MetadataImage.EMPTY, actual))
        .isEqualTo(MetadataDelta.between(MetadataImage.EMPTY, expected));
    assertThat(actual.getMovingGroups())
        .containsExactlyElementsOf(
            expected.getPartitions().stream()
                .filter(partition -> partition.move() != null)
                .toList());
    for (long groupId = 0; groupId < expected.getNextGroupId(); groupId++) {
      Partition partition = expected.findPartition(groupId);
      assertThat(actual.findRecoveredPartition(groupId))
          .isEqualTo(partition != null && partition.recoveryGeneration() > 0 ? partition : null);
    }
    Map<Integer, BrokerCounts> counts = new HashMap<>();
    expected
        .getPartitions()
        .forEach(partition -> BrokerCounts.countPartition(counts, partition, 1));
    for (ReplicaId replica : REPLICAS) {
      assertThat(actual.getBrokerCounts(replica.nodeId()))
          .isEqualTo(counts.getOrDefault(replica.nodeId(), BrokerCounts.NONE));
    }
  }
}
