package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 3 have a replica, and node 4 has none. */
class BatchVerifierTest {
  private final PartitionCluster fixture = new PartitionCluster(1, 1);
  private final byte[] batch = createBatch(createRecord(1, "key", "value"));

  private PartitionError verifyBatch(int nodeId, long baseOffset, byte[] sent) {
    return fixture.awaitResult(
        callback -> fixture.getHost(nodeId).verifyBatch(1, baseOffset, sent, callback));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void onlyABatchWithTheStoredRecordsIsConfirmed(int nodeId) {
    fixture.start();
    long offset = fixture.append(nodeId, 1, batch).baseOffset();
    byte[] rebuilt = createBatch(Compression.gzip().build(), createRecord(2, "key", "value"));

    assertThat(verifyBatch(nodeId, offset, batch)).isEqualTo(PartitionError.NONE);
    assertThat(verifyBatch(nodeId, offset, rebuilt)).isEqualTo(PartitionError.NONE);
    assertThat(verifyBatch(nodeId, offset, createBatch(createRecord(1, "key", "other"))))
        .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void everyNodeFindsTheLastBatchOfAProducer(int nodeId) {
    fixture.start();
    fixture.append(1, 1, TestBatches.createIdempotentBatch(7, 0, 0, 3));
    fixture.append(1, 1, batch);
    fixture.append(1, 1, TestBatches.createIdempotentBatch(7, 0, 3, 2));

    assertThat(findLastBatch(nodeId, 7)).isEqualTo(new ProducerBatch(PartitionError.NONE, 3, 4));
    assertThat(findLastBatch(nodeId, 8).error()).isEqualTo(PartitionError.UNKNOWN_PRODUCER_ID);
  }

  private ProducerBatch findLastBatch(int nodeId, long producerId) {
    return fixture.awaitResult(
        callback -> fixture.getHost(nodeId).findLastBatch(1, producerId, callback));
  }

  @Test
  void deletedBatchIsNotConfirmed() {
    fixture.start();
    long offset = fixture.append(1, 1, batch).baseOffset();
    fixture.<OffsetResult>awaitResult(
        callback -> fixture.getHost(1).deleteRecords(1, -1, callback));

    assertThat(verifyBatch(1, offset, batch)).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE);
  }

  @Test
  void compactedBatchIsNotConfirmed() {
    fixture.start();
    byte[] sent = createBatch(createRecord(1, "a", "1"), createRecord(1, "b", "2"));
    StoredBatch partial =
        BatchRecords.filterRecords(new StoredBatch(0, sent), (offset, _) -> offset == 1);

    assertThat(verifyAgainstRead(partial, sent)).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertThat(verifyAgainstRead(BatchRecords.createEmptyBatch(0), batch))
        .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertThat(verifyAgainstRead(new StoredBatch(1, batch), batch))
        .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE);
  }

  /** Verifies {@code sent} at offset 0, where a read has returned {@code stored}. */
  private PartitionError verifyAgainstRead(StoredBatch stored, byte[] sent) {
    var verifier = new BatchVerifier(fixture.cluster.getNode(1).loop(), Runnable::run);
    ReadResult result = ReadResult.createForBatches(0, 2, TransactionView.NONE, List.of(stored));
    return fixture.awaitResult(callback -> verifier.verifyBatch(result, 0, sent, callback));
  }

  @Test
  void outcomeIsUnknownIfNoReplicaAnswers() {
    fixture.start();
    long offset = fixture.append(4, 1, batch).baseOffset();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.cluster.kill(nodeId);
    }

    assertThat(verifyBatch(4, offset, batch)).isEqualTo(PartitionError.OUTCOME_UNKNOWN);
  }
}
