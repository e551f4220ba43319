package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.produce.FailedSequences.Attempt;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionView;
import io.stretchlog.records.BatchHeader;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/** One partition's part of a Produce request: turns the append's outcome into its result. */
final class ProducedBatch implements AppendCallback {
  /**
   * The base offset of a stored batch whose offset is unknown. Only the Java client treats -1 as
   * such; librdkafka adds each record's index, and would report the offsets of other records.
   */
  private static final long UNKNOWN_BASE_OFFSET = -(1L << 40);

  private final ProduceContext context;
  private final ProduceOperation operation;
  private final KafkaRequest request;
  private final long groupId;
  private final byte[] bytes;
  private final Attempt attempt;
  private final boolean usesLogAppendTime;
  private final PartitionProduceResponse result;
  private boolean redirectsOnFailure;
  private Errors successCode = Errors.NONE;

  ProducedBatch(
      ProduceContext context,
      ProduceOperation operation,
      long groupId,
      byte[] bytes,
      Attempt attempt,
      boolean usesLogAppendTime,
      PartitionProduceResponse result) {
    this.context = context;
    this.operation = operation;
    this.request = operation.getRequest();
    this.groupId = groupId;
    this.bytes = bytes;
    this.attempt = attempt;
    this.usesLogAppendTime = usesLogAppendTime;
    this.result = result;
  }

  /** Makes a refusal send the client to the partition's gateway. */
  void setRedirectsOnFailure(boolean redirectsOnFailure) {
    this.redirectsOnFailure = redirectsOnFailure;
  }

  @Override
  public void onComplete(PartitionError error, long baseOffset) {
    if (error == PartitionError.NONE
        && BatchHeader.isIdempotent(bytes)
        && ClientSoftware.of(request.getConnection()).mayReuseSequences()) {
      context
          .partitions()
          .verifyBatch(groupId, baseOffset, bytes, verdict -> handleVerdict(verdict, baseOffset));
    } else {
      handleVerdict(error, baseOffset);
    }
  }

  @Override
  public void onLeaderless() {
    request.releaseProduceWindow();
  }

  /**
   * After a plain success, librdkafka reports all earlier batches as delivered. It takes this code
   * for the success of this batch alone. See journal/bugs/librdkafka-first-batch-overtaken.md.
   */
  @Override
  public void onStoredInResumedEpoch(long baseOffset) {
    if (ClientSoftware.of(request.getConnection()).mayBeLibrdkafka()) {
      successCode = Errors.DUPLICATE_SEQUENCE_NUMBER;
    }
    onComplete(PartitionError.NONE, baseOffset);
  }

  /** A stored batch can be invalid at its retry, by its age or after a limit was lowered. */
  void refuseUnlessStored(ApiException cause, List<BatchIndexAndErrorMessage> recordErrors) {
    OldestBatches oldestBatches = findOldestBatches();
    AppendCallback onLookup =
        (error, baseOffset) -> {
          if (error == PartitionError.OUT_OF_ORDER_SEQUENCE) {
            result.setErrorMessage(cause.getMessage()).setRecordErrors(recordErrors);
            operation.failBatch(result, Errors.forException(cause));
            finishBatch();
          } else {
            handleResult(error, baseOffset);
          }
        };
    if (oldestBatches == null || cause instanceof RetriableException) {
      onLookup.onComplete(PartitionError.OUT_OF_ORDER_SEQUENCE, PartitionClient.UNKNOWN);
    } else if (startsNewJavaEpoch(bytes, cause) && !oldestBatches.isOldest(groupId, bytes)) {
      oldestBatches.recordRetriableRefusal(groupId, bytes);
      result.setErrorMessage(cause.getMessage());
      handleResult(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
    } else {
      // Before 2.5, the client gives a refused batch's sequence to its next one.
      boolean cancelsBatch = !ClientSoftware.of(request.getConnection()).isOlderThan(2, 5);
      context.partitions().findDuplicate(groupId, bytes, cancelsBatch, onLookup);
    }
  }

  private void handleRenumberedRetry() {
    if (getSequenceRefusals().detectResentRecords(groupId, bytes)) {
      context.sequenceConflicts().appendResentRecords(groupId, bytes, this);
      return;
    }
    operation.markRenumberedRetry();
    result.setErrorMessage("These records are already stored with another sequence");
    operation.failBatch(result, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    finishBatch();
  }

  private void handleVerdict(PartitionError error, long baseOffset) {
    if (error == PartitionError.RENUMBERED_RETRY) {
      handleRenumberedRetry();
    } else if (error == PartitionError.OUT_OF_ORDER_SEQUENCE && mayReplaceBatches()) {
      boolean isKnownToReuse = getSequenceRefusals().detectSequenceReuse(groupId, bytes);
      context
          .sequenceConflicts()
          .resolveConflict(groupId, bytes, isKnownToReuse, this::handleResult);
    } else {
      handleResult(error, baseOffset);
    }
  }

  private void handleResult(PartitionError appendError, long baseOffset) {
    PartitionError error =
        attempt.recordResult(appendError, context.view().getImage().getFeatureLevel());
    if (error == PartitionError.INVALID_PRODUCER_EPOCH && findOldestBatches() != null) {
      // The client has renumbered this batch in its new epoch, which another gateway has started.
      // See journal/bugs/new-epoch-overtakes-java-batch.md.
      error = PartitionError.UNAVAILABLE;
    }
    if (error == PartitionError.OUT_OF_ORDER_SEQUENCE) {
      context.refreshTrigger().recordSequenceGap(request.getConnection());
      if (mayReplaceBatches()) {
        getSequenceRefusals().recordRefusal(groupId, bytes);
      }
    }
    if (error != PartitionError.NONE) {
      Errors code = convertError(error);
      if (code == Errors.POLICY_VIOLATION) {
        result.setErrorMessage(
            error == PartitionError.TOO_MANY_ABORTS
                ? "The partition retains too many aborted transactions; lower its retention"
                : "The transaction has too many partitions");
      }
      boolean isRedirect = redirectsOnFailure && code == Errors.NOT_ENOUGH_REPLICAS;
      operation.failBatch(result, isRedirect ? Errors.NOT_LEADER_OR_FOLLOWER : code);
      if (code == Errors.DUPLICATE_SEQUENCE_NUMBER
          && !ClientSoftware.isJavaClient(request.getConnection())) {
        result.setBaseOffset(UNKNOWN_BASE_OFFSET);
      }
      finishBatch();
    } else {
      acknowledge(baseOffset);
    }
  }

  private void acknowledge(long baseOffset) {
    result.setErrorCode(successCode.code()).setBaseOffset(baseOffset);
    OldestBatches oldestBatches = findOldestBatches();
    if (oldestBatches != null) {
      oldestBatches.recordAcknowledgement(groupId, bytes);
    }
    context.counters().acknowledgedBatchCount.add(1);
    int recordCount = BatchHeader.getRecordCount(bytes);
    context.counters().acknowledgedRecordCount.add(recordCount);
    context.traffic().recordWrite(request, groupId, recordCount, bytes.length);
    context.counters().acknowledgedBytes.add(bytes.length);
    if (!usesLogAppendTime) {
      finishBatch();
      return;
    }
    // The stored time is that of the first attempt, raised to that of the preceding batch.
    context
        .partitions()
        .findAppendTime(
            groupId,
            baseOffset,
            timeMillis -> {
              result.setLogAppendTimeMs(timeMillis);
              finishBatch();
            });
  }

  private void finishBatch() {
    // With UNKNOWN_PRODUCER_ID and a negative log start, the Java client retries forever.
    PartitionView replica = context.partitions().findView(groupId);
    result.setLogStartOffset(replica == null ? 0 : replica.logStartOffset());
    operation.finishPart();
  }

  /** Returns null unless the batch is from an idempotent Java producer without transactions. */
  private @Nullable OldestBatches findOldestBatches() {
    Connection connection = request.getConnection();
    return bytes.length >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD
            && BatchHeader.isIdempotent(bytes)
            && !BatchHeader.isTransactional(bytes)
            && ClientSoftware.isJavaClient(connection)
        ? connection.getAttachment(OldestBatches.class, OldestBatches::new)
        : null;
  }

  /** KafkaJS keeps its producer id and epoch after a failed send, and reuses that sequence. */
  private boolean mayReplaceBatches() {
    return BatchHeader.isIdempotent(bytes)
        && !BatchHeader.isTransactional(bytes)
        && BatchHeader.getProducerEpoch(bytes) == 0
        && ClientSoftware.isLegacyRequest(request)
        && !ClientSoftware.of(request.getConnection()).mayBeLibrdkafka();
  }

  private SequenceRefusals getSequenceRefusals() {
    return request.getConnection().getAttachment(SequenceRefusals.class, SequenceRefusals::new);
  }

  /** The Java client splits a batch of several records that is too large, and keeps its epoch. */
  private static boolean startsNewJavaEpoch(byte[] batch, ApiException error) {
    return !(error instanceof RetriableException)
        && !(error instanceof RecordTooLargeException && BatchHeader.getLastOffsetDelta(batch) > 0);
  }

  private static Errors convertError(PartitionError error) {
    return switch (error) {
      case NONE -> Errors.NONE;
      // These two make clients retry at the same broker, without refreshing metadata.
      case UNAVAILABLE, OVERLOADED, LOOKUP_REQUIRED, MARKER_PENDING, STAMP_REQUIRED ->
          Errors.NOT_ENOUGH_REPLICAS;
      case OUTCOME_UNKNOWN -> Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
      case UNKNOWN_PARTITION -> Errors.NOT_LEADER_OR_FOLLOWER;
      case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
      case OUT_OF_ORDER_SEQUENCE, RENUMBERED_RETRY -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case DUPLICATE_SEQUENCE -> Errors.DUPLICATE_SEQUENCE_NUMBER;
      case INVALID_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
      case UNKNOWN_PRODUCER_ID -> Errors.UNKNOWN_PRODUCER_ID;
      case UNKNOWN_TRANSACTIONAL_PRODUCER -> Errors.INVALID_PRODUCER_ID_MAPPING;
      case TRANSACTIONS_DISABLED -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      case TOO_MANY_ABORTS, TOO_MANY_PARTICIPANTS -> Errors.POLICY_VIOLATION;
      case NOT_IN_TRANSACTION -> Errors.INVALID_TXN_STATE;
    };
  }
}
