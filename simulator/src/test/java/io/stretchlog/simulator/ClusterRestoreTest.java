package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The whole cluster is restored, and meets a directory that is not of the backup. */
class ClusterRestoreTest {
  private static final List<Integer> NODE_IDS = List.of(1001, 1002, 1003, 1, 2, 3);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1).startAll();
  private final Map<Integer, SimulatedDisk> backup = new TreeMap<>();
  private List<Long> diskIds;
  private SimulatedDisk laterDisk1;

  @BeforeEach
  void addBroker4AndRestoreTheOthers() {
    cluster.getAdmin("a").createTopic("orders", 3);
    cluster.awaitInSync();
    diskIds = listDiskIds();
    NODE_IDS.forEach(cluster::kill);
    NODE_IDS.forEach(nodeId -> backup.put(nodeId, cluster.getDisk(nodeId).copy()));
    NODE_IDS.forEach(cluster::start);
    cluster.start(4);
    cluster.awaitInSync();
    cluster.scheduler.runForMillis(5_000);
    NODE_IDS.forEach(cluster::kill);
    cluster.kill(4);
    laterDisk1 = cluster.getDisk(1).copy();
    backup.forEach((nodeId, disk) -> cluster.getDisk(nodeId).restore(disk));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void brokerThatWasAddedAfterTheBackupIsRefused(int startDelayMillis) {
    NODE_IDS.forEach(cluster::start);
    cluster.scheduler.runForMillis(startDelayMillis);
    cluster.start(4);
    assertOnlyRefusedNode(4);
  }

  @Test
  void laterSnapshotOfOneBrokerIsRefused() {
    NODE_IDS.forEach(cluster::start);
    cluster.awaitInSync();
    cluster.scheduler.runForMillis(5_000);
    cluster.kill(1);
    cluster.getDisk(1).restore(laterDisk1);
    cluster.start(1);
    assertOnlyRefusedNode(1);
  }

  @Test
  void nodesLeaveTheirGroupsWhileOneRegionCannotConfirmTheirDisks() {
    List.of(1001, 1002, 1, 2).forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);
    long groupId = cluster.getPartition("orders", 0).groupId();
    assertThat(cluster.findLeader(groupId)).isPositive();

    cluster.start(4);
    cluster.scheduler.runForMillis(10_000);
    assertThat(cluster.findLeader(groupId)).isNegative();

    List.of(1003, 3).forEach(cluster::start);
    assertOnlyRefusedNode(4);
  }

  /** To the others, a broker that the restore missed is the witness of a rollback. */
  @Test
  void operatorCanReinstateTheDiskIdsThatAMissedBrokerHasInvalidated() throws IOException {
    List<Integer> restoredIds = NODE_IDS.stream().filter(nodeId -> nodeId != 1).toList();
    cluster.getDisk(1).restore(laterDisk1);
    restoredIds.forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);
    cluster.start(1);
    cluster.scheduler.runForMillis(10_000);
    assertThat(restoredIds).noneMatch(cluster::isRunning);
    restoredIds.forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);

    NODE_IDS.forEach(cluster::kill);
    cluster.wipeDisk(1);
    for (int nodeId : restoredIds) {
      cluster.getDisk(nodeId).rename("identity.previous", "identity");
    }
    NODE_IDS.forEach(cluster::start);

    cluster.awaitInSync();
  }

  private void assertOnlyRefusedNode(int nodeId) {
    cluster.scheduler.runForMillis(15_000);
    assertThat(cluster.fatalErrors).singleElement().asString().contains("refuse the data dir");
    assertThat(cluster.isRunning(nodeId)).isFalse();
    assertThat(listDiskIds()).isEqualTo(diskIds);
    cluster.wipeDisk(nodeId);
    cluster.start(nodeId);
    cluster.awaitInSync();
  }

  private List<Long> listDiskIds() {
    return NODE_IDS.stream().map(id -> cluster.getProcess(id).getIdentity().diskId()).toList();
  }
}
