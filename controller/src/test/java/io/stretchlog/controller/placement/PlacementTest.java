package io.stretchlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.controller.TestImages;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.PeerAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where new partitions go, and which requests are refused. */
class PlacementTest {
  private TopicChanges topics =
      new TopicChanges(Tuning.DEFAULTS, new SplittableRandom(1), _ -> Long.MAX_VALUE);

  @ParameterizedTest
  @CsvSource({"1,15000,1", "300,50,1", "214,7,1", "1500,1,1", "300,50,3", "214,7,3", "1500,1,3"})
  void replicasAndLeadersAreEvenAndPeersAreBounded(int topicCount, int partitionCount, int width) {
    setTuning("copyset_width", Integer.toString(width));
    MetadataImage image = createTopics(TestImages.createCluster(90), topicCount, partitionCount);
    double expectedLeaderCount = topicCount * partitionCount / 90.0;
    Map<Integer, Set<Integer>> peerIds = new TreeMap<>();
    image
        .getPartitions()
        .forEach(partition ->
            partition
                .getReplicaNodeIds()
                .forEach(id ->
                    peerIds
                        .computeIfAbsent(id, unused -> new TreeSet<>())
                        .addAll(partition.getReplicaNodeIds())));
    assertThat(peerIds.values())
        .hasSize(90)
        .allMatch(peers -> peers.size() > 1 + width && peers.size() <= 1 + 2 * width);
    assertThat(countBy(image, Partition::getReplicaNodeIds).values())
        .allMatch(count -> Math.abs(count - 3 * expectedLeaderCount) <= 2);
    assertThat(countBy(image, partition -> List.of(partition.preferredLeaderNodeId())).values())
        .hasSize(90)
        .allMatch(count -> Math.abs(count - expectedLeaderCount) <= 2 + 0.03 * expectedLeaderCount);
  }

  @ParameterizedTest
  @CsvSource({"8", "11", "91", "92"})
  void brokersOutsideTheCellsGetAnEqualShare(int brokerCount) {
    MetadataImage image = createTopics(TestImages.createCluster(brokerCount), 60, 100);
    Map<Integer, Long> replicaCounts = countBy(image, Partition::getReplicaNodeIds);
    for (Node broker : image.getBrokers()) {
      long expectedCount = 6000 / image.getBrokers(broker.region()).size();
      assertThat(replicaCounts.get(broker.nodeId()))
          .isBetween(expectedCount - 15, expectedCount + 15);
    }
  }

  @Test
  void topicUsesAllBrokersOfAnEmptyClusterAndTenRangesOfAFilledOne() {
    MetadataImage image = createTopics(TestImages.createCluster(90), 20, 100);
    assertThat(countRanges(image, "topic0")).isEqualTo(30);
    assertThat(countRanges(image, "topic19")).isEqualTo(10);
    setTuning("partition_range_length", "1");
    assertThat(countRanges(createTopic(image, createRequest("wide", 100)), "wide")).isEqualTo(30);
  }

  @Test
  void leaderRegionLeadsEveryPartition() {
    setTuning("leader_region", "b");
    MetadataImage image = createTopics(TestImages.createCluster(6), 1, 60);
    assertThat(countBy(image, partition -> List.of(partition.preferredLeaderNodeId())))
        .isEqualTo(Map.of(2, 30L, 5, 30L));
  }

  @Test
  void regionsOfUnequalSizeLeadEqualShares() {
    MetadataImage small =
        TestImages.applyChange(
            TestImages.createCluster(6),
            (base, delta) -> NodeChanges.decommissionBroker(base, delta, 1));
    MetadataImage image = createTopic(small, createRequest("orders", 120));
    assertThat(countBy(image, Partition::getReplicaNodeIds))
        .isEqualTo(Map.of(4, 120L, 2, 60L, 5, 60L, 3, 60L, 6, 60L));
    assertThat(countBy(image, partition -> List.of(partition.preferredLeaderNodeId() % 3)).values())
        .allMatch(count -> Math.abs(count - 40) <= 1);
  }

  @Test
  void topicStaysOnItsNumberOfBrokersWhenItGrows() {
    MetadataImage image =
        createTopic(
            TestImages.createCluster(90),
            createRequest("orders", 20).putConfigs("stretchlog.brokers.per.region", "4"));
    image =
        TestImages.applyChange(
            image,
            (base, delta) ->
                topics.createPartitions(
                    base,
                    delta,
                    Wire.CreatePartitions.newBuilder()
                        .setTopic("orders")
                        .setTotalCount(100)
                        .build()));
    assertThat(countBy(image, Partition::getReplicaNodeIds).values()).hasSize(12).containsOnly(25L);
  }

  @Test
  void anythingButOneReplicaPerRegionIsRefused() {
    assertRefused(
        6,
        createRequest("t", 1).setReplicationFactor(0),
        ControllerError.INVALID_REPLICATION_FACTOR);
    assertRefused(
        6,
        createRequest("t", 1).setReplicationFactor(5),
        ControllerError.INVALID_REPLICATION_FACTOR);
    assertRefused(2, createRequest("t", 1), ControllerError.INVALID_REPLICATION_FACTOR);
    for (List<Integer> brokerIds :
        List.of(
            List.of(1, 4, 2),
            List.of(1, 2),
            List.of(1, 2, 3, 4),
            List.of(1, 2, 9),
            List.of(1, 2, 1003),
            List.of(1, 1, 1))) {
      assertRefused(
          6,
          createRequest("t", -1)
              .addAssignments(Wire.Assignment.newBuilder().addAllBrokerIds(brokerIds)),
          ControllerError.INVALID_REPLICA_ASSIGNMENT);
    }
  }

  @Test
  void illegalNamesCountsAndSettingsAreRefused() {
    for (String name : List.of("", "..", "a/b", "x".repeat(250), Topic.CONSUMER_OFFSETS)) {
      assertRefused(3, createRequest(name, 1), ControllerError.INVALID_TOPIC);
    }
    assertRefused(3, createRequest("t", 0), ControllerError.INVALID_PARTITIONS);
    assertRefused(3, createRequest("t", Integer.MAX_VALUE), ControllerError.LIMIT_EXCEEDED);
    assertRefused(
        3,
        createRequest("t", 1).putConfigs("min.insync.replicas", "3"),
        ControllerError.INVALID_CONFIG);
  }

  @Test
  void knownBrokerCannotRegisterInAnotherRegion() {
    Node moved =
        new Node(
            Node.Role.BROKER, new PeerAddress(1, "b", "host", 1), "", 0, 7, 7, Node.State.ACTIVE);
    assertThatThrownBy(() ->
            TestImages.applyChange(
                TestImages.createCluster(3),
                (base, delta) -> NodeChanges.registerNode(base, delta, moved)))
        .hasMessageContaining("registered as a BROKER of region a");
  }

  private static Wire.CreateTopic.Builder createRequest(String name, int partitionCount) {
    return Wire.CreateTopic.newBuilder()
        .setName(name)
        .setPartitionCount(partitionCount)
        .setReplicationFactor(-1);
  }

  private void setTuning(String key, String value) {
    topics =
        new TopicChanges(
            Tuning.DEFAULTS.with("controller." + key, value),
            new SplittableRandom(1),
            _ -> Long.MAX_VALUE);
  }

  /** Counts the ranges of consecutive partitions that have the same brokers. */
  private static long countRanges(MetadataImage image, String topicName) {
    List<Set<Integer>> copysets =
        Assignments.requireTopic(image, topicName).groupIds().stream()
            .map(groupId -> Set.copyOf(image.getPartition(groupId).getReplicaNodeIds()))
            .toList();
    return IntStream.range(0, copysets.size())
        .filter(index -> index == 0 || !copysets.get(index).equals(copysets.get(index - 1)))
        .count();
  }

  private MetadataImage createTopics(MetadataImage base, int topicCount, int partitionCount) {
    MetadataImage image = base;
    for (int index = 0; index < topicCount; index++) {
      image = createTopic(image, createRequest("topic" + index, partitionCount));
    }
    return image;
  }

  private MetadataImage createTopic(MetadataImage image, Wire.CreateTopic.Builder request) {
    return TestImages.applyChange(
        image, (base, delta) -> topics.createTopic(base, delta, request.build()));
  }

  private void assertRefused(
      int brokerCount, Wire.CreateTopic.Builder request, ControllerError expected) {
    assertThatThrownBy(() -> createTopic(TestImages.createCluster(brokerCount), request))
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.toResult().error()).isEqualTo(expected));
  }

  private static Map<Integer, Long> countBy(
      MetadataImage image, Function<Partition, List<Integer>> keys) {
    return image.getPartitions().stream()
        .flatMap(partition -> keys.apply(partition).stream())
        .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
  }
}
