package io.stretchlog.storage.segment;

import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.IoContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes logs durable in slices, each with one checkpoint transaction. Small slices limit what
 * competes with the WAL for the device. Loop-owned.
 */
final class LogSyncer {
  private static final int MAX_SLICE_LOG_COUNT = 512;
  private static final int MAX_SLICE_FILE_COUNT = 64;
  private static final int MAX_SLICE_BYTES = 16 << 20;

  private final SegmentContext context;
  private final IoContext io;
  private final CheckpointFile checkpointFile;
  private final LinkedHashMap<LogState, List<Runnable>> requests = new LinkedHashMap<>();

  /** Files of deleted data that wait for their transaction, by path. */
  private final Map<String, SegmentFile> expendableFiles = new LinkedHashMap<>();

  /** Holds log deletions, which must precede the changes of a new log with the same id. */
  private SyncPlan nextPlan = new SyncPlan();

  private boolean isRunning;

  LogSyncer(SegmentContext context, CheckpointFile checkpointFile) {
    this.context = context;
    this.io = context.io;
    this.checkpointFile = checkpointFile;
  }

  /** Calls {@code onDurable} once the current state of {@code log} is durable. */
  void sync(LogState log, Runnable onDurable) {
    requests.computeIfAbsent(log, key -> new ArrayList<>()).add(onDurable);
    scheduleSlice();
  }

  /** As {@link #sync}, without a callback, so that repeated requests take no memory. */
  void requestSync(LogState log) {
    requests.computeIfAbsent(log, key -> new ArrayList<>());
    scheduleSlice();
  }

  void deleteBefore(LogState log, long offset) {
    syncRemovals(log, log.deleteBefore(offset));
  }

  /** Frees the space of the {@code removed} segments, whose batches are not needed any more. */
  void syncRemovals(LogState log, List<Segment> removed) {
    if (!removed.isEmpty()) {
      addExpendableFiles(removed);
      sync(log, () -> {});
    }
  }

  void delete(LogState log) {
    addExpendableFiles(log.delete(nextPlan));
    sync(log, () -> {});
  }

  private void addExpendableFiles(List<Segment> removed) {
    for (Segment segment : removed) {
      if (segment.getFile().segmentCount == 0) {
        expendableFiles.put(segment.getFile().getPath(), segment.getFile());
      }
    }
    if (io.background().isBlocked()) {
      reclaimSpace();
    }
  }

  /**
   * Deletes the files of deleted data ahead of their transaction, which needs the space. After a
   * crash the index then names missing files, whose ranges become gaps until they are deleted
   * again.
   */
  void reclaimSpace() {
    List<String> paths = List.copyOf(expendableFiles.keySet());
    expendableFiles.values().forEach(file -> file.isReclaimed = true);
    expendableFiles.clear();
    io.scheduler()
        .submit(
            io.readExecutor(),
            () -> {
              for (String path : paths) {
                DamagedFiles.tryDelete(io.disk(), path);
              }
              return paths;
            },
            deleted -> io.background().retry());
  }

  private void scheduleSlice() {
    if (!isRunning && !requests.isEmpty()) {
      isRunning = true;
      io.scheduler().defer(this::runSlice);
    }
  }

  private void runSlice() {
    SyncPlan plan = nextPlan;
    nextPlan = new SyncPlan();
    List<Map.Entry<LogState, List<Runnable>>> slice = new ArrayList<>();
    while (!requests.isEmpty()
        && slice.size() < MAX_SLICE_LOG_COUNT
        && plan.dirtyPaths.size() < MAX_SLICE_FILE_COUNT
        && plan.dirtyBytes < MAX_SLICE_BYTES) {
      slice.add(requests.pollFirstEntry());
      LogState log = slice.getLast().getKey();
      log.drainChanges(plan);
      log.setSyncing(true);
    }
    context.writeBuffer.flushSharedWrites();
    plan.recordExtents();
    executePlan(
        plan,
        () -> {
          slice.forEach(request -> request.getKey().setSyncing(false));
          isRunning = false;
          scheduleSlice();
          slice.forEach(request -> request.getValue().forEach(Runnable::run));
        });
  }

  /** Queues {@code plan} behind all submitted writes. */
  void executePlan(SyncPlan plan, Runnable onDurable) {
    context.writeOrder.runInOrder(() -> queuePlan(plan, onDurable));
  }

  private void queuePlan(SyncPlan plan, Runnable onDurable) {
    plan.buildMutations();
    io.background()
        .execute(
            () -> plan.execute(io.disk(), checkpointFile),
            () -> {
              plan.obsoletePaths.forEach(expendableFiles::remove);
              context.extentFiles.release(plan.obsoleteExtents);
              onDurable.run();
            });
  }
}
