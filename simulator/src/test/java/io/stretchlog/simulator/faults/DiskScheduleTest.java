package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.metadata.Permit;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.transport.Channel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted schedules of disk faults, with all invariants checked after every step. */
final class DiskScheduleTest {
  private static final Map<String, String> COMPACTION =
      Map.of("cleanup.policy", "compact", "segment.ms", "1", "delete.retention.ms", "1000");

  @ParameterizedTest
  @ValueSource(strings = {"wal/", "checkpoint", "segments/"})
  void corruptReplicaIsRepairedFromItsPeersAndThenLeads(String pathPrefix) {
    ScriptedCluster script = new ScriptedCluster("a");
    script.appendBatches(1, 100);
    script.startFault(Kind.KILL, 1);
    corruptFiles(script, 1, pathPrefix);
    script.healAndVerify();
    script.transferLeadership(1);
    script.consumeAll(1);
  }

  @Test
  void corruptControllerSnapshotDeletesNoPartition() {
    ScriptedCluster script = new ScriptedCluster("a");
    script.appendBatches(1, 20);
    writeCheckpoint(script, 1001);
    long diskId = script.getNode(1001).getProcess().getIdentity().diskId();
    script.startFault(Kind.POWER_OFF_ALL, 1001);
    corruptFiles(script, 1001, "checkpoint");
    script.healAndVerify();
    assertThat(script.getNode(1001).getProcess().getIdentity().diskId()).isNotEqualTo(diskId);
    assertThat(script.getNode(1001).getProcess().getImage().findTopic(ScriptedCluster.TOPIC))
        .isNotNull();
    script.consumeAll(1);
  }

  @Test
  void recordsAreReadableAfterAPowerFailureEverywhereWithoutANewWrite() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.appendBatches(2, 100);
    script.startFault(Kind.POWER_OFF_ALL, 1).run();
    script.cluster.brokers.forEach(broker -> script.consumeAll(broker.id));
    script.healAndVerify();
  }

  @Test
  void backupRestoredAfterAStartOnAnEmptyDiskDoesNotVote() {
    ScriptedCluster script = new ScriptedCluster("b");
    SimulatedDisk backup = script.getNode(2).disk.copy();
    long diskId = script.getNode(2).getProcess().getIdentity().diskId();
    Runnable restartRegionC = script.startFault(Kind.KILL, 3);
    script.appendBatches(1, 5);
    script.startFault(Kind.WIPE_DISK, 2).run();
    // On its empty disk, broker 2 forwards a batch that cannot commit.
    assertThat(script.appendBatch(2, script.log)).isNotEqualTo(PartitionError.NONE);
    script.faults.restoreDisk(script.getNode(2), backup);
    script.runForMillis(2_000);
    assertThat(script.getNode(2).getProcess().getIdentity().diskId()).isNotEqualTo(diskId);
    restartRegionC.run();
    script.healAndVerify();
  }

  @Test
  void deletedKeysStayDeletedOnARestoredDiskThatLacksTheirTombstones() {
    ScriptedCluster script = new ScriptedCluster("b", COMPACTION);
    script.appendBatches(1, 30);
    Runnable restart = script.startFault(Kind.KILL, 2);
    script.appendBatches(1, 100);
    Runnable resumeBackfill = script.startFault(Kind.STALL_BACKFILL, 2);
    restart.run();
    script.runUntil(() ->
        script.getNode(2).isRunning()
            && script.getNode(2).getProcess().hasGaps(script.log.groupId));
    // The backup has the first and the last records, and a gap between them.

    script.appendBatches(2, 3);
    writeCheckpoint(script, 2);
    assertThat(script.getNode(2).getProcess().hasGaps(script.log.groupId)).isTrue();
    SimulatedDisk backup = script.getNode(2).disk.copy();
    resumeBackfill.run();
    script.runForMillis(60_000);
    script.faults.restoreDisk(script.getNode(2), backup);
    script.runForMillis(2_000);
    script.healAndVerify();
  }

  @Test
  void deletedKeysStayDeletedOnARestoredDiskThatHasTheirValuesOnlyInItsWal() {
    ScriptedCluster script = new ScriptedCluster("b", COMPACTION);
    script.appendBatches(1, 12);
    SimulatedDisk backup = script.getNode(2).disk.copy();
    assertThat(backup.getPaths("segments/")).isEmpty();
    assertThat(backup.getPaths("extents/")).isEmpty();
    script.appendBatches(1, 100);
    script.runForMillis(60_000);
    script.faults.restoreDisk(script.getNode(2), backup);
    script.runForMillis(2_000);
    script.healAndVerify();
  }

  @Test
  void snapshotKeepsTheSecondCopyOfUnsyncedBatches() {
    ScriptedCluster script = new ScriptedCluster(null);
    Runnable restart = script.startFault(Kind.KILL, 3);
    script.appendBatches(1, 100);
    // Whatever the timing of checkpoints and writes, only broker 2's WAL has the last batches.
    writeCheckpoint(script, 2);
    script.appendBatches(1, 3);
    Runnable resumeThirdBackfill = script.startFault(Kind.STALL_BACKFILL, 3);
    restart.run();
    script.runForMillis(2_000);
    assertThat(script.getNode(3).getProcess().hasGaps(script.log.groupId)).isTrue();
    Runnable heal = script.startFault(Kind.ISOLATE_NODE, 2);
    script.runForMillis(2_000);
    script.appendBatches(1, 100);
    Runnable resumeSecondBackfill = script.startFault(Kind.STALL_BACKFILL, 2);
    heal.run();
    script.runUntil(() -> script.getNode(2).getProcess().hasGaps(script.log.groupId));
    script.runForMillis(50);
    script.audit.auditDisks();

    script.startFault(Kind.POWER_OFF, 2).run();
    script.runForMillis(2_000);
    writeCheckpoint(script, 2);
    script.audit.auditDisks();
    resumeSecondBackfill.run();
    resumeThirdBackfill.run();
    script.healAndVerify();
  }

  @Test
  void fullDiskKeepsTheSecondCopyOfBatchesThatItCannotMoveToSegments() {
    ScriptedCluster script = new ScriptedCluster(null);
    Runnable restart = script.startFault(Kind.KILL, 3);
    script.appendBatches(1, 100);
    script.getNode(2).disk.setFreeBytes(0);
    script.appendBatches(1, 1);
    Runnable resumeBackfill = script.startFault(Kind.STALL_BACKFILL, 3);
    restart.run();
    script.runForMillis(2_000);
    // Broker 2 now gets snapshots instead of entries, and broker 3 has a gap.
    script.appendBatches(1, 20);
    script.runForMillis(2_000);
    assertThat(script.getNode(3).getProcess().hasGaps(script.log.groupId)).isTrue();
    script.audit.auditDisks();
    resumeBackfill.run();
    script.getNode(2).disk.setFreeBytes(Long.MAX_VALUE);
    script.healAndVerify();
  }

  @Test
  void retentionFreesAFullFollowerThatCannotTakeASnapshotYet() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.appendBatches(1, 100);
    script.getNode(2).disk.setFreeBytes(0);
    script.runForMillis(1_500);
    script.appendBatches(1, 20);
    long usedBytes = script.getNode(2).disk.getUsedBytes();
    script.log.allowDeletionBefore(script.log.getEndOffset());
    script.<OffsetResult>callBroker(
        1,
        script.log.groupId,
        (partitions, callback) -> partitions.deleteRecords(script.log.groupId, -1, callback));
    script.runUntil(
        () -> script.getRaftNode(2).getAppliedIndex() == script.getRaftNode(1).getLastIndex());
    assertThat(script.getNode(2).disk.getUsedBytes()).isLessThan(usedBytes);
    script.getNode(2).disk.setFreeBytes(Long.MAX_VALUE);
    script.healAndVerify();
  }

  @Test
  void damageThatTheLeaderHasNotHeardOfBlocksAPermit() {
    ScriptedCluster script = new ScriptedCluster("c");
    script.appendBatches(1, 100);
    writeCheckpoint(script, 3);
    script.runForMillis(100);
    script.startFault(Kind.STALL_BACKFILL, 3);
    script.cluster.network.stallChannel(1, 3, Channel.LIVE);
    corruptFiles(script, 3, "segments/");
    script.getNode(3).getProcess().findLog(script.log.groupId).verify(0, 1 << 20, nextOffset -> {});
    script.runUntil(() -> script.getNode(3).getProcess().hasGaps(script.log.groupId));
    script.supervisors.get(1).requestPermit(script.getNode(2), false);
    script.runForMillis(3_000);
    assertThat(script.cluster.getImage().getPermits())
        .extracting(Permit::state)
        .containsExactly(Permit.State.WAITING);
    script.healAndVerify();
  }

  @Test
  void corruptMetadataCopyDoesNotMakeAVoterDeleteItsReplica() {
    ScriptedCluster script = new ScriptedCluster("b");
    // A large change makes the brokers store a snapshot; the later changes are in the deltas file.
    script
        .getNode(1)
        .getProcess()
        .broker()
        .getAgent()
        .getControllerClient()
        .updateSettings(Map.of("padding", "x".repeat(100_000)), List.of(), result -> {});
    script.runForMillis(1_000);
    for (int targetBrokerId : List.of(5, 2)) {
      script.startMove(targetBrokerId);
      script.runUntil(() -> script.getPartition().move() == null);
    }
    script.startFault(Kind.KILL, 3);
    script.appendBatches(1, 5);
    long diskId = script.getNode(2).getProcess().getIdentity().diskId();
    Runnable restart = script.startFault(Kind.KILL, 2);
    corruptFiles(script, 2, "metadata-deltas");
    script.startFault(Kind.KILL, 1);
    restart.run();
    script.runForMillis(3_000);
    RaftNode replica = script.getRaftNode(2);
    assertThat(
            replica == null || replica.getSelf().diskId() != diskId || replica.getLastIndex() > 0)
        .as("the voter kept its log or gave up its identity")
        .isTrue();
    script.healAndVerify();
  }

  @Test
  void missingFsyncIsDetected() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.cluster.brokers.forEach(broker -> broker.disk.setSyncDisabled(true));
    assertThatThrownBy(() -> script.appendBatches(1, 1))
        .hasMessageStartingWith(Invariant.DURABLE_IN_TWO_REGIONS.name());
  }

  @Test
  void auditDetectsASingleCopy() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.startFault(Kind.KILL, 3);
    script.appendBatches(1, 1);
    script.audit.auditDisks();
    script.startFault(Kind.KILL, 2);
    script.getNode(2).disk.wipe();
    assertThatThrownBy(script.audit::auditDisks)
        .hasMessageStartingWith(Invariant.DURABLE_IN_TWO_REGIONS.name());
  }

  private static void writeCheckpoint(ScriptedCluster script, int nodeId) {
    AtomicBoolean isComplete = new AtomicBoolean();
    script.getNode(nodeId).getProcess().checkpoint(() -> isComplete.set(true));
    script.runUntil(isComplete::get);
  }

  /** Flips a bit near the middle of each file whose path starts with {@code pathPrefix}. */
  private static void corruptFiles(ScriptedCluster script, int nodeId, String pathPrefix) {
    ClusterNode node = script.getNode(nodeId);
    node.hasDamagedDisk = true;
    script.budget.recordUnpermittedLoss();
    List<String> paths =
        node.disk.getPaths(pathPrefix).stream()
            .filter(path -> node.disk.getSize(path) > 200)
            .toList();
    assertThat(paths).isNotEmpty();
    paths.forEach(path -> node.disk.flipBit(path, Byte.SIZE * (node.disk.getSize(path) / 2 + 30)));
  }
}
