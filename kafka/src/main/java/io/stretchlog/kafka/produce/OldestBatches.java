package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.records.BatchHeader;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Tells whether an idempotent Java producer has the results of all of a batch's predecessors when
 * it reads that batch's response. After a permanent error it renumbers the partition's batches
 * without a result, and one that was stored is stored again. See
 * journal/bugs/invalid-timestamp-duplicates-idempotent-batch.md.
 */
final class OldestBatches implements Connection.Attachment {
  /** Mutable, because a new object per acknowledgement would survive a young collection. */
  private static final class BatchId {
    long producerId;
    short epoch;
    int firstSequence;
  }

  /** The batch that is the oldest if it arrives next on this connection. */
  private final Long2ObjectHashMap<BatchId> batchIdsByGroupId = new Long2ObjectHashMap<>();

  /** Only the oldest batch's success counts: another's predecessor can be stored and unanswered. */
  void recordAcknowledgement(long groupId, byte[] batch) {
    if (isOldest(groupId, batch)) {
      setOldestBatch(groupId, batch, BatchHeader.getLastOffsetDelta(batch) + 1);
    }
  }

  /** The client resends a batch only once it is the oldest. */
  void recordRetriableRefusal(long groupId, byte[] batch) {
    setOldestBatch(groupId, batch, 0);
  }

  boolean isOldest(long groupId, byte[] batch) {
    int firstSequence = BatchHeader.getFirstSequence(batch);
    BatchId id = batchIdsByGroupId.get(groupId);
    return firstSequence == 0
        || (id != null
            && id.firstSequence == firstSequence
            && id.producerId == BatchHeader.getProducerId(batch)
            && id.epoch == BatchHeader.getProducerEpoch(batch));
  }

  private void setOldestBatch(long groupId, byte[] batch, int sequenceIncrement) {
    BatchId id = batchIdsByGroupId.computeIfAbsent(groupId, (long _) -> new BatchId());
    id.producerId = BatchHeader.getProducerId(batch);
    id.epoch = BatchHeader.getProducerEpoch(batch);
    id.firstSequence =
        DefaultRecordBatch.incrementSequence(
            BatchHeader.getFirstSequence(batch), sequenceIncrement);
  }
}
