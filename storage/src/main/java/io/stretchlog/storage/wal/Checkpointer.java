package io.stretchlog.storage.wal;

import com.google.protobuf.ByteString;
import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.segment.Segments;
import io.stretchlog.storage.wal.DirtyState.Capture;
import io.stretchlog.storage.wal.WalQueue.NodeValueCapture;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Releases the WAL continuously: each slice moves the state of the groups with the oldest records
 * into the checkpoint file, and advances the replay start to the next group's. The growth of the
 * WAL paces the slices, so that every dirty group is captured once per interval. Each loop owns one
 * for its groups; the getters and {@link #isLagging} are thread-safe. See
 * journal/segment-layout.md.
 *
 * <p>A slice is committed only after the WAL is durable up to the capture, so that no checkpoint is
 * ahead of the WAL, and after the groups' segments are durable, because the captured state no
 * longer contains the applied entries.
 */
public final class Checkpointer {
  private static final int TARGET_SLICE_COUNT = 24;
  private static final int MIN_SLICE_GROUP_COUNT = 20;
  private static final int MAX_SLICE_GROUP_COUNT = 256;
  private static final int MAX_SLICE_SNAPSHOT_BYTES = 2 << 20;

  /**
   * For loop 0 while other loops own most groups. Its own have large snapshots, and all peer
   * traffic waits while it captures them.
   */
  private static final int CORE_SLICE_GROUP_COUNT = 6;

  /** A slice ends once its unapplied entries take this fraction of {@code checkpointWalBytes}. */
  private static final int SLICE_ENTRY_BYTES_DIVISOR = 32;

  /** Large snapshots lengthen the interval to this multiple of their size. */
  private static final int WAL_BYTES_PER_SNAPSHOT_BYTE = 8;

  /** The retained WAL, in intervals, at which the pressure starts to rise and reaches 1. */
  private static final double MIN_PRESSURE_INTERVALS = 1.25;

  private static final double MAX_PRESSURE_INTERVALS = 2;

  /** A slice takes several turns of the loop, so on a busy loop slices must overlap to keep up. */
  private static final int MAX_RUNNING_SLICE_COUNT = 8;

  private final IoContext io;
  private final StorageConfig config;
  private final WalAppender wal;
  private final WalQueue queue;
  private final DirtyState dirty;
  private final ReplayStarts replayStarts;
  private final Segments segments;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();

  /** Captured slices whose commit is not yet queued. They commit in this order. */
  private final ArrayDeque<Slice> uncommittedSlices = new ArrayDeque<>();

  private final LongHashSet syncedSliceNumbers = new LongHashSet();
  private @Nullable CheckpointSource source;
  private boolean isCaptureScheduled;
  private int runningSliceCount;
  private long runningSnapshotBytes;
  private long startedSliceCount;

  /** The WAL's size at the replay start, and when the last slice started. */
  private volatile long releasedWalBytes;

  private long sliceStartWalBytes;

  /** The size to which the WAL may grow at the limit, until the next slice completes. */
  private volatile long admittedWalBytes;

  /** The most dirty groups since the slices fell behind, so that their shares sum to at most 1. */
  private int peakGroupCount = 1;

  /** The count rises when the replay start passes the end that the WAL had at the last rise. */
  private final AtomicLong checkpointCount = new AtomicLong();

  private long nextCountedPosition;

  /** Completes with a slice numbered above {@code sliceNumber} that releases {@code position}. */
  private record Request(long position, long sliceNumber, Runnable onComplete) {}

  /** Groups as of WAL {@code position}; with them, recovery can begin at {@code replayStart}. */
  private record Slice(
      long number,
      long shareBytes,
      List<Capture> captures,
      SortedMap<String, ByteString> nodeValues,
      long position,
      WalMark replayStart) {
    long getSnapshotBytes() {
      return captures.stream()
          .map(Capture::state)
          .filter(Objects::nonNull)
          .mapToLong(state -> state.snapshot().length)
          .sum();
    }
  }

  Checkpointer(
      IoContext io,
      StorageConfig config,
      WalAppender wal,
      DirtyState dirty,
      ReplayStarts replayStarts,
      Segments segments) {
    this.io = io;
    this.config = config;
    this.wal = wal;
    this.dirty = dirty;
    queue = wal.getQueue();
    this.replayStarts = replayStarts;
    this.segments = segments;
  }

  void setSource(CheckpointSource source) {
    this.source = source;
  }

  /** Calls {@code onComplete} once all records of this loop are checkpointed, without pacing. */
  public void requestCheckpoint(Runnable onComplete) {
    wal.flush();
    requests.add(new Request(queue.getLastPosition(), startedSliceCount, onComplete));
    startSliceIfDue();
  }

  /** Returns the size of the WAL that this loop needs for recovery. */
  public long getRetainedBytes() {
    return queue.getTotalBytes() - releasedWalBytes;
  }

  public long getCheckpointCount() {
    return checkpointCount.get();
  }

  /** Returns how far the slices are behind: at most 0 when on schedule, and 1 at the limit. */
  double getPressure() {
    return ((double) getRetainedBytes() / getIntervalBytes() - MIN_PRESSURE_INTERVALS)
        / (MAX_PRESSURE_INTERVALS - MIN_PRESSURE_INTERVALS);
  }

  /**
   * At the limit, each completed slice admits half of its share, whether or not it released WAL. So
   * writes continue at the pace of the slices, and exceed the limit by at most half an interval.
   */
  boolean isLagging() {
    return getPressure() >= 1 && queue.getTotalBytes() > admittedWalBytes;
  }

  private long getIntervalBytes() {
    return Math.clamp(
        WAL_BYTES_PER_SNAPSHOT_BYTE * dirty.getNodeSnapshotBytes(),
        config.checkpointWalBytes(),
        config.getMaxCheckpointWalBytes());
  }

  private int getSliceGroupCount() {
    if (io.loopIndex() == 0 && dirty.getNodeGroupCount() > 4L * dirty.getGroupCount()) {
      return CORE_SLICE_GROUP_COUNT;
    }
    return Math.clamp(
        dirty.getNodeGroupCount() / TARGET_SLICE_COUNT,
        MIN_SLICE_GROUP_COUNT,
        MAX_SLICE_GROUP_COUNT);
  }

  /** Returns the expected share of the interval that the next slice's groups have. */
  private long getSliceWalBytes() {
    double sliceCount =
        Math.max(
            (double) dirty.getGroupCount() / getSliceGroupCount(),
            (double) dirty.getSnapshotBytes() / MAX_SLICE_SNAPSHOT_BYTES);
    return (long) (getIntervalBytes() / Math.max(1, sliceCount));
  }

  void startSliceIfDue() {
    if (!isCaptureScheduled && isSliceDue()) {
      isCaptureScheduled = true;
      io.scheduler().defer(this::runSlice);
    }
  }

  private boolean isSliceDue() {
    boolean hasShare = queue.getTotalBytes() - sliceStartWalBytes >= getSliceWalBytes();
    if (runningSliceCount == 0) {
      return hasShare || !requests.isEmpty() || getRetainedBytes() >= getIntervalBytes();
    }
    return hasShare
        && runningSliceCount < MAX_RUNNING_SLICE_COUNT
        && runningSnapshotBytes < (long) MAX_RUNNING_SLICE_COUNT * MAX_SLICE_SNAPSHOT_BYTES;
  }

  private void runSlice() {
    isCaptureScheduled = false;
    sliceStartWalBytes = queue.getTotalBytes();
    peakGroupCount = Math.max(getPressure() > 0 ? peakGroupCount : 1, dirty.getGroupCount());
    long groupWalBytes = getIntervalBytes() / peakGroupCount;
    List<Capture> captures;
    try {
      captures = captureGroups();
    } catch (RuntimeException e) {
      io.scheduler().fail(e);
      return;
    }
    NodeValueCapture nodeValues = wal.flushAndCaptureEnd();
    WalMark replayStart = Objects.requireNonNullElse(dirty.findOldestMark(), nodeValues.end());
    Slice slice =
        new Slice(
            ++startedSliceCount,
            captures.size() * groupWalBytes,
            captures,
            nodeValues.values(),
            nodeValues.end().position(),
            replayStart);
    List<Long> groupIds = captures.stream().map(Capture::groupId).toList();
    uncommittedSlices.add(slice);
    runningSliceCount++;
    runningSnapshotBytes += slice.getSnapshotBytes();
    Runnable commit = () -> commitInOrder(slice);
    wal.awaitDurable(slice.position(), () -> segments.sync(groupIds, commit));
  }

  private List<Capture> captureGroups() {
    List<Capture> captures = new ArrayList<>();
    int groupCount = Math.min(dirty.getGroupCount(), getSliceGroupCount());
    long snapshotBytes = 0;
    long entryBytes = 0;
    while (captures.size() < groupCount
        && snapshotBytes < MAX_SLICE_SNAPSHOT_BYTES
        && entryBytes <= config.checkpointWalBytes() / SLICE_ENTRY_BYTES_DIVISOR) {
      captures.add(dirty.captureOldest(Objects.requireNonNull(source)));
      GroupState state = captures.getLast().state();
      if (state != null) {
        snapshotBytes += state.snapshot().length;
        for (Entry entry : state.entries()) {
          entryBytes += entry.payload().length;
        }
      }
    }
    return captures;
  }

  /** A slice's replay start also releases the records of the groups of all earlier slices. */
  private void commitInOrder(Slice synced) {
    syncedSliceNumbers.add(synced.number());
    while (!uncommittedSlices.isEmpty()
        && syncedSliceNumbers.remove(uncommittedSlices.element().number())) {
      Slice slice = uncommittedSlices.remove();
      io.background().execute(() -> commitSlice(slice), () -> finishSlice(slice));
    }
  }

  /** Runs on the background queue. */
  private void commitSlice(Slice slice) throws IOException {
    List<Mutation> mutations = new ArrayList<>();
    slice
        .nodeValues()
        .forEach((key, value) -> mutations.add(CheckpointKey.NODE_VALUE.put(key, value)));
    for (Capture capture : slice.captures()) {
      GroupState state = capture.state();
      mutations.add(
          state == null
              ? CheckpointKey.GROUP.delete(capture.groupId())
              : RecordCodec.encodeGroup(capture.groupId(), state, slice.position()));
    }
    replayStarts.commitSlice(io.loopIndex(), mutations, slice.replayStart());
  }

  private void finishSlice(Slice slice) {
    runningSliceCount--;
    runningSnapshotBytes -= slice.getSnapshotBytes();
    WalMark replayStart = slice.replayStart();
    releasedWalBytes = replayStart.walBytes();
    admittedWalBytes = queue.getTotalBytes() + slice.shareBytes() / 2;
    if (replayStart.position() >= nextCountedPosition) {
      checkpointCount.incrementAndGet();
      nextCountedPosition = queue.getLastPosition();
    }
    List<Runnable> callbacks = new ArrayList<>();
    while (!requests.isEmpty()
        && requests.element().position() <= replayStart.position()
        && requests.element().sliceNumber() < slice.number()) {
      callbacks.add(requests.remove().onComplete());
    }
    startSliceIfDue();
    callbacks.forEach(Runnable::run);
  }
}
