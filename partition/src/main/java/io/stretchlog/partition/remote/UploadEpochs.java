package io.stretchlog.partition.remote;

import io.stretchlog.partition.proto.PartitionProto.UploadSection;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The component of a partition's replicated state that says which objects belong to its history.
 *
 * <p>A leader draws a random id for its term, and <b>seals</b> the records so far by an entry with
 * that id. It never forwards such an entry, so all entries with one id lie in one history, and any
 * two replicas that have applied one hold the same records before it. See model/objects.pml.
 */
public final class UploadEpochs {
  /** Each leader that seals adds an epoch of 16 bytes to every snapshot, until it expires. */
  static final int MAX_EPOCH_COUNT = 16_384;

  /** The offsets ascend. */
  private final SequencedMap<Long, Long> endOffsetsById = new LinkedHashMap<>();

  public UploadEpochs(UploadSection section) {
    for (int index = 0; index < section.getEpochIdsCount(); index++) {
      endOffsetsById.put(section.getEpochIds(index), section.getEndOffsets(index));
    }
  }

  public UploadSection buildSection() {
    return UploadSection.newBuilder()
        .addAllEpochIds(endOffsetsById.keySet())
        .addAllEndOffsets(endOffsetsById.values())
        .build();
  }

  public void checkInvariants(long endOffset) {
    long previousOffset = 0;
    for (long offset : endOffsetsById.values()) {
      if (offset <= previousOffset || offset > endOffset) {
        throw new IllegalArgumentException(
            "an upload epoch ends at %d; expected above %d and at most %d"
                .formatted(offset, previousOffset, endOffset));
      }
      previousOffset = offset;
    }
  }

  /** Applies a seal of the records below {@code endOffset}. */
  public void sealRecords(long epochId, long endOffset) {
    if (endOffset > getSealedOffset()) {
      endOffsetsById.putLast(epochId, endOffset);
      if (endOffsetsById.size() > MAX_EPOCH_COUNT) {
        removeShortestEpoch();
      }
    }
  }

  /**
   * The next epoch takes over the records. Catalogs keep the removed epoch's objects, but an empty
   * disk copies those records from another region, so it is the one with the fewest. The first
   * epoch's start is unknown, and the last one can grow.
   */
  private void removeShortestEpoch() {
    List<Map.Entry<Long, Long>> epochs = List.copyOf(endOffsetsById.entrySet());
    int shortestIndex = 1;
    long minLength = Long.MAX_VALUE;
    for (int index = 1; index < epochs.size() - 1; index++) {
      long length = epochs.get(index).getValue() - epochs.get(index - 1).getValue();
      if (length < minLength) {
        minLength = length;
        shortestIndex = index;
      }
    }
    endOffsetsById.remove(epochs.get(shortestIndex).getKey());
  }

  public void removeEpochsBefore(long logStartOffset) {
    while (!endOffsetsById.isEmpty() && endOffsetsById.firstEntry().getValue() <= logStartOffset) {
      endOffsetsById.pollFirstEntry();
    }
  }

  /** Returns the offset below which the retained records may be uploaded, or 0. */
  public long getSealedOffset() {
    return endOffsetsById.isEmpty() ? 0 : endOffsetsById.lastEntry().getValue();
  }

  /** Returns the oldest epoch that reaches {@code toOffset}, which most histories share. */
  Optional<Long> findEpochId(long toOffset) {
    return endOffsetsById.entrySet().stream()
        .filter(epoch -> epoch.getValue() >= toOffset)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns whether {@code object} provably holds records of this history. */
  boolean isValid(RemoteObject object) {
    return object.toOffset() <= endOffsetsById.getOrDefault(object.epochId(), 0L);
  }
}
