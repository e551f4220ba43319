package io.stretchlog.partition;

import io.stretchlog.partition.PartitionProto.ControlCommand;
import io.stretchlog.partition.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.PartitionProto.TombstoneMark;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.FeatureLevel;

/**
 * The replicated state of a partition apart from its records: a pure function of the applied
 * commands. Invariants: {@code logStartOffset <= endOffset} and {@code tombstoneHorizon <=
 * tombstoneMark.offset <= endOffset}; none of them decreases.
 */
final class PartitionState {

  private final ProducerTable producers;

  /** Selects the rules by which commands are applied. */
  private int featureLevel = FeatureLevel.INITIAL;

  /** The highest LogAppendTime since feature level 1. */
  private long lastAppendTimeMillis;

  private long endOffset;
  private long logStartOffset;
  private long tombstoneHorizon;

  private TombstoneMark tombstoneMark = TombstoneMark.getDefaultInstance();

  PartitionState() {
    producers = new ProducerTable();
  }

  PartitionState(PartitionSnapshot snapshot) {
    featureLevel = snapshot.getVersion() - 1;
    if (featureLevel < FeatureLevel.INITIAL || featureLevel > FeatureLevel.MAX_SUPPORTED) {
      throw new IllegalArgumentException(
          "partition snapshot has version %d, expected 1 to %d"
              .formatted(snapshot.getVersion(), FeatureLevel.MAX_SUPPORTED + 1));
    }
    lastAppendTimeMillis = snapshot.getLastAppendTimeMillis();
    producers = ProducerTable.parseSnapshot(snapshot);
    endOffset = snapshot.getEndOffset();
    logStartOffset = snapshot.getLogStartOffset();
    tombstoneHorizon = snapshot.getTombstoneHorizon();
    tombstoneMark = snapshot.getTombstoneMark();
  }

  void checkInvariants() {
    if (logStartOffset < 0
        || logStartOffset > endOffset
        || tombstoneHorizon < 0
        || tombstoneHorizon > tombstoneMark.getOffset()
        || tombstoneMark.getOffset() > endOffset) {
      throw new IllegalArgumentException(
          "offsets are out of order: log start %d, horizon %d, mark %d, end %d"
              .formatted(logStartOffset, tombstoneHorizon, tombstoneMark.getOffset(), endOffset));
    }
  }

  PartitionSnapshot.Builder buildSnapshot() {
    PartitionSnapshot.Builder snapshot =
        PartitionSnapshot.newBuilder()
            .setVersion(featureLevel + 1)
            .setLastAppendTimeMillis(lastAppendTimeMillis)
            .setEndOffset(endOffset)
            .setLogStartOffset(logStartOffset)
            .setTombstoneHorizon(tombstoneHorizon)
            .setTombstoneMark(tombstoneMark);
    producers.writeSnapshot(snapshot, featureLevel);
    return snapshot;
  }

  /** Returns an {@link ApplyResult}. The end offset advances only if the batch is new. */
  long applyBatch(byte[] batch) {
    long result = producers.admitBatch(batch, endOffset, featureLevel);
    if (result == endOffset) {
      endOffset += BatchHeader.getLastOffsetDelta(batch) + 1L;
    }
    return result;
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
      case MARK_TOMBSTONES -> {
        // A pending mark stays, or steady writes would postpone the horizon forever.
        if (!hasPendingTombstoneMark()) {
          TombstoneMark mark = command.getMarkTombstones();
          long offset = Math.clamp(mark.getOffset(), tombstoneHorizon, endOffset);
          tombstoneMark = mark.toBuilder().setOffset(offset).setIndex(index).build();
        }
      }
      case ADVANCE_TOMBSTONE_HORIZON ->
          tombstoneHorizon =
              Math.clamp(
                  command.getAdvanceTombstoneHorizon(),
                  tombstoneHorizon,
                  tombstoneMark.getOffset());
      case EVICT_PRODUCERS -> producers.evictProducersBelow(command.getEvictProducers());
      case RAISE_FEATURE_LEVEL ->
          featureLevel = Math.max(featureLevel, command.getRaiseFeatureLevel());
      case NO_OP -> {
        return ApplyResult.encodeError(PartitionError.UNAVAILABLE);
      }
      // Skipping a command of a newer version would make this replica diverge.
      case COMMAND_NOT_SET -> throw new IllegalStateException("unknown command: " + command);
    }
    return logStartOffset;
  }

  int getFeatureLevel() {
    return featureLevel;
  }

  ProducerTable getProducers() {
    return producers;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getLogStartOffset() {
    return logStartOffset;
  }

  long getTombstoneHorizon() {
    return tombstoneHorizon;
  }

  boolean hasPendingTombstoneMark() {
    return tombstoneMark.getOffset() > tombstoneHorizon;
  }

  TombstoneMark getTombstoneMark() {
    return tombstoneMark;
  }
}
