package io.stretchlog.partition.producer;

import io.stretchlog.partition.proto.PartitionProto.DisplacedProducer;
import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.partition.proto.PartitionProto.ProducerSection;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The stored batches whose sequence their producer has also given to other records. If its sends
 * overlap, KafkaJS retries such a batch with a later sequence, which would store it twice. Only the
 * batches of a producer with an entry are hashed.
 */
public final class DisplacedBatches {
  /** Replicas with different values would diverge. */
  private static final int MAX_REPLICATED_BATCH_COUNT = 4_096;

  private static final class Displacements {
    /** By content hash, oldest first. */
    final SequencedMap<Long, Integer> sequencesByHash = new LinkedHashMap<>();

    // The producer's last attempt, and the partition's end offset at that time.
    long lastHash;
    int lastSequence;
    long lastOffset;
  }

  private final int maxBatchCount;

  /** Ordered by the last displacement. */
  private final SequencedMap<Long, Displacements> producersById = new LinkedHashMap<>();

  private int batchCount;

  public DisplacedBatches(int maxBatchCount) {
    this.maxBatchCount = maxBatchCount;
  }

  static DisplacedBatches parseSection(ProducerSection section) {
    DisplacedBatches batches = new DisplacedBatches(MAX_REPLICATED_BATCH_COUNT);
    for (DisplacedProducer stored : section.getDisplacedProducersList()) {
      Displacements producer = new Displacements();
      for (int index = 0; index < stored.getHashesCount(); index++) {
        batches.putBatch(producer, stored.getHashes(index), stored.getSequences(index));
      }
      producer.lastHash = stored.getLastHash();
      producer.lastSequence = stored.getLastSequence();
      producer.lastOffset = stored.getLastOffset();
      batches.producersById.put(stored.getId(), producer);
    }
    return batches;
  }

  void writeSection(ProducerSection.Builder section) {
    producersById.forEach((id, producer) ->
        section
            .addDisplacedProducersBuilder()
            .setId(id)
            .addAllHashes(producer.sequencesByHash.keySet())
            .addAllSequences(producer.sequencesByHash.values())
            .setLastHash(producer.lastHash)
            .setLastSequence(producer.lastSequence)
            .setLastOffset(producer.lastOffset));
  }

  /** Returns the hash by which commands name the records of {@code batch}. */
  public static long computeHash(byte[] batch) {
    return BatchRecords.computeContentHash(new StoredBatch(0, batch), Integer.MAX_VALUE);
  }

  /** Applies {@code record_displacement} or {@code remove_displacement}. */
  public void applyCommand(ProducerCommand command, long endOffset) {
    if (command.hasRemoveDisplacement()) {
      ProducerCommand.Displacement removal = command.getRemoveDisplacement();
      removeBatch(removal.getProducerId(), removal.getStoredHash());
      return;
    }
    ProducerCommand.Displacement displacement = command.getRecordDisplacement();
    Displacements producer =
        producersById.getOrDefault(displacement.getProducerId(), new Displacements());
    producersById.putLast(displacement.getProducerId(), producer);
    putBatch(producer, displacement.getStoredHash(), displacement.getSequence());
    // If this attempt fails, the retry of the stored batch can take the sequence back.
    putBatch(producer, displacement.getSentHash(), displacement.getSequence());
    producer.lastHash = displacement.getSentHash();
    producer.lastSequence = displacement.getSequence();
    producer.lastOffset = endOffset;
    while (batchCount > maxBatchCount) {
      Map.Entry<Long, Displacements> oldest = producersById.firstEntry();
      removeBatch(oldest.getKey(), oldest.getValue().sequencesByHash.firstEntry().getKey());
    }
  }

  /**
   * Call it for each batch in the order of arrival. Returns whether {@code batch} has the records
   * of a displaced batch and another sequence.
   */
  public boolean detectRenumberedRetry(long producerId, byte[] batch, long endOffset) {
    Displacements producer = producersById.isEmpty() ? null : producersById.get(producerId);
    if (producer == null || BatchHeader.getProducerEpoch(batch) != 0) {
      return false;
    }
    long hash;
    try {
      hash = computeHash(batch);
    } catch (RuntimeException e) {
      // Displaced batches can be decoded, so this is none. An exception would stop every replica.
      return false;
    }
    if (BatchHeader.isAfterSequence(batch, producer.lastSequence)) {
      // The client advances only after an acknowledgement, so it will not retry that batch.
      removeBatch(producerId, producer.lastHash);
    }
    producer.lastHash = hash;
    producer.lastSequence = BatchHeader.getFirstSequence(batch);
    producer.lastOffset = endOffset;
    return producer.sequencesByHash.getOrDefault(hash, producer.lastSequence)
        != producer.lastSequence;
  }

  /** Removes the producers whose last attempt was made below {@code offset}. */
  void removeProducersBelow(long offset) {
    producersById.values().removeIf(producer -> producer.lastOffset < offset);
    batchCount =
        producersById.values().stream().mapToInt(each -> each.sequencesByHash.size()).sum();
  }

  private void putBatch(Displacements producer, long hash, int sequence) {
    if (producer.sequencesByHash.putLast(hash, sequence) == null) {
      batchCount++;
    }
  }

  private void removeBatch(long producerId, long hash) {
    Displacements producer = producersById.get(producerId);
    if (producer != null && producer.sequencesByHash.remove(hash) != null) {
      batchCount--;
      if (producer.sequencesByHash.isEmpty()) {
        producersById.remove(producerId);
      }
    }
  }
}
