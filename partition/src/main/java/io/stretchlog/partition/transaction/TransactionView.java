package io.stretchlog.partition.transaction;

import io.stretchlog.partition.proto.PartitionProto.TransferFilter;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@code read_committed} reader needs of a partition's transactions. It holds for the
 * offsets below the end offset at which it was taken. A read must take it before it reads the log:
 * a range is removed once the log has lost its batches.
 *
 * @param firstOpenOffset where the oldest open transaction starts, or {@code Long.MAX_VALUE}
 */
public record TransactionView(long firstOpenOffset, AbortedRanges abortedRanges) {
  /** The view of a partition without transactions, and of every {@code read_uncommitted} reader. */
  public static final TransactionView NONE =
      new TransactionView(Long.MAX_VALUE, AbortedRanges.EMPTY);

  /** Keeps a filter for a transfer small. */
  private static final int MAX_TRANSFERRED_RANGE_COUNT = 1_024;

  /** Returns a view that hides at least as much, and that only {@link #filterBatches} may use. */
  public static TransactionView decodeFilter(TransferFilter filter) {
    return new TransactionView(
        filter.getLimitOffset(), AbortedRanges.decodeRanges(filter.getAbortedRangesList()));
  }

  /** Returns the part of this view that another broker needs for a read from {@code offset}. */
  public TransferFilter encodeFilter(long offset) {
    long limitOffset =
        Math.min(
            firstOpenOffset,
            abortedRanges.findOffsetAfterRanges(offset, MAX_TRANSFERRED_RANGE_COUNT));
    return TransferFilter.newBuilder()
        .setLimitOffset(limitOffset)
        .addAllAbortedRanges(abortedRanges.encodeRanges(offset, limitOffset))
        .build();
  }

  /** Returns the offset below which every transaction has ended. */
  public long getLastStableOffset(long logStartOffset, long endOffset) {
    return Math.min(endOffset, Math.max(logStartOffset, firstOpenOffset));
  }

  /**
   * Returns {@code batches} without the aborted ones and those from {@link #firstOpenOffset}. If
   * that skips the last offsets, a generated marker moves the consumer's position past them. So the
   * result depends on no stored marker, which compaction may have removed.
   *
   * @param batches the log's consecutive batches from {@code fromOffset}
   */
  public List<StoredBatch> filterBatches(long fromOffset, List<StoredBatch> batches) {
    if (batches.isEmpty() || equals(NONE)) {
      return batches;
    }
    long toOffset = Math.min(batches.getLast().getEndOffset(), firstOpenOffset);
    List<StoredBatch> visible = new ArrayList<>(batches.size());
    long nextOffset = fromOffset;
    for (StoredBatch batch : batches) {
      if (batch.baseOffset() < toOffset && !abortedRanges.isAborted(batch)) {
        visible.add(batch);
        nextOffset = batch.getEndOffset();
      }
    }
    if (nextOffset < toOffset) {
      visible.add(createSkipMarker(toOffset - 1, batches.getLast()));
    }
    return visible;
  }

  /** Clients ignore an abort marker for which the response lists no transaction. */
  private static StoredBatch createSkipMarker(long offset, StoredBatch lastBatch) {
    return BatchRecords.createControlBatch(
        offset,
        Math.max(0, BatchHeader.getProducerId(lastBatch.bytes())),
        (short) 0,
        false,
        lastBatch.getMaxTimestamp());
  }
}
