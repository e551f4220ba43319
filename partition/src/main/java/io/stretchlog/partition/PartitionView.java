package io.stretchlog.partition;

import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.storage.api.StoredBatch;
import java.util.List;

/**
 * The state of a local replica at one instant. Immutable, so any thread may read it. The offsets
 * are committed, and may lag behind the leader's.
 *
 * @param isReadable whether the replica is trusted and receives batches; if not, {@link
 *     PartitionClient#read} uses another replica
 * @param isEndCurrent whether the replica has caught up with a leader, and still gets its batches
 */
public record PartitionView(
    long logStartOffset,
    long endOffset,
    TransactionView transactions,
    boolean isReadable,
    boolean isEndCurrent) {

  /** Returns the first offset of the oldest open transaction, or {@link #endOffset}. */
  public long getLastStableOffset() {
    return transactions.getLastStableOffset(logStartOffset, endOffset);
  }

  /** Returns the result of a read that has found {@code batches} below {@link #endOffset}. */
  ReadResult createResult(List<StoredBatch> batches) {
    return ReadResult.createForBatches(logStartOffset, endOffset, transactions, batches);
  }
}
