package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.partition.producer.DisplacedBatches;
import io.stretchlog.records.BatchHeader;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The last OUT_OF_ORDER_SEQUENCE_NUMBER of each partition on one connection. That error fails a
 * send without a retry. sarama never repeats its sequence, whereas KafkaJS gives it to its next
 * send. The state is per connection, because the response on a closed one may have been lost.
 */
final class SequenceRefusals implements Connection.Attachment {
  private record Refusal(long producerId, int firstSequence) {
    Refusal(byte[] batch) {
      this(BatchHeader.getProducerId(batch), BatchHeader.getFirstSequence(batch));
    }
  }

  private record Records(long groupId, long producerId, long contentHash) {}

  private static final int MAX_RENUMBERED_COUNT = 4_096;

  /** Oldest first. */
  private final SequencedSet<Records> renumberedRecords = new LinkedHashSet<>();

  private final Map<Long, Refusal> refusalsByGroupId = new HashMap<>();
  private long reusingProducerId = RecordBatch.NO_PRODUCER_ID;

  void recordRefusal(long groupId, byte[] batch) {
    refusalsByGroupId.put(groupId, new Refusal(batch));
  }

  /**
   * Call it for each RENUMBERED_RETRY. Returns whether these records have already failed a send on
   * this connection, so that the application has sent them again.
   */
  boolean detectResentRecords(long groupId, byte[] batch) {
    var records =
        new Records(groupId, BatchHeader.getProducerId(batch), DisplacedBatches.computeHash(batch));
    if (renumberedRecords.remove(records)) {
      return true;
    }
    renumberedRecords.add(records);
    if (renumberedRecords.size() > MAX_RENUMBERED_COUNT) {
      renumberedRecords.removeFirst();
    }
    return false;
  }

  /**
   * Returns whether the producer of {@code batch} has repeated a refused sequence, in this batch or
   * an earlier one. That holds for all its partitions, because one refusal fails a whole send.
   */
  boolean detectSequenceReuse(long groupId, byte[] batch) {
    long producerId = BatchHeader.getProducerId(batch);
    if (refusalsByGroupId.remove(groupId, new Refusal(batch))) {
      reusingProducerId = producerId;
    }
    return reusingProducerId == producerId;
  }
}
