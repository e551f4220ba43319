package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The failed sequences of each idempotent producer and partition on one connection. Only a batch
 * that is its producer's oldest may resume in a partition that has lost the producer's state, or
 * get an error on which the client stops or starts a new epoch.
 *
 * <ul>
 *   <li>The Java client knows its oldest batch itself. It never resumes, and starts a new epoch
 *       only if that batch gets OUT_OF_ORDER_SEQUENCE.
 *   <li>librdkafka can send a batch while its predecessor is failing on another connection. After a
 *       retriable error it drains the partition and restarts at its oldest message. So a sequence
 *       error is reported as retriable, and the batch is the oldest if the next round starts with
 *       it. That rule applies to every client that {@link ClientSoftware#mayBeLibrdkafka}.
 *   <li>Another client's batch counts as the oldest unless it follows a failure.
 * </ul>
 *
 * <p>See journal/bugs/librdkafka-first-batch-lost.md.
 */
final class FailedSequences implements Connection.Attachment {
  private static final int MAX_FAILURE_COUNT = 4_096;

  /** The most batches that an idempotent producer has in flight for one partition. */
  private static final int MAX_SUCCESSOR_COUNT = 5;

  /** A full table replaces older entries of librdkafka, whose retries went elsewhere. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** {@code topicKey} is the topic's name or id, as the connection's requests give it. */
  private record ProducerKey(Object topicKey, int partitionIndex, long producerId) {}

  private static final class Failure {
    final short epoch;
    final long startNanos;
    int lowestSequence;
    int highestSequence;
    boolean isLowestOutOfSequence;

    /** The limit lets a client that has dropped the failed batch learn of the gap. */
    int remainingMaskCount;

    Failure(byte[] batch, long startNanos) {
      this.startNanos = startNanos;
      epoch = BatchHeader.getProducerEpoch(batch);
      lowestSequence = BatchHeader.getFirstSequence(batch);
      highestSequence = lowestSequence;
    }

    boolean blocksBatch(byte[] batch) {
      short batchEpoch = BatchHeader.getProducerEpoch(batch);
      return batchEpoch < epoch
          || (batchEpoch == epoch && BatchHeader.isAfterSequence(batch, lowestSequence));
    }

    boolean followsBatch(byte[] batch) {
      return BatchHeader.getProducerEpoch(batch) == epoch
          && BatchHeader.getFirstSequence(batch) != lowestSequence
          && !BatchHeader.isAfterSequence(batch, lowestSequence);
    }
  }

  private final EventLoop loop;
  private final ClientSoftware software;

  /** Oldest first. */
  private final SequencedMap<ProducerKey, Failure> failures = new LinkedHashMap<>();

  private boolean hasOmittedFailure;

  FailedSequences(EventLoop loop, Connection connection) {
    this.loop = loop;
    software = ClientSoftware.of(connection);
  }

  /** Call it for each batch in the order of arrival. {@code batch} need not be valid. */
  Attempt startAttempt(Object topicKey, int partitionIndex, byte[] batch) {
    boolean isTracked =
        software.getLibrary() != ClientSoftware.Library.JAVA
            && batch.length >= StoredBatch.HEADER_BYTES
            && BatchHeader.isIdempotent(batch);
    if (!isTracked) {
      return new Attempt(null, batch, false);
    }
    var key = new ProducerKey(topicKey, partitionIndex, BatchHeader.getProducerId(batch));
    Failure failure = failures.get(key);
    if (!software.mayBeLibrdkafka()) {
      return new Attempt(
          key, batch, !hasOmittedFailure && (failure == null || !failure.blocksBatch(batch)));
    }
    boolean isSameEpoch = failure != null && failure.epoch == BatchHeader.getProducerEpoch(batch);
    if (failure == null
        || (isSameEpoch && BatchHeader.isAfterSequence(batch, failure.highestSequence))) {
      return new Attempt(key, batch, false);
    }
    // A new round starts.
    failures.remove(key);
    return new Attempt(
        key,
        batch,
        isSameEpoch
            && failure.isLowestOutOfSequence
            && failure.lowestSequence == BatchHeader.getFirstSequence(batch));
  }

  private boolean tryReserveEntry() {
    if (failures.size() < MAX_FAILURE_COUNT) {
      return true;
    }
    if (software.mayBeLibrdkafka()
        && loop.nanoTime() - failures.firstEntry().getValue().startNanos > RETENTION_NANOS) {
      failures.pollFirstEntry();
      return true;
    }
    hasOmittedFailure = true;
    return false;
  }

  /** One transmission of a batch. */
  final class Attempt {
    private final @Nullable ProducerKey key;
    private final byte[] batch;
    private final boolean isOldest;

    private Attempt(@Nullable ProducerKey key, byte[] batch, boolean isOldest) {
      this.key = key;
      this.batch = batch;
      this.isOldest = isOldest;
    }

    /** Returns whether a partition without the producer's state may accept the batch. */
    boolean isResumable() {
      return isOldest;
    }

    /**
     * Returns whether this is librdkafka's first batch of an epoch. Until it is stored, the
     * partition may have no state with which to refuse its successor, and the client takes the
     * successor's success for that of both.
     */
    boolean mayBeLostIfOvertaken() {
      return key != null && software.mayBeLibrdkafka() && BatchHeader.getFirstSequence(batch) == 0;
    }

    /** Records a refusal that precedes the append. */
    void recordRefusal(boolean isRetriable) {
      Failure failure = recordFailure(false);
      if (failure != null && isRetriable) {
        failure.remainingMaskCount = MAX_SUCCESSOR_COUNT;
      }
    }

    /** Records the result of the append, and returns the one to report. */
    PartitionError recordResult(PartitionError error, int featureLevel) {
      switch (error) {
        case NONE, DUPLICATE_SEQUENCE -> {
          // A batch can succeed after its successor has been refused, and that failure must remain.
          if (key != null && !failures.isEmpty()) {
            failures.computeIfPresent(
                key, (_, failure) -> failure.followsBatch(batch) ? failure : null);
          }
        }
        case OUT_OF_ORDER_SEQUENCE, UNKNOWN_PRODUCER_ID -> {
          return recordSequenceError(error, featureLevel);
        }
        case OUTCOME_UNKNOWN, UNAVAILABLE, OVERLOADED, UNKNOWN_PARTITION -> recordRefusal(true);
        default -> recordRefusal(false);
      }
      return error;
    }

    private PartitionError recordSequenceError(PartitionError error, int featureLevel) {
      if (software.getLibrary() == ClientSoftware.Library.JAVA) {
        // On UNKNOWN_PRODUCER_ID it renumbers the earlier batches too, which may yet be stored.
        // Before 2.5 it fails the send on the other error.
        return software.isOlderThan(2, 5) ? error : PartitionError.OUT_OF_ORDER_SEQUENCE;
      }
      Failure failure = recordFailure(true);
      boolean isMasked;
      if (software.mayBeLibrdkafka() && error == PartitionError.OUT_OF_ORDER_SEQUENCE) {
        isMasked = !isOldest;
      } else if (software.mayBeLibrdkafka() && featureLevel > FeatureLevel.INITIAL) {
        isMasked = true;
      } else {
        // No batch resumes at the initial level, so librdkafka needs the error there.
        isMasked = failure != null && failure.remainingMaskCount > 0;
        if (failure != null && isMasked) {
          failure.remainingMaskCount--;
        }
      }
      return isMasked ? PartitionError.UNAVAILABLE : error;
    }

    private @Nullable Failure recordFailure(boolean isOutOfSequence) {
      if (key == null) {
        return null;
      }
      Failure failure = failures.get(key);
      if (failure == null && !tryReserveEntry()) {
        return null;
      }
      if (failure == null || failure.epoch < BatchHeader.getProducerEpoch(batch)) {
        failure = new Failure(batch, loop.nanoTime());
        failures.putLast(key, failure);
      }
      if (!failure.blocksBatch(batch)) {
        failure.lowestSequence = BatchHeader.getFirstSequence(batch);
        failure.isLowestOutOfSequence = isOutOfSequence;
      } else if (BatchHeader.isAfterSequence(batch, failure.highestSequence)) {
        failure.highestSequence = BatchHeader.getFirstSequence(batch);
      }
      return failure;
    }
  }
}
