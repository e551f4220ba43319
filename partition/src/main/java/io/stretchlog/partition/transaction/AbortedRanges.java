package io.stretchlog.partition.transaction;

import io.stretchlog.partition.proto.PartitionProto.AbortedRange;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * The offset ranges in which a producer's transactional batches are aborted. One producer's ranges
 * do not overlap. Immutable; a changed copy shares most of its memory with the original.
 */
public final class AbortedRanges {
  private record Range(long producerId, long firstOffset, long lastOffset) {}

  private static final Comparator<Range> ORDER =
      Comparator.comparingLong(Range::producerId).thenComparingLong(Range::firstOffset);

  public static final AbortedRanges EMPTY =
      new AbortedRanges(TreePSet.empty(ORDER), Long.MAX_VALUE);

  private final TreePSet<Range> ranges;

  /** No range ends below this offset. */
  private final long minLastOffset;

  private AbortedRanges(TreePSet<Range> ranges, long minLastOffset) {
    this.ranges = ranges;
    this.minLastOffset = minLastOffset;
  }

  static AbortedRanges decodeRanges(List<AbortedRange> encoded) {
    AbortedRanges result = EMPTY;
    for (AbortedRange range : encoded) {
      result =
          result.addRange(range.getProducerId(), range.getFirstOffset(), range.getLastOffset());
    }
    return result;
  }

  /** Returns the ranges that overlap {@code [fromOffset, toOffset)}, in a deterministic order. */
  List<AbortedRange> encodeRanges(long fromOffset, long toOffset) {
    return ranges.stream()
        .filter(range -> range.lastOffset() >= fromOffset && range.firstOffset() < toOffset)
        .map(range ->
            AbortedRange.newBuilder()
                .setProducerId(range.producerId())
                .setFirstOffset(range.firstOffset())
                .setLastOffset(range.lastOffset())
                .build())
        .toList();
  }

  /** Returns an offset such that {@code rangeCount} ranges start between {@code offset} and it. */
  long findOffsetAfterRanges(long offset, int rangeCount) {
    return ranges.stream()
        .mapToLong(Range::firstOffset)
        .filter(firstOffset -> firstOffset > offset)
        .sorted()
        .skip(rangeCount)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  public int getRangeCount() {
    return ranges.size();
  }

  /** Returns whether {@code batch} has records of an aborted transaction. */
  public boolean isAborted(StoredBatch batch) {
    byte[] bytes = batch.bytes();
    if (!BatchHeader.isTransactional(bytes) || BatchHeader.isControlBatch(bytes)) {
      return false;
    }
    Range range = findRange(BatchHeader.getProducerId(bytes), batch.baseOffset());
    return range != null && batch.baseOffset() <= range.lastOffset();
  }

  AbortedRanges addRange(long producerId, long firstOffset, long lastOffset) {
    return new AbortedRanges(
        ranges.plus(new Range(producerId, firstOffset, lastOffset)),
        Math.min(minLastOffset, lastOffset));
  }

  /** As {@link #addRange}, for a producer that has committed nothing since its last range. */
  AbortedRanges extendLastRange(long producerId, long firstOffset, long lastOffset) {
    Range last = findRange(producerId, firstOffset);
    return last == null
        ? addRange(producerId, firstOffset, lastOffset)
        : new AbortedRanges(ranges.minus(last), minLastOffset)
            .addRange(producerId, last.firstOffset(), lastOffset);
  }

  /** Returns the ranges that end at or after {@code offset}. */
  AbortedRanges removeRangesBelow(long offset) {
    if (offset <= minLastOffset) {
      return this;
    }
    Collection<Range> removed =
        ranges.stream().filter(range -> range.lastOffset() < offset).toList();
    TreePSet<Range> retained = ranges.minusAll(removed);
    return new AbortedRanges(
        retained, retained.stream().mapToLong(Range::lastOffset).min().orElse(Long.MAX_VALUE));
  }

  /** Returns the last range of {@code producerId} that starts at or before {@code offset}. */
  private @Nullable Range findRange(long producerId, long offset) {
    Range range = ranges.floor(new Range(producerId, offset, offset));
    return range != null && range.producerId() == producerId ? range : null;
  }
}
