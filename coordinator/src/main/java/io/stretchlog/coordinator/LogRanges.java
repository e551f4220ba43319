package io.stretchlog.coordinator;

import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Caches the log start and end of a group's partitions, so that their lookups can run during the
 * eviction timeout. Neither lookup reads a record.
 */
final class LogRanges {
  static final long FAILURE_BACKOFF_MILLIS = 200;

  /** Exceeds {@link ImpairedRegions#PREFETCH_MILLIS}; a later log start is unseen for this long. */
  private static final long MAX_AGE_MILLIS = 3_000;

  /**
   * @param priorOffset the group's committed offset before the lookup. A later commit can exceed
   *     {@code end}, because the log has grown.
   */
  record Range(OffsetResult start, OffsetResult end, long priorOffset) {
    boolean hasFailed() {
      return start.error() != PartitionError.NONE || end.error() != PartitionError.NONE;
    }

    boolean containsOffset(long offset) {
      return !hasFailed()
          && offset >= start.offset()
          && Math.min(offset, priorOffset) <= end.offset();
    }
  }

  private record Key(String groupId, long raftGroupId) {}

  private final EventLoop loop;
  private final OffsetLookup offsetLookup;
  private final Map<Key, CompletableFuture<Range>> ranges = new HashMap<>();

  LogRanges(EventLoop loop, OffsetLookup offsetLookup) {
    this.loop = loop;
    this.offsetLookup = offsetLookup;
  }

  /** Starts a lookup, unless one is cached or in flight. */
  CompletableFuture<Range> lookUpRange(String groupId, long raftGroupId, long committedOffset) {
    return ranges.computeIfAbsent(
        new Key(groupId, raftGroupId), key -> startLookup(key, committedOffset));
  }

  /** Returns false also if the range is not cached. */
  boolean containsOffset(String groupId, long raftGroupId, long offset) {
    CompletableFuture<Range> range = ranges.get(new Key(groupId, raftGroupId));
    return range != null && range.isDone() && range.join().containsOffset(offset);
  }

  CompletableFuture<OffsetResult> listOffset(long raftGroupId, long timestamp) {
    var result = new CompletableFuture<OffsetResult>();
    offsetLookup.listOffset(raftGroupId, timestamp, result::complete);
    return result;
  }

  private CompletableFuture<Range> startLookup(Key key, long committedOffset) {
    return listOffset(key.raftGroupId(), PartitionClient.EARLIEST_TIMESTAMP)
        .thenCombine(
            listOffset(key.raftGroupId(), PartitionClient.LATEST_TIMESTAMP),
            (start, end) -> {
              Range range = new Range(start, end, committedOffset);
              loop.scheduleMillis(
                  range.hasFailed() ? FAILURE_BACKOFF_MILLIS : MAX_AGE_MILLIS,
                  () -> ranges.remove(key));
              return range;
            });
  }
}
