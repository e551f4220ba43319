package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.replication.partition.BatchHeader;
import io.stretchlog.storage.StoredBatch;
import java.util.HashMap;
import java.util.Map;

/**
 * The lowest failed sequence of each idempotent producer and partition on one connection. A batch
 * that follows no such failure is its producer's oldest, so a partition that has lost the
 * producer's state can resume from it. See journal/producer-state-bound.md.
 */
final class FailedSequences implements Connection.Attachment {
  private static final int MAX_FAILURE_COUNT = 4_096;

  /** {@code topicKey} is the topic's name or id, as the connection's requests give it. */
  private record ProducerKey(Object topicKey, int partitionIndex, long producerId) {}

  private record Failure(short epoch, int sequence) {
    boolean blocksBatch(byte[] batch) {
      short batchEpoch = BatchHeader.getProducerEpoch(batch);
      return batchEpoch < epoch
          || (batchEpoch == epoch && BatchHeader.isAfterSequence(batch, sequence));
    }

    boolean followsBatch(byte[] batch) {
      return BatchHeader.getProducerEpoch(batch) == epoch
          && BatchHeader.getFirstSequence(batch) != sequence
          && !BatchHeader.isAfterSequence(batch, sequence);
    }
  }

  private final Map<ProducerKey, Failure> failures = new HashMap<>();
  private boolean isEnabled;

  /**
   * The Java client can have an earlier batch in flight at another broker, and always recovers from
   * UNKNOWN_PRODUCER_ID.
   */
  FailedSequences(Connection connection) {
    isEnabled = !ClientSoftware.isJavaClient(connection);
  }

  boolean isResumable(Object topicKey, int partitionIndex, byte[] batch) {
    Failure failure =
        failures.isEmpty() ? null : failures.get(createKey(topicKey, partitionIndex, batch));
    return isEnabled && (failure == null || !failure.blocksBatch(batch));
  }

  /** {@code batch} need not be valid. */
  void recordFailure(Object topicKey, int partitionIndex, byte[] batch) {
    if (!isEnabled || batch.length < StoredBatch.HEADER_BYTES || !BatchHeader.isIdempotent(batch)) {
      return;
    }
    failures.merge(
        createKey(topicKey, partitionIndex, batch),
        new Failure(BatchHeader.getProducerEpoch(batch), BatchHeader.getFirstSequence(batch)),
        (earlier, failure) -> earlier.blocksBatch(batch) ? earlier : failure);
    if (failures.size() > MAX_FAILURE_COUNT) {
      isEnabled = false;
      failures.clear();
    }
  }

  /** A batch can succeed after its successor has been refused, and that failure must remain. */
  void recordSuccess(Object topicKey, int partitionIndex, byte[] batch) {
    if (!failures.isEmpty()) {
      failures.computeIfPresent(
          createKey(topicKey, partitionIndex, batch),
          (_, failure) -> failure.followsBatch(batch) ? failure : null);
    }
  }

  private static ProducerKey createKey(Object topicKey, int partitionIndex, byte[] batch) {
    return new ProducerKey(topicKey, partitionIndex, BatchHeader.getProducerId(batch));
  }
}
