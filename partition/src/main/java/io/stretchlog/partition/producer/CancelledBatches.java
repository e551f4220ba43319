package io.stretchlog.partition.producer;

import io.stretchlog.partition.proto.PartitionProto.BatchId;
import io.stretchlog.partition.proto.PartitionProto.ProducerSection;
import io.stretchlog.records.BatchHeader;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The latest batches that a gateway has refused as invalid. Another gateway may still hold an
 * earlier, valid attempt, which must not be stored after that refusal. See
 * journal/bugs/held-batch-follows-its-refusal.md.
 */
public final class CancelledBatches {
  /** Replicas with different values would diverge. */
  private static final int MAX_BATCH_COUNT = 1_024;

  /** A {@link BatchId} that is cheap to hash, because every batch is looked up. */
  private record Key(long producerId, int epoch, int firstSequence, int lastOffsetDelta) {
    static Key of(byte[] batch) {
      return new Key(
          BatchHeader.getProducerId(batch),
          BatchHeader.getProducerEpoch(batch),
          BatchHeader.getFirstSequence(batch),
          BatchHeader.getLastOffsetDelta(batch));
    }

    BatchId toBatchId() {
      return BatchId.newBuilder()
          .setProducerId(producerId)
          .setEpoch(epoch)
          .setFirstSequence(firstSequence)
          .setLastOffsetDelta(lastOffsetDelta)
          .build();
    }
  }

  /** Oldest first. */
  private final SequencedSet<Key> keys = new LinkedHashSet<>();

  CancelledBatches(ProducerSection section) {
    section.getCancelledBatchesList().forEach(this::addBatch);
  }

  /** The parts of a split batch have fewer records, and so other ids. */
  public static BatchId createBatchId(byte[] batch) {
    return Key.of(batch).toBatchId();
  }

  void writeSection(ProducerSection.Builder section) {
    keys.forEach(key -> section.addCancelledBatches(key.toBatchId()));
  }

  void addBatch(BatchId id) {
    keys.addLast(
        new Key(id.getProducerId(), id.getEpoch(), id.getFirstSequence(), id.getLastOffsetDelta()));
    if (keys.size() > MAX_BATCH_COUNT) {
      keys.removeFirst();
    }
  }

  boolean containsBatch(byte[] batch) {
    return !keys.isEmpty() && keys.contains(Key.of(batch));
  }
}
