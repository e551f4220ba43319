package io.stretchlog.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.proto.PartitionProto.Producer;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.FeatureLevel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The idempotent producers of one partition. Its contents depend only on the applied commands, so
 * every replica accepts and refuses the same batches. See journal/producer-state-bound.md.
 */
final class ProducerTable {
  /** Bounds a snapshot. Replicas with different values would diverge. */
  static final int MAX_PRODUCER_COUNT = 131_072;

  static final int INITIAL_LEVEL_MAX_PRODUCER_COUNT = 16_384;

  /** How many evictions one scan of a full table prepares. */
  private static final int MAX_CANDIDATE_COUNT = 16_384;

  /** A producer, and the offset of its last batch when the table was scanned. */
  private record EvictionCandidate(long baseOffset, long producerId) {}

  private final Long2ObjectHashMap<byte[]> encodedStatesById = new Long2ObjectHashMap<>();
  private final ProducerState state = new ProducerState();

  /** Oldest first. A producer that has written since the scan is newer than all of them. */
  private Iterator<EvictionCandidate> candidates = Collections.emptyIterator();

  /** No producer's last batch starts below this offset. */
  private long minBaseOffset;

  static ProducerTable parseSnapshot(PartitionSnapshot snapshot) {
    ProducerTable table = new ProducerTable();
    for (Producer producer : snapshot.getProducersList()) {
      table.state.parseProducer(producer);
      table.encodedStatesById.put(producer.getId(), table.state.encodeState(null));
    }
    ByteBuffer packed = snapshot.getPackedProducers().asReadOnlyByteBuffer();
    while (packed.hasRemaining()) {
      long producerId = packed.getLong();
      byte[] encoded = new byte[Byte.toUnsignedInt(packed.get())];
      packed.get(encoded);
      table.encodedStatesById.put(
          producerId, table.state.decodeState(encoded).encodeState(encoded));
    }
    return table;
  }

  /** Writes the producers in the order of their ids, so that equal tables give equal bytes. */
  void writeSnapshot(PartitionSnapshot.Builder snapshot, int featureLevel) {
    long[] ids = new long[encodedStatesById.size()];
    var iterator = encodedStatesById.keySet().iterator();
    Arrays.setAll(ids, _ -> iterator.nextLong());
    Arrays.sort(ids);
    if (featureLevel >= FeatureLevel.LEVEL_1) {
      snapshot.setPackedProducers(packProducers(ids));
      return;
    }
    for (long id : ids) {
      snapshot.addProducers(state.decodeState(getEncodedState(id)).buildProducer(id));
    }
  }

  int getProducerCount() {
    return encodedStatesById.size();
  }

  /**
   * Checks the sequence of {@code batch} and records the batch if it is new.
   *
   * @param featureLevel the partition's level
   * @return {@code endOffset} if the batch must be appended, the lower offset of its earlier copy,
   *     or an {@link ApplyResult} error
   */
  long admitBatch(byte[] batch, long endOffset, int featureLevel) {
    long producerId = BatchHeader.getProducerId(batch);
    if (producerId < 0) {
      return endOffset;
    }
    boolean isInitialLevel = featureLevel == FeatureLevel.INITIAL;
    short epoch = BatchHeader.getProducerEpoch(batch);
    int firstSequence = BatchHeader.getFirstSequence(batch);
    int recordCount = BatchHeader.getLastOffsetDelta(batch) + 1;
    byte[] encoded = encodedStatesById.get(producerId);
    if (encoded == null) {
      // Accepting any sequence would reorder a producer whose preceding batch has failed.
      boolean resumes = !isInitialLevel && firstSequence > 0 && BatchHeader.isResumable(batch);
      if (firstSequence != 0 && !resumes) {
        return ApplyResult.encodeError(PartitionError.UNKNOWN_PRODUCER_ID);
      }
      state.startEpoch(epoch, firstSequence);
    } else if (epoch > state.decodeState(encoded).getEpoch()) {
      if (firstSequence != 0) {
        return ApplyResult.encodeError(PartitionError.OUT_OF_ORDER_SEQUENCE);
      }
      state.startEpoch(epoch, 0);
    } else if (epoch < state.getEpoch()) {
      return ApplyResult.encodeError(PartitionError.INVALID_PRODUCER_EPOCH);
    } else if (firstSequence != state.getNextSequence()) {
      return state.classifyUnexpectedBatch(firstSequence, recordCount);
    }
    state.addBatch(recordCount, endOffset);
    byte[] updated = state.encodeState(encoded);
    if (updated != encoded) {
      encodedStatesById.put(producerId, updated);
    }
    if (getProducerCount()
        > (isInitialLevel ? INITIAL_LEVEL_MAX_PRODUCER_COUNT : MAX_PRODUCER_COUNT)) {
      evictOldestProducer();
    }
    return endOffset;
  }

  ProducerBatch findLastBatch(long producerId) {
    byte[] encoded = encodedStatesById.get(producerId);
    return encoded == null
        ? ProducerBatch.createFailure(PartitionError.UNKNOWN_PRODUCER_ID)
        : state.decodeState(encoded).getLastBatch();
  }

  /** Returns whether the present epoch of {@code producerId} has resumed above sequence 0. */
  boolean hasResumed(long producerId) {
    byte[] encoded = encodedStatesById.get(producerId);
    return encoded != null && ProducerState.hasResumed(encoded);
  }

  /** Returns whether the last batch of some producer starts below {@code offset}. */
  boolean hasProducerBelow(long offset) {
    if (encodedStatesById.isEmpty() || offset <= minBaseOffset) {
      return false;
    }
    minBaseOffset = Long.MAX_VALUE;
    for (byte[] encoded : encodedStatesById.values()) {
      minBaseOffset = Math.min(minBaseOffset, getLastBaseOffset(encoded));
    }
    return minBaseOffset < offset;
  }

  /**
   * Returns the offset for {@link #evictProducersBelow} that keeps {@code keptCount}, at least 1.
   */
  long findEvictionOffset(long keptCount) {
    return getProducerCount() <= keptCount
        ? 0
        : listOldestFirst().get(getProducerCount() - (int) keptCount).baseOffset();
  }

  /** Evicts the producers whose last batch starts below {@code offset}. */
  void evictProducersBelow(long offset) {
    encodedStatesById.values().removeIf(encoded -> getLastBaseOffset(encoded) < offset);
    // A hash table does not shrink by itself.
    encodedStatesById.compact();
    candidates = Collections.emptyIterator();
  }

  private void evictOldestProducer() {
    EvictionCandidate candidate;
    do {
      if (!candidates.hasNext()) {
        candidates = List.copyOf(listOldestFirst().subList(0, MAX_CANDIDATE_COUNT)).iterator();
      }
      candidate = candidates.next();
    } while (getLastBaseOffset(getEncodedState(candidate.producerId())) != candidate.baseOffset());
    encodedStatesById.remove(candidate.producerId());
  }

  private List<EvictionCandidate> listOldestFirst() {
    List<EvictionCandidate> producers = new ArrayList<>(getProducerCount());
    encodedStatesById.forEachLong(
        (id, encoded) -> producers.add(new EvictionCandidate(getLastBaseOffset(encoded), id)));
    producers.sort(Comparator.comparingLong(EvictionCandidate::baseOffset));
    return producers;
  }

  private ByteString packProducers(long[] ids) {
    int size = 0;
    for (byte[] encoded : encodedStatesById.values()) {
      size += Long.BYTES + Byte.BYTES + encoded.length;
    }
    ByteBuffer packed = ByteBuffer.allocate(size);
    for (long id : ids) {
      byte[] encoded = getEncodedState(id);
      packed.putLong(id).put((byte) encoded.length).put(encoded);
    }
    return UnsafeByteOperations.unsafeWrap(packed.array());
  }

  private long getLastBaseOffset(byte[] encoded) {
    return state.decodeState(encoded).getLastBaseOffset();
  }

  private byte[] getEncodedState(long producerId) {
    return Objects.requireNonNull(encodedStatesById.get(producerId));
  }
}
