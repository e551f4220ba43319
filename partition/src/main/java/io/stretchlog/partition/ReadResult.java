package io.stretchlog.partition;

import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import java.util.List;

/**
 * The outcome of a read.
 *
 * @param logStartOffset of the replica that answered, or {@link Partitions#UNKNOWN}
 * @param endOffset that replica's committed end (the high watermark), or {@link Partitions#UNKNOWN}
 * @param sizeBytes the total length of {@code batches}
 * @param transactions those of that replica at {@code endOffset}. From another broker, it lacks the
 *     aborted ranges.
 */
public record ReadResult(
    PartitionError error,
    long logStartOffset,
    long endOffset,
    List<StoredBatch> batches,
    int sizeBytes,
    TransactionView transactions) {

  static ReadResult createForBatches(
      long logStartOffset,
      long endOffset,
      TransactionView transactions,
      List<StoredBatch> batches) {
    int sizeBytes = 0;
    for (StoredBatch batch : batches) {
      sizeBytes += batch.bytes().length;
    }
    return new ReadResult(
        PartitionError.NONE, logStartOffset, endOffset, batches, sizeBytes, transactions);
  }

  /** Returns the end for a {@code read_committed} consumer, or {@link Partitions#UNKNOWN}. */
  public long getLastStableOffset() {
    return transactions.getLastStableOffset(logStartOffset, endOffset);
  }

  /**
   * Returns the LogAppendTime of the batch at {@code baseOffset}, or {@link Partitions#UNKNOWN}.
   */
  public long findAppendTime(long baseOffset) {
    for (StoredBatch batch : batches) {
      if (batch.baseOffset() == baseOffset && BatchHeader.hasLogAppendTime(batch.bytes())) {
        return batch.getMaxTimestamp();
      }
    }
    return Partitions.UNKNOWN;
  }

  /** Returns a result without records. */
  public static ReadResult createEmpty(PartitionError error, long logStartOffset, long endOffset) {
    return new ReadResult(error, logStartOffset, endOffset, List.of(), 0, TransactionView.NONE);
  }

  /** Returns a result without records or offsets. */
  public static ReadResult createFailure(PartitionError error) {
    return createEmpty(error, Partitions.UNKNOWN, Partitions.UNKNOWN);
  }
}
