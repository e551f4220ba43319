package io.stretchlog.simulator.faults;

import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** One batch of a model producer, and what the checks know about it. */
final class ModelBatch {
  static final long NO_OFFSET = -1;

  final int id;
  final long groupId;
  final byte[] bytes;
  final List<SimpleRecord> records;

  /** The batch that must precede this one if both are in the log, or null. */
  ModelBatch predecessor;

  /** Whether {@link #predecessor} must be in the log, as for an idempotent producer. */
  boolean requiresPredecessor;

  /** Whether a batch that must follow this one is in the log. */
  boolean hasCommittedSuccessor;

  /** Whether the producer was told that the batch will not be written. */
  boolean isRefused;

  /** How often it is sent again, without idempotence, after an unknown outcome. */
  int unsafeRetryCount;

  /** One bit for each region in which a synchronous write of the batch has completed. */
  int durableRegionBits;

  long baseOffset = NO_OFFSET;
  long commitMillis;

  /** The offsets of the copies that were stored after its producer's state had been evicted. */
  final List<Long> duplicateOffsets = new ArrayList<>(0);

  ModelBatch(int id, long groupId, byte[] bytes, List<SimpleRecord> records) {
    this.id = id;
    this.groupId = groupId;
    this.bytes = bytes;
    this.records = records;
  }

  boolean isCommitted() {
    return baseOffset != NO_OFFSET;
  }

  long getProducerId() {
    return BatchHeader.getProducerId(bytes);
  }

  boolean isStoredAt(long offset) {
    return isCommitted() && (offset == baseOffset || duplicateOffsets.contains(offset));
  }

  long getEndOffset() {
    return baseOffset + records.size();
  }

  /** Returns whether {@code stored} is this batch, byte for byte, at its offset. */
  boolean isIdenticalTo(StoredBatch stored) {
    return stored.baseOffset() == baseOffset
        && Arrays.equals(
            bytes, Long.BYTES, bytes.length, stored.bytes(), Long.BYTES, stored.bytes().length);
  }

  boolean precedesPredecessor() {
    return predecessor != null && baseOffset < predecessor.baseOffset;
  }

  @Override
  public String toString() {
    return "batch %d of group %d (baseOffset %d)".formatted(id, groupId, baseOffset);
  }
}
