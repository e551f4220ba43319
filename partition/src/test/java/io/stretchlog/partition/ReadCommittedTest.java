package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TransactionFixture.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.partition.proto.PartitionProto.ProducerDescription;
import io.stretchlog.replication.TestNode;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and cleanup of a partition with transactions. Node 4 has no replica. */
class ReadCommittedTest {
  private static final Map<String, String> UNLIMITED = Map.of("retention.ms", "-1");
  private static final Map<String, String> COMPACTED =
      Map.of("cleanup.policy", "compact", "delete.retention.ms", "1000", "segment.ms", "1");
  private static final long SETTLE_MILLIS = 60_000;

  private final TransactionFixture fixture = new TransactionFixture();
  private final PartitionCluster partitions = fixture.partitions;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void readWaitsAtAnOpenTransactionUntilItsMarker(int nodeId) {
    fixture.start(UNLIMITED).runTransaction(1, "key", "aborted", false);
    fixture.openTransaction(2, "key", "open");
    fixture.runTransaction(3, "key", "behind", true);
    assertThat(fixture.consumeCommittedValues(nodeId)).isEmpty();
    for (long offset = 2; offset <= 5; offset++) {
      ReadResult result = fixture.readCommitted(nodeId, offset, 100);
      assertThat(List.of(result.error(), result.sizeBytes(), result.getLastStableOffset()))
          .containsExactly(PartitionError.NONE, 0, 2L);
    }

    List<ReadResult> results = new ArrayList<>();
    partitions.getHost(nodeId).readCommitted(GROUP_ID, 2, 1 << 20, 4_000, results::add);
    fixture.endTransaction(2, true);
    partitions.scheduler.runUntil(() -> !results.isEmpty(), 200);

    assertThat(results.getFirst().batches()).hasSize(4);
    assertThat(fixture.consumeCommittedValues(nodeId)).containsExactly("open", "behind");
  }

  @Test
  void memoryReadDropsAbortedBatchesAndStopsAtAnOpenTransaction() {
    fixture.start(UNLIMITED).openTransaction(1, "key", "aborted");
    fixture.openTransaction(2, "key", "open");
    fixture.endTransaction(1, false);
    PartitionHost host = partitions.getHost(1);

    assertThat(TestBatches.decodeRecords(host.readCommittedFromMemory(GROUP_ID, 0, 1 << 20)))
        .singleElement()
        .matches(record -> record.offset() == 0 && !"aborted".equals(record.value()));
    assertThat(host.readCommittedFromMemory(GROUP_ID, 1, 1 << 20).batches()).isEmpty();
    assertThat(host.readFromMemory(GROUP_ID, 0, 1 << 20).batches()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void timestampLookupsEndAtTheLastStableOffset(int nodeId) {
    fixture.start(UNLIMITED);
    partitions.append(1, GROUP_ID, createBatch(createRecord(10, "key", "stable")));
    fixture.openTransaction(1, 0, createRecord(20, "key", "open"));

    assertThat(fixture.listCommittedOffset(nodeId, 5).offset()).isZero();
    assertThat(fixture.listCommittedOffset(nodeId, 15).offset()).isEqualTo(Partitions.UNKNOWN);
    assertThat(fixture.listCommittedOffset(nodeId, Partitions.MAX_TIMESTAMP).timestamp())
        .isEqualTo(10);
    assertThat(partitions.listOffset(nodeId, GROUP_ID, 15).offset()).isOne();
  }

  @Test
  void abortInsideAGapIsFiltered() {
    partitions.backfillConfig = new BackfillConfig(3, 100_000, 0, 0, false);
    fixture.start(UNLIMITED).openTransaction(1, "key", "aborted before the gap");
    partitions.scheduler.runForMillis(1_500);
    partitions.cluster.kill(3);
    partitions.appendBatches(1, 1_500);
    fixture.endTransaction(1, false);
    fixture.runTransaction(2, "key", "aborted in the gap", false);
    fixture.runTransaction(3, "key", "committed", true);
    partitions.cluster.start(3);
    partitions.awaitTail(3, 1);
    assertThat(partitions.getBackfillStats(3).partitionCount()).isOne();

    List<String> values = fixture.consumeCommittedValues(3);

    assertThat(partitions.getHost(3).getStats().gapReadCount()).isPositive();
    assertThat(values)
        .hasSize(4_501)
        .endsWith("committed")
        .noneMatch(value -> value.startsWith("aborted"));
  }

  @Test
  void historyFromAnotherRegionIsFilteredByItsReader() {
    fixture.start(UNLIMITED);
    List<String> expected = new ArrayList<>();
    // More aborted ranges than one filter holds.
    for (int producerId = 1; producerId <= 1_100; producerId++) {
      boolean isCommit = producerId % 50 == 0;
      fixture.runTransaction(producerId, "key", "value" + producerId, isCommit);
      if (isCommit) {
        expected.add("value" + producerId);
      }
    }
    fixture.openTransaction(0, "key", "open");
    partitions.appendBatches(1, 1_500);
    partitions.cluster.kill(1);
    partitions.cluster.awaitLeader(GROUP_ID);
    partitions.scheduler.runForMillis(3_000);
    assertThat(partitions.getHost(2).readFromMemory(GROUP_ID, 0, 1)).isNull();

    assertThat(fixture.consumeCommittedValues(4)).isEqualTo(expected);
    assertThat(fixture.consumeCommittedValues(2)).isEqualTo(expected);
  }

  @Test
  void readThatACongestedLinkTurnsIntoATransferIsFiltered() {
    fixture.start(UNLIMITED).runTransaction(1, "key", "aborted", false);
    fixture.runTransaction(2, "key", "committed", true);
    fixture.openTransaction(3, "key", "open");
    assertThat(fixture.consumeCommittedValues(4)).containsExactly("committed");
    assertThat(partitions.getServedBytes(1)).isZero();
    partitions.cluster.network.setBytesPerSecond("a", "a", 50 << 20);
    partitions.cluster.getNode(4).transport().registerHandler(Service.METADATA, (_, _, _) -> {});
    TestNode replica = partitions.cluster.getNode(1);
    replica
        .loop()
        .execute(() -> {
          while (replica.transport().isWritable(4, Channel.LIVE)) {
            replica
                .transport()
                .send(4, Channel.LIVE, Service.METADATA, Payload.of(new byte[4 << 20]));
          }
        });

    ReadResult result = fixture.readCommitted(4, 0, 1_000);

    assertThat(partitions.getServedBytes(1)).isPositive();
    assertThat(TestBatches.decodeRecords(result))
        .map(record -> record.value())
        .contains("committed")
        .doesNotContain("aborted", "open");
  }

  @Test
  void compactionKeepsTheCommittedValueAndThenForgetsTheAborts() {
    fixture.start(COMPACTED).runTransaction(1, "a", "committed", true);
    fixture.runTransaction(2, "a", "aborted", false);
    fixture.runTransaction(3, "a", null, false);
    // The key of an abort marker.
    fixture.openTransaction(4, 0, new SimpleRecord(1, new byte[4], new byte[] {'k'}));
    fixture.endTransaction(4, true);
    fixture.runTransaction(5, "b", "aborted", false);
    partitions.scheduler.runForMillis(SETTLE_MILLIS);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(fixture.consumeCommittedValues(nodeId)).containsExactly("committed", "k");
      assertThat(
              partitions
                  .getHost(nodeId)
                  .findView(GROUP_ID)
                  .transactions()
                  .abortedRanges()
                  .getRangeCount())
          .isZero();
    }
  }

  @Test
  void compactionStopsAtAnOpenTransactionWhichAReaderStillReaches() {
    fixture.start(COMPACTED).runTransaction(1, "a", "committed", true);
    fixture.runTransaction(2, "a", "aborted", false);
    fixture.openTransaction(3, "a", "open");
    partitions.append(1, GROUP_ID, createBatch(createRecord(1, "b", "last")));
    partitions.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(fixture.readCommitted(2, 1, 0).batches()).hasSize(1);
    assertThat(fixture.consumeCommittedValues(2)).containsExactly("committed");
    fixture.endTransaction(3, false);
    partitions.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.consumeCommittedValues(2)).containsExactly("committed", "last");
  }

  @ParameterizedTest
  @ValueSource(strings = {"retention.ms", "retention.bytes"})
  void retentionStopsAtAnOpenTransaction(String limitName) {
    fixture.start(Map.of(limitName, "1000", "segment.ms", "1"));
    partitions.appendBatches(1, 100);
    fixture.openTransaction(1, "key", "open");
    partitions.appendBatches(1, 200);
    partitions.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(partitions.getHost(2).getLogStartOffset(GROUP_ID)).isEqualTo(300);

    fixture.endTransaction(1, true);
    partitions.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(partitions.getHost(2).getLogStartOffset(GROUP_ID)).isGreaterThan(300);
  }

  @Test
  void deletedRecordsLeaveTheirTransactionOpen() {
    fixture.start(UNLIMITED).openTransaction(1, "key", "deleted");
    partitions.append(1, GROUP_ID, createBatch(createRecord(1, "key", "behind")));
    partitions.deleteRecords(1, GROUP_ID, 1);
    assertThat(fixture.getLastStableOffset(2)).isOne();

    fixture.endTransaction(1, false);

    assertThat(fixture.consumeCommittedValues(2)).containsExactly("behind");
  }

  @Test
  void onlyIdleProducersExpire() {
    fixture.start(UNLIMITED).runTransaction(1, "key", "committed", true);
    fixture.openTransaction(2, "key", "open");
    partitions.setClockOffset(Duration.ofHours(23), 1, 2, 3, 4);
    partitions.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(describeProducers())
        .extracting(ProducerDescription::getFirstOffset)
        .containsExactly(-1L, 2L);

    partitions.setClockOffset(Duration.ofHours(28), 1, 2, 3, 4);
    partitions.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(describeProducers()).extracting(ProducerDescription::getId).containsExactly(2L);
  }

  private List<ProducerDescription> describeProducers() {
    return partitions.awaitResult(
        callback -> partitions.getHost(4).getTransactions().describeProducers(GROUP_ID, callback));
  }
}
