package io.stretchlog.partition.producer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.proto.PartitionProto.Producer;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent producers of one partition that are in memory. Its contents depend only on the
 * applied commands, so every replica accepts and refuses the same batches. See
 * journal/producer-state-bound.md.
 */
public final class ProducerTable {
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

  /** The last offset for which {@link #hasMostProducersBelow} has counted too few. */
  private long minorityOffset;

  static ProducerTable parseSnapshot(PartitionSnapshot snapshot) {
    ProducerTable table = new ProducerTable();
    for (Producer producer : snapshot.getProducersList()) {
      table.state.parseProducer(producer);
      table.encodedStatesById.put(producer.getId(), table.state.encodeState(null));
    }
    EncodedProducer.unpackProducers(snapshot.getPackedProducers().asReadOnlyByteBuffer())
        .forEach(table::putProducer);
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

  public int getProducerCount() {
    return encodedStatesById.size();
  }

  /**
   * Checks the sequence of {@code batch} and records the batch if it is new.
   *
   * @param featureLevel the partition's level
   * @return {@code endOffset} if the batch must be appended, the lower offset of its earlier copy,
   *     or a {@link BatchRefusal}
   */
  public long admitBatch(byte[] batch, long endOffset, int featureLevel) {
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
        return BatchRefusal.UNKNOWN_PRODUCER_ID.encodeResult();
      }
      state.startEpoch(epoch, firstSequence);
    } else if (epoch > state.decodeState(encoded).getEpoch()) {
      if (firstSequence != 0) {
        return BatchRefusal.OUT_OF_ORDER_SEQUENCE.encodeResult();
      }
      state.startEpoch(epoch, 0);
    } else if (epoch < state.getEpoch()) {
      return BatchRefusal.INVALID_PRODUCER_EPOCH.encodeResult();
    } else if (firstSequence != state.getNextSequence()) {
      return state.classifyUnexpectedBatch(firstSequence, recordCount);
    }
    state.addBatch(recordCount, endOffset);
    byte[] updated = state.encodeState(encoded);
    if (updated != encoded) {
      encodedStatesById.put(producerId, updated);
    }
    return endOffset;
  }

  /**
   * As {@link #admitBatch}, but changes nothing and returns {@code endOffset} for any unstored
   * batch.
   */
  long findDuplicate(byte[] batch, long endOffset) {
    byte[] encoded = encodedStatesById.get(BatchHeader.getProducerId(batch));
    if (encoded == null
        || state.decodeState(encoded).getEpoch() != BatchHeader.getProducerEpoch(batch)) {
      return endOffset;
    }
    long result =
        state.classifyUnexpectedBatch(
            BatchHeader.getFirstSequence(batch), BatchHeader.getLastOffsetDelta(batch) + 1);
    return result == BatchRefusal.OUT_OF_ORDER_SEQUENCE.encodeResult() ? endOffset : result;
  }

  void putProducer(EncodedProducer producer) {
    encodedStatesById.put(
        producer.id, state.decodeState(producer.state).encodeState(producer.state));
    minBaseOffset = Math.min(minBaseOffset, state.getLastBaseOffset());
  }

  /** {@code encodedState} is a result of {@link #findEncodedState}. */
  public void putEncodedState(long producerId, byte[] encodedState) {
    putProducer(new EncodedProducer(producerId, encodedState));
  }

  public void removeProducer(long producerId) {
    encodedStatesById.remove(producerId);
  }

  boolean containsProducer(long producerId) {
    return encodedStatesById.containsKey(producerId);
  }

  /** The next batch of {@code producerId} may overwrite the result. */
  public byte @Nullable [] findEncodedState(long producerId) {
    return encodedStatesById.get(producerId);
  }

  /** Visits at most {@code maxCount} producers. A state is valid only during its call. */
  public void visitProducers(int maxCount, BiConsumer<Long, ProducerState> visitor) {
    encodedStatesById.keySet().stream()
        .limit(maxCount)
        .forEach(id -> visitor.accept(id, state.decodeState(getEncodedState(id))));
  }

  /** Returns whether the present epoch of {@code producerId} has resumed above sequence 0. */
  public boolean hasResumed(long producerId) {
    byte[] encoded = encodedStatesById.get(producerId);
    return encoded != null && ProducerState.hasResumed(encoded);
  }

  /** Returns whether the last batch of some producer starts below {@code offset}. */
  public boolean hasProducerBelow(long offset) {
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
   * Returns whether half of the producers, and {@code minCount}, last wrote below {@code offset}.
   */
  public boolean hasMostProducersBelow(long offset, int minCount) {
    if (getProducerCount() < minCount || offset <= minorityOffset) {
      return false;
    }
    long count =
        encodedStatesById.values().stream()
            .filter(encoded -> getLastBaseOffset(encoded) < offset)
            .count();
    if (count < Math.max(minCount, getProducerCount() / 2)) {
      minorityOffset = offset;
    }
    return offset > minorityOffset;
  }

  /**
   * Returns the offset for {@link #removeProducersBelow} that keeps {@code keptCount}, at least 1.
   */
  public long findEvictionOffset(long keptCount) {
    return getProducerCount() <= keptCount
        ? 0
        : listOldestFirst(Long.MAX_VALUE).get(getProducerCount() - (int) keptCount).baseOffset();
  }

  /**
   * Removes and returns the producers whose last batch starts below {@code offset}, oldest first.
   */
  List<EncodedProducer> removeProducersBelow(long offset) {
    List<EncodedProducer> removed = new ArrayList<>();
    for (EvictionCandidate candidate : listOldestFirst(offset)) {
      removed.add(
          new EncodedProducer(candidate.producerId(), getEncodedState(candidate.producerId())));
      encodedStatesById.remove(candidate.producerId());
    }
    // A hash table does not shrink by itself.
    encodedStatesById.compact();
    candidates = Collections.emptyIterator();
    return removed;
  }

  void evictOldestProducer() {
    EvictionCandidate candidate;
    do {
      if (!candidates.hasNext()) {
        candidates =
            List.copyOf(listOldestFirst(Long.MAX_VALUE).subList(0, MAX_CANDIDATE_COUNT)).iterator();
      }
      candidate = candidates.next();
    } while (getLastBaseOffset(getEncodedState(candidate.producerId())) != candidate.baseOffset());
    encodedStatesById.remove(candidate.producerId());
  }

  private List<EvictionCandidate> listOldestFirst(long limitOffset) {
    List<EvictionCandidate> producers = new ArrayList<>();
    encodedStatesById.forEachLong((id, encoded) -> {
      long baseOffset = getLastBaseOffset(encoded);
      if (baseOffset < limitOffset) {
        producers.add(new EvictionCandidate(baseOffset, id));
      }
    });
    producers.sort(Comparator.comparingLong(EvictionCandidate::baseOffset));
    return producers;
  }

  private ByteString packProducers(long[] ids) {
    List<EncodedProducer> producers =
        Arrays.stream(ids).mapToObj(id -> new EncodedProducer(id, getEncodedState(id))).toList();
    return UnsafeByteOperations.unsafeWrap(EncodedProducer.packProducers(0, producers));
  }

  private long getLastBaseOffset(byte[] encoded) {
    return state.decodeState(encoded).getLastBaseOffset();
  }

  private byte[] getEncodedState(long producerId) {
    return Objects.requireNonNull(encodedStatesById.get(producerId));
  }
}
