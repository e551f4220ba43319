package io.stretchlog.partition;

import static io.stretchlog.partition.Partitions.EARLIEST_TIMESTAMP;
import static io.stretchlog.partition.Partitions.LATEST_TIMESTAMP;
import static io.stretchlog.partition.Partitions.MAX_TIMESTAMP;
import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TestBatches.decodeRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionCluster.Appended;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionReadTest {
  private static final PartitionError NONE = PartitionError.NONE;

  private final PartitionCluster fixture = new PartitionCluster(1, 1).start();

  @Test
  void everyBrokerAppendsAndReadsWithOrWithoutAReplica() {
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      assertThat(fixture.append(nodeId, 1, createBatch(createRecord(5, "k", "v" + nodeId))))
          .isEqualTo(new Appended(NONE, nodeId - 1));
    }
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      assertThat(fixture.consumeRange(nodeId, 1, 0, 4))
          .extracting(DecodedRecord::value)
          .containsExactly("v1", "v2", "v3", "v4");
    }
  }

  @Test
  void memoryReadSharesTheAppendedBytes() {
    byte[] batch = fixture.createDistinctBatch();
    fixture.append(1, 1, batch);

    assertThat(fixture.getHost(1).readFromMemory(1, 1, 1).batches().getFirst().bytes())
        .isSameAs(batch);
    assertThat(fixture.getHost(1).readFromMemory(1, 3, 1).batches()).isEmpty();
    assertThat(fixture.getHost(1).readFromMemory(1, 4, 1)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void longPollEndsWithTheNextAppendOrItsTimeout(int nodeId) {
    long startMillis = fixture.scheduler.getNowMillis();
    assertThat(fixture.read(nodeId, 1, 0, 500)).isEqualTo(ReadResult.createEmpty(NONE, 0, 0));
    assertThat(fixture.scheduler.getNowMillis() - startMillis).isBetween(500L, 510L);

    List<ReadResult> results = new ArrayList<>();
    fixture.getHost(nodeId).read(1, 0, 1000, 3_000, results::add);
    fixture.append(2, 1, fixture.createDistinctBatch());
    fixture.scheduler.runUntil(() -> !results.isEmpty(), 100);
    fixture.scheduler.runForMillis(4_000);

    assertThat(results).hasSize(1);
    assertThat(decodeRecords(results.getFirst())).hasSize(3);
  }

  @Test
  void laggingReplicaNeitherResetsAConsumerNorReportsAnOldEnd() {
    fixture.appendBatches(1, 1);
    fixture.awaitTail(3, 1);
    fixture.cluster.network.isolateRegion("c");
    fixture.appendBatches(1, 2);

    assertThat(fixture.read(3, 1, 6, 100)).isEqualTo(ReadResult.createEmpty(NONE, 0, 3));
    assertThat(fixture.listOffset(3, 1, LATEST_TIMESTAMP).error())
        .isEqualTo(PartitionError.UNAVAILABLE);
    assertThat(fixture.listOffset(3, 1, EARLIEST_TIMESTAMP).error())
        .isEqualTo(PartitionError.UNAVAILABLE);
    assertThat(fixture.consumeRange(3, 1, 0, 3)).hasSize(3);
    assertThat(fixture.append(3, 1, fixture.createDistinctBatch()))
        .isEqualTo(new Appended(PartitionError.UNAVAILABLE, -1));

    fixture.cluster.network.heal();
    assertThat(fixture.consumeRange(3, 1, 6, 9)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {EARLIEST_TIMESTAMP, 0})
  void isolatedRegionNamesNoDeletedOffset(long timestamp) {
    fixture.appendBatches(1, 2);
    fixture.cluster.network.isolateRegion("a");
    fixture.scheduler.runForMillis(5_000);
    assertThat(fixture.deleteRecords(2, 1, 3).offset()).isEqualTo(3);

    for (int nodeId : List.of(1, 4)) {
      assertThat(fixture.listOffset(nodeId, 1, timestamp).error())
          .isEqualTo(PartitionError.UNAVAILABLE);
    }

    fixture.cluster.network.heal();
    fixture.scheduler.runForMillis(5_000);
    assertThat(fixture.listOffset(1, 1, timestamp).offset()).isEqualTo(3);
  }

  @Test
  void followerWithAFullDiskForwardsLookups() {
    fixture.cluster.getDisk(3).setFreeBytes(0);
    fixture.scheduler.runForMillis(5_000);
    fixture.appendBatches(1, 100);
    fixture.deleteRecords(1, 1, 30);

    assertThat(fixture.listOffset(3, 1, EARLIEST_TIMESTAMP).offset()).isEqualTo(30);
  }

  @Test
  void failedDeletionUpToTheEndRemovesNoLaterRecord() {
    fixture.appendBatches(1, 1);
    fixture.cluster.getNode(1).host().transferLeadership(1, 3);
    fixture.scheduler.runForMillis(500);
    fixture.appendBatches(2, 1);
    fixture.cluster.network.setRoundTripMillis("b", "c", 600);
    fixture.getHost(2).deleteRecords(1, -1, _ -> {});
    fixture.scheduler.runForMillis(10);
    // The client sees its connection close, and continues at another broker.
    fixture.cluster.kill(2);

    long offset = fixture.append(3, 1, fixture.createDistinctBatch()).baseOffset();
    fixture.scheduler.runForMillis(10_000);

    assertThat(offset).isEqualTo(6);
    assertThat(fixture.getHost(3).getLogStartOffset(1)).isLessThanOrEqualTo(offset);
    assertThat(fixture.deleteRecords(3, 1, -1).offset()).isEqualTo(9);
  }

  @Test
  void offsetThatOnlyAFollowerKnowsAsCommittedIsNotOutOfRange() {
    assertThat(fixture.append(2, 1, fixture.createDistinctBatch()).error()).isEqualTo(NONE);
    assertThat(fixture.getHost(1).getEndOffset(1)).isZero();

    assertThat(fixture.read(1, 1, 3, 0)).isEqualTo(ReadResult.createEmpty(NONE, 0, 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void offsetsOutsideTheCommittedLogAreOutOfRange(int nodeId) {
    fixture.appendBatches(1, 3);
    assertThat(fixture.deleteRecords(nodeId, 1, 4).offset()).isEqualTo(4);
    fixture.scheduler.runForMillis(100);

    assertThat(fixture.read(nodeId, 1, 3, 0).error()).isEqualTo(PartitionError.OFFSET_OUT_OF_RANGE);
    assertThat(fixture.read(nodeId, 1, 10, 0).error())
        .isEqualTo(PartitionError.OFFSET_OUT_OF_RANGE);
    assertThat(fixture.consumeRange(nodeId, 1, 4, 9)).hasSize(5);
    assertThat(fixture.listOffset(nodeId, 1, EARLIEST_TIMESTAMP).offset()).isEqualTo(4);
    assertThat(fixture.deleteRecords(nodeId, 1, 10).error())
        .isEqualTo(PartitionError.OFFSET_OUT_OF_RANGE);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void findsRecordsByTimestampAmongTheRetainedOnes(int nodeId) {
    assertThat(fixture.listOffset(nodeId, 1, MAX_TIMESTAMP))
        .isEqualTo(new OffsetResult(NONE, -1, -1));
    fixture.append(1, 1, createBatch(createRecord(900, "k", "v"), createRecord(100, "k", "v")));
    fixture.append(1, 1, createBatch(createRecord(200, "k", "v"), createRecord(400, "k", "v")));
    fixture.append(1, 1, createBatch(createRecord(400, "k", "v"), createRecord(300, "k", "v")));

    assertThat(fixture.listOffset(nodeId, 1, LATEST_TIMESTAMP).offset()).isEqualTo(6);
    assertThat(fixture.listOffset(nodeId, 1, 250)).isEqualTo(new OffsetResult(NONE, 0, 900));
    assertThat(fixture.listOffset(nodeId, 1, MAX_TIMESTAMP))
        .isEqualTo(new OffsetResult(NONE, 0, 900));

    fixture.deleteRecords(1, 1, 1);
    assertThat(fixture.listOffset(nodeId, 1, 250)).isEqualTo(new OffsetResult(NONE, 3, 400));
    assertThat(fixture.listOffset(nodeId, 1, MAX_TIMESTAMP))
        .isEqualTo(new OffsetResult(NONE, 3, 400));
    assertThat(fixture.listOffset(nodeId, 1, 401)).isEqualTo(new OffsetResult(NONE, -1, -1));
  }

  @Test
  void concurrentLookupsByTimeHoldFewBlocksAtOnce() {
    fixture.appendBatches(1, 1_000);
    fixture.cluster.setIoDelay(1, 10);
    List<Long> answerTimesMillis = new ArrayList<>();

    for (int index = 0; index < 100; index++) {
      fixture
          .getHost(1)
          .listOffset(
              1,
              0,
              result -> {
                assertThat(result.offset()).isZero();
                answerTimesMillis.add(fixture.scheduler.getNowMillis());
              });
    }
    fixture.scheduler.runUntil(() -> answerTimesMillis.size() == 100, 5_000);

    for (int index = LookupQueue.MAX_RUNNING_COUNT; index < 100; index++) {
      assertThat(answerTimesMillis.get(index))
          .isGreaterThanOrEqualTo(
              answerTimesMillis.get(index - LookupQueue.MAX_RUNNING_COUNT) + 10);
    }
  }

  @Test
  void lookupAfterATrimInsideABatchUsesTheIndex() {
    long futureMillis = fixture.getWallClockMillis() + 86_400_000;
    fixture.append(
        1, 1, createBatch(createRecord(futureMillis, "k", "v"), createRecord(1, "k", "v")));
    fixture.appendBatches(1, 1_000);
    fixture.deleteRecords(1, 1, 1);
    long startBytes = fixture.cluster.getNode(1).storage().getStats().segmentReadBytes();

    assertThat(fixture.listOffset(1, 1, MAX_TIMESTAMP).offset()).isGreaterThan(2_900);

    assertThat(fixture.cluster.getNode(1).storage().getStats().segmentReadBytes() - startBytes)
        .isLessThan(500_000);
  }

  @Test
  void lookupsOfManyStepsDoNotBlockAShortOne() {
    long futureMillis = fixture.getWallClockMillis() + 86_400_000;
    fixture.append(
        1, 1, createBatch(createRecord(futureMillis, "k", "v"), createRecord(1, "k", "v")));
    fixture.deleteRecords(1, 1, 1);
    fixture.awaitResult(
        callback -> fixture.cluster.getNode(1).storage().checkpoint(() -> callback.accept(true)));
    fixture.cluster.setIoDelay(1, 5);
    List<OffsetResult> slowResults = new ArrayList<>();
    for (int count = 0; count < LookupQueue.MAX_RUNNING_COUNT; count++) {
      fixture.getHost(1).listOffset(1, MAX_TIMESTAMP, slowResults::add);
    }

    assertThat(fixture.listOffset(1, 1, 0).offset()).isEqualTo(1);

    assertThat(slowResults).isEmpty();
    fixture.scheduler.runUntil(() -> slowResults.size() == LookupQueue.MAX_RUNNING_COUNT, 60_000);
    assertThat(slowResults).containsOnly(new OffsetResult(NONE, 1, 1));
  }

  @Test
  void brokerWithoutAReplicaReadsHistoryFromAnotherRegionWhenItsOwnIsDown() {
    fixture.appendBatches(1, 200);
    List<DecodedRecord> expected = fixture.consumeAll(1, 1);
    fixture.cluster.powerOff(1);

    assertThat(fixture.consumeRange(4, 1, 0, 600)).hasSize(600).isEqualTo(expected);
    assertThat(fixture.getServedBytes(2)).isGreaterThan(150_000);
  }

  @Test
  void retriedBatchesKeepTheirOffsetsAfterAFailoverAndARestartOfAllNodes() {
    for (int sequence = 0; sequence < 5; sequence++) {
      fixture.append(1, 1, createIdempotentBatch(7, 0, sequence, 1));
    }
    fixture.appendBatches(1, 300);
    fixture.cluster.powerOff(1);
    assertThat(fixture.append(2, 1, createIdempotentBatch(7, 0, 4, 1)))
        .isEqualTo(new Appended(NONE, 4));

    fixture.cluster.powerOff(2);
    fixture.cluster.powerOff(3);
    List.of(1, 2, 3).forEach(fixture.cluster::start);
    fixture.cluster.awaitLeader(1);
    for (int sequence = 0; sequence < 5; sequence++) {
      assertThat(fixture.append(3, 1, createIdempotentBatch(7, 0, sequence, 1)))
          .isEqualTo(new Appended(NONE, sequence));
    }
    assertThat(fixture.listOffset(1, 1, LATEST_TIMESTAMP).offset()).isEqualTo(905);
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void retentionByTimeAndSizeMovesTheLogStartOnEveryReplica() {
    fixture.appendBatches(1, 100);
    updateSettings(Map.of("retention.bytes", "20000"));
    fixture.scheduler.runForMillis(11_000);

    long logStartOffset = fixture.getHost(1).getLogStartOffset(1);
    assertThat(logStartOffset).isBetween(230L, 245L);
    assertThat(fixture.getHost(3).getLogStartOffset(1)).isEqualTo(logStartOffset);

    updateSettings(Map.of("retention.ms", "60000"));
    fixture.scheduler.runForMillis(40_000);
    assertThat(fixture.getHost(3).getLogStartOffset(1)).isEqualTo(logStartOffset);
    fixture.scheduler.runForMillis(20_000);
    assertThat(fixture.getHost(3).getLogStartOffset(1)).isEqualTo(300);
    assertThat(fixture.append(3, 1, fixture.createDistinctBatch()).baseOffset()).isEqualTo(300);
  }

  @Test
  void deletingAPartitionEndsItsLongPollsAndRemovesItsFiles() {
    fixture.appendBatches(1, 100);
    List<ReadResult> results = new ArrayList<>();
    fixture.getHost(1).read(1, 300, 1000, 30_000, results::add);

    fixture.getHost(1).deletePartition(1);
    fixture.scheduler.runForMillis(5_000);

    assertThat(results).containsExactly(ReadResult.createFailure(PartitionError.UNKNOWN_PARTITION));
    assertThat(fixture.getHost(1).listStoredPartitionIds()).isEmpty();
    assertThat(fixture.cluster.getDisk(1).getPaths("segments/")).isEmpty();
    assertThat(fixture.read(1, 99, 0, 0).error()).isEqualTo(PartitionError.UNKNOWN_PARTITION);
  }

  private void updateSettings(Map<String, String> config) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.getHost(nodeId).updateSettings(1, PartitionSettings.parseTopicConfig(config));
    }
  }
}
