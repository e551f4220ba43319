package io.stretchlog.partition;

import io.stretchlog.partition.cleanup.CleanupState;
import io.stretchlog.partition.producer.BatchRefusal;
import io.stretchlog.partition.producer.ProducerRegistry;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.proto.PartitionProto.SizeRetention;
import io.stretchlog.partition.proto.PartitionProto.TransactionSection;
import io.stretchlog.partition.proto.PartitionProto.UploadSection;
import io.stretchlog.partition.remote.UploadEpochs;
import io.stretchlog.partition.transaction.TransactionIndex;
import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.FeatureLevel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a partition apart from its records: a pure function of the applied
 * commands. It owns the offsets and the feature level, and dispatches every other command to the
 * component that owns it. Each component reads and writes its own part of the snapshot. Invariant:
 * {@code logStartOffset <= endOffset}; neither decreases.
 */
final class PartitionState {

  private final ProducerRegistry producers;
  private final CleanupState cleanup;

  /** Null until the first transactional batch or command. */
  private @Nullable TransactionIndex transactions;

  /** Null until the first seal. */
  private @Nullable UploadEpochs uploadEpochs;

  private Consumer<StoredBatch> controlBatchWriter = batch -> {};

  /** Selects the rules by which commands are applied. */
  private int featureLevel;

  /** The highest LogAppendTime since feature level 1. */
  private long lastAppendTimeMillis;

  private long endOffset;
  private long logStartOffset;

  PartitionState() {
    this(PartitionSnapshot.newBuilder().setVersion(FeatureLevel.INITIAL + 1).build());
  }

  PartitionState(PartitionSnapshot snapshot) {
    featureLevel = snapshot.getVersion() - 1;
    if (featureLevel < FeatureLevel.INITIAL || featureLevel > FeatureLevel.MAX_SUPPORTED) {
      throw new IllegalArgumentException(
          "partition snapshot has version %d, expected 1 to %d"
              .formatted(snapshot.getVersion(), FeatureLevel.MAX_SUPPORTED + 1));
    }
    lastAppendTimeMillis = snapshot.getLastAppendTimeMillis();
    producers = new ProducerRegistry(snapshot);
    endOffset = snapshot.getEndOffset();
    logStartOffset = snapshot.getLogStartOffset();
    cleanup = new CleanupState(snapshot);
    if (snapshot.hasUploadSection()) {
      uploadEpochs = new UploadEpochs(snapshot.getUploadSection());
    }
    if (snapshot.hasTransactionSection()) {
      transactions = new TransactionIndex(snapshot.getTransactionSection());
    }
  }

  /** Sets the receiver of the batches that end transactions, which are equal on every replica. */
  void setControlBatchWriter(Consumer<StoredBatch> controlBatchWriter) {
    this.controlBatchWriter = controlBatchWriter;
  }

  void checkInvariants() {
    if (logStartOffset < 0 || logStartOffset > endOffset) {
      throw new IllegalArgumentException(
          "offsets are out of order: log start %d, end %d".formatted(logStartOffset, endOffset));
    }
    producers.checkInvariants(endOffset);
    cleanup.checkInvariants(endOffset);
    if (uploadEpochs != null) {
      uploadEpochs.checkInvariants(endOffset);
    }
    if (transactions != null) {
      transactions.checkInvariants(endOffset);
    }
  }

  PartitionSnapshot.Builder buildSnapshot() {
    PartitionSnapshot.Builder snapshot =
        PartitionSnapshot.newBuilder()
            .setVersion(featureLevel + 1)
            .setLastAppendTimeMillis(lastAppendTimeMillis)
            .setEndOffset(endOffset)
            .setLogStartOffset(logStartOffset);
    cleanup.writeSnapshot(snapshot, featureLevel);
    producers.writeSnapshot(snapshot, featureLevel);
    if (transactions != null) {
      snapshot.setTransactionSection(transactions.buildSection());
    }
    if (uploadEpochs != null) {
      snapshot.setUploadSection(uploadEpochs.buildSection());
    }
    return snapshot;
  }

  /**
   * Returns an {@link ApplyResult}. The end offset advances only if the batch is new. A header
   * without records asks for an earlier copy, and gets OUT_OF_ORDER_SEQUENCE if there is none.
   */
  long applyBatch(byte[] batch) {
    boolean isQuery = BatchHeader.isHeaderOnly(batch);
    boolean isTransactional = BatchHeader.isTransactional(batch);
    if ((isQuery || isTransactional) && featureLevel < FeatureLevel.LEVEL_2) {
      return ApplyResult.encodeError(PartitionError.UNAVAILABLE);
    }
    if (isTransactional
        ? isQuery || !BatchHeader.isIdempotent(batch)
        : transactions != null && transactions.containsProducer(BatchHeader.getProducerId(batch))) {
      return ApplyResult.encodeError(PartitionError.NOT_IN_TRANSACTION);
    }
    long result =
        isTransactional
            ? openTransactionIndex().admitBatch(batch, endOffset)
            : producers.admitBatch(batch, endOffset, featureLevel);
    if (result < 0) {
      return ApplyResult.encodeRefusal(BatchRefusal.decodeResult(result));
    }
    if (result == endOffset) {
      if (isQuery) {
        return ApplyResult.encodeError(PartitionError.OUT_OF_ORDER_SEQUENCE);
      }
      endOffset += BatchHeader.getLastOffsetDelta(batch) + 1L;
    }
    return result;
  }

  /** Returns the {@code result} of {@link #applyBatch} as the batch's gateway gets it. */
  long markResumedEpoch(byte[] batch, long result) {
    if (result < 0 || featureLevel < FeatureLevel.LEVEL_2) {
      return result;
    }
    long producerId = BatchHeader.getProducerId(batch);
    boolean hasResumed =
        transactions != null && BatchHeader.isTransactional(batch)
            ? transactions.hasResumed(producerId)
            : producers.getTable().hasResumed(producerId);
    return hasResumed ? ApplyResult.encodeResumedOffset(result) : result;
  }

  /**
   * Returns the bytes to store for a batch that {@link #applyBatch} has just added. Gateways stamp
   * batches before the log orders them, so a LogAppendTime is raised to that of its predecessor.
   */
  byte[] orderAppendTime(byte[] batch) {
    if (featureLevel == FeatureLevel.INITIAL || !BatchHeader.hasLogAppendTime(batch)) {
      return batch;
    }
    long timeMillis = BatchHeader.getMaxTimestamp(batch);
    if (timeMillis < lastAppendTimeMillis) {
      return BatchHeader.copyWithMaxTimestamp(batch, lastAppendTimeMillis);
    }
    lastAppendTimeMillis = timeMillis;
    return batch;
  }

  /** Returns an {@link ApplyResult} whose offset is the log start offset. */
  long applyControlCommand(long index, ControlCommand command) {
    switch (command.getCommandCase()) {
      case ADVANCE_LOG_START -> {
        long offset = command.getAdvanceLogStart();
        if (offset < -1 || offset > endOffset) {
          return ApplyResult.encodeError(PartitionError.OFFSET_OUT_OF_RANGE);
        }
        logStartOffset = offset == -1 ? endOffset : Math.max(logStartOffset, offset);
      }
      case DELETE_BY_SIZE -> deleteBySize(command.getDeleteBySize());
      case MARK_TOMBSTONES, ADVANCE_TOMBSTONE_HORIZON, COMPACT_THROUGH ->
          cleanup.applyCommand(index, command, endOffset);
      case EVICT_PRODUCERS ->
          producers.evictProducersBelow(command.getEvictProducers(), featureLevel);
      case PRODUCER_COMMAND -> {
        if (featureLevel < FeatureLevel.LEVEL_2) {
          return ApplyResult.encodeError(PartitionError.UNAVAILABLE);
        }
        producers.applyCommand(command.getProducerCommand(), endOffset);
      }
      case TRANSACTION_COMMAND -> {
        raiseFeatureLevel(FeatureLevel.LEVEL_2);
        if (!openTransactionIndex()
            .applyCommand(command.getTransactionCommand(), endOffset, this::appendControlBatch)) {
          return ApplyResult.encodeError(PartitionError.MARKER_PENDING);
        }
      }
      case RECORD_RECOVERY -> {
        if (transactions != null) {
          transactions.recordRecovery(endOffset);
        }
      }
      case SEAL_RECORDS -> sealRecords(command.getSealRecords());
      case RAISE_FEATURE_LEVEL -> raiseFeatureLevel(command.getRaiseFeatureLevel());
      case NO_OP -> {
        return ApplyResult.encodeError(PartitionError.UNAVAILABLE);
      }
      // Skipping a command of a newer version would make this replica diverge.
      case COMMAND_NOT_SET -> throw new IllegalStateException("unknown command: " + command);
    }
    if (transactions != null) {
      // Every member has compacted the log below the horizon, which drops aborted batches.
      transactions.removeAbortedRangesBelow(
          Math.max(logStartOffset, cleanup.getTombstoneHorizon()));
    }
    if (uploadEpochs != null) {
      uploadEpochs.removeEpochsBefore(logStartOffset);
    }
    return logStartOffset;
  }

  private void sealRecords(long epochId) {
    raiseFeatureLevel(FeatureLevel.LEVEL_2);
    if (uploadEpochs == null) {
      uploadEpochs = new UploadEpochs(UploadSection.getDefaultInstance());
    }
    uploadEpochs.sealRecords(epochId, endOffset);
  }

  private TransactionIndex openTransactionIndex() {
    if (transactions == null) {
      transactions = new TransactionIndex(TransactionSection.getDefaultInstance());
    }
    return transactions;
  }

  private void appendControlBatch(StoredBatch batch) {
    endOffset = batch.getEndOffset();
    controlBatchWriter.accept(batch);
  }

  private void deleteBySize(SizeRetention command) {
    long offset = Math.clamp(command.getLogStartOffset(), logStartOffset, endOffset);
    if (cleanup.isFullyCompacted(
        offset, command.getCompactedOffset(), command.getPurgedHorizon())) {
      logStartOffset = offset;
    }
  }

  private void raiseFeatureLevel(int level) {
    if (featureLevel < FeatureLevel.LEVEL_2 && level >= FeatureLevel.LEVEL_2) {
      cleanup.startRecording(endOffset);
    }
    featureLevel = Math.max(featureLevel, level);
  }

  int getFeatureLevel() {
    return featureLevel;
  }

  ProducerRegistry getProducers() {
    return producers;
  }

  @Nullable TransactionIndex findTransactionIndex() {
    return transactions;
  }

  @Nullable UploadEpochs findUploadEpochs() {
    return uploadEpochs;
  }

  TransactionView getTransactionView() {
    return transactions == null ? TransactionView.NONE : transactions.getView();
  }

  long getEndOffset() {
    return endOffset;
  }

  long getLogStartOffset() {
    return logStartOffset;
  }

  CleanupState getCleanup() {
    return cleanup;
  }
}
