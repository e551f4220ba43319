package io.stretchlog.partition.backfill;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a gap that is copied front to back, with at most one request at a time, so that it is
 * written sequentially. The tasks of one replica do not overlap.
 */
final class CopyTask {
  /** A consumer's read that waits until {@code offset} is stored. */
  record Reader(long offset, Runnable callback) {}

  /** One request to a source, for one or more tasks. */
  static final class Request {
    final int nodeId;

    Request(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  static final long NO_READER = Long.MAX_VALUE;

  /**
   * Fewest remaining copies first; then the longest wait of a consumer; then the smallest, which
   * restores a third copy soonest.
   */
  static final Comparator<CopyTask> PRIORITY =
      Comparator.<CopyTask>comparingInt(task -> task.sourceCount)
          .thenComparingLong(task -> task.readerSequence)
          .thenComparingLong(task -> task.queuedOffsetCount)
          .thenComparingLong(task -> task.id);

  final long id;
  final BackfillReplica replica;

  /** Where the task began. It owns the range from here until all its writes are durable. */
  final long startOffset;

  /** The first offset that has not been received. */
  long nextOffset;

  long endOffset;
  int pendingWriteCount;
  boolean isCancelled;

  /** The request whose response the task waits for, or null. */
  @Nullable Request request;

  /** The mean size of the records received for this task; 0 before the first. */
  double bytesPerOffset;

  /** The sources that lacked {@code nextOffset} or sent invalid data. */
  final List<Integer> excludedNodeIds = new ArrayList<>(0);

  /** Whether all sources have been excluded at once since the last received chunk. */
  boolean isMissingEverywhere;

  /** The source that the next request avoids if there is another. It still counts as a copy. */
  @Nullable Integer slowNodeId;

  final List<Reader> readers = new ArrayList<>(0);

  /** Orders the tasks by the start of their readers' wait; constant while the task is queued. */
  long readerSequence = NO_READER;

  // Set by CopyQueue, and constant while the task is queued.
  List<Integer> queuedNodeIds = List.of();
  int sourceCount;
  long queuedOffsetCount;

  CopyTask(long id, BackfillReplica replica, long startOffset, long endOffset) {
    this.id = id;
    this.replica = replica;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    nextOffset = startOffset;
  }

  /** Returns the number of offsets left to receive, without those that retention has deleted. */
  long getRemainingOffsetCount() {
    return Math.max(0, endOffset - getRequestOffset());
  }

  long getRequestOffset() {
    return Math.max(nextOffset, replica.getLog().getStartOffset());
  }
}
