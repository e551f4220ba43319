package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.transport.Transport;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
  private static final long SETTLE_MILLIS = 40_000;

  /** A rewrite of such a file fits into half of the simulation's reserve. */
  private static final String SMALL_SEGMENT_BYTES = "65536";

  private PartitionCluster fixture;

  @Test
  void keepsTheLatestValueOfEachKeyAtItsOffset() {
    startCluster(Map.of());
    for (int round = 0; round < 3; round++) {
      fixture.append(
          1,
          1,
          createBatch(
              Compression.zstd().build(),
              createRecord(1, "a", "a" + round),
              createRecord(1, "only" + round, "x"),
              createRecord(1, "b", "b" + round)));
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    fixture.assertReplicasEqual(1, 2, 3);
    assertThat(fixture.consumeAll(2, 1))
        .extracting(DecodedRecord::offset, DecodedRecord::value)
        .containsExactly(
            tuple(1L, "x"), tuple(4L, "x"), tuple(6L, "a2"), tuple(7L, "x"), tuple(8L, "b2"));
    long passCount = fixture.getHost(2).getStats().compactionPassCount();
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.getHost(2).getStats().compactionPassCount()).isEqualTo(passCount);
  }

  @Test
  void tombstoneOutlivesItsValueByTheDeleteRetention() {
    startCluster(Map.of("delete.retention.ms", "60000"));
    appendRecord("k", "v");
    appendRecord("k", null);
    appendRecord("other", "v");

    fixture.scheduler.runForMillis(55_000);
    assertThat(getValuesOfKey(2, "k")).containsExactly((String) null);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(getValuesOfKey(2, "k")).isEmpty();
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void deletedKeyDoesNotReturnOnAReplicaThatMissedTheTombstone() {
    startCluster(Map.of());
    appendRecord("k", "v");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    fixture.cluster.kill(3);
    appendRecord("k", null);
    fixture.appendBatches(1, 100);
    fixture.scheduler.runForMillis(3 * SETTLE_MILLIS);
    assertThat(getValuesOfKey(1, "k")).containsExactly((String) null);

    fixture.cluster.start(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(fixture.getBackfillStats(3).copiedBytes()).isPositive();
    assertThat(getValuesOfKey(3, "k")).isEmpty();
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void recordsYoungerThanTheMinimumLagAreKept() {
    startCluster(Map.of("min.compaction.lag.ms", "60000"));
    appendRecord("k", "1");
    appendRecord("k", "2");

    fixture.scheduler.runForMillis(50_000);
    assertThat(getValuesOfKey(1, "k")).containsExactly("1", "2");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(getValuesOfKey(1, "k")).containsExactly("2");
  }

  @Test
  void defaultHeadKeepsEveryUpdateWhateverItsTimestamp() {
    fixture = new PartitionCluster(1, 1);
    fixture.settings = PartitionSettings.parseTopicConfig(Map.of("cleanup.policy", "compact"));
    fixture.start().append(1, 1, createBatch(createRecord(1, "k", "1"), createRecord(2, "k", "2")));
    appendRecord("k", "3");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(getValuesOfKey(2, "k")).containsExactly("1", "2", "3");
  }

  @Test
  void headEndsAfterSegmentMsAlsoAcrossARestartAndSupersedesNothing() {
    startCluster(Map.of("segment.ms", "60000", "min.cleanable.dirty.ratio", "0"));
    appendRecord("k", "1");
    appendRecord("k", "2");
    fixture.scheduler.runForMillis(50_000);
    appendRecord("k", "3");
    assertThat(getValuesOfKey(1, "k")).containsExactly("1", "2", "3");
    fixture.awaitResult(
        callback -> fixture.cluster.getNode(1).storage().checkpoint(() -> callback.accept(true)));
    fixture.cluster.kill(1);
    fixture.cluster.start(1);

    fixture.scheduler.runForMillis(30_000);
    assertThat(getValuesOfKey(1, "k")).containsExactly("2", "3");
    fixture.scheduler.runForMillis(50_000);
    assertThat(getValuesOfKey(1, "k")).containsExactly("3");
  }

  @Test
  void headEndsAfterSegmentBytes() {
    startCluster(Map.of("segment.ms", "604800000", "segment.bytes", "1048576"));
    for (int index = 0; index < 300; index++) {
      appendRecord("k", "x".repeat(10 << 10));
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(getValuesOfKey(2, "k").size()).isBetween(102, 160);
  }

  @Test
  void maximumLagOverridesTheHeadAndTheDirtyRatioWithFewPasses() {
    startCluster(
        Map.of(
            "segment.ms",
            "604800000",
            "delete.retention.ms",
            "86400000",
            "max.compaction.lag.ms",
            "60000",
            "min.cleanable.dirty.ratio",
            "1"));
    for (int second = 0; second < 180; second++) {
      appendRecord("k", "" + second);
      fixture.scheduler.runForMillis(1_000);
    }

    assertThat(getValuesOfKey(2, "k")).hasSizeBetween(29, 66);
    assertThat(fixture.getHost(2).getStats().compactionPassCount()).isBetween(3L, 5L);
  }

  @Test
  void futureTimestampDoesNotSuspendTheMaximumLagOfLaterRecords() {
    startCluster(Map.of("segment.ms", "604800000", "max.compaction.lag.ms", "60000"));
    long futureMillis = fixture.getWallClockMillis() + 3_600_000;
    fixture.append(1, 1, createBatch(createRecord(futureMillis, "future", "1")));
    appendRecord("k", "1");
    appendRecord("k", "2");
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(getValuesOfKey(2, "k")).containsExactly("1", "2");

    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(getValuesOfKey(2, "k")).containsExactly("2");
  }

  /** A checkpoint just after the appends precedes the sweep's sample, and prevents a replay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashOfAllReplicasDoesNotRestartTheMaximumLag(boolean hasCheckpoint) {
    startCluster(Map.of("segment.ms", "604800000", "max.compaction.lag.ms", "60000"));
    fixture.scheduler.runForMillis(1_000);
    long futureMillis = fixture.getWallClockMillis() + 3_600_000;
    fixture.append(1, 1, createBatch(createRecord(futureMillis, "future", "1")));
    appendRecord("k", "1");
    appendRecord("k", "2");
    fixture.awaitTail(2, 1);
    if (hasCheckpoint) {
      fixture.awaitResult(
          callback -> fixture.cluster.getNode(2).storage().checkpoint(() -> callback.accept(true)));
    }
    fixture.scheduler.runForMillis(50_000);
    List.of(1, 2, 3).forEach(fixture.cluster::kill);
    List.of(1, 2, 3).forEach(fixture.cluster::start);
    fixture.scheduler.runForMillis(5_000);
    assertThat(getValuesOfKey(2, "k")).containsExactly("1", "2");

    fixture.scheduler.runForMillis(20_000);

    assertThat(getValuesOfKey(2, "k")).containsExactly("2");
  }

  @Test
  void backfillCopiesABatchThatRecompressionHasMadeLargerThanAMessage() {
    startCluster(Map.of());
    fixture.cluster.kill(3);
    // The default level's window finds no repetition. The records total just under 64 MiB.
    byte[] value = new byte[(4 << 20) - 32];
    new Random(1).nextBytes(value);
    SimpleRecord[] records = new SimpleRecord[17];
    Arrays.setAll(
        records,
        index ->
            new SimpleRecord(
                1, new byte[] {(byte) (index % 16)}, index == 0 ? new byte[1] : value));
    fixture.append(1, 1, createBatch(Compression.zstd().level(17).build(), records));
    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);
    long sizeBytes = fixture.getHost(1).getSizeBytes(1);
    assertThat(sizeBytes).isGreaterThan(Transport.MAX_MESSAGE_BYTES);

    fixture.cluster.start(3);
    fixture.awaitTail(3, 1);
    fixture.awaitNoGaps(3);

    assertThat(fixture.getHost(3).getSizeBytes(1)).isEqualTo(sizeBytes);
  }

  @Test
  void passIndexesOnlyAPartOfABatchWithMoreKeysThanItsLimit() {
    startCluster(Map.of("min.cleanable.dirty.ratio", "0", "delete.retention.ms", "86400000"));
    SimpleRecord[] records = new SimpleRecord[500_002];
    Arrays.setAll(records, index -> createRecord(1, "" + index % 500_001, ""));
    fixture.append(1, 1, createBatch(Compression.zstd().build(), records));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(fixture.getHost(2).getStats().compactionPassCount()).isEqualTo(2);
    assertThat(fixture.consumeAll(2, 1)).hasSize(500_001).noneMatch(each -> each.offset() == 0);
  }

  @Test
  void followerThatSupersededRecordsHaveFilledCompactsThemAndThenFillsItsGap() {
    startCluster(Map.of("min.compaction.lag.ms", "60000"));
    long reserveBytes = fixture.cluster.storageConfig.minFreeBytes();
    fixture.cluster.getDisk(3).setFreeBytes(reserveBytes + 1_000_000);
    for (int index = 0; index < 300; index++) {
      byte[] value = new byte[4_000];
      new Random(index).nextBytes(value);
      SimpleRecord record = new SimpleRecord(fixture.getWallClockMillis(), new byte[] {'k'}, value);
      assertThat(fixture.append(1, 1, createBatch(record)).error()).isEqualTo(PartitionError.NONE);
      fixture.scheduler.runForMillis(50);
    }
    assertThat(fixture.cluster.getNode(3).storage().getWal().isFull()).isTrue();
    assertThat(fixture.getBackfillStats(3).partitionCount()).isOne();

    fixture.scheduler.runForMillis(3 * SETTLE_MILLIS);

    assertThat(fixture.cluster.getNode(3).storage().getWal().isFull()).isFalse();
    assertThat(fixture.getBackfillStats(3).partitionCount()).isZero();
    assertThat(fixture.cluster.fatalErrors).isEmpty();
  }

  @Test
  void fullFollowerCompactsTheRecordsBehindItsGap() {
    startWithSupersededRecordsBehindAGap();
    fillDisk(3);
    fixture.setBackfillConfig(3, BackfillConfig.DEFAULT);
    fixture.scheduler.runForMillis(5_000);
    // The transfers that were in flight are a large part of the simulation's reserve.
    fillDisk(3);
    assertThat(fixture.getBackfillStats(3).partitionCount()).isOne();

    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);

    assertThat(isDiskFull(3)).isFalse();
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void fullFollowerRemovesTheValuesOfKeysThatWereDeletedInItsGap() {
    startCluster(Map.of("min.cleanable.dirty.ratio", "0", "segment.bytes", SMALL_SEGMENT_BYTES));
    appendRandomValues(300, 300);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    fillDisk(3);
    for (int index = 0; index < 300; index++) {
      appendRecord("k" + index, null);
    }

    fixture.scheduler.runForMillis(3 * SETTLE_MILLIS);

    assertThat(isDiskFull(3)).isFalse();
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void fullFollowerKeepsValuesWhoseSuccessorsItLacksAndRepeatsNoPass() {
    startCluster(Map.of("min.cleanable.dirty.ratio", "0", "segment.bytes", SMALL_SEGMENT_BYTES));
    appendRandomValues(300, 300);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    fillDisk(3);
    long sizeBytes = fixture.getHost(3).getSizeBytes(1);
    for (int index = 0; index < 300; index++) {
      appendRecord("k" + index, "updated");
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    long passCount = fixture.getHost(3).getStats().compactionPassCount();

    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(fixture.getHost(1).getSizeBytes(1)).isLessThan(sizeBytes / 10);
    assertThat(fixture.getHost(3).getSizeBytes(1)).isEqualTo(sizeBytes);
    assertThat(fixture.getHost(3).getStats().compactionPassCount()).isEqualTo(passCount);
  }

  /** Node 3 holds 1.2 MB of one key's values, which stay for 60 s, behind a gap of 800 KB. */
  private void startWithSupersededRecordsBehindAGap() {
    startCluster(
        Map.of(
            "min.compaction.lag.ms",
            "60000",
            "min.cleanable.dirty.ratio",
            "0.01",
            "segment.bytes",
            SMALL_SEGMENT_BYTES));
    fixture.cluster.kill(3);
    appendRandomValues(200, 200);
    fixture.scheduler.runForMillis(4_000);
    fixture.appendBatches(1, 1);
    fixture.backfillConfig = new BackfillConfig(2, 1_000, 0, 3_600_000, true);
    fixture.cluster.start(3);
    fixture.awaitTail(3, 1);
    appendRandomValues(300, 1);
    assertThat(fixture.getBackfillStats(3).partitionCount()).isOne();
  }

  /** Appends {@code recordCount} values of 4 KB to the keys {@code k0} and following, in turn. */
  private void appendRandomValues(int recordCount, int keyCount) {
    for (int index = 0; index < recordCount; index++) {
      byte[] value = new byte[4_000];
      new Random(index).nextBytes(value);
      byte[] key = ("k" + index % keyCount).getBytes(UTF_8);
      SimpleRecord record = new SimpleRecord(fixture.getWallClockMillis(), key, value);
      assertThat(fixture.append(1, 1, createBatch(record)).error()).isEqualTo(PartitionError.NONE);
    }
  }

  private void fillDisk(int nodeId) {
    fixture.awaitResult(callback ->
        fixture.cluster.getNode(nodeId).storage().checkpoint(() -> callback.accept(true)));
    fixture
        .cluster
        .getDisk(nodeId)
        .setFreeBytes(fixture.cluster.storageConfig.minFreeBytes() - 40_000);
    fixture.scheduler.runUntil(() -> isDiskFull(nodeId), SETTLE_MILLIS);
    fixture.scheduler.runForMillis(2_000);
  }

  private boolean isDiskFull(int nodeId) {
    return fixture.cluster.getNode(nodeId).storage().getWal().isFull();
  }

  private void startCluster(Map<String, String> overrides) {
    Map<String, String> config = new HashMap<>();
    config.put("cleanup.policy", "compact");
    config.put("delete.retention.ms", "1000");
    config.put("segment.ms", "1");
    config.putAll(overrides);
    fixture = new PartitionCluster(1, 1);
    fixture.settings = PartitionSettings.parseTopicConfig(config);
    fixture.start();
  }

  private void appendRecord(String key, String value) {
    byte[] batch = createBatch(createRecord(fixture.getWallClockMillis(), key, value));
    assertThat(fixture.append(1, 1, batch).error()).isEqualTo(PartitionError.NONE);
  }

  private List<String> getValuesOfKey(int nodeId, String key) {
    return fixture.consumeAll(nodeId, 1).stream()
        .filter(record -> key.equals(record.key()))
        .map(DecodedRecord::value)
        .toList();
  }
}
