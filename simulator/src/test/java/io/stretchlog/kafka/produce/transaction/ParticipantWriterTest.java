package io.stretchlog.kafka.produce.transaction;

import static io.stretchlog.partition.PartitionError.INVALID_PRODUCER_EPOCH;
import static io.stretchlog.partition.PartitionError.NONE;
import static io.stretchlog.partition.PartitionError.NOT_IN_TRANSACTION;
import static io.stretchlog.partition.PartitionError.OUTCOME_UNKNOWN;
import static io.stretchlog.partition.PartitionError.STAMP_REQUIRED;
import static io.stretchlog.partition.PartitionError.UNAVAILABLE;
import static io.stretchlog.partition.PartitionError.UNKNOWN_PRODUCER_ID;
import static io.stretchlog.partition.PartitionError.UNKNOWN_TRANSACTIONAL_PRODUCER;
import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TestBatches.createTransactionalBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.produce.transaction.ParticipantCheck.Mode;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionQuery;
import io.stretchlog.partition.PartitionTransactions.OrphanOutcome;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The test answers each append and each query. It is in this module to detect planted bugs. */
class ParticipantWriterTest implements ProducerEpoch.QueryRunner {
  private record Append(StoredBatch batch, AppendCallback callback) {}

  private record Query(PartitionQuery<?> query, Consumer<Object> callback) {}

  private final Queue<Append> appends = new ArrayDeque<>();
  private final Queue<Query> queries = new ArrayDeque<>();
  private final List<PartitionError> results = new ArrayList<>();
  private RetryPolicy retryPolicy = RetryPolicy.OLDEST_BATCH;
  private ParticipantWriter writer;

  @Test
  void duplicateIsNotAcknowledgedBeforeItsRegistration() {
    createWriter(true, true);
    sendBatch(0);
    answerAppend(NONE);
    answerCheck(Mode.REGISTER, UNAVAILABLE, 0);
    sendBatch(0);
    sendBatch(1);
    answerAppend(NONE);
    answerAppend(NONE);
    assertThat(results).containsExactly(OUTCOME_UNKNOWN);

    answerCheck(Mode.REGISTER, NONE, 1);
    sendBatch(2);
    answerAppend(NONE);

    assertThat(results).containsExactly(OUTCOME_UNKNOWN, NONE, NONE, NONE);
    assertThat(queries).isEmpty();
  }

  @Test
  void batchWithAnotherOwnersProducerIdIsNotAppended() {
    createWriter(true, false);
    sendBatch(0);
    answerCheck(Mode.REGISTER, UNKNOWN_TRANSACTIONAL_PRODUCER, 0);

    assertThat(results).containsExactly(UNKNOWN_TRANSACTIONAL_PRODUCER);
    assertThat(appends).isEmpty();
    assertThat(queries).isEmpty();
  }

  @Test
  void batchesThatWaitForTheOwnerKeepTheirOrder() {
    createWriter(true, false);
    sendBatch(0);
    sendBatch(1);
    answerCheck(Mode.REGISTER, NONE, 1);
    sendBatch(2);

    assertThat(appends)
        .extracting(append -> BatchHeader.getFirstSequence(append.batch().bytes()))
        .containsExactly(0, 1, 2);
  }

  @Test
  void connectionIsStampedFromTheRetryOfARefusedBatch() {
    createWriter(false, true);
    sendBatch(5);
    answerCheck(Mode.VERIFY, NONE, 3);
    assertThat(BatchHeader.getTransactionStamp(answerAppend(STAMP_REQUIRED))).isZero();
    assertThat(results).containsExactly(UNAVAILABLE);

    sendBatch(4);
    sendBatch(5);
    sendBatch(6);

    assertThat(appends)
        .extracting(append -> BatchHeader.getTransactionStamp(append.batch().bytes()))
        .containsExactly(0L, 3L, 3L);
  }

  @Test
  void clientThatRebuildsItsBatchesIsNotRefusedAfterAnAbort() {
    retryPolicy = RetryPolicy.NEW_BATCHES;
    createWriter(false, true);
    sendBatch(5);
    answerCheck(Mode.VERIFY, NONE, 3);
    answerAppend(STAMP_REQUIRED);

    assertThat(BatchHeader.getTransactionStamp(answerAppend(NONE))).isEqualTo(3);
    assertThat(results).containsExactly(NONE);
  }

  @Test
  void stampIsRequestedIfALaggingReplicaShowsTheAbortedTransactionAsOpen() {
    createWriter(false, true);
    sendBatch(0);
    answerCheck(Mode.VERIFY, NONE, 1);
    answerAppend(NONE);
    sendBatch(1);
    answerCheck(Mode.VERIFY_UNLESS_OPEN, NONE, 0);
    answerAppend(STAMP_REQUIRED);
    answerCheck(Mode.VERIFY, NONE, 2);

    sendBatch(1);

    assertThat(BatchHeader.getTransactionStamp(answerAppend(NONE))).isEqualTo(2);
  }

  @Test
  void unlistedBatchFailsFinallyOnlyOnceItsOrphanIsAborted() {
    createWriter(false, true);
    for (OrphanOutcome outcome : List.of(OrphanOutcome.UNAVAILABLE, OrphanOutcome.ENDED)) {
      sendBatch(0);
      answerAppend(NONE);
      answerCheck(Mode.VERIFY, NOT_IN_TRANSACTION, 1);
      queries.remove().callback().accept(outcome);
    }

    assertThat(results).containsExactly(OUTCOME_UNKNOWN, NOT_IN_TRANSACTION);
  }

  @Test
  void batchesBehindAnEarlierEpochStartOneOrphanCheck() {
    createWriter(true, true);
    sendBatch(0);
    sendBatch(1);
    answerCheck(Mode.REGISTER, NONE, 2);
    answerAppend(PartitionError.MARKER_PENDING);
    answerAppend(PartitionError.MARKER_PENDING);

    assertThat(results).containsExactly(UNAVAILABLE, UNAVAILABLE);
    assertThat(queries).hasSize(1);
  }

  @Test
  void storedBatchOfAFencedProducerIsNotAcknowledged() {
    createWriter(true, true);
    sendBatch(0);
    answerAppend(NONE);
    answerCheck(Mode.REGISTER, INVALID_PRODUCER_EPOCH, 0);
    queries.remove().callback().accept(OrphanOutcome.LISTED);

    assertThat(results).containsExactly(INVALID_PRODUCER_EPOCH);
  }

  @Test
  void javaProducerThatThePartitionHasForgottenResumesWithItsRetry() {
    createWriter(false, true);
    sendBatch(5);
    assertThat(BatchHeader.isResumable(answerAppend(UNKNOWN_PRODUCER_ID))).isFalse();

    sendBatch(5);

    assertThat(BatchHeader.isResumable(answerAppend(NONE))).isTrue();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> void queryPartition(long groupId, PartitionQuery<T> query, Consumer<T> callback) {
    queries.add(new Query(query, (Consumer<Object>) callback));
  }

  private void createWriter(boolean usesVersion2, boolean isOwnerConfirmed) {
    var producer = new TransactionalProducer("id", 7);
    writer =
        new ProducerEpoch(this, producer, (short) 0, usesVersion2, retryPolicy, isOwnerConfirmed)
            .getWriter(1);
  }

  /** The client's base offset field must not become a stamp. */
  private void sendBatch(int sequence) {
    byte[] bytes = createTransactionalBatch(7, 0, sequence, createRecord(0, "key", "value"));
    ByteBuffer.wrap(bytes).putLong(99);
    writer.appendBatch(
        bytes,
        (_, stamped, callback) -> appends.add(new Append(new StoredBatch(0, stamped), callback)),
        (error, _) -> results.add(error));
  }

  private byte[] answerAppend(PartitionError error) {
    Append append = appends.remove();
    append.callback().onComplete(error, 0);
    return append.batch().bytes();
  }

  private void answerCheck(Mode expectedMode, PartitionError error, long number) {
    Query query = queries.remove();
    assertThat(((ParticipantCheck) query.query()).mode()).isEqualTo(expectedMode);
    query.callback().accept(new ParticipantCheck.Result(error, number));
  }
}
