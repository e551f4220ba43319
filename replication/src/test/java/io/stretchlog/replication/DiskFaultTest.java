package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.replication.ListCluster.Write;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.DiskIdentity;
import io.stretchlog.storage.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that lose power, come back empty or old, fail or fill up. */
class DiskFaultTest {
  private final ListCluster list = new ListCluster(1, 3);
  private final TestCluster cluster = list.cluster;

  @Test
  void acknowledgedWritesSurvivePowerLossOfAllNodes() {
    List<Write> writes = list.runLoad(1000, 1, 2, 3);
    List.of(1, 2, 3).forEach(cluster::powerOff);
    List.of(1, 2, 3).forEach(cluster::start);
    assertThat(writes.stream().filter(write -> write.result != null)).hasSizeGreaterThan(250);
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void wipedDiskDoesNotElectALaggingReplica() {
    Write write = commitWithoutNode3();
    cluster.kill(2);
    cluster.wipeDisk(2);
    cluster.kill(1);
    cluster.network.heal();
    cluster.start(2);
    list.scheduler.runForMillis(8000);
    assertThat(list.getHost(3).getLeaderNodeId(1)).isEqualTo(Groups.NO_NODE);
    cluster.start(1);
    list.assertConsistent(1, 3);
    assertThat(list.getValues(3, 1)).contains(write.value);
  }

  @Test
  void restoredDiskTakesANewIdBeforeItVotes() {
    SimulatedDisk oldCopy = cluster.getDisk(2).copy();
    long oldDiskId = cluster.getNode(2).getReplicaId().diskId();
    commitWithoutNode3();
    cluster.kill(2);
    cluster.replaceDisk(2, oldCopy);
    // Node 1 restarts too, so only its stored memory of node 2 can expose the copy.
    list.scheduler.runForMillis(200);
    cluster.powerOff(1);
    cluster.network.heal();
    cluster.start(1);
    cluster.start(2);
    list.scheduler.runUntil(() -> !cluster.fatalErrors.isEmpty(), 3000);
    assertThat(cluster.fatalErrors.getFirst()).hasMessageContaining("new disk id");
    assertThat(cluster.start(2).getReplicaId().diskId()).isNotEqualTo(oldDiskId);
    list.assertConsistent(1, 3);
    assertThat(list.proposeAndWait(2, 1).failure).isNull();
  }

  /** The lagging peer becomes reachable shortly before node 1, long after the start. */
  @Test
  void restoredDiskThatStartsIsolatedStillWaitsForItsPeers() {
    SimulatedDisk oldCopy = cluster.getDisk(2).copy();
    Write write = commitWithoutNode3();
    cluster.kill(2);
    cluster.replaceDisk(2, oldCopy);
    cluster.network.isolateRegion("b");
    cluster.start(2);
    list.scheduler.runForMillis(5000);

    cluster.network.heal();
    cluster.network.isolateRegion("a");
    list.scheduler.runUntil(() -> cluster.getNode(2).process().getTransport().isUp(3), 5000);
    list.scheduler.runForMillis(700);
    assertThat(list.getHost(3).getLeaderNodeId(1)).isEqualTo(Groups.NO_NODE);
    cluster.network.heal();
    list.scheduler.runUntil(() -> !cluster.fatalErrors.isEmpty(), 5000);

    list.assertConsistent(1, 3);
    assertThat(list.getValues(3, 1)).contains(write.value);
  }

  /** As after a second {@code init --controller-id}. */
  @Test
  void emptyDiskWithTheOldIdTakesANewIdBeforeItVotes() throws IOException {
    DiskIdentity oldIdentity = cluster.getNode(2).storage().getIdentity();
    Write write = commitWithoutNode3();
    cluster.kill(2);
    cluster.wipeDisk(2);
    DataDirectory.initialize(cluster.getDisk(2), oldIdentity);
    cluster.network.heal();

    cluster.start(2);
    list.scheduler.runUntil(() -> !cluster.fatalErrors.isEmpty(), 3000);

    assertThat(cluster.start(2).getReplicaId().diskId()).isNotEqualTo(oldIdentity.diskId());
    list.assertConsistent(1, 3);
    assertThat(list.getValues(3, 1)).contains(write.value);
  }

  /** Later writes push the restored disk's WAL past the position that node 1 recorded. */
  @Test
  void restoredDiskIsDetectedAfterItHasWrittenMore() {
    SimulatedDisk oldCopy = cluster.getDisk(2).copy();
    list.runLoad(200, 2);
    list.scheduler.runForMillis(300);
    long seenPosition = cluster.getNode(2).storage().getWal().getDurablePosition();
    cluster.kill(2);
    cluster.replaceDisk(2, oldCopy);
    cluster.network.isolateNode(2);
    TestNode restored = cluster.start(2);
    while (restored.storage().getWal().getDurablePosition() <= seenPosition) {
      restored.storage().getWal().putNodeValue("filler", new byte[1000]);
      restored.storage().getWal().flush();
      list.scheduler.runForMillis(5);
    }
    cluster.network.heal();
    list.scheduler.runUntil(() -> !cluster.fatalErrors.isEmpty(), 5000);
    assertThat(cluster.fatalErrors.getFirst()).hasMessageContaining("new disk id");
  }

  @Test
  void fullDiskRefusesWritesWhileTheOtherRegionsContinueAndThenRecovers() {
    cluster.getDisk(1).setFreeBytes(cluster.storageConfig.minFreeBytes() - 1);
    list.scheduler.runForMillis(2000);
    assertThat(list.proposeAndWait(1, 1).failure).isEqualTo(ProposalFailure.OVERLOADED);
    list.assertAcknowledgedWithin(list.runLoad(3000, 2, 3), 200);
    cluster.getDisk(1).setFreeBytes(Long.MAX_VALUE);
    list.scheduler.runForMillis(4000);
    assertThat(list.proposeAndWait(1, 1).failure).isNull();
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void writesInFlightAreAnsweredPromptlyWhenTheirGatewayBecomesFull() {
    // The leader hears of the full disk while it is still storing the last writes.
    List.of(2, 3).forEach(nodeId -> cluster.setIoDelay(nodeId, 50));
    cluster.getDisk(1).setFreeBytes(cluster.storageConfig.minFreeBytes() - 1);
    while (list.getHost(2).getHealth().getStatus(1).reason() != Reason.DISK_FULL) {
      list.propose(1, 2);
      list.scheduler.runForMillis(10);
    }
    list.scheduler.runForMillis(600);
    assertThat(list.writes).allMatch(Write::isDone);
  }

  @Test
  void followerDisksThatAreSlowBelowTheStallLimitCauseNoElection() {
    long term = list.getHost(1).getStatus(1).term();
    for (int i = 0; i < 5; i++) {
      List.of(2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setStalled(true));
      List<Write> writes = list.runLoad(2000, 1);
      assertThat(writes).allMatch(write -> write.result == null);
      List.of(2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setStalled(false));
      list.assertAcknowledgedWithin(writes, 2500);
    }

    assertThat(list.getHost(1).getStatus(1).term()).isEqualTo(term);
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void stalledDiskLosesItsLeaders() {
    cluster.getDisk(1).setStalled(true);
    list.assertAcknowledgedWithin(list.runLoad(6000, 2, 3), 4000);
    assertThat(list.getHost(2).getLeaderNodeId(1)).isIn(2, 3);
    cluster.getDisk(1).setStalled(false);
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void diskThatIsSlowButNeverStallsLosesItsLeadersUntilItRecovers() {
    for (int round = 0; round < 3; round++) {
      runLoadDuringOneSlowWrite();
    }
    assertThat(list.getHost(2).getLeaderNodeId(1)).isIn(2, 3);
    for (int round = 0; round < 10; round++) {
      list.assertAcknowledgedWithin(runLoadDuringOneSlowWrite(), 200);
    }
    list.runLoad(15_000, 1, 2, 3);
    assertThat(list.getHost(2).getLeaderNodeId(1)).isEqualTo(1);
    list.assertConsistent(1, 2, 3);
  }

  /** As under an overload. The leader's disk is the first to slow down and the last to recover. */
  @Test
  void disksThatSlowDownTogetherChangeNoLeader() {
    long term = list.getHost(1).getStatus(1).term();
    for (int round = 0; round < 8; round++) {
      cluster.getDisk(1).setStalled(true);
      list.runLoad(round == 0 ? 400 : 0, 1, 2, 3);
      List.of(2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setStalled(true));
      list.runLoad(1500, 1, 2, 3);
      List.of(2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setStalled(false));
      list.runLoad(round == 7 ? 400 : 0, 1, 2, 3);
      cluster.getDisk(1).setStalled(false);
      list.scheduler.runForMillis(50);
    }
    list.runLoad(15_000, 1, 2, 3);
    assertThat(list.getHost(1).getStatus(1).term()).isEqualTo(term);
    list.assertConsistent(1, 2, 3);
  }

  private List<Write> runLoadDuringOneSlowWrite() {
    cluster.getDisk(1).setStalled(true);
    List<Write> writes = list.runLoad(1500, 2, 3);
    cluster.getDisk(1).setStalled(false);
    list.scheduler.runForMillis(2);
    return writes;
  }

  @Test
  void failedFsyncStopsTheNodeWithoutAnAcknowledgement() {
    cluster.getDisk(1).failNextSync();
    Write write = list.propose(1, 1);
    list.scheduler.runForMillis(1000);
    assertThat(cluster.fatalErrors).hasSize(1);
    assertThat(write.result).isNull();
    cluster.start(1);
    list.assertConsistent(1, 2, 3);
  }

  private Write commitWithoutNode3() {
    cluster.network.isolateRegion("c");
    list.scheduler.runForMillis(1000);
    Write write = list.proposeAndWait(1, 1);
    assertThat(write.failure).isNull();
    return write;
  }
}
