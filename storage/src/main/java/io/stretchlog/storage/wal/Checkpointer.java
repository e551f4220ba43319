package io.stretchlog.storage.wal;

import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.segment.Segments;
import io.stretchlog.storage.wal.WalQueue.NodeValueCapture;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** The writes of the loop's groups wait while it captures this many. */
  private static final int STEP_GROUP_COUNT = 24;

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
  private boolean isCapturing;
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

  /** With {@code contents}, recovery can begin at {@code replayStart}. */
  private record Slice(long number, long shareBytes, SliceContents contents, WalMark replayStart) {}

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
    if (!isCapturing && isSliceDue()) {
      isCapturing = true;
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
    sliceStartWalBytes = queue.getTotalBytes();
    peakGroupCount = Math.max(getPressure() > 0 ? peakGroupCount : 1, dirty.getGroupCount());
    runStep(
        ++startedSliceCount,
        new SliceContents(
            Math.min(dirty.getGroupCount(), getSliceGroupCount()),
            MAX_SLICE_SNAPSHOT_BYTES,
            config.checkpointWalBytes() / SLICE_ENTRY_BYTES_DIVISOR));
  }

  /** A step waits for a WAL write, so a late or requested slice is captured in one step. */
  private void runStep(long sliceNumber, SliceContents contents) {
    boolean isUrgent = getPressure() > 0 || !requests.isEmpty();
    int maxGroupCount = isUrgent ? MAX_SLICE_GROUP_COUNT : STEP_GROUP_COUNT;
    try {
      for (int count = 0; count < maxGroupCount && !contents.isFull(); count++) {
        contents.addGroup(dirty.captureOldest(Objects.requireNonNull(source)));
      }
    } catch (RuntimeException e) {
      io.scheduler().fail(e);
      return;
    }
    NodeValueCapture nodeValues = wal.flushAndCaptureEnd();
    contents.endStep(nodeValues);
    if (contents.isFull()) {
      endCapture(sliceNumber, contents, nodeValues.end());
    } else {
      Runnable nextStep = () -> runStep(sliceNumber, contents);
      wal.awaitDurable(nodeValues.end().position(), () -> io.scheduler().defer(nextStep));
    }
  }

  private void endCapture(long sliceNumber, SliceContents contents, WalMark end) {
    isCapturing = false;
    List<Long> groupIds = contents.listGroupIds();
    Slice slice =
        new Slice(
            sliceNumber,
            groupIds.size() * (getIntervalBytes() / peakGroupCount),
            contents,
            Objects.requireNonNullElse(dirty.findOldestMark(), end));
    uncommittedSlices.add(slice);
    runningSliceCount++;
    runningSnapshotBytes += contents.getSnapshotBytes();
    Runnable commit = () -> commitInOrder(slice);
    wal.awaitDurable(end.position(), () -> segments.sync(groupIds, commit));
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
    replayStarts.commitSlice(
        io.loopIndex(), slice.contents().encodeMutations(), slice.replayStart());
  }

  private void finishSlice(Slice slice) {
    runningSliceCount--;
    runningSnapshotBytes -= slice.contents().getSnapshotBytes();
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
