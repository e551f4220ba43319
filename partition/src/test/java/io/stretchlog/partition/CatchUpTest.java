package io.stretchlog.partition;

import static io.stretchlog.partition.PartitionCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.partition.backfill.BackfillStats;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.TestNode;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.GroupStatus.ReplicaProgress;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gaps and backfill on the simulated cluster, with real Raft, storage and sessions. */
class CatchUpTest {
  private static final BackfillConfig SLOW_BACKFILL = new BackfillConfig(3, 100_000, 0, 0, false);

  @Test
  void returningReplicaCountsInTheQuorumBeforeItsGapIsFilled() {
    PartitionCluster fixture = createClusterWithGap(1, 1_500);
    fixture.cluster.network.isolateRegion("b");

    long startMillis = fixture.scheduler.getNowMillis();
    fixture.appendBatches(3, 1);

    assertThat(fixture.scheduler.getNowMillis() - startMillis).isLessThan(1_000);
    ReplicaProgress progress = getProgress(fixture, 3);
    assertThat(progress.matchIndex()).isGreaterThan(1_500);
    assertThat(progress.gapFreeIndex()).isBetween(10L, 15L);

    fixture.cluster.network.heal();
    fixture.assertReplicasEqual(1, 2, 3);
    assertThat(getProgress(fixture, 3).gapFreeIndex()).isGreaterThan(1_500);
  }

  @Test
  void snapshotWaitsForNoSegmentSyncAndKeepsTheBatchesThatItSupersedes() {
    PartitionCluster fixture = new PartitionCluster(1, 1);
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.start().cluster.setBackgroundIoDelay(3, TIMEOUT_MILLIS);
    fixture.appendBatches(3, 20);
    List<DecodedRecord> expected = fixture.consumeRange(1, 1, 0, 60);
    fixture.cluster.network.isolateRegion("c");
    fixture.appendBatches(1, 6_000);
    fixture.cluster.network.heal();
    fixture.awaitTail(3, 1);
    assertThat(fixture.cluster.getNode(3).host().getStats().getInstalledSnapshotCount()).isOne();

    fixture.cluster.network.isolateRegion("b");
    long startMillis = fixture.scheduler.getNowMillis();
    fixture.appendBatches(1, 1);
    assertThat(fixture.scheduler.getNowMillis() - startMillis).isLessThan(1_000);

    fixture.cluster.network.isolateRegion("c");
    fixture.cluster.powerOff(3);
    fixture.cluster.setBackgroundIoDelay(3, 0);
    fixture.cluster.start(3);
    assertThat(fixture.consumeRange(3, 1, 0, 60)).isEqualTo(expected);

    fixture.cluster.network.heal();
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void drainedBrokerReturnsFromAShortRestartWithoutGaps() {
    PartitionCluster fixture = new PartitionCluster(1, 4);
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.cluster.options = ReplicationOptions.createForHeap(1L << 30);
    fixture.start().cluster.getNode(3).host().getHealth().setDraining(true);
    fixture.scheduler.runForMillis(1_000);
    fixture.cluster.kill(3);
    fixture.appendBatches(1, 3_000);

    fixture.cluster.start(3);
    fixture.awaitTail(3, 1);

    assertThat(fixture.cluster.getNode(3).host().getStats().getInstalledSnapshotCount()).isZero();
    fixture.assertReplicasEqual(1, 3);
  }

  @Test
  void backlogThatFitsInTheLeadersMemoryIsNotReplayedAheadOfLiveWrites() {
    PartitionCluster fixture = new PartitionCluster(1, 4);
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.cluster.options = ReplicationOptions.createForHeap(8L << 30);
    fixture.start().cluster.kill(3);
    fixture.appendBatches(1, 5_000);
    fixture.cluster.network.setBytesPerSecond("a", "c", 2_000_000);
    fixture.cluster.network.setBytesPerSecond("b", "c", 2_000_000);
    long startMillis = fixture.scheduler.getNowMillis();

    fixture.cluster.start(3);
    fixture.awaitTail(3, 1);
    fixture.appendBatches(3, 1);

    assertThat(fixture.scheduler.getNowMillis() - startMillis).isLessThan(2_000);
    fixture.assertReplicasEqual(1, 3);
  }

  @Test
  void transfersAreCompressedOnlyFromTheirFormatVersion() {
    for (int featureLevel : List.of(FeatureLevel.INITIAL, FeatureLevel.LEVEL_2)) {
      PartitionCluster fixture = new PartitionCluster(1, 3);
      fixture.cluster.network.setFeatureLevel(featureLevel);
      fixture.backfillConfig = new BackfillConfig(2, 0, 0, 0, true);
      fixture.start().cluster.kill(3);
      fixture.appendBatches(1, 1_000);
      fixture.cluster.start(3);
      fixture.assertReplicasEqual(1, 2, 3);

      long copiedBytes = fixture.getBackfillStats(3).copiedBytes();
      assertThat(copiedBytes).isGreaterThan(1_000_000);
      long savedBytes = fixture.getTransferSavedBytes(1) + fixture.getTransferSavedBytes(2);
      if (featureLevel == FeatureLevel.INITIAL) {
        assertThat(savedBytes).isZero();
      } else {
        assertThat(sumServedBytes(fixture) - savedBytes).isLessThan(copiedBytes / 4);
      }
    }
  }

  @Test
  void consumerReadsThroughAGapAndLookupsSeeIt() {
    PartitionCluster fixture = createClusterWithGap(1, 1_500);
    List<DecodedRecord> expected = fixture.consumeRange(1, 1, 3_000, 3_300);

    assertThat(fixture.consumeRange(3, 1, 3_000, 3_300)).isEqualTo(expected);
    assertThat(fixture.getHost(3).getStats().gapReadCount()).isPositive();
    long timestamp = expected.getFirst().timestamp();
    assertThat(fixture.listOffset(3, 1, timestamp)).isEqualTo(fixture.listOffset(1, 1, timestamp));

    fixture.cluster.network.isolateRegion("c");
    PartitionLog log = fixture.cluster.getNode(3).storage().getSegments().openLog(1);
    long missingOffset = log.getGaps(log.getEndOffset()).getLast().toOffset() - 1;
    ReadResult unreachable = fixture.read(3, 1, missingOffset, 100);
    assertThat(unreachable.error()).isEqualTo(PartitionError.NONE);
    assertThat(unreachable.batches()).isEmpty();
  }

  @Test
  void concurrentGapReadsAllGetRecords() {
    PartitionCluster fixture = createClusterWithGap(1, 1_500);
    List<ReadResult> results = new ArrayList<>();
    long startBytes = sumServedBytes(fixture);

    for (int i = 0; i < 2_000; i++) {
      fixture.getHost(3).read(1, 4_000 + i % 100, 1_000, 0, results::add);
    }
    fixture.scheduler.runUntil(() -> results.size() == 2_000, 10_000);

    assertThat(results).noneMatch(result -> result.batches().isEmpty());
    assertThat(sumServedBytes(fixture) - startBytes).isLessThan(500_000);
  }

  @Test
  void recordsThatAConsumerReadsInAGapCrossTheLinkOnce() {
    PartitionCluster fixture = createClusterWithGap(1, 1_500);

    assertThat(fixture.consumeAll(3, 1)).isEqualTo(fixture.consumeAll(1, 1));
    fixture.awaitNoGaps(3);

    assertThat(sumServedBytes(fixture))
        .isLessThan(fixture.getBackfillStats(3).copiedBytes() * 11 / 10);
  }

  @Test
  void brokerAnnouncesBackfillOnlyWhileItCopies() {
    PartitionCluster fixture = createClusterWithGap(1, 1_500);
    NodeHealth health = fixture.cluster.getNode(3).host().getHealth();
    fixture.scheduler.runForMillis(4_000);
    assertThat(health.isBackfilling()).isTrue();

    fixture.cluster.network.isolateRegion("c");
    fixture.scheduler.runForMillis(30_000);
    assertThat(health.isBackfilling()).isFalse();

    fixture.cluster.network.heal();
    fixture.awaitNoGaps(3);
    fixture.scheduler.runForMillis(1_000);
    assertThat(health.isBackfilling()).isFalse();
  }

  @Test
  void backfillResumesAfterAPowerLossAndReportsItsProgress() {
    PartitionCluster fixture = createClusterWithGap(1, 1_500);
    fixture.scheduler.runForMillis(8_000);
    BackfillStats before = fixture.getBackfillStats(3);
    assertThat(before.bytesPerSecond()).isBetween(60_000L, 140_000L);
    assertThat(before.remainingSeconds()).isBetween(5L, 15L);

    fixture.cluster.powerOff(3);
    fixture.cluster.start(3);

    assertThat(fixture.getBackfillStats(3).remainingOffsetCount())
        .isBetween(1L, before.remainingOffsetCount() + 400);
    fixture.scheduler.runForMillis(2_000);
    assertThat(getProgress(fixture, 3).gapFreeIndex()).isLessThan(15);
    fixture.assertReplicasEqual(1, 2, 3);
    assertThat(fixture.getBackfillStats(3).remainingSeconds()).isZero();
  }

  @Test
  void backfillUsesBothRegionsAndSurvivesTheLossOfOne() {
    PartitionCluster fixture = createClusterWithGap(1, 1_500);
    fixture.scheduler.runForMillis(6_000);
    assertThat(fixture.getServedBytes(1)).isPositive();
    assertThat(fixture.getServedBytes(2)).isPositive();

    fixture.cluster.powerOff(1);

    fixture.assertReplicasEqual(2, 3);
  }

  @Test
  void replicasWithDifferentGapsFillEachOther() {
    PartitionCluster fixture = createClusterWithGap(1, 1_000);
    fixture.cluster.kill(2);
    fixture.appendBatches(1, 1_000);
    List<DecodedRecord> expected = fixture.consumeAll(1, 1);
    fixture.cluster.start(2);
    fixture.awaitTail(2, 1);
    fixture.cluster.powerOff(1);
    assertThat(fixture.getBackfillStats(2).partitionCount()).isOne();
    assertThat(fixture.getBackfillStats(3).partitionCount()).isOne();

    fixture.assertReplicasEqual(2, 3);
    assertThat(fixture.consumeAll(3, 1)).isEqualTo(expected);
  }

  @Test
  void retentionThatOvertakesBackfillEndsIt() {
    PartitionCluster fixture = createClusterWithGap(1, 3_000);
    fixture.scheduler.runForMillis(1_000);

    fixture.deleteRecords(1, 1, 8_800);

    fixture.assertReplicasEqual(1, 2, 3);
    assertThat(fixture.getHost(3).getLogStartOffset(1)).isEqualTo(8_800);
    assertThat(fixture.getBackfillStats(3).copiedBytes()).isLessThan(1_000_000);
  }

  @Test
  void thousandsOfSmallGapsCloseWithinTwoSeconds() {
    PartitionCluster fixture = new PartitionCluster(1, 5_000);
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.start().cluster.kill(3);
    fixture.appendBatches(1, 1);
    fixture.cluster.start(3);
    fixture.awaitTail(3, 1);
    long startMillis = fixture.scheduler.getNowMillis();

    fixture.awaitNoGaps(3);

    assertThat(fixture.scheduler.getNowMillis() - startMillis).isLessThan(2_000);
    assertThat(fixture.getBackfillStats(3).copiedBytes()).isGreaterThan(4_900_000);
  }

  @Test
  void movedReplicaIsSeededFromItsOwnRegion() {
    PartitionCluster fixture = new PartitionCluster(1, 1).start();
    fixture.appendBatches(1, 500);
    ReplicaId learner = fixture.cluster.getNode(4).getReplicaId();

    fixture.getHost(4).openPartition(1, learner, List.of(), 1, fixture.settings);
    assertThat(
            fixture
                .cluster
                .getNode(1)
                .host()
                .changeMembership(1, fixture.getVoters(), List.of(learner)))
        .isNull();

    fixture.assertReplicasEqual(1, 4);
    assertThat(fixture.getServedBytes(1)).isGreaterThan(480_000);
    assertThat(fixture.getServedBytes(2)).isZero();
    assertThat(fixture.getServedBytes(3)).isZero();
  }

  @Test
  void movedReplicaIsSeededFromOtherRegionsIfItsSourceIsDegraded() {
    PartitionCluster fixture = new PartitionCluster(1, 1).start();
    fixture.appendBatches(1, 500);
    TestNode source = fixture.cluster.getNode(1);
    for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
      source.loop().pauseThread();
      fixture.scheduler.runForMillis(300);
      source.loop().resume();
      fixture.scheduler.runForMillis(20);
    }
    assertThat(source.host().getHealth().getStatus(1).isDegraded()).isTrue();
    ReplicaId learner = fixture.cluster.getNode(4).getReplicaId();

    fixture.getHost(4).openPartition(1, learner, List.of(), 1, fixture.settings);
    int leaderId = fixture.cluster.getNode(2).host().getLeaderNodeId(1);
    assertThat(
            fixture
                .cluster
                .getNode(leaderId)
                .host()
                .changeMembership(1, fixture.getVoters(), List.of(learner)))
        .isNull();

    fixture.assertReplicasEqual(1, 4);
    assertThat(fixture.getServedBytes(1)).isLessThan(fixture.getBackfillStats(4).copiedBytes() / 4);
  }

  @Test
  void scrubFindsDamageAndBackfillRepairsIt() {
    PartitionCluster fixture = new PartitionCluster(1, 2);
    fixture.backfillConfig = new BackfillConfig(3, 0, 1 << 20, 5_000, true);
    fixture.start().appendBatches(1, 300);
    fixture.cluster.network.isolateRegion("c");
    for (int i = 0; i < 5; i++) {
      fixture.cluster.getDisk(3).flipRandomBit("segments/");
    }

    long passCount = fixture.getBackfillStats(3).scrubPassCount();
    fixture.scheduler.runUntil(
        () -> fixture.getBackfillStats(3).scrubPassCount() == passCount + 2, 2 * TIMEOUT_MILLIS);
    assertThat(fixture.getBackfillStats(3).stalledRangeCount()).isPositive();
    fixture.cluster.network.heal();
    fixture.awaitNoGaps(3);

    assertThat(fixture.getBackfillStats(3).copiedBytes()).isBetween(1_000L, 20_000L);
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void damageLowersTheGapFreeIndexUntilItIsRepaired() {
    PartitionCluster fixture = new PartitionCluster(1, 1);
    fixture.backfillConfig = new BackfillConfig(3, 0, 1 << 20, 5_000, true);
    fixture.start().appendBatches(1, 300);
    fixture.scheduler.runForMillis(100);
    fixture.cluster.getDisk(3).flipRandomBit("segments/");

    fixture.scheduler.runUntil(() -> getProgress(fixture, 3).gapFreeIndex() == 0, TIMEOUT_MILLIS);
    fixture.scheduler.runUntil(() -> getProgress(fixture, 3).gapFreeIndex() > 300, TIMEOUT_MILLIS);

    fixture.assertReplicasEqual(1, 2, 3);
  }

  /** Node 3 holds the first 10 batches and the tail, and copies the rest at 100 KB/s. */
  private static PartitionCluster createClusterWithGap(long seed, int missedBatchCount) {
    PartitionCluster fixture = new PartitionCluster(seed, 1);
    fixture.backfillConfig = SLOW_BACKFILL;
    fixture.start().appendBatches(1, 10);
    fixture.scheduler.runForMillis(1_500);
    fixture.cluster.kill(3);
    fixture.appendBatches(1, missedBatchCount);
    fixture.cluster.start(3);
    fixture.awaitTail(3, 1);
    assertThat(fixture.getBackfillStats(3).partitionCount()).isOne();
    return fixture;
  }

  private static long sumServedBytes(PartitionCluster fixture) {
    return fixture.getServedBytes(1) + fixture.getServedBytes(2);
  }

  private static ReplicaProgress getProgress(PartitionCluster fixture, int nodeId) {
    GroupStatus status = fixture.cluster.getNode(1).host().getStatus(1);
    return status.replicas().stream()
        .filter(progress -> progress.replica().nodeId() == nodeId)
        .findFirst()
        .orElseThrow();
  }
}
