package io.stretchlog.kafka.produce;

import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The stored batches whose sequence their producer has also given to other records. If its sends
 * overlap, KafkaJS retries such a batch with a later sequence, which would store it twice.
 */
final class DisplacedBatches {
  private static final int MAX_ENTRY_COUNT = 65_536;

  private record ProducerKey(long groupId, long producerId) {}

  private record BatchKey(ProducerKey producer, long contentHash) {}

  private record Attempt(BatchKey batch, int sequence) {}

  // Both are ordered oldest first.
  private final SequencedMap<BatchKey, Integer> sequencesByBatch = new LinkedHashMap<>();
  private final SequencedMap<ProducerKey, Attempt> lastAttempts = new LinkedHashMap<>();

  /**
   * Records that {@code sent} will be stored with the sequence that {@code stored} was sent with.
   */
  void recordDisplacement(long groupId, StoredBatch stored, byte[] sent) {
    var producer = new ProducerKey(groupId, BatchHeader.getProducerId(sent));
    Attempt attempt = createAttempt(producer, sent);
    putEntry(sequencesByBatch, createKey(producer, stored), attempt.sequence());
    // If this attempt fails, the retry of the stored batch can take the sequence back.
    putEntry(sequencesByBatch, attempt.batch(), attempt.sequence());
    putEntry(lastAttempts, producer, attempt);
  }

  /**
   * Call it for each batch in the order of arrival. Returns true, once, if {@code batch} has the
   * records of a displaced batch and another sequence; its send must then fail without a retry.
   */
  boolean removeRenumberedRetry(long groupId, byte[] batch) {
    var producer = new ProducerKey(groupId, BatchHeader.getProducerId(batch));
    Attempt previous = lastAttempts.get(producer);
    if (previous == null) {
      return false;
    }
    Attempt attempt = createAttempt(producer, batch);
    if (BatchHeader.isAfterSequence(batch, previous.sequence())) {
      // The client advances only after an acknowledgement, so it will not retry that batch.
      sequencesByBatch.remove(previous.batch());
    }
    putEntry(lastAttempts, producer, attempt);
    Integer sequence = sequencesByBatch.get(attempt.batch());
    return sequence != null
        && sequence != attempt.sequence()
        && sequencesByBatch.remove(attempt.batch(), sequence);
  }

  private static Attempt createAttempt(ProducerKey producer, byte[] batch) {
    return new Attempt(
        createKey(producer, new StoredBatch(0, batch)), BatchHeader.getFirstSequence(batch));
  }

  private static BatchKey createKey(ProducerKey producer, StoredBatch batch) {
    return new BatchKey(producer, BatchRecords.computeContentHash(batch, Integer.MAX_VALUE));
  }

  private static <K, V> void putEntry(SequencedMap<K, V> map, K key, V value) {
    map.putLast(key, value);
    if (map.size() > MAX_ENTRY_COUNT) {
      map.pollFirstEntry();
    }
  }
}
