package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.records.BatchHeader;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Tells whether an idempotent Java producer has the results of all of a batch's predecessors when
 * it reads that batch's response. After a permanent error it renumbers the partition's batches
 * without a result, and one that was stored is stored again. See
 * journal/bugs/invalid-timestamp-duplicates-idempotent-batch.md.
 */
final class OldestBatches implements Connection.Attachment {
  private record BatchId(long producerId, short epoch, int firstSequence) {
    static BatchId of(byte[] batch, int sequenceIncrement) {
      return new BatchId(
          BatchHeader.getProducerId(batch),
          BatchHeader.getProducerEpoch(batch),
          DefaultRecordBatch.incrementSequence(
              BatchHeader.getFirstSequence(batch), sequenceIncrement));
    }
  }

  /** The batch that is the oldest if it arrives next on this connection. */
  private final Map<Long, BatchId> batchIdsByGroupId = new HashMap<>();

  /** Only the oldest batch's success counts: another's predecessor can be stored and unanswered. */
  void recordAcknowledgement(long groupId, byte[] batch) {
    if (isOldest(groupId, batch)) {
      batchIdsByGroupId.put(groupId, BatchId.of(batch, BatchHeader.getLastOffsetDelta(batch) + 1));
    }
  }

  /** The client resends a batch only once it is the oldest. */
  void recordRetriableRefusal(long groupId, byte[] batch) {
    batchIdsByGroupId.put(groupId, BatchId.of(batch, 0));
  }

  boolean isOldest(long groupId, byte[] batch) {
    return BatchHeader.getFirstSequence(batch) == 0
        || BatchId.of(batch, 0).equals(batchIdsByGroupId.get(groupId));
  }
}
