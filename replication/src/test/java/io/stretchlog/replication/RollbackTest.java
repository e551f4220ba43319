package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.ListCluster.Write;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.link.PeerBatchCodec;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 goes back in time, while the peers that saw its lost writes crash or are unreachable. */
class RollbackTest {
  private final ListCluster list = new ListCluster(createCluster(), 1);
  private final TestCluster cluster = list.cluster;

  TestCluster createCluster() {
    return new TestCluster(1, 4);
  }

  long getRestartElectionMillis() {
    return 4000;
  }

  /** Node 2 commits as a follower, and its acknowledgement never reaches the leader. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2500})
  void writeSurvivesARollbackThatNoPeerCanDetect(int leaderStartDelayMillis) {
    SimulatedDisk backup = isolateNode3AndCopyDisk2();
    Write write = list.proposeAndWait(2, 1);
    List.of(1, 2, 3).forEach(cluster::powerOff);
    cluster.replaceDisk(2, backup);
    cluster.network.heal();

    cluster.start(2);
    cluster.start(3);
    list.scheduler.runForMillis(leaderStartDelayMillis);
    cluster.start(1);

    list.assertConsistent(1, 2, 3);
    assertThat(list.getValues(3, 1)).containsExactly(write.value);
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @Test
  void copiedDirectoryElectsNoLeaderUntilTheOnlyWitnessReturns() {
    SimulatedDisk backup = isolateNode3AndCopyDisk2();
    Write write = list.proposeAndWait(2, 1);
    List.of(1, 2, 3, 4).forEach(cluster::powerOff);
    cluster.replaceDisk(2, backup);
    cluster.copiedNodeIds.add(2);
    cluster.network.heal();
    List.of(2, 3).forEach(cluster::start);
    list.getHost(2).getNode().onAssignedGroupsOpened();

    list.scheduler.runForMillis(60_000);
    assertThat(list.proposeAndWait(3, 1).failure).isEqualTo(ProposalFailure.NO_LEADER);
    assertThat(cluster.copiedNodeIds).containsExactly(2);

    cluster.start(1);
    list.assertConsistent(1, 2, 3);
    assertThat(list.getValues(2, 1)).containsExactly(write.value);
    assertThat(cluster.copiedNodeIds).isEmpty();
  }

  @Test
  void copiedDirectoriesDoNotWaitForAVoterWhoseDiskWasReplaced() {
    list.proposeAndWait(1, 1);
    List.of(1, 2, 3).forEach(cluster::kill);
    cluster.copiedNodeIds.addAll(List.of(2, 3));
    cluster.wipeDisk(1);
    List.of(1, 2, 3).forEach(cluster::start);
    list.scheduler.runForMillis(6000);
    list.assertAcknowledgedWithin(list.runLoad(100, 2, 3), 200);
  }

  @Test
  void copiedSurvivorOfASingleCopyRecoveryDoesNotWaitForTheLostRegion() {
    list.proposeAndWait(2, 1);
    List.of(1, 2, 3).forEach(cluster::kill);
    cluster.copiedNodeIds.add(2);
    cluster.start(2);
    ReplicaId replacement = cluster.getNode(4).getReplicaId();
    list.getHost(4).openGroup(1, replacement, List.of(), 2, new ListStateMachine());
    List<ReplicaId> voters =
        List.of(replacement, cluster.getNode(2).getReplicaId(), new ReplicaId(3, 1, "c", 1));

    assertThat(list.getHost(2).forceVoters(1, voters)).isNull();

    assertThat(cluster.awaitLeader(1).nodeId()).isEqualTo(2);
  }

  /** A volume snapshot votes while its witness is down, so the witness's log has diverged. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void replicaWithAConflictingCommittedEntryStopsForGoodAndKeepsItsData(int laterWriteCount) {
    SimulatedDisk backup = isolateNode3AndCopyDisk2();
    Write lost = list.proposeAndWait(2, 1);
    list.scheduler.runForMillis(20);
    List.of(2, 3, 4).forEach(cluster::powerOff);
    list.scheduler.runForMillis(2000);
    cluster.powerOff(1);
    cluster.replaceDisk(2, backup);
    cluster.network.heal();
    List.of(2, 3).forEach(cluster::start);
    cluster.awaitLeader(1);
    IntStream.range(0, laterWriteCount).forEach(_ -> list.proposeAndWait(3, 1));

    cluster.start(1);
    list.scheduler.runForMillis(10_000);

    for (int startCount = 0; startCount < 2; startCount++) {
      assertThat(list.getHost(1).listStoppedGroupIds()).containsExactly(1L);
      assertThat(list.getHost(1).isDetached(1)).isTrue();
      assertThat(list.getValues(1, 1)).containsExactly(lost.value);
      cluster.kill(1);
      cluster.start(1);
    }
  }

  /** Counted terms would be equal in the two histories, or higher in the lost one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void onlyTheWitnessStopsIfBothHistoriesHaveHeldElections(int lostElectionCount) {
    SimulatedDisk backup = isolateNode3AndCopyDisk2();
    List.of(3, 4).forEach(cluster::powerOff);
    for (int count = 0; count < lostElectionCount; count++) {
      List.of(1, 2).forEach(cluster::kill);
      List.of(1, 2).forEach(cluster::start);
      cluster.awaitLeader(1);
    }
    Write lost = list.proposeAndWait(2, 1);
    list.scheduler.runForMillis(1200);
    List.of(1, 2).forEach(cluster::powerOff);
    cluster.replaceDisk(2, backup);
    cluster.network.heal();
    List.of(2, 3).forEach(cluster::start);
    cluster.awaitLeader(1);
    Write later = list.proposeAndWait(3, 1);

    // Node 2 would give up its disk id on meeting node 1.
    list.scheduler.runForMillis(100);
    cluster.kill(2);
    cluster.start(1);
    list.scheduler.runForMillis(10_000);
    assertThat(list.getHost(1).listStoppedGroupIds()).containsExactly(1L);
    assertThat(list.getHost(3).listStoppedGroupIds()).isEmpty();
    assertThat(list.getValues(1, 1)).containsExactly(lost.value);
    assertThat(list.getValues(3, 1)).containsExactly(later.value);
  }

  /** The lost history has the higher term, so its witness wins the next election. */
  @Test
  void laterHistoryStaysRecoverableIfTheLostOneHadAFastClock() {
    SimulatedDisk backup = isolateNode3AndCopyDisk2();
    List.of(3, 4).forEach(cluster::powerOff);
    for (int nodeId : List.of(1, 2)) {
      cluster.kill(nodeId);
      cluster.start(nodeId).loop().setWallClockOffsetMillis(3_600_000);
    }
    cluster.awaitLeader(1);
    Write lost = list.proposeAndWait(2, 1);
    list.scheduler.runForMillis(1200);
    List.of(1, 2).forEach(cluster::powerOff);
    cluster.replaceDisk(2, backup);
    cluster.network.heal();
    List.of(2, 3).forEach(cluster::start);
    cluster.awaitLeader(1);
    Write later = list.proposeAndWait(3, 1);
    cluster.kill(2);
    cluster.start(1);
    list.scheduler.runForMillis(10_000);

    assertThat(list.getHost(3).listStoppedGroupIds()).containsExactly(1L);
    assertThat(list.proposeAndWait(1, 1).result).isNull();
    assertThat(list.getValues(1, 1)).containsExactly(lost.value);

    cluster.kill(1);
    ReplicaId replacement = cluster.start(4).getReplicaId();
    list.getHost(4).openGroup(1, replacement, List.of(), 3, new ListStateMachine());
    List<ReplicaId> voters =
        List.of(replacement, new ReplicaId(2, 1, "b", 1), cluster.getNode(3).getReplicaId());
    list.scheduler.runForMillis(3000);
    assertThat(list.getHost(3).forceVoters(1, voters)).isNull();
    cluster.awaitLeader(1);
    Write next = list.proposeAndWait(3, 1);
    assertThat(list.getValues(3, 1)).containsExactly(later.value, next.value);
  }

  /** Node 3 resumes as the leader of an old term, which the backup may still have as its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeSurvivesARollbackThatMeetsADeposedLeader(boolean hasBackupTheNewTerm) {
    cluster.powerOff(4);
    list.getHost(3).setPreferredLeader(1, 3);
    list.getHost(1).transferLeadership(1, 3);
    list.scheduler.runForMillis(4000);
    assertThat(cluster.awaitLeader(1).nodeId()).isEqualTo(3);
    cluster.getNode(3).process().pause();
    cluster.network.cut("a", "c");
    SimulatedDisk oldTermBackup = cluster.getDisk(2).copy();
    list.scheduler.runForMillis(8000);
    SimulatedDisk newTermBackup = cluster.getDisk(2).copy();
    Write write = list.proposeAndWait(2, 1);
    assertThat(write.result).isNotNull();
    List.of(1, 2).forEach(cluster::powerOff);
    cluster.replaceDisk(2, hasBackupTheNewTerm ? newTermBackup : oldTermBackup);
    List.of(2, 4).forEach(cluster::start);
    list.scheduler.runForMillis(2000);

    cluster.getNode(3).process().resume();
    list.runLoad(1000, 3);
    cluster.network.heal();
    cluster.start(1);

    list.scheduler.runForMillis(5000);
    list.assertConsistent(1, 3);
    assertThat(list.getValues(1, 1)).startsWith(write.value);
  }

  @Test
  void firstWriteAfterAnAcknowledgementMakesItsPositionDurable() {
    SimulatedDisk backup = isolateNode3AndCopyDisk2();
    cluster.powerOff(4);
    list.proposeAndWait(1, 1);
    writeRecord(1);
    List.of(1, 2).forEach(cluster::powerOff);
    cluster.replaceDisk(2, backup);

    List.of(1, 2).forEach(cluster::start);

    assertRollbackIsDetected();
  }

  @Test
  void peerThatSharesNoGroupDetectsARollbackWhileTheLeaderIsDown() {
    SimulatedDisk backup = isolateNode3AndCopyDisk2();
    Write write = list.proposeAndWait(1, 1);
    list.scheduler.runForMillis(1100);
    List.of(1, 2).forEach(cluster::powerOff);
    cluster.replaceDisk(2, backup);
    cluster.network.heal();

    cluster.start(2);

    assertRollbackIsDetected();
    cluster.start(1);
    list.assertConsistent(1, 3);
    assertThat(list.getValues(3, 1)).containsExactly(write.value);
  }

  /**
   * The batch bypasses the host, which therefore has no memory of it, like a process that is
   * resumed from an earlier snapshot. Its own writes then pass the position in that batch.
   */
  @Test
  void resumedSnapshotOfAProcessIsDetectedAfterItHasWrittenMore() {
    Transport transport = cluster.getNode(2).transport();
    list.scheduler.runForMillis(3000);
    PeerBatch batch =
        PeerBatch.newBuilder()
            .setBootId(transport.getLocalNode().incarnation())
            .setWalPosition(getWal(2).getDurablePosition() + 1)
            .build();
    transport.send(
        3, Channel.LIVE, Service.REPLICATION, new PeerBatchCodec().encodeBatch(batch, List.of()));
    list.scheduler.runForMillis(100);
    cluster.network.isolateNode(2);
    list.scheduler.runForMillis(3000);
    writeRecord(2);
    writeRecord(2);

    cluster.network.heal();

    assertRollbackIsDetected();
  }

  @Test
  void restartedReplicasElectWhileTheThirdRegionStaysDown() {
    list.proposeAndWait(1, 1);
    List.of(1, 2, 3).forEach(cluster::powerOff);
    List.of(2, 3).forEach(cluster::start);
    list.scheduler.runForMillis(getRestartElectionMillis());
    list.assertAcknowledgedWithin(list.runLoad(100, 2, 3), 200);
  }

  @Test
  void restartedReplicaWithTheLongerLogStartsNoTermWhileItWaitsForAVoter() {
    isolateNode3AndCopyDisk2();
    list.proposeAndWait(2, 1);
    long term = list.getHost(2).getStatus(1).term();
    List.of(1, 2, 3).forEach(cluster::powerOff);
    cluster.network.heal();
    List.of(2, 3).forEach(cluster::start);
    list.scheduler.runForMillis(2900);
    assertThat(list.getHost(2).getStatus(1).term()).isEqualTo(term);
  }

  /** As in a backup from before the group's creation, node 2 has no record of voter 4. */
  @Test
  void replicaWaitsForAnUnknownVoterBeforeItFollows() {
    List<ReplicaId> voters = cluster.defineGroup(2, 4, 2, 3);
    cluster.network.isolateNode(2);
    list.scheduler.runForMillis(1000);
    openGroup2(4, voters);
    openGroup2(3, voters);
    assertThat(cluster.awaitLeader(2).nodeId()).isEqualTo(3);
    cluster.getNode(4).loop().pauseThread();
    cluster.network.heal();
    list.scheduler.runUntil(() -> cluster.getNode(2).transport().isUp(3), 2000);
    openGroup2(2, voters);
    list.scheduler.runForMillis(400);
    assertThat(list.getHost(3).getLeaderNodeId(2)).isEqualTo(3);
    assertThat(list.getHost(2).getLeaderNodeId(2)).isEqualTo(Groups.NO_NODE);

    cluster.getNode(4).loop().resume();
    list.scheduler.runUntil(() -> list.getHost(2).getLeaderNodeId(2) == 3, 2000);
  }

  @Test
  void idleNodesStopWritingEachOthersPositions() {
    list.proposeAndWait(1, 1);
    list.scheduler.runForMillis(4000);
    List<Long> positions = listWalPositions();
    list.scheduler.runForMillis(10_000);
    assertThat(listWalPositions()).isEqualTo(positions);
  }

  private void openGroup2(int nodeId, List<ReplicaId> voters) {
    list.getHost(nodeId)
        .openGroup(2, cluster.getNode(nodeId).getReplicaId(), voters, 3, new ListStateMachine());
  }

  private List<Long> listWalPositions() {
    return Stream.of(1, 2, 3, 4).map(nodeId -> getWal(nodeId).getLastPosition()).toList();
  }

  private SimulatedDisk isolateNode3AndCopyDisk2() {
    cluster.network.isolateRegion("c");
    list.scheduler.runForMillis(3000);
    return cluster.getDisk(2).copy();
  }

  private WriteAheadLog getWal(int nodeId) {
    return cluster.getNode(nodeId).storage().getWal();
  }

  private void writeRecord(int nodeId) {
    WriteAheadLog wal = getWal(nodeId);
    long position = wal.putNodeValue("filler", new byte[1]);
    wal.flush();
    list.scheduler.runUntil(() -> wal.getDurablePosition() >= position, 100);
  }

  private void assertRollbackIsDetected() {
    list.scheduler.runUntil(() -> !cluster.fatalErrors.isEmpty(), 5000);
    assertThat(cluster.fatalErrors.getFirst()).hasMessageContaining("new disk id");
  }
}
