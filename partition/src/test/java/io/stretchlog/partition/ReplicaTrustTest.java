package io.stretchlog.partition;

import static io.stretchlog.partition.PartitionCluster.TIMEOUT_MILLIS;
import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StorageConfig;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that were removed, abandoned, inherited, repaired or left behind by a full disk. */
class ReplicaTrustTest {
  private static final long SETTLE_MILLIS = 40_000;

  private final PartitionCluster fixture = new PartitionCluster(1, 1);

  @Test
  void abandonedCopyIsNoSourceOfBackfillOrGapReads() {
    fixture.backfillConfig = new BackfillConfig(3, 100_000, 0, 0, false);
    fixture.start().cluster.kill(1);
    fixture.cluster.awaitLeader(1);
    fixture.appendBatches(2, 1_000);
    fixture.cluster.kill(2);
    fixture.cluster.kill(3);
    fixture.cluster.start(1);
    List<ReplicaId> voters = recoverFromSingleCopy(1);
    fixture.appendBatches(1, 1_000);
    List<DecodedRecord> expected = fixture.consumeAll(1, 1);
    fixture.getHost(4).openPartition(1, createSuccessor(4), List.of(), 1, fixture.settings);
    changeMembership(voters, List.of(createSuccessor(4)));
    fixture.awaitTail(4, 1);

    fixture.cluster.kill(1);
    fixture.cluster.kill(2);
    fixture.cluster.start(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.read(4, 1, 2_900, 0).batches()).isEmpty();

    fixture.cluster.start(1);
    fixture.awaitNoGaps(4);
    assertThat(fixture.consumeAll(4, 1)).isEqualTo(expected);
  }

  @Test
  void replacedCopiesAnswerNoForwardedRead() {
    fixture.start().appendBatches(1, 1);
    assertThat(fixture.read(4, 1, 0, 0).batches()).hasSize(1);

    fixture.assignedGenerations = (_, _) -> 1;

    assertThat(fixture.read(4, 1, 0, 0)).isEqualTo(ReadResult.createFailure(PartitionError.NONE));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10_000})
  void replicaThatWasRemovedWhileDownServesNoDeletedKey(long delayMillis) {
    deleteKeyAfterRemovingNodeOne();

    fixture.cluster.start(1);
    fixture.scheduler.runForMillis(delayMillis);

    assertThat(listKeys(1, 3)).containsExactly("other");
  }

  @Test
  void replicaThatWasRemovedWhileCutOffServesNoDeletedKey() {
    deleteKeyAfterRemovingNodeOne(fixture.cluster.network::isolateNode);

    assertThat(fixture.getHost(1).readFromMemory(1, 0, 1)).isNull();
    assertThat(fixture.read(1, 1, 0, 0).batches()).isEmpty();

    fixture.cluster.network.heal();
    long healMillis = fixture.scheduler.getNowMillis();
    assertThat(listKeys(1, 3)).containsExactly("other");
    assertThat(fixture.scheduler.getNowMillis() - healMillis).isLessThan(5_000);
  }

  @Test
  void cutOffReplicaOfACompactedTopicAnswersNoForwardedRead() {
    fixture.settings = createCompactSettings();
    fixture.start();
    appendRecord(1, "key", "value");
    assertThat(listKeys(4, 1)).containsExactly("key");

    fixture.cluster.network.isolateRegion("a");
    fixture.scheduler.runForMillis(5_000);

    assertThat(fixture.read(4, 1, 0, 0).batches()).isEmpty();
    assertThat(listKeys(2, 1)).containsExactly("key");
  }

  @Test
  void replicaWithoutALeaseTransfersNoRecordToAnotherRegionsConsumer() {
    fixture.settings = createCompactSettings();
    fixture.start();
    appendRecord(1, "key", "value");
    fixture.cluster.kill(1);
    assertThat(listKeys(4, 1)).containsExactly("key");

    fixture.cluster.kill(3);
    fixture.scheduler.runForMillis(ReadLease.DURATION_MILLIS);

    assertThat(fixture.read(4, 1, 0, 0).batches()).isEmpty();
  }

  @Test
  void tombstoneStaysWhileAFormerReplicaMayNotKnowThatTheTopicIsCompacted() {
    fixture.start();
    appendRecord(1, "deleted", "value");
    moveReplicaOfNodeOne(fixture.cluster.network::isolateNode);
    for (int nodeId : List.of(2, 3, 4)) {
      fixture.getHost(nodeId).updateSettings(1, createCompactSettings());
    }
    deleteKey();

    assertThat(listKeys(1, 1)).containsExactly("deleted");
    assertThat(fixture.consumeRange(2, 1, 1, 2))
        .singleElement()
        .extracting(DecodedRecord::key, DecodedRecord::value)
        .containsExactly("deleted", null);

    fixture.cluster.network.heal();
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listKeys(2, 3)).containsExactly("deleted", "other");

    fixture.getHost(1).deletePartition(1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listKeys(2, 3)).containsExactly("other");
  }

  @Test
  void tombstoneStaysWhileTheTargetOfACancelledMoveMayNotKnowThatTheTopicIsCompacted() {
    fixture.start();
    appendRecord(1, "deleted", "value");
    fixture.getHost(4).openPartition(1, createSuccessor(4), List.of(), 1, fixture.settings);
    changeMembership(fixture.getVoters(), List.of(createSuccessor(4)));
    fixture.assertReplicasEqual(1, 4);
    fixture.cluster.network.isolateNode(4);
    changeMembership(fixture.getVoters(), List.of());
    for (int nodeId : List.of(1, 2, 3)) {
      fixture.getHost(nodeId).updateSettings(1, createCompactSettings());
    }
    deleteKey();

    assertThat(listKeys(4, 1)).containsExactly("deleted");
    assertThat(listKeys(2, 3)).containsExactly("deleted", "other");

    fixture.cluster.network.heal();
    fixture.getHost(4).deletePartition(1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listKeys(2, 3)).containsExactly("other");
  }

  @Test
  void tombstoneOfAPartitionThatHasNeverMovedWaitsForNoOtherBroker() {
    fixture.settings = createCompactSettings();
    fixture.start().cluster.kill(4);
    deleteKey();

    assertThat(listKeys(2, 2)).containsExactly("other");
  }

  @Test
  void copiedDirectoryServesNoTopicBeforeItHasCaughtUp() {
    fixture.start();
    appendRecord(3, "key", "value");
    checkpointNode(3);
    fixture.cluster.kill(3);
    fixture.cluster.network.isolateNode(3);
    fixture.cluster.copiedNodeIds.add(3);
    fixture.cluster.start(3);
    assertThat(fixture.read(3, 1, 0, 0).batches()).isEmpty();

    fixture.cluster.network.heal();
    fixture.scheduler.runUntil(() -> getGroups(3).hasCaughtUp(1), TIMEOUT_MILLIS);
    fixture.cluster.network.isolateNode(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listKeys(3, 1)).containsExactly("key");
  }

  @Test
  void inheritedLogServesNoDeletedKeyBeforeItIsReplacedByOneWithTheTopicsSegmentSize() {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    deleteKeyAfterRemovingNodeOne();
    fixture.learnersByNodeId.put(1, createSuccessor(1));

    fixture.cluster.start(1);
    assertThat(listKeys(1, 3)).containsExactly("other");

    changeMembership(
        List.of(getVoter(2), getVoter(3), createSuccessor(4)), List.of(createSuccessor(1)));
    fixture.scheduler.runForMillis(5_000);
    assertThat(listKeys(1, 3)).containsExactly("other");
    fixture.settingsSource = callback -> callback.accept(false);
    fixture.appendBatches(2, 3_000);
    checkpointNode(1);
    SimulatedDisk disk = fixture.cluster.getDisk(1);
    assertThat(disk.getPaths("segments/"))
        .hasSizeGreaterThan(1)
        .allMatch(path -> disk.getSize(path) < 1_100_000);
  }

  @Test
  void inheritedLogStaysUntilALeaderHasAddedItsReplica() {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.settings = createCompactSettings();
    fixture.start();
    appendRecord(1, "deleted", "value");
    deleteKey();
    List.of(1, 2, 3).forEach(fixture.cluster::kill);
    fixture.learnersByNodeId.put(1, createSuccessor(1));

    fixture.cluster.start(1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(fixture.cluster.getNode(1).host().getGaps(1)).isEmpty();
  }

  @Test
  void learnerThatReplaysTwoTombstoneMarksServesNoDeletedKey() {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.settings = createCompactSettings();
    fixture.start();
    appendRecord(1, "other", "value");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    appendRecord(1, "deleted", "value");
    deleteKey();
    assertThat(listKeys(2, 4)).containsExactly("other");

    fixture.getHost(4).openPartition(1, createSuccessor(4), List.of(), 1, fixture.settings);
    getGroups(1).changeMembership(1, fixture.getVoters(), List.of(createSuccessor(4)));
    fixture.scheduler.runUntil(() -> getGroups(4).hasCaughtUp(1), TIMEOUT_MILLIS);

    assertThat(fixture.cluster.getNode(4).host().getStats().getInstalledSnapshotCount()).isZero();
    assertThat(listKeys(4, 4)).containsExactly("other");
  }

  @Test
  void emptyLearnerReportsNoEndBeforeItHasCaughtUp() {
    fixture.start().appendBatches(1, 300);
    fixture.scheduler.runForMillis(10_000);
    fixture.getHost(4).openPartition(1, createSuccessor(4), List.of(), 1, fixture.settings);
    getGroups(1).changeMembership(1, fixture.getVoters(), List.of(createSuccessor(4)));

    fixture.scheduler.runUntil(
        () -> {
          ReadResult result = fixture.getHost(4).readFromMemory(1, 0, 1);
          assertThat(result == null ? 900 : result.endOffset()).isEqualTo(900);
          return getGroups(4).hasCaughtUp(1);
        },
        TIMEOUT_MILLIS);
  }

  @Test
  void replicaWithoutALeaderClaimsNoCurrentEnd() {
    fixture.start().appendBatches(1, 1);
    assertThat(fixture.getHost(1).isEndCurrent(1)).isTrue();
    assertThat(fixture.read(4, 1, 3, 0).endOffset()).isEqualTo(3);

    fixture.cluster.network.isolateRegion("a");
    fixture.scheduler.runForMillis(5_000);
    assertThat(fixture.getHost(1).isEndCurrent(1)).isFalse();
    assertThat(fixture.read(4, 1, 3, 0).endOffset()).isEqualTo(Partitions.UNKNOWN);
    assertThat(fixture.consumeRange(4, 1, 0, 3)).hasSize(3);

    fixture.appendBatches(2, 1);
    fixture.cluster.network.heal();
    fixture.scheduler.runUntil(() -> fixture.getHost(1).isEndCurrent(1), TIMEOUT_MILLIS);
    assertThat(fixture.getHost(1).getEndOffset(1)).isEqualTo(6);
  }

  @Test
  void valueThatARepairRestoresIsRemovedAlsoAfterARestart() {
    PartitionSettings compacting = createCompactSettings();
    fixture.start().getHost(3).updateSettings(1, compacting);
    appendRecord(1, "deleted", "value");
    appendRecord(1, "deleted", null);
    appendRecord(1, "other", "value");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    checkpointNode(3);
    fixture.cluster.getDisk(3).flipRandomBit("segments/");
    assertThat(listKeys(3, 3)).containsExactly("deleted", "deleted", "other");
    fixture.awaitNoGaps(3);

    fixture.cluster.kill(3);
    fixture.settings = compacting;
    fixture.cluster.start(3);
    List.of(1, 2).forEach(nodeId -> fixture.getHost(nodeId).updateSettings(1, compacting));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(listKeys(3, 3)).containsExactly("other");
  }

  @Test
  void replayDoesNotFillALostFileWithValuesWhoseTombstonesAreRemoved() throws IOException {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.settings = createCompactSettings();
    fixture.start();
    appendRecord(1, "deleted", "value");
    for (int index = 0; index < 3; index++) {
      appendRecord(1, "large" + index, "x".repeat(600_000));
    }
    appendRecord(1, "deleted", null);
    appendRecord(1, "other", "value");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    List<String> expected = List.of("large0", "large1", "large2", "other");
    assertThat(listKeys(3, 6)).isEqualTo(expected);

    fixture.cluster.kill(3);
    SimulatedDisk disk = fixture.cluster.getDisk(3);
    disk.delete(Collections.max(disk.getPaths("segments/"), comparingLong(disk::getSize)));
    fixture.cluster.start(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(listKeys(3, 6)).isEqualTo(expected);
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replayBeforeASnapshotDoesNotFillALostEndWithDeletedValues(int startCount)
      throws IOException {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.settings = createCompactSettings();
    fixture.settingsSource = callback -> callback.accept(false);
    fixture.start();
    appendRecord(3, "deleted", "value");
    fixture.cluster.network.isolateNode(3);
    appendRecord(1, "deleted", null);
    for (int index = 0; index < 4; index++) {
      appendRecord(1, "other", "x".repeat(600_000));
      fixture.scheduler.runForMillis(3_000);
    }
    fixture.cluster.network.heal();
    fixture.awaitTail(3, 1);
    fixture.settingsSource = callback -> callback.accept(true);
    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);
    assertThat(listKeys(3, 6)).containsExactly("other");

    fixture.cluster.kill(3);
    SimulatedDisk disk = fixture.cluster.getDisk(3);
    for (String path : disk.getPaths("segments/")) {
      disk.delete(path);
    }
    for (int count = 1; count < startCount; count++) {
      fixture.cluster.start(3);
      fixture.cluster.kill(3);
    }
    fixture.cluster.start(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(listKeys(3, 6)).containsExactly("other");
  }

  @Test
  void fullFollowerThatTakesNoSnapshotForwardsReadsAtItsEnd() {
    fixture.start().appendBatches(1, 1);
    getGroups(1).transferLeadership(1, 2);
    fixture.scheduler.runForMillis(500);
    Set<Long> notifiedGroupIds = new HashSet<>();
    PartitionHost host = fixture.getHost(1);
    host.addAppendListener(1, notifiedGroupIds::add);
    // Unsynced batches make a full follower defer each snapshot.
    fixture.cluster.getDisk(1).setFreeBytes(0);
    fixture.scheduler.runForMillis(5_000);
    fixture.appendBatches(2, 1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(host.getEndOffset(1)).isEqualTo(3);

    assertThat(host.isEndCurrent(1)).isFalse();
    assertThat(notifiedGroupIds).containsExactly(1L);
    assertThat(host.readFromMemory(1, 3, 1)).isNull();
    assertThat(fixture.read(1, 1, 0, 0).endOffset()).isEqualTo(6);
    assertThat(fixture.read(1, 1, 3, 0).endOffset()).isEqualTo(6);
    assertThat(fixture.consumeRange(1, 1, 0, 6)).isEqualTo(fixture.consumeAll(2, 1));

    // Of equally degraded replicas, node 4 asks that of its own region first.
    List.of(2, 3).forEach(nodeId -> fixture.cluster.getDisk(nodeId).setFreeBytes(0));
    fixture.scheduler.runForMillis(5_000);
    assertThat(fixture.consumeRange(4, 1, 0, 6)).hasSize(6);

    fixture.cluster.network.isolateNode(1);
    ReadResult localResult = fixture.read(1, 1, 0, 0);
    assertThat(localResult.batches().getLast().getEndOffset()).isEqualTo(host.getEndOffset(1));
    assertThat(localResult.endOffset()).isEqualTo(Partitions.UNKNOWN);
  }

  @Test
  void fullFollowerForwardsAReadWithoutWaitingForALease() {
    fixture.settings = createCompactSettings();
    fixture.settingsSource = callback -> callback.accept(false);
    fixture.start().appendBatches(3, 1);
    fixture.cluster.getDisk(3).setFreeBytes(0);
    fixture.scheduler.runForMillis(5_000);
    fixture.appendBatches(1, 1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.getHost(3).getEndOffset(1)).isEqualTo(3);
    long startMillis = fixture.scheduler.getNowMillis();

    assertThat(fixture.read(3, 1, 0, 0).batches()).isNotEmpty();
    assertThat(fixture.scheduler.getNowMillis() - startMillis).isLessThan(500);
  }

  @Test
  void backfillEndsOnAFullDiskOnceItsGapIsDeleted() {
    fixture
        .start()
        .cluster
        .getDisk(3)
        .setFreeBytes(fixture.cluster.storageConfig.minFreeBytes() / 2);
    fixture.scheduler.runForMillis(5_000);
    fixture.appendBatches(1, 1_000);
    fixture.awaitTail(3, 1);
    assertThat(fixture.getBackfillStats(3).partitionCount()).isOne();

    fixture.deleteRecords(1, 1, 3_000);

    fixture.awaitNoGaps(3);
    assertThat(fixture.cluster.getNode(3).storage().getWal().isFull()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorWhoseDiskWasFullKeepsNewRecords(boolean hasLogOfPreviousRelease) {
    fixture.start().appendBatches(3, 2);
    fixture.cluster.getDisk(3).setFreeBytes(fixture.cluster.storageConfig.minFreeBytes() / 2);
    fixture.scheduler.runForMillis(5_000);
    // Unsynced batches make a full follower defer each snapshot.
    fixture.cluster.setBackgroundIoDelay(3, SETTLE_MILLIS);
    fixture.appendBatches(1, 1_000);
    fixture.scheduler.runForMillis(5_000);
    fixture.deleteRecords(1, 1, 3_000);
    fixture.scheduler.runForMillis(10_000);
    PartitionLog log = fixture.cluster.getNode(3).storage().getSegments().openLog(1);
    assertThat(log.getStartOffset()).isPositive();
    assertThat(fixture.cluster.getNode(3).host().getStats().getInstalledSnapshotCount()).isZero();
    if (hasLogOfPreviousRelease) {
      log.deleteBefore(3_000);
    }

    fixture.cluster.kill(1);
    fixture.cluster.kill(2);
    fixture.cluster.getDisk(3).setFreeBytes(Long.MAX_VALUE);
    fixture.cluster.setBackgroundIoDelay(3, 0);
    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);
    recoverFromSingleCopy(3);
    long offset = fixture.append(3, 1, fixture.createDistinctBatch()).baseOffset();
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(offset).isLessThan(3_000);
    assertThat(fixture.consumeRange(3, 1, offset, offset + 3)).hasSize(3);
  }

  private void deleteKeyAfterRemovingNodeOne() {
    deleteKeyAfterRemovingNodeOne(fixture.cluster::kill);
  }

  /** Node 1 keeps its fault, and a value at offset 0 whose tombstone no member has. */
  private void deleteKeyAfterRemovingNodeOne(IntConsumer injectFault) {
    fixture.settings = createCompactSettings();
    fixture.start();
    appendRecord(1, "deleted", "value");
    // Only the first tombstone mark waits for a former replica.
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    moveReplicaOfNodeOne(injectFault);
    deleteKey();
    assertThat(listKeys(2, 3)).containsExactly("other");
  }

  private void moveReplicaOfNodeOne(IntConsumer injectFault) {
    fixture.scheduler.runForMillis(5_000);
    injectFault.accept(1);
    fixture.getHost(4).openPartition(1, createSuccessor(4), List.of(), 1, fixture.settings);
    changeMembership(fixture.getVoters(), List.of(createSuccessor(4)));
    changeMembership(List.of(getVoter(2), getVoter(3), createSuccessor(4)), List.of());
  }

  private void deleteKey() {
    appendRecord(2, "deleted", null);
    appendRecord(2, "other", "value");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
  }

  /** Node 2 takes part on an empty disk, and the third node stays stopped. */
  private List<ReplicaId> recoverFromSingleCopy(int survivorId) {
    fixture.cluster.wipeDisk(2);
    long diskId = fixture.cluster.defineGroup(1, 1, 2, 3).get(1).diskId();
    ReplicaId replacement = new ReplicaId(2, diskId, "b", 1);
    fixture.learnersByNodeId.put(2, replacement);
    fixture.cluster.start(2);
    List<ReplicaId> voters =
        List.of(getVoter(survivorId), replacement, createSuccessor(4 - survivorId));
    assertThat(getGroups(survivorId).forceVoters(1, voters)).isNull();
    fixture.cluster.awaitLeader(1);
    return voters;
  }

  private void changeMembership(List<ReplicaId> voters, List<ReplicaId> learners) {
    for (int attempt = 0; attempt < 5; attempt++) {
      fixture.cluster.awaitLeader(1).host().changeMembership(1, voters, learners);
      fixture.scheduler.runForMillis(200);
    }
    GroupStatus status = fixture.cluster.awaitLeader(1).host().getStatus(1);
    assertThat(Set.copyOf(status.voters())).isEqualTo(Set.copyOf(voters));
    assertThat(Set.copyOf(status.learners())).isEqualTo(Set.copyOf(learners));
  }

  private static PartitionSettings createCompactSettings() {
    Map<String, String> config = new HashMap<>();
    config.put("cleanup.policy", "compact");
    config.put("delete.retention.ms", "1000");
    config.put("segment.ms", "1");
    config.put("segment.bytes", "1048576");
    return PartitionSettings.parseTopicConfig(config);
  }

  private ReplicaId getVoter(int nodeId) {
    return fixture.getVoters().get(nodeId - 1);
  }

  private ReplicaId createSuccessor(int nodeId) {
    ReplicaId first = fixture.cluster.getNode(nodeId).getReplicaId();
    return new ReplicaId(nodeId, first.diskId(), first.region(), nodeId == 1 ? 2 : 1);
  }

  private Groups getGroups(int nodeId) {
    return fixture.cluster.getNode(nodeId).host();
  }

  private void checkpointNode(int nodeId) {
    fixture.awaitResult(callback ->
        fixture.cluster.getNode(nodeId).storage().checkpoint(() -> callback.accept(true)));
  }

  private void appendRecord(int nodeId, String key, String value) {
    byte[] batch = createBatch(createRecord(fixture.getWallClockMillis(), key, value));
    assertThat(fixture.append(nodeId, 1, batch).error()).isEqualTo(PartitionError.NONE);
  }

  private List<String> listKeys(int nodeId, long endOffset) {
    return fixture.consumeRange(nodeId, 1, 0, endOffset).stream().map(DecodedRecord::key).toList();
  }
}
