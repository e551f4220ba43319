package io.stretchlog.simulator.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.partition.PartitionSettings;
import io.stretchlog.partition.TestBatches;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The committed log of one partition: each batch as the first replica to apply it stored it. */
final class ModelLog {
  final long groupId;
  final PartitionSettings settings;

  private final List<ModelBatch> batchesByOffset = new ArrayList<>();
  private final Map<ByteBuffer, Long> latestOffsetsByKey = new HashMap<>();
  private boolean isDiscarded;
  private long startOffset;
  private long requestedStartOffset;

  ModelLog(long groupId, PartitionSettings settings) {
    this.groupId = groupId;
    this.settings = settings;
  }

  /** Returns the highest log start offset that any replica has applied. */
  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return batchesByOffset.size();
  }

  ModelBatch getBatch(long offset) {
    return batchesByOffset.get((int) offset);
  }

  /** Ends all checks of this log, because its topic is deleted or its majority is lost. */
  void discard() {
    isDiscarded = true;
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  /** Each copy needs its own unsafe retry. */
  private static boolean mayStoreAgain(ModelBatch batch) {
    return batch.duplicateOffsets.size() < batch.unsafeRetryCount;
  }

  void appendBatch(ModelBatch batch, long nowMillis) {
    if (batch.isCommitted() && mayStoreAgain(batch)) {
      batch.duplicateOffsets.add(getEndOffset());
      storeBatch(new ModelBatch(batch.id, groupId, batch.bytes, batch.records), nowMillis);
      return;
    }
    Invariant.NO_DUPLICATES.check(
        !batch.isCommitted(), "%s is appended again at offset %d", batch, getEndOffset());
    Invariant.REFUSAL_IS_FINAL.check(!batch.isRefused, "%s is appended after its refusal", batch);
    Invariant.DURABLE_IN_TWO_REGIONS.check(
        Integer.bitCount(batch.durableRegionBits) >= 2,
        "%s is applied with durableRegionBits=%d",
        batch,
        batch.durableRegionBits);
    Invariant.PRODUCER_ORDER.check(
        !batch.hasCommittedSuccessor || batch.unsafeRetryCount > 0,
        "%s is appended after a later batch of its producer",
        batch);
    Invariant.PRODUCER_ORDER.check(
        !batch.requiresPredecessor || batch.predecessor.isCommitted(),
        "%s is appended without %s",
        batch,
        batch.predecessor);
    for (ModelBatch earlier = batch.predecessor;
        earlier != null && !earlier.isCommitted();
        earlier = earlier.predecessor) {
      earlier.hasCommittedSuccessor = true;
    }
    storeBatch(batch, nowMillis);
  }

  private void storeBatch(ModelBatch batch, long nowMillis) {
    batch.commitMillis = nowMillis;
    batch.baseOffset = getEndOffset();
    for (SimpleRecord record : batch.records) {
      latestOffsetsByKey.put(record.key(), getEndOffset());
      batchesByOffset.add(batch);
    }
  }

  /** Records that a client has asked to delete the records before {@code offset}. */
  void allowDeletionBefore(long offset) {
    requestedStartOffset = Math.max(requestedStartOffset, offset);
  }

  void advanceStartOffset(long offset) {
    Invariant.LOG_START.check(
        offset <= getEndOffset(),
        "group %d: log start %d is past end offset %d",
        groupId,
        offset,
        getEndOffset());
    boolean isAllowed =
        offset <= requestedStartOffset
            || (settings.isDeleteEnabled()
                && (settings.retentionMillis() >= 0
                    || (settings.retentionBytes() >= 0
                        && getBytesFrom(offset) >= settings.retentionBytes())));
    Invariant.LOG_START.check(
        isAllowed,
        "group %d: log start %d leaves %d bytes under %s",
        groupId,
        offset,
        getBytesFrom(offset),
        settings);
    startOffset = offset;
  }

  /** Checks a consumer's read from {@code offset}, and returns the next offset to read. */
  long checkRead(
      long offset,
      boolean isOutOfRange,
      long reportedEndOffset,
      List<StoredBatch> batches,
      Object consumer) {
    Invariant.NO_READ_PAST_COMMIT.check(
        reportedEndOffset <= getEndOffset(),
        "%s got end offset %d, but the log ends at %d",
        consumer,
        reportedEndOffset,
        getEndOffset());
    Invariant.NO_FALSE_OUT_OF_RANGE.check(
        !isOutOfRange || offset < startOffset,
        "%s was refused offset %d of [%d, %d]",
        consumer,
        offset,
        startOffset,
        getEndOffset());
    return checkBatches(offset, batches, consumer);
  }

  /**
   * Checks the {@code batches} of a read from {@code offset}, and returns the next offset to read.
   */
  long checkBatches(long offset, List<StoredBatch> batches, Object source) {
    long nextOffset = offset;
    for (StoredBatch stored : batches) {
      Invariant.NO_READ_PAST_COMMIT.check(
          stored.getEndOffset() <= getEndOffset(),
          "group %d: %s returned offsets up to %d, but the log ends at %d",
          groupId,
          source,
          stored.getEndOffset(),
          getEndOffset());
      Invariant.CONTIGUOUS_OFFSETS.check(
          stored.getEndOffset() > nextOffset,
          "group %d: %s repeated offset %d",
          groupId,
          source,
          stored.baseOffset());
      checkSkippedRange(nextOffset, stored.baseOffset(), source);
      ModelBatch expected = getBatch(stored.baseOffset());
      if (!expected.isIdenticalTo(stored)) {
        Invariant.REPLICAS_AGREE.check(
            settings.isCompactEnabled()
                && stored.baseOffset() == expected.baseOffset
                && stored.getEndOffset() == expected.getEndOffset(),
            "%s returned other bytes than %s",
            source,
            expected);
        checkCompactedBatch(stored, source);
      }
      nextOffset = stored.getEndOffset();
    }
    return nextOffset;
  }

  /** Checks that a reader may miss the records of {@code [fromOffset, toOffset)}. */
  void checkSkippedRange(long fromOffset, long toOffset, Object source) {
    for (long offset = fromOffset; offset < toOffset; offset++) {
      SimpleRecord record = getRecord(offset);
      Invariant.CONTIGUOUS_OFFSETS.check(
          settings.isCompactEnabled()
              && (record.value() == null || latestOffsetsByKey.get(record.key()) > offset),
          "group %d: %s skipped offset %d",
          groupId,
          source,
          offset);
    }
  }

  /**
   * Checks that in a replica's complete content no value outlives the tombstone that deletes it.
   */
  void checkCompactedState(List<StoredBatch> batches, Object source) {
    Map<String, DecodedRecord> latestRecords = new TreeMap<>();
    batches.forEach(batch ->
        TestBatches.decodeRecords(batch)
            .forEach(record -> latestRecords.put(record.key(), record)));
    for (DecodedRecord record : latestRecords.values()) {
      long latestOffset = latestOffsetsByKey.get(getRecord(record.offset()).key());
      Invariant.COMPACTED_STATE.check(
          record.value() == null
              || record.offset() == latestOffset
              || record.offset() < startOffset,
          "group %d: %s ends key %s at offset %d instead of %d",
          groupId,
          source,
          record.key(),
          record.offset(),
          latestOffset);
    }
  }

  private void checkCompactedBatch(StoredBatch stored, Object source) {
    long nextOffset = stored.baseOffset();
    for (DecodedRecord record : TestBatches.decodeRecords(stored)) {
      checkSkippedRange(nextOffset, record.offset(), source);
      SimpleRecord expected = getRecord(record.offset());
      Invariant.REPLICAS_AGREE.check(
          UTF_8.encode(record.key()).equals(expected.key())
              && Objects.equals(
                  record.value() == null ? null : UTF_8.encode(record.value()), expected.value()),
          "group %d: %s returned another record at offset %d",
          groupId,
          source,
          record.offset());
      nextOffset = record.offset() + 1;
    }
    checkSkippedRange(nextOffset, stored.getEndOffset(), source);
  }

  private SimpleRecord getRecord(long offset) {
    ModelBatch batch = getBatch(offset);
    return batch.records.get((int) (offset - batch.baseOffset));
  }

  private long getBytesFrom(long offset) {
    long byteCount = 0;
    for (long next = offset; next < getEndOffset(); next = getBatch(next).getEndOffset()) {
      // Retention counts the size on disk, which includes a checksum for each batch.
      byteCount += getBatch(next).bytes.length + Integer.BYTES;
    }
    return byteCount;
  }
}
