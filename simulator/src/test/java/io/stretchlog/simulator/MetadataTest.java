package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.partition.backfill.BackfillConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Registration, topics and the distribution of metadata. */
class MetadataTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 2).startAll();
  private final SimulatedAdmin admin = cluster.getAdmin("b");

  @Test
  void createdTopicAcceptsWritesFromEveryRegion() {
    admin.createTopic("orders", 12);
    cluster.awaitInSync();
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    cluster.scheduler.runForMillis(3_000);
    load.verifyAllReplicas();
    assertThat(load.getUnacknowledgedCount()).isZero();
    ClusterStatus status = admin.getStatus();
    assertThat(status.partitionCount()).isEqualTo(14);
    assertThat(status.isStale()).isFalse();
    assertThat(status.links())
        .hasSize(6)
        .allMatch(
            link -> link.connectedPeerCount() == link.peerCount() && link.roundTripMillis() >= 20);
  }

  @Test
  void everyBrokerLearnsWhichReplicasAreOfflineOrHaveGaps() {
    admin.createTopic("orders", 1);
    cluster.awaitInSync();
    Partition partition = cluster.getPartition("orders", 0);
    int failedId = partition.findReplicaInRegion("a").nodeId();
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    cluster.kill(failedId);
    awaitSyncState(failedId, state -> !state.isOnline(failedId));

    cluster.scheduler.runForMillis(20_000);
    load.stop();
    cluster.backfillConfig = new BackfillConfig(2, 1 << 10, 0, 3_600_000, false);
    cluster.start(failedId);
    awaitSyncState(failedId, state -> state.isLagging(failedId, partition.groupId()));

    cluster.waitUntil(
        "the gap is filled",
        () -> !cluster.getProcess(failedId).hasGaps(partition.groupId()),
        3_600_000);
    awaitSyncState(
        failedId,
        state -> state.isOnline(failedId) && !state.isLagging(failedId, partition.groupId()));
  }

  private void awaitSyncState(int excludedNodeId, Predicate<ReplicaSyncState> condition) {
    cluster.waitUntil(
        "all other brokers have the expected ReplicaSyncState",
        () ->
            IntStream.rangeClosed(1, 6)
                .filter(nodeId -> nodeId != excludedNodeId)
                .mapToObj(nodeId -> getAgent(nodeId).getMetadata().getReplicaSyncState())
                .allMatch(state -> state != null && condition.test(state)),
        8_000);
  }

  private BrokerAgent getAgent(int nodeId) {
    return cluster.getProcess(nodeId).broker().getAgent();
  }

  @Test
  void refreshFailsInAnIsolatedRegionAndSucceedsOnlyWithTheMissedChanges() {
    cluster.awaitInSync();
    String region = SimulatedCluster.getRegion(cluster.findLeader(Partition.CONTROLLER_GROUP_ID));
    int brokerId = SimulatedCluster.REGIONS.indexOf(region) + 1;
    cluster.network.isolateRegion(region);
    assertThat(refreshMetadata(brokerId).isSuccess()).isFalse();
    cluster.getAdmin(region.equals("a") ? "b" : "a").createTopic("orders", 1);

    cluster.network.heal();
    assertThat(refreshMetadata(brokerId).isSuccess()).isTrue();
    assertThat(cluster.getProcess(brokerId).getImage().findTopic("orders")).isNotNull();
  }

  private ControllerResult refreshMetadata(int brokerId) {
    AtomicReference<ControllerResult> result = new AtomicReference<>();
    cluster
        .getProcess(brokerId)
        .execute(
            () -> getAgent(brokerId).getControllerClient().refreshMetadata(10_000, result::set));
    cluster.scheduler.runUntil(() -> result.get() != null, 20_000);
    return result.get();
  }

  @Test
  void concurrentStatusRequestsShareTheirComputation() {
    int leaderId = cluster.findLeader(Partition.CONTROLLER_GROUP_ID);
    List<ByteString> bodies = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      cluster
          .getAdmin(SimulatedCluster.getRegion(leaderId))
          .send("GET", "/v1/status", null, response -> bodies.add(response.body()));
    }
    cluster.waitUntil("all requests are answered", () -> bodies.size() == 200, 1_000);
    Set<ByteString> computedBodies = Collections.newSetFromMap(new IdentityHashMap<>());
    computedBodies.addAll(bodies);
    assertThat(computedBodies).hasSizeLessThanOrEqualTo(3).noneMatch(ByteString::isEmpty);
  }

  @Test
  void largeMetadataReachesAWipedRegionOffTheLiveChannel() {
    Map<String, String> settings = Map.of("large", "x".repeat(2 << 20));
    assertThat(
            cluster.callController(
                1, (client, callback) -> client.updateSettings(settings, List.of(), callback)))
        .isEqualTo(ControllerError.NONE);
    cluster.scheduler.runForMillis(3_000);
    List<Integer> nodeIds = cluster.listNodeIds("c");
    nodeIds.forEach(cluster::powerOff);
    nodeIds.forEach(cluster::wipeDisk);
    cluster.network.setBytesPerSecond("a", "c", 60_000);
    cluster.network.setBytesPerSecond("b", "c", 60_000);
    nodeIds.forEach(cluster::start);
    long liveBytes = sumLiveSentBytes();

    cluster.waitUntil(
        "region c has the settings",
        () ->
            nodeIds.stream()
                .allMatch(
                    id -> cluster.getProcess(id).getImage().getSettings().containsKey("large")),
        200_000);

    assertThat(sumLiveSentBytes() - liveBytes).isLessThan(2 << 20);
    cluster.awaitInSync();
  }

  @Test
  void topicThatExceedsTheHeapOfABrokerIsRefused() {
    cluster
        .getProcess(3)
        .broker()
        .getAgent()
        .addCounterSource(counters -> counters.put(BrokerAgent.MAX_HEAP_BYTES, 256L << 20));
    cluster.scheduler.runForMillis(2_000);

    NewTopic topic = new NewTopic("large", 40_000, -1, List.of(), Map.of());

    assertThat(
            cluster.callController(
                1, (client, callback) -> client.createTopic(topic, true, callback)))
        .isEqualTo(ControllerError.LIMIT_EXCEEDED);
    admin.createTopic("small", 10);
  }

  private long sumLiveSentBytes() {
    return SimulatedCluster.REGIONS.stream()
        .flatMap(region -> cluster.listNodeIds(region).stream())
        .mapToLong(id -> cluster.getProcess(id).node().getTransport().getStats().liveSentBytes())
        .sum();
  }

  @Test
  void brokersRestartAndWriteWithEveryControllerDown() {
    admin.createTopic("orders", 6);
    cluster.awaitInSync();
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    cluster.scheduler.runForMillis(1_000);
    SimulatedCluster.REGIONS.forEach(
        region -> cluster.listNodeIds(region).forEach(cluster::powerOff));
    IntStream.rangeClosed(1, 6).forEach(cluster::start);
    load.awaitWritesToAllPartitions(15_000);
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::start);
    load.verifyAllReplicas();
  }

  @Test
  void brokerSeesItsOwnChangeWhenTheRequestSucceeds() {
    cluster.kill(1002);
    assertThat(
            cluster.callController(
                2, (client, callback) -> client.createTopic(NewTopic.of("dry", 1), true, callback)))
        .isEqualTo(ControllerError.NONE);
    assertThat(
            cluster.callController(
                2,
                (client, callback) ->
                    client.createTopic(NewTopic.of("orders", 2), false, callback)))
        .isEqualTo(ControllerError.NONE);
    assertThat(cluster.getProcess(2).getImage().getTopics())
        .extracting(Topic::name)
        .containsExactly(Topic.CONSUMER_OFFSETS, "orders");
    assertThat(
            cluster.callController(
                2,
                (client, callback) ->
                    client.createTopic(NewTopic.of("orders", 2), false, callback)))
        .isEqualTo(ControllerError.TOPIC_ALREADY_EXISTS);
    assertThat(
            cluster.callController(
                2,
                (client, callback) ->
                    client.createPartitions("orders", 5, List.of(), false, callback)))
        .isEqualTo(ControllerError.NONE);
    assertThat(
            cluster.callController(
                2,
                (client, callback) ->
                    client.alterTopicConfig(
                        "orders",
                        Map.of("retention.ms", "5"),
                        List.of(),
                        Map.of(),
                        false,
                        false,
                        callback)))
        .isEqualTo(ControllerError.NONE);
    assertThat(
            cluster.callController(
                2,
                (client, callback) ->
                    client.updateSettings(Map.of("acl/1", "x"), List.of(), callback)))
        .isEqualTo(ControllerError.NONE);
    Map<String, String> outdated = Map.of("retention.ms", "4");
    assertThat(
            cluster.callController(
                2,
                (client, callback) ->
                    client.alterTopicConfig(
                        "orders",
                        Map.of("retention.ms", "6"),
                        List.of(),
                        outdated,
                        false,
                        false,
                        callback)))
        .isEqualTo(ControllerError.CONFLICT);
    MetadataImage image = cluster.getProcess(2).getImage();
    assertThat(image.findTopic("orders").getPartitionCount()).isEqualTo(5);
    assertThat(image.findTopic("orders").config().getLong(TopicConfigKey.RETENTION_MS))
        .isEqualTo(5);
    assertThat(image.getSettings("acl/")).containsOnlyKeys("acl/1");
  }

  @Test
  void topicIsCreatedWhileARegionIsDownAndCompletedWhenItReturns() {
    cluster.listNodeIds("a").forEach(cluster::powerOff);
    cluster.scheduler.runForMillis(3_000);
    admin.createTopic("orders", 6);
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    load.awaitWritesToAllPartitions(15_000);
    cluster.scheduler.runForMillis(2_000);
    ClusterStatus status = admin.getStatus();
    assertThat(status.underReplicatedCount()).isEqualTo(8);
    assertThat(status.leaderlessCount()).isZero();
    assertThat(status.regions())
        .extracting(ClusterStatus.RegionStatus::canBeLost)
        .containsExactly(true, false, false);
    cluster.listNodeIds("a").forEach(cluster::start);
    load.verifyAllReplicas();
  }

  @Test
  void statusCountsNewPartitionsAsStartingAndListsInternalOnesLast() {
    cluster.scheduler.runForMillis(25_000);
    cluster.listNodeIds("a").forEach(cluster::powerOff);
    cluster.scheduler.runForMillis(3_000);
    admin.createTopic("orders", 6);
    cluster.scheduler.runForMillis(3_000);
    assertThat(admin.getStatus().startingCount()).isEqualTo(6);
    cluster.scheduler.runForMillis(10_000);
    ClusterStatus status = admin.getStatus();
    assertThat(status.startingCount()).isZero();
    assertThat(status.partitionsAtRisk()).hasSize(8);
    assertThat(status.partitionsAtRisk().subList(0, 6))
        .allMatch(risk -> risk.partition().startsWith("orders"));
  }

  @Test
  void deletedTopicLeavesNoStateEvenOnABrokerThatWasDown() {
    admin.createTopic("orders", 6);
    cluster.awaitInSync();
    List<Long> groupIds = cluster.getImage().findTopic("orders").groupIds();
    new SimulatedLoad(cluster, "orders").stop();
    cluster.kill(1);
    assertThat(admin.call("DELETE", "/v1/topics/orders", null).error())
        .isEqualTo(ControllerError.NONE);
    admin.createTopic("orders", 6);
    cluster.start(1);
    cluster.awaitInSync();
    assertThat(cluster.getImage().findTopic("orders").groupIds())
        .doesNotContainAnyElementsOf(groupIds);
    for (int brokerId = 1; brokerId <= 6; brokerId++) {
      assertThat(cluster.getProcess(brokerId).listStoredGroupIds())
          .doesNotContainAnyElementsOf(groupIds);
      assertThat(cluster.getProcess(brokerId).listStoredPartitionIds())
          .doesNotContainAnyElementsOf(groupIds);
    }
  }

  @Test
  void isolatedControllerAnswersStaleStatusAndRefusesChanges() {
    cluster.network.isolateRegion("a");
    cluster.scheduler.runForMillis(3_000);
    assertThat(cluster.getAdmin("a").getStatus().isStale()).isTrue();
    assertThat(
            cluster
                .getAdmin("a")
                .call("POST", "/v1/topics", new TopicInfo.CreateRequest("orders", 1, Map.of()))
                .error())
        .isEqualTo(ControllerError.UNAVAILABLE);
    assertThat(admin.getStatus().isStale()).isFalse();
    assertThat(cluster.getImage().findTopic("orders")).isNull();
  }

  @Test
  void nodesAreFoundAtNewAddresses() {
    for (int nodeId : List.of(1, 2, 1003)) {
      cluster.kill(nodeId);
      cluster.relocate(nodeId, SimulatedCluster.getRegion(nodeId));
      cluster.start(nodeId);
    }
    admin.createTopic("orders", 6);
    cluster.awaitInSync();
    assertThat(cluster.getImage().getNode(1003).peerAddress())
        .isEqualTo(cluster.getProcess(1003).node().getAddress());
    assertThat(cluster.getProcess(6).getImage().getNode(1).peerAddress())
        .isEqualTo(cluster.getProcess(1).node().getAddress());
  }

  @Test
  void brokerThatStartsInAnotherRegionIsRefusedWithOrWithoutItsDisk() {
    cluster.kill(1);
    cluster.relocate(1, "b");
    assertThatThrownBy(() -> cluster.start(1)).hasMessageContaining("belongs to region a");
    cluster.wipeDisk(1);
    cluster.start(1);
    cluster.scheduler.runForMillis(30_000);
    assertThat(cluster.getProcess(1).broker().getAgent().isServing()).isFalse();
    assertThat(cluster.getImage().getNode(1).region()).isEqualTo("a");
  }

  @Test
  void snapshotsBoundTheControllerLogAndServeNodesThatAreFarBehind() {
    cluster.kill(1003);
    cluster.kill(3);
    for (int round = 0; round < 400; round++) {
      String value = round + "x".repeat(8_000);
      assertThat(
              cluster.callController(
                  2,
                  (client, callback) ->
                      client.updateSettings(Map.of("key", value), List.of(), callback)))
          .isEqualTo(ControllerError.NONE);
    }
    cluster.scheduler.runForMillis(3_000);
    assertThat(cluster.getDisk(1001).getUsedBytes()).isLessThan(1 << 20);
    cluster.powerOff(1001);
    List.of(1001, 1003, 3).forEach(cluster::start);
    cluster.awaitInSync();
    for (int nodeId : List.of(1001, 1003, 3)) {
      assertThat(cluster.getProcess(nodeId).getImage().getSettings().get("key")).startsWith("399x");
    }
  }
}
