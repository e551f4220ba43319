package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.OffsetRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The disjoint segments of one log, by offset, and the queries that need no I/O. Loop-owned. */
final class SegmentMap {
  private final TreeMap<Long, Segment> byFromOffset = new TreeMap<>();
  private long startOffset;

  /** The last value of {@code byFromOffset}, so that an append does not search the tree. */
  private @Nullable Segment last;

  void add(Segment segment) {
    byFromOffset.put(segment.getFromOffset(), segment);
    loadLast();
  }

  void remove(Segment segment) {
    byFromOffset.remove(segment.getFromOffset(), segment);
    loadLast();
  }

  private void loadLast() {
    last = byFromOffset.isEmpty() ? null : byFromOffset.lastEntry().getValue();
  }

  /** Returns a live, ascending view. */
  Collection<Segment> getSegments() {
    return byFromOffset.values();
  }

  long getStartOffset() {
    return startOffset;
  }

  void setStartOffset(long offset) {
    startOffset = offset;
  }

  long getEndOffset() {
    return last == null ? startOffset : Math.max(startOffset, last.getToOffset());
  }

  /** Returns the last segment that starts at or before {@code offset}. */
  @Nullable Segment findFloor(long offset) {
    if (last != null && offset >= last.getToOffset()) {
      return last;
    }
    Map.Entry<Long, Segment> floor = byFromOffset.floorEntry(offset);
    return floor == null ? null : floor.getValue();
  }

  @Nullable Segment findCovering(long offset) {
    Segment floor = findFloor(offset);
    return floor != null && offset >= startOffset && offset < floor.getToOffset() ? floor : null;
  }

  /** Returns the lowest covered offset from {@code offset} on, or -1. */
  long findNextCovered(long offset) {
    long from = Math.max(offset, startOffset);
    if (findCovering(from) != null) {
      return from;
    }
    Long next = byFromOffset.higherKey(from);
    return next == null ? -1 : next;
  }

  private Collection<Segment> getSegmentsFrom(long offset) {
    Long floor = byFromOffset.floorKey(offset);
    return byFromOffset.tailMap(floor == null ? offset : floor).values();
  }

  /** Returns the parts of {@code [fromOffset, toOffset)} that are neither covered nor deleted. */
  List<OffsetRange> findUncovered(long fromOffset, long toOffset) {
    List<OffsetRange> ranges = new ArrayList<>();
    long next = Math.max(fromOffset, startOffset);
    for (Segment segment : getSegmentsFrom(next)) {
      if (segment.getFromOffset() >= toOffset) {
        break;
      }
      if (segment.getFromOffset() > next) {
        ranges.add(new OffsetRange(next, segment.getFromOffset()));
      }
      next = Math.max(next, segment.getToOffset());
    }
    if (next < toOffset) {
      ranges.add(new OffsetRange(next, toOffset));
    }
    return ranges;
  }

  /** Returns the first segment for which {@link Segment#findBlockByTimestamp} has a result. */
  @Nullable Segment findSegmentByTimestamp(long fromOffset, long timestamp) {
    for (Segment segment : getSegmentsFrom(fromOffset)) {
      if (segment.findBlockByTimestamp(fromOffset, timestamp) != null) {
        return segment;
      }
    }
    return null;
  }

  long getMaxTimestamp() {
    long maxTimestamp = Segment.NO_TIMESTAMP;
    for (Segment segment : getSegments()) {
      for (int i = segment.findBlockByOffset(startOffset); i < segment.getBlockCount(); i++) {
        maxTimestamp = Math.max(maxTimestamp, segment.getBlockMaxTimestamp(i));
      }
    }
    return maxTimestamp;
  }

  long getSizeBytes() {
    long byteCount = 0;
    for (Segment segment : getSegments()) {
      byteCount += segment.getBytesFrom(startOffset);
    }
    return byteCount;
  }

  long getStoredBytes() {
    return getSegments().stream()
        .mapToLong(segment -> segment.getStoredBytesFrom(startOffset))
        .sum();
  }

  /** Returns the end of the leading blocks that are older than {@code minTimestamp}. */
  long findExpiredOffset(long minTimestamp) {
    long expiredOffset = startOffset;
    long coveredOffset = startOffset;
    for (Segment segment : getSegments()) {
      if (segment.getFromOffset() > coveredOffset) {
        break;
      }
      for (int i = segment.findBlockByOffset(startOffset); i < segment.getBlockCount(); i++) {
        long timestamp = segment.getBlockMaxTimestamp(i);
        if (timestamp >= minTimestamp) {
          return expiredOffset;
        }
        // Batches without a timestamp expire with the next block that has one.
        if (timestamp != Segment.NO_TIMESTAMP) {
          expiredOffset = segment.getBlockEndOffset(i);
        }
      }
      coveredOffset = segment.getToOffset();
    }
    return expiredOffset;
  }

  /** Returns the highest block boundary that is followed by at least {@code maxBytes}. */
  long findOversizeOffset(long maxBytes) {
    long offset = startOffset;
    long remainingBytes = getSizeBytes();
    for (Segment segment : getSegments()) {
      for (int i = segment.findBlockByOffset(startOffset); i < segment.getBlockCount(); i++) {
        remainingBytes -= segment.getBlockBytes(i);
        if (remainingBytes < maxBytes) {
          return offset;
        }
        offset = segment.getBlockEndOffset(i);
      }
    }
    return offset;
  }
}
