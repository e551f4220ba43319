package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two copies that a single-copy recovery left out return while no controller runs. */
class AbandonedCopiesTest extends GateFixture {
  private static final List<Integer> CONTROLLER_IDS = List.of(1001, 1002, 1003);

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
        assertThat(cluster.getProcess(nodeId).getGroups().getLeaderNodeId(groupId))
            .isNotIn(abandonedIds);
      }
    }

    assertThat(load.readPartition(survivorId, groupId)).isNotEmpty().isEqualTo(records);
    for (int nodeId : abandonedIds) {
      assertThat(cluster.getProcess(nodeId).getGroups().isDetached(groupId)).isTrue();
    }
    CONTROLLER_IDS.forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitInSync();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyElectNoLeaderAfterARestartWithoutTheSurvivor(boolean isOneOnlyPaused) {
    startCluster(2);
    load.stop();
    Partition partition = cluster.getPartition("orders", 0);
    List<Integer> nodeIds = partition.replicas().stream().map(ReplicaId::nodeId).toList();
    long commitIndex =
        cluster
            .getProcess(nodeIds.getFirst())
            .getGroups()
            .getStatus(partition.groupId())
            .commitIndex();
    List<Integer> killedIds = nodeIds.subList(isOneOnlyPaused ? 2 : 1, 3);
    killedIds.forEach(cluster::kill);
    if (isOneOnlyPaused) {
      cluster.getProcess(nodeIds.get(1)).node().pause();
    }
    cluster.scheduler.runForMillis(10_000);
    admin.recoverFromSingleCopy(nodeIds.getFirst(), true);
    cluster.scheduler.runForMillis(10_000);

    CONTROLLER_IDS.forEach(cluster::kill);
    cluster.network.isolateRegion("a");
    killedIds.forEach(cluster::start);
    if (isOneOnlyPaused) {
      cluster.getProcess(nodeIds.get(1)).node().resume();
    }
    for (int step = 0; step < 600; step++) {
      cluster.scheduler.runForMillis(100);
      for (int nodeId : nodeIds.subList(1, 3)) {
        assertThat(
                cluster.getProcess(nodeId).getGroups().getStatus(partition.groupId()).commitIndex())
            .isEqualTo(commitIndex);
      }
    }
  }
}
