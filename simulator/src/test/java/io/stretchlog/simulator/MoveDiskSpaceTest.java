package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.BrokerUsage;
import io.stretchlog.admin.MoveInfo;
import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 7 is added to region a, with space for one and a half of the topic's partitions. */
class MoveDiskSpaceTest {
  private static final int SMALL_BROKER_ID = 7;
  private static final int PARTITION_COUNT = 4;

  private final SimulatedCluster cluster = new SimulatedCluster(6, 2);
  private SimulatedAdmin admin;
  private long partitionBytes;

  @BeforeEach
  void fillTopic() {
    cluster.hasKafkaLayer = true;
    cluster.startAll();
    admin = cluster.getAdmin("a");
    admin.call("POST", "/v1/rebalancing", new MoveInfo.Rebalancing(false));
    admin.createTopic("bulk", PARTITION_COUNT);
    cluster.awaitInSync();
    SimulatedLoad load = new SimulatedLoad(cluster, "bulk");
    load.sendIntervalMillis = 3;
    cluster.scheduler.runForMillis(15_000);
    load.stop();
    cluster.start(SMALL_BROKER_ID);
    cluster.awaitInSync();
    // The sizes change until the logs are compressed, and the controller measures them every 15 s.
    cluster.scheduler.runForMillis(40_000);
    List<BrokerUsage.Entry> brokers =
        admin.call("GET", BrokerUsage.PATH, null).parse(BrokerUsage.class).brokers();
    long clusterBytes = brokers.stream().mapToLong(BrokerUsage.Entry::storedBytes).sum();
    partitionBytes = clusterBytes / Partition.REPLICA_COUNT / PARTITION_COUNT;
    setSpareBytes(SMALL_BROKER_ID, partitionBytes * 3 / 2);
    cluster.scheduler.runForMillis(3_000);
  }

  @Test
  void requestedMoveIsRefusedIfItDoesNotFitBesideTheMovesInProgress() {
    assertThat(admin.startMove("bulk", 0, SMALL_BROKER_ID).error()).isEqualTo(ControllerError.NONE);

    assertThat(admin.startMove("bulk", 1, SMALL_BROKER_ID).result().message())
        .matches("bulk-1 has [0-9]+ bytes, and other moves are copying [1-9][0-9]+ to broker 7.*");
    assertThat(cluster.getPartition("bulk", 1).move()).isNull();
  }

  @Test
  void decommissionPrefersTheBrokerWithSpace() {
    admin.call("POST", "/v1/brokers/1/decommission", null);
    cluster.scheduler.runForMillis(1_500);

    assertThat(cluster.getImage().findTopic("bulk").groupIds())
        .flatMap(groupId -> cluster.getImage().getPartition(groupId).getTargetVoters())
        .noneMatch(voter -> voter.nodeId() == 1)
        .filteredOn(voter -> voter.nodeId() == SMALL_BROKER_ID)
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decommissionWaitsForSpace(boolean hasNewControllerLeader) {
    List.of(4, SMALL_BROKER_ID).forEach(brokerId -> setSpareBytes(brokerId, partitionBytes / 2));
    cluster.scheduler.runForMillis(3_000);
    cluster.scheduler.setAfterStep(() -> assertThat(findMovingPartition()).isNull());

    admin.call("POST", "/v1/brokers/1/decommission", null);
    if (hasNewControllerLeader) {
      cluster.kill(cluster.findLeader(Partition.CONTROLLER_GROUP_ID));
    }
    cluster.scheduler.runForMillis(20_000);

    cluster.scheduler.setAfterStep(() -> {});
    setSpareBytes(4, 10 * partitionBytes);
    awaitDecommission();
  }

  @Test
  void moveOffADeadBrokerCountsWhatWasWrittenSince() {
    cluster.kill(cluster.getPartition("bulk", 0).findReplicaInRegion("a").nodeId());
    SimulatedLoad load = new SimulatedLoad(cluster, "bulk");
    load.sendIntervalMillis = 3;
    cluster.scheduler.runForMillis(25_000);
    load.stop();
    cluster.scheduler.runForMillis(20_000);
    setSpareBytes(SMALL_BROKER_ID, partitionBytes * 3 / 2);
    cluster.scheduler.runForMillis(3_000);

    assertThat(admin.startMove("bulk", 0, SMALL_BROKER_ID).error())
        .isEqualTo(ControllerError.INVALID_REPLICA_ASSIGNMENT);
  }

  @Test
  void movesToBrokersOfOneVolumeShareItsSpace() {
    cluster.start(10);
    for (int brokerId : List.of(SMALL_BROKER_ID, 10)) {
      cluster
          .getProcess(brokerId)
          .broker()
          .getAgent()
          .addCounterSource(counters -> counters.put(BrokerAgent.DISK_VOLUME_ID, 1L));
    }
    cluster.awaitInSync();
    setSpareBytes(10, partitionBytes * 3 / 2);
    cluster.scheduler.runForMillis(3_000);

    assertThat(admin.startMove("bulk", 0, SMALL_BROKER_ID).error()).isEqualTo(ControllerError.NONE);

    assertThat(admin.startMove("bulk", 1, 10).error())
        .isEqualTo(ControllerError.INVALID_REPLICA_ASSIGNMENT);
  }

  @Test
  void moveIsCancelledIfItsTargetRunsOutOfSpace() {
    admin.startMove("bulk", 0, SMALL_BROKER_ID);
    setSpareBytes(SMALL_BROKER_ID, partitionBytes / 4);

    cluster.waitUntil("the move has ended", () -> admin.listMoves().isEmpty(), 30_000);

    assertThat(cluster.getPartition("bulk", 0).hasMemberOn(SMALL_BROKER_ID)).isFalse();
    cluster.waitUntil(
        "the target has deleted its copy",
        () -> cluster.getProcess(SMALL_BROKER_ID).listStoredGroupIds().isEmpty(),
        30_000);
  }

  @Test
  void decommissionDoesNotRepeatAMoveThatHasFilledItsTarget() {
    setSpareBytes(4, 0);
    cluster.scheduler.runForMillis(3_000);
    admin.call("POST", "/v1/brokers/1/decommission", null);
    cluster.scheduler.runUntil(() -> findMovingPartition() != null, 5_000);
    long groupId = findMovingPartition().groupId();
    setSpareBytes(SMALL_BROKER_ID, partitionBytes / 4);
    cluster.waitUntil("the move has ended", () -> findMovingPartition() == null, 30_000);

    setSpareBytes(SMALL_BROKER_ID, 10 * partitionBytes);
    cluster.scheduler.runForMillis(30_000);

    assertThat(cluster.getImage().getPartition(groupId).hasMemberOn(SMALL_BROKER_ID)).isFalse();
    cluster.scheduler.runForMillis(270_000);
    awaitDecommission();
  }

  private Partition findMovingPartition() {
    return cluster.getImage().getMovingGroups().stream()
        .filter(partition -> cluster.getImage().formatName(partition).startsWith("bulk"))
        .findFirst()
        .orElse(null);
  }

  @Test
  void decommissionLeavesATargetThatHasDied() {
    setSpareBytes(4, 10 * partitionBytes);
    admin.call("POST", "/v1/brokers/1/decommission", null);
    cluster.scheduler.runUntil(() -> !cluster.getImage().getMovingGroups().isEmpty(), 5_000);

    cluster.kill(SMALL_BROKER_ID);

    awaitDecommission();
  }

  private void awaitDecommission() {
    cluster.waitUntil(
        "broker 1 is decommissioned",
        () -> cluster.getImage().getNode(1).state() == Node.State.DECOMMISSIONED,
        60_000);
  }

  private void setSpareBytes(int brokerId, long byteCount) {
    cluster.getDisk(brokerId).setFreeBytes(cluster.storageConfig.minFreeBytes() + byteCount);
  }
}
