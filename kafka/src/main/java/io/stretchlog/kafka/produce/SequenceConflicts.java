package io.stretchlog.kafka.produce;

import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.ProducerBatch;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;

/**
 * Stores the batches of a producer that has given the sequence of its last stored batch to other
 * records, as KafkaJS does after a failed send. They continue under a successor id, which is
 * derived from the producer id and that last batch. So every gateway finds the same successor, and
 * the partition recognizes retries. See journal/bugs/kafkajs-stuck-after-failed-send.md.
 */
final class SequenceConflicts {
  /** Bounds the appends for one batch. */
  private static final int MAX_SUCCESSOR_COUNT = 256;

  private static final int READ_WAIT_MILLIS = 1_000;

  private final PartitionClient partitions;

  SequenceConflicts(PartitionClient partitions) {
    this.partitions = partitions;
  }

  /**
   * Appends {@code batch}, which has got OUT_OF_ORDER_SEQUENCE, under a successor id. The result is
   * that error again unless its producer has reused a sequence.
   *
   * @param isKnownToReuse whether the producer has repeated a refused sequence; a batch that starts
   *     with the stored records is then a new send of the application, and no retry of the client
   */
  void resolveConflict(
      long groupId, byte[] batch, boolean isKnownToReuse, AppendCallback callback) {
    new Resolution(groupId, batch, isKnownToReuse, callback).findLastBatch();
  }

  /** Appends {@code batch}, whose records the application has sent again after RENUMBERED_RETRY. */
  void appendResentRecords(long groupId, byte[] batch, AppendCallback callback) {
    partitions.removeDisplacement(
        groupId,
        batch,
        isRemoved -> {
          if (isRemoved) {
            partitions.append(groupId, batch, callback);
          } else {
            callback.onComplete(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
          }
        });
  }

  private final class Resolution {
    private final long groupId;
    private final byte[] original;
    private final boolean isKnownToReuse;
    private final AppendCallback callback;

    /** The batch with the id and sequence of its latest append. */
    private byte[] current;

    private int successorCount;

    Resolution(long groupId, byte[] original, boolean isKnownToReuse, AppendCallback callback) {
      this.groupId = groupId;
      this.original = original;
      this.isKnownToReuse = isKnownToReuse;
      this.callback = callback;
      current = original;
    }

    void findLastBatch() {
      partitions.findLastBatch(groupId, BatchHeader.getProducerId(current), this::handleLastBatch);
    }

    private void handleLastBatch(ProducerBatch last) {
      if (last.error() == PartitionError.UNKNOWN_PRODUCER_ID
          || successorCount == MAX_SUCCESSOR_COUNT) {
        reportError(PartitionError.OUT_OF_ORDER_SEQUENCE);
      } else if (last.error() != PartitionError.NONE) {
        reportError(PartitionError.OUTCOME_UNKNOWN);
      } else if (last.firstSequence() == BatchHeader.getFirstSequence(current)) {
        partitions.read(
            groupId, last.baseOffset(), 1, READ_WAIT_MILLIS, result -> handleRead(last, result));
      } else {
        // Only a successor that exists accepts it, so a gap remains an error.
        appendToSuccessor(last, false);
      }
    }

    private void handleRead(ProducerBatch last, ReadResult result) {
      if (result.batches().isEmpty() && result.logStartOffset() <= last.baseOffset()) {
        reportError(PartitionError.OUTCOME_UNKNOWN);
        return;
      }
      // Retention or compaction may have removed the batch.
      boolean isRetained =
          !result.batches().isEmpty()
              && result.batches().getFirst().baseOffset() == last.baseOffset();
      if (!isRetained) {
        appendToSuccessor(last, true);
      } else if (isDisplaced(result.batches().getFirst())) {
        partitions.recordDisplacement(
            groupId,
            result.batches().getFirst().bytes(),
            original,
            isRecorded -> {
              if (isRecorded) {
                appendToSuccessor(last, true);
              } else {
                reportError(PartitionError.OUTCOME_UNKNOWN);
              }
            });
      } else {
        reportError(PartitionError.OUT_OF_ORDER_SEQUENCE);
      }
    }

    /** Returns false for a retry with more or fewer records, as sarama sends, which is no reuse. */
    private boolean isDisplaced(StoredBatch stored) {
      int commonCount =
          1
              + Math.min(
                  BatchHeader.getLastOffsetDelta(stored.bytes()),
                  BatchHeader.getLastOffsetDelta(original));
      try {
        long storedHash = BatchRecords.computeContentHash(stored, commonCount);
        return isKnownToReuse
            || storedHash
                != BatchRecords.computeContentHash(new StoredBatch(0, original), commonCount);
      } catch (UncheckedIOException e) {
        // Without the stored records, a retry cannot be ruled out.
        return false;
      }
    }

    private void appendToSuccessor(ProducerBatch last, boolean mayCreate) {
      long seed = new SplittableRandom(BatchHeader.getProducerId(current)).nextLong();
      long successorId = new SplittableRandom(seed ^ last.baseOffset()).nextLong() & Long.MAX_VALUE;
      // The increment keeps sequence 0 from creating a successor.
      int sequence = (BatchHeader.getFirstSequence(original) + 1) & Integer.MAX_VALUE;
      current = BatchHeader.copyWithProducer(original, successorId, sequence);
      BatchHeader.setResumable(current, mayCreate);
      successorCount++;
      partitions.append(groupId, current, this::handleAppend);
    }

    private void handleAppend(PartitionError error, long baseOffset) {
      if (error == PartitionError.NONE) {
        partitions.verifyBatch(
            groupId, baseOffset, current, verdict -> handleResult(verdict, baseOffset));
      } else {
        handleResult(error, baseOffset);
      }
    }

    private void handleResult(PartitionError error, long baseOffset) {
      switch (error) {
        case OUT_OF_ORDER_SEQUENCE -> findLastBatch();
        case UNKNOWN_PRODUCER_ID, DUPLICATE_SEQUENCE ->
            reportError(PartitionError.OUT_OF_ORDER_SEQUENCE);
        default -> callback.onComplete(error, baseOffset);
      }
    }

    private void reportError(PartitionError error) {
      callback.onComplete(error, PartitionClient.UNKNOWN);
    }
  }
}
