package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The two copies that a single-copy recovery left out return while no controller runs. At feature
 * level 1 they have no leases, and cannot copy the metadata of a peer.
 */
@ParameterizedClass
@ValueSource(ints = {FeatureLevel.LEVEL_1, FeatureLevel.LEVEL_2})
class AbandonedCopiesTest extends GateFixture {
  private static final List<Integer> CONTROLLER_IDS = List.of(1001, 1002, 1003);

  enum Removal {
    MOVE_AFTER_RECOVERY,
    TOPIC_DELETION
  }

  @Parameter private int featureLevel;

  @Override
  void startCluster(int brokersPerRegion) {
    SimulatedCluster newCluster = new SimulatedCluster(2, brokersPerRegion);
    newCluster.network.setRelease(new Release("0.2.1", featureLevel));
    startCluster(newCluster, brokersPerRegion);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyElectNoLeaderAndLeaveTheSurvivorsHistoryAlone(boolean isSurvivorLagging) {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    long groupId = partition.groupId();
    List<Integer> nodeIds = partition.replicas().stream().map(ReplicaId::nodeId).toList();
    int survivorId = nodeIds.getFirst();
    List<Integer> abandonedIds = nodeIds.subList(1, 3);
    if (isSurvivorLagging) {
      cluster.kill(survivorId);
      cluster.scheduler.runForMillis(10_000);
    }
    load.stop();
    cluster.scheduler.runForMillis(2_000);
    abandonedIds.forEach(cluster::kill);
    if (isSurvivorLagging) {
      cluster.start(survivorId);
    }
    cluster.scheduler.runForMillis(10_000);
    admin.recoverFromSingleCopy(survivorId, true);
    cluster.scheduler.runForMillis(10_000);
    Map<Long, String> records = load.readPartition(survivorId, groupId);

    CONTROLLER_IDS.forEach(cluster::kill);
    abandonedIds.forEach(cluster::start);
    for (int step = 0; step < 600; step++) {
      cluster.scheduler.runForMillis(100);
      for (int nodeId : abandonedIds) {
        assertThat(cluster.getProcess(nodeId).getGroups(groupId).getLeaderNodeId(groupId))
            .isNotIn(abandonedIds);
      }
    }

    assertThat(load.readPartition(survivorId, groupId)).isNotEmpty().isEqualTo(records);
    for (int nodeId : abandonedIds) {
      assertThat(
              cluster.getProcess(nodeId).getGroups(groupId).isDetached(groupId)
                  || hasPurgedCopy(nodeId, groupId))
          .isTrue();
    }
    CONTROLLER_IDS.forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitInSync();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void theyElectNoLeaderAfterARestartWithoutTheSurvivor(
      boolean isOneOnlyPaused, boolean isSurvivorWiped) {
    // A second broker would know of the recovery.
    startCluster(isSurvivorWiped ? 1 : 2);
    load.stop();
    Partition partition = cluster.getPartition("orders", 0);
    List<Integer> nodeIds = partition.replicas().stream().map(ReplicaId::nodeId).toList();
    long commitIndex = getCommitIndex(nodeIds.getFirst(), partition.groupId());
    List<Integer> killedIds = nodeIds.subList(isOneOnlyPaused ? 2 : 1, 3);
    killedIds.forEach(cluster::kill);
    if (isOneOnlyPaused) {
      cluster.getProcess(nodeIds.get(1)).node().pause();
    }
    cluster.scheduler.runForMillis(10_000);
    admin.recoverFromSingleCopy(nodeIds.getFirst(), true);
    cluster.scheduler.runForMillis(10_000);

    CONTROLLER_IDS.forEach(cluster::kill);
    if (isSurvivorWiped) {
      cluster.kill(nodeIds.getFirst());
      cluster.wipeDisk(nodeIds.getFirst());
      cluster.start(nodeIds.getFirst());
    } else {
      cluster.network.isolateRegion("a");
    }
    killedIds.forEach(cluster::start);
    if (isOneOnlyPaused) {
      cluster.getProcess(nodeIds.get(1)).node().resume();
    }
    assertCommitIndexStays(partition.groupId(), commitIndex, nodeIds.subList(1, 3));
  }

  @ParameterizedTest
  @EnumSource
  void theyElectNoLeaderBesideASurvivorThatNoLongerStoresThePartition(Removal removal) {
    startCluster(2);
    load.stop();
    cluster.scheduler.runForMillis(2_000);
    Partition partition = cluster.getPartition("orders", 0);
    long groupId = partition.groupId();
    List<Integer> nodeIds = partition.replicas().stream().map(ReplicaId::nodeId).toList();
    int survivorId = nodeIds.getFirst();
    List<Integer> abandonedIds = nodeIds.subList(1, 3);
    long commitIndex = getCommitIndex(survivorId, groupId);
    abandonedIds.forEach(cluster::kill);
    cluster.scheduler.runForMillis(10_000);
    if (removal == Removal.TOPIC_DELETION) {
      cluster.callController(
          survivorId, (client, callback) -> client.deleteTopic(partition.topicId(), callback));
    } else {
      admin.recoverFromSingleCopy(survivorId, true);
      cluster.scheduler.runForMillis(10_000);
      admin.startMove("orders", 0, survivorId == 1 ? 4 : 1);
    }
    cluster.waitUntil(
        "broker " + survivorId + " deletes its replica",
        () -> cluster.getProcess(survivorId).getGroups(groupId).getStatus(groupId) == null,
        60_000);

    CONTROLLER_IDS.forEach(cluster::kill);
    abandonedIds.forEach(cluster::start);

    assertCommitIndexStays(groupId, commitIndex, abandonedIds);
  }

  @Test
  void restartedReplicasElectOnceTheBrokerOfALostDiskConfirmsTheirPlacement() {
    startCluster(1);
    load.stop();
    long groupId = cluster.getPartition("orders", 0).groupId();
    long commitIndex = getCommitIndex(2, groupId);
    List.of(1, 2, 3).forEach(cluster::kill);
    cluster.wipeDisk(1);
    cluster.start(1);
    cluster.scheduler.runForMillis(10_000);

    CONTROLLER_IDS.forEach(cluster::kill);
    List.of(2, 3).forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);

    assertThat(cluster.getProcess(2).getGroups(groupId).getLeaderNodeId(groupId)).isIn(2, 3);
    assertThat(getCommitIndex(2, groupId)).isGreaterThan(commitIndex);
  }

  private void assertCommitIndexStays(long groupId, long expectedIndex, List<Integer> nodeIds) {
    for (int step = 0; step < 600; step++) {
      cluster.scheduler.runForMillis(100);
      for (int nodeId : nodeIds) {
        if (!hasPurgedCopy(nodeId, groupId)) {
          assertThat(getCommitIndex(nodeId, groupId)).isEqualTo(expectedIndex);
        }
      }
    }
  }

  /** From level 2, a broker can learn from a peer's metadata that its copy is abandoned. */
  private boolean hasPurgedCopy(int nodeId, long groupId) {
    return featureLevel >= FeatureLevel.LEVEL_2
        && cluster.getProcess(nodeId).getGroups(groupId).getStatus(groupId) == null;
  }

  private long getCommitIndex(int nodeId, long groupId) {
    return cluster.getProcess(nodeId).getGroups(groupId).getStatus(groupId).commitIndex();
  }
}
