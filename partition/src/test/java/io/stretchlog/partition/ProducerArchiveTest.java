package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionCluster.Appended;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producer n writes its first batch at offset n. A broker's memory holds 200 producers. */
class ProducerArchiveTest {
  private static final long SETTLE_MILLIS = 25_000;
  private static final int PRODUCER_COUNT = 1_000;

  private final PartitionCluster fixture = new PartitionCluster(1, 1);

  @BeforeEach
  void startCluster() {
    fixture.maxProducerCount = 200;
    fixture.start();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void retryIsRecognizedAtAnyGatewayAfterAllReplicasCrashed(int gatewayId) {
    appendFromNewProducers(0);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Storage storage = fixture.cluster.getNode(nodeId).storage();
      fixture.awaitResult(callback -> storage.checkpoint(() -> callback.accept(true)));
      fixture.cluster.kill(nodeId);
    }
    List.of(1, 2, 3).forEach(fixture.cluster::start);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(fixture.getHost(1).getStats().producerCount()).isEqualTo(180);
    assertStoredAt(gatewayId, 5, 0, 5);
    assertStoredAt(gatewayId, 6, 1, PRODUCER_COUNT);
    ProducerBatch lastBatch =
        fixture.awaitResult(callback -> fixture.getHost(gatewayId).findLastBatch(1, 7, callback));
    assertThat(lastBatch).isEqualTo(new ProducerBatch(PartitionError.NONE, 0, 7));
  }

  @ParameterizedTest
  @CsvSource({"1, 5, 1", "4, 5, 1", "1, 5000, 0", "4, 5000, 0"})
  void pipelinedBatchesKeepTheirOrderDuringALookup(int gatewayId, long producerId, int sequence) {
    appendFromNewProducers(0);
    List<Appended> results = new ArrayList<>();
    List<Appended> expected = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      byte[] batch = createIdempotentBatch(producerId, 0, sequence + index, 1);
      BatchHeader.setResumable(batch, true);
      fixture
          .getHost(gatewayId)
          .append(1, batch, (error, offset) -> results.add(new Appended(error, offset)));
      expected.add(new Appended(PartitionError.NONE, PRODUCER_COUNT + index));
      fixture.scheduler.runForMillis(1);
    }
    fixture.scheduler.runForMillis(2_000);

    assertThat(results).isEqualTo(expected);
  }

  @Test
  void producerThatWasArchivedTwiceGetsItsLatestState() {
    appendFromNewProducers(0);
    assertStoredAt(2, 5, 1, PRODUCER_COUNT);
    appendFromNewProducers(PRODUCER_COUNT + 1);

    assertStoredAt(2, 5, 1, PRODUCER_COUNT);
    assertStoredAt(2, 6, 0, 6);
  }

  @Test
  void clientCannotForgeAProofOfAbsence() {
    appendFromNewProducers(0);
    byte[] retry =
        BatchHeader.withSearchedOffset(
            createIdempotentBatch(5, 0, 0, 1), getArchive(1).getEndOffset());

    assertThat(fixture.append(4, 1, retry).baseOffset()).isEqualTo(5);
  }

  @Test
  void missingBlockIsRetriableUntilItsOnlyCopyReturnsAndIsBackfilled() {
    appendFromNewProducers(0);
    fixture.cluster.kill(1);
    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      Storage storage = fixture.cluster.getNode(nodeId).storage();
      getArchive(nodeId).delete();
      fixture.awaitResult(callback -> storage.checkpoint(() -> callback.accept(true)));
      fixture.cluster.kill(nodeId);
      fixture.cluster.start(nodeId);
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertStoredAt(2, PRODUCER_COUNT - 1, 1, PRODUCER_COUNT);
    assertThat(fixture.append(2, 1, createIdempotentBatch(5, 0, 0, 1)).error())
        .isEqualTo(PartitionError.UNAVAILABLE);
    assertThat(fixture.cluster.getNode(2).host().getGaps(1))
        .containsExactly(new OffsetRange(0, 820));

    fixture.cluster.start(1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    fixture.cluster.kill(1);
    fixture.scheduler.runForMillis(5_000);
    assertStoredAt(2, 5, 0, 5);
  }

  @Test
  void replicaThatInstallsASnapshotCopiesTheArchive() {
    fixture.cluster.kill(3);
    appendFromNewProducers(0);
    fixture.appendBatches(1, 1_000);
    fixture.scheduler.runForMillis(4 * SETTLE_MILLIS);
    fixture.cluster.start(3);
    fixture.assertReplicasEqual(1, 2, 3);

    assertThat(fixture.getBackfillStats(3).copiedBytes())
        .isGreaterThan(fixture.getHost(3).getSizeBytes(1));
    assertThat(getArchive(3).getSizeBytes()).isPositive().isEqualTo(getArchive(1).getSizeBytes());
  }

  @Test
  void stateExpiresOnlyAfterADayAndBelowTheLogStart() {
    appendFromNewProducers(0);
    fixture.deleteRecords(1, 1, 500);
    fixture.setClockOffset(Duration.ofHours(23), 1, 2, 3, 4);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertStoredAt(2, 5, 0, 5);

    fixture.setClockOffset(Duration.ofDays(100), 1, 2, 3, 4);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertStoredAt(2, 500, 0, 500);
    assertStoredAt(2, 999, 0, 999);

    fixture.deleteRecords(1, 1, PRODUCER_COUNT);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(getArchive(2).getSizeBytes()).isZero();
    assertThat(fixture.getHost(2).getStats().producerCount()).isZero();
  }

  @Test
  void deletedPartitionLeavesNoArchive() {
    appendFromNewProducers(0);
    assertThat(fixture.getHost(2).listStoredPartitionIds()).containsExactly(1L);

    fixture.getHost(2).deletePartition(1);
    assertThat(fixture.getHost(2).listStoredPartitionIds()).isEmpty();
  }

  @Test
  void queryFindsAnArchivedDuplicateAndStoresNothing() {
    appendFromNewProducers(0);

    assertThat(findDuplicate(5, 0)).isEqualTo(new Appended(PartitionError.NONE, 5));
    assertThat(findDuplicate(6, 1).error()).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertThat(findDuplicate(5_000, 0).error()).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertStoredAt(4, 6, 1, PRODUCER_COUNT);
  }

  private Appended findDuplicate(long producerId, int sequence) {
    byte[] batch = createIdempotentBatch(producerId, 0, sequence, 1);
    return fixture.awaitResult(callback ->
        fixture
            .getHost(4)
            .findDuplicate(
                1,
                batch,
                /* cancelsBatch= */ false,
                (error, offset) -> callback.accept(new Appended(error, offset))));
  }

  private PartitionLog getArchive(int nodeId) {
    return fixture
        .cluster
        .getNode(nodeId)
        .storage()
        .getSegments()
        .openLog(SegmentStore.getAuxiliaryLogId(1));
  }

  private void appendFromNewProducers(long firstProducerId) {
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      fixture
          .getHost(1)
          .append(1, createIdempotentBatch(firstProducerId + index, 0, 0, 1), (_, _) -> {});
      fixture.scheduler.runForMillis(index % 10 == 0 ? 1 : 0);
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
  }

  private void assertStoredAt(int gatewayId, long producerId, int sequence, long expectedOffset) {
    assertThat(fixture.append(gatewayId, 1, createIdempotentBatch(producerId, 0, sequence, 1)))
        .isEqualTo(new Appended(PartitionError.NONE, expectedOffset));
  }
}
