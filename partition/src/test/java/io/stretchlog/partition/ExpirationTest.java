package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.FeatureLevel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records expire when the clocks of two regions say so. */
@ParameterizedClass
@ValueSource(ints = {FeatureLevel.LEVEL_1, FeatureLevel.LEVEL_2})
class ExpirationTest {
  private static final long SETTLE_MILLIS = 30_000;
  private static final String HOUR_MILLIS = "3600000";
  private static final Duration CLOCK_ERROR = Duration.ofDays(30);

  private final PartitionCluster fixture = new PartitionCluster(1, 1);

  ExpirationTest(int featureLevel) {
    fixture.cluster.network.setFeatureLevel(featureLevel);
  }

  @Test
  void fastLeaderDeletesNothingEvenWhileARegionIsDown() {
    startCluster(Map.of());
    appendRecord("k", "1");
    fixture.cluster.kill(3);

    assertExpirationNeedsTwoClocks(List.of(0L), List.of());
  }

  @Test
  void minimumCompactionLagNeedsTwoClocks() {
    startCluster(Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", HOUR_MILLIS));
    appendRecord("k", "1");
    appendRecord("k", "2");

    assertExpirationNeedsTwoClocks(List.of(0L, 1L), List.of(1L));
  }

  @Test
  void tombstoneOutlivesALeaderWhoseClockIsSlowAndThenFast() {
    startCluster(Map.of("cleanup.policy", "compact", "segment.ms", "1"));
    fixture.setClockOffset(CLOCK_ERROR.negated(), 1);
    appendRecord("k", null);
    appendRecord("other", "1");

    assertExpirationNeedsTwoClocks(List.of(0L, 1L), List.of(1L));
  }

  @Test
  void expiredRecordWaitsOnlySegmentMsForItsNewerNeighbors() {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    startCluster(Map.of("retention.ms", "60000", "segment.ms", "1000"));
    appendRecord("k", "1");
    fixture.scheduler.runForMillis(50_000);
    appendRecord("k", "2");
    assertThat(listOffsets()).containsExactly(0L, 1L);

    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listOffsets()).containsExactly(1L);
  }

  @Test
  void recordWithoutATimestampKeepsTheAgeOfItsBatchAfterCompaction() {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    startCluster(
        Map.of("cleanup.policy", "compact,delete", "retention.ms", "120000", "segment.ms", "1"));
    appendRecord("old", "1");
    fixture.scheduler.runForMillis(90_000);
    fixture.append(
        1,
        1,
        createBatch(
            createRecord(fixture.getWallClockMillis(), "k", "1"),
            createRecord(-1, "untimed", "x".repeat(600_000))));
    appendRecord("k", "2");

    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);
    assertThat(listOffsets()).containsExactly(2L, 3L);

    fixture.scheduler.runForMillis(3 * SETTLE_MILLIS);
    assertThat(listOffsets()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void retentionFreesThreeDisksWithoutAFreeByte(int restartCount) {
    // The reserve of StorageConfig.SIMULATION holds fewer WAL frames than one election writes.
    fixture.cluster.storageConfig =
        new StorageConfig(1 << 20, 128 << 10, 64 << 10, 1 << 10, 16 << 10, 64 << 10, 256 << 10);
    startCluster(Map.of("retention.ms", "60000"));
    fixture.appendBatches(1, 3_000);
    fixture.scheduler.runForMillis(5_000);
    List<Integer> nodeIds = List.of(1, 2, 3);
    nodeIds.forEach(nodeId -> fixture.cluster.getDisk(nodeId).setFreeBytes(0));
    // Each start takes one of the preallocated WAL files.
    for (int count = 0; count < restartCount; count++) {
      nodeIds.forEach(fixture.cluster::kill);
      nodeIds.forEach(fixture.cluster::start);
      fixture.scheduler.runForMillis(5_000);
    }

    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);

    assertThat(fixture.getHost(1).getLogStartOffset(1)).isEqualTo(9_000);
    fixture.appendBatches(1, 1);
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void retentionPassesTheGapOfALeaderWhenAllDisksAreFull() {
    startCluster(Map.of("retention.ms", "120000"));
    fillDisksWithAGapAtTheLeader();

    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);

    assertThat(fixture.getHost(2).getLogStartOffset(1)).isEqualTo(3_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact,delete", "delete"})
  void fullFollowerThatHasNotCompactedDeletesNoKeyBySize(String policy) {
    limitSizeAfterAFullFollowerMissedCompaction(policy);

    assertThat(listOffsets()).containsExactly(0L, 100L);
  }

  @Test
  void leaderThatMissedCompactionUnderAnEarlierPolicyDeletesNoKeyBySize() {
    limitSizeAfterAFullFollowerMissedCompaction("delete");
    fixture.cluster.getDisk(3).setFreeBytes(1L << 40);
    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.cluster.getNode(nodeId).host().setPreferredLeader(1, 3);
    }
    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);

    assertThat(fixture.cluster.awaitLeader(1).nodeId()).isEqualTo(3);
    assertThat(listOffsets()).containsExactly(0L, 100L);

    fixture.appendBatches(3, 100);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.getHost(3).getSizeBytes(1)).isBetween(50_000L, 55_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncompactedLeaderDeletesNoKeyBySizeWhileItsOnlyFollowerBackfills(boolean isOtherFull) {
    limitSizeAfterAFullFollowerMissedCompaction("delete");
    fixture.cluster.getDisk(3).setFreeBytes(1L << 40);
    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);
    fixture.cluster.kill(1);
    List.of(2, 3).forEach(id -> fixture.cluster.getNode(id).host().setPreferredLeader(1, 3));
    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);
    for (int index = 0; index < 2; index++) {
      fixture.appendBatches(3, 20);
      fixture.scheduler.runForMillis(SETTLE_MILLIS);
    }
    fixture.backfillConfig = new BackfillConfig(3, 200, 0, 0, false);
    fixture.cluster.start(1);
    fixture.cluster.getNode(1).host().setPreferredLeader(1, 3);
    fixture.awaitTail(1, 3);

    if (isOtherFull) {
      fixture.cluster.getDisk(2).setFreeBytes(fixture.cluster.storageConfig.minFreeBytes() / 2);
    } else {
      fixture.cluster.kill(2);
    }
    fixture.scheduler.runForMillis(15_000);

    assertThat(fixture.cluster.awaitLeader(1).nodeId()).isEqualTo(3);
    assertThat(fixture.getBackfillStats(1).partitionCount()).isOne();
    assertThat(fixture.getHost(3).getLogStartOffset(1)).isZero();

    fixture.appendBatches(3, 100);
    fixture.scheduler.runForMillis(10_000);
    assertThat(fixture.getHost(3).getSizeBytes(1)).isBetween(50_000L, 55_000L);
  }

  @Test
  void uncompactedLeaderDeletesNoKeyBySizeWhileItsOnlyFollowerIsFull() {
    limitSizeAfterAFullFollowerMissedCompaction("delete");
    fixture.cluster.getDisk(3).setFreeBytes(1L << 40);
    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);
    List.of(1, 2, 3).forEach(id -> fixture.cluster.getNode(id).host().setPreferredLeader(1, 3));
    fixture.cluster.getDisk(1).setFreeBytes(fixture.cluster.storageConfig.minFreeBytes() / 2);
    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);
    fixture.appendBatches(3, 20);

    fixture.cluster.kill(2);
    fixture.scheduler.runForMillis(15_000);

    assertThat(fixture.cluster.awaitLeader(1).nodeId()).isEqualTo(3);
    assertThat(fixture.getHost(3).getLogStartOffset(1)).isZero();
  }

  @Test
  void leaderThatReturnsWithSupersededValuesDeletesNoKeyBySize() {
    startCluster(
        Map.of(
            "cleanup.policy", "compact,delete",
            "retention.bytes", "60000",
            "min.cleanable.dirty.ratio", "0.1",
            "segment.ms", "1"));
    appendRecord("unchanged", "1");
    List<String> keys = List.of("a", "b", "c", "d");
    String value = "x".repeat(10_000);
    keys.forEach(key -> appendRecord(key, value));
    fixture.cluster.kill(1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    for (String key : keys) {
      fixture.append(2, 1, createBatch(createRecord(fixture.getWallClockMillis(), key, value)));
      fixture.scheduler.runForMillis(SETTLE_MILLIS);
    }
    // Like a queue of other partitions, this delays its pass until it leads again.
    fixture.settingsSource = callback -> callback.accept(false);
    fixture.cluster.start(1);
    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);
    assertThat(fixture.cluster.awaitLeader(1).nodeId()).isOne();
    assertThat(fixture.getHost(1).getSizeBytes(1)).isGreaterThan(80_000);

    fixture.settingsSource = callback -> callback.accept(true);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(listOffsets()).containsExactly(0L, 5L, 6L, 7L, 8L);
  }

  @Test
  void sizeLimitCountsTheGapOfALeaderWhenAllDisksAreFull() {
    startCluster(Map.of());
    fillDisksWithAGapAtTheLeader();

    PartitionSettings limited =
        PartitionSettings.parseTopicConfig(Map.of("retention.bytes", "500000"));
    List.of(1, 2, 3).forEach(nodeId -> fixture.getHost(nodeId).updateSettings(1, limited));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(fixture.getHost(2).getSizeBytes(1)).isBetween(500_000L, 505_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "isolated", "full"})
  void failedFollowerDoesNotStopRetentionBySize(String fault) {
    startCluster(Map.of("retention.bytes", "50000"));
    fixture.appendBatches(1, 10);
    switch (fault) {
      case "killed" -> fixture.cluster.kill(3);
      case "isolated" -> fixture.cluster.network.isolateNode(3);
      default -> fixture.cluster.getDisk(3).setFreeBytes(0);
    }
    fixture.appendBatches(1, 100);

    fixture.scheduler.runForMillis(10_000);

    assertThat(fixture.getHost(1).getSizeBytes(1)).isBetween(50_000L, 55_000L);
  }

  private void fillDisksWithAGapAtTheLeader() {
    long freeBytes = fixture.cluster.storageConfig.minFreeBytes() / 2;
    fixture.cluster.getDisk(1).setFreeBytes(freeBytes);
    fixture.scheduler.runForMillis(5_000);
    fixture.appendBatches(2, 1_000);
    fixture.awaitTail(1, 2);
    List.of(2, 3).forEach(nodeId -> fixture.cluster.getDisk(nodeId).setFreeBytes(freeBytes));
    fixture.scheduler.runForMillis(5_000);
    fixture.cluster.awaitLeader(1).host().transferLeadership(1, 1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.cluster.awaitLeader(1).nodeId()).isOne();
    assertThat(fixture.getBackfillStats(1).partitionCount()).isOne();
    assertThat(fixture.getHost(2).getLogStartOffset(1)).isZero();
  }

  private void limitSizeAfterAFullFollowerMissedCompaction(String policy) {
    startCluster(Map.of());
    appendRecord("unchanged", "1");
    for (int index = 0; index < 100; index++) {
      appendRecord("updated", "x".repeat(1_000));
    }
    PartitionSettings compacting =
        PartitionSettings.parseTopicConfig(Map.of("cleanup.policy", "compact", "segment.ms", "1"));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    fixture.cluster.getDisk(3).setFreeBytes(0);
    List<Integer> nodeIds = List.of(1, 2, 3);
    nodeIds.forEach(nodeId -> fixture.getHost(nodeId).updateSettings(1, compacting));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.getHost(1).getSizeBytes(1)).isLessThan(2_000);
    assertThat(fixture.getHost(3).getSizeBytes(1)).isGreaterThan(100_000);

    PartitionSettings limited =
        PartitionSettings.parseTopicConfig(
            Map.of("cleanup.policy", policy, "retention.bytes", "50000"));
    nodeIds.forEach(nodeId -> fixture.getHost(nodeId).updateSettings(1, limited));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
  }

  private void assertExpirationNeedsTwoClocks(List<Long> offsetsBefore, List<Long> offsetsAfter) {
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    fixture.setClockOffset(CLOCK_ERROR, 1, 4);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listOffsets()).isEqualTo(offsetsBefore);

    fixture.setClockOffset(CLOCK_ERROR, 2);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listOffsets()).isEqualTo(offsetsAfter);
  }

  private void startCluster(Map<String, String> config) {
    fixture.settings = PartitionSettings.parseTopicConfig(config);
    fixture.start();
  }

  private void appendRecord(String key, String value) {
    fixture.append(1, 1, createBatch(createRecord(fixture.getWallClockMillis(), key, value)));
  }

  private List<Long> listOffsets() {
    return fixture.consumeAll(1, 1).stream().map(DecodedRecord::offset).toList();
  }
}
