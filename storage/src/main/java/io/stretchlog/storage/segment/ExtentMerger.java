package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.LoopTotal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves extents into their segment files, oldest first, so that history is contiguous per log and
 * shared files are short-lived. Each {@link io.stretchlog.storage.api.StorageConfig#getMergeBytes}
 * of new extents pays for the merge of one file, so the rate of syncs follows the rate of bytes. No
 * checkpoint waits for a merge, and a burst of writes postpones them. Loop-owned.
 */
final class ExtentMerger {
  /** A small extent counts as this fraction of a merge, which bounds the extents per file. */
  private static final int MAX_EXTENTS_PER_MERGE = 16;

  private static final int MAX_TASK_FILE_COUNT = 16;

  /** Of all loops; but each loop may always run one task. */
  private static final int MAX_TASK_COUNT = 3;

  /** Above this storage pressure, merges wait until they are overdue. */
  private static final double MAX_IDLE_PRESSURE = 0.02;

  /** Each maintenance step merges this fraction of the files, so an idle node ends with none. */
  private static final int IDLE_MERGE_DIVISOR = 600;

  private final SegmentContext context;
  private final IoContext io;
  private final long mergeBytes;
  private final LoopTotal.Part extentBytes;

  /** Files with extents and no running merge, by the age of their first extent. */
  private final LinkedHashSet<SegmentFile> waitingFiles = new LinkedHashSet<>();

  private DoubleSupplier storagePressure = () -> 0;
  private volatile Backlog backlog = new Backlog(-1, 0);

  /** As {@code extentBytes}, with small extents rounded up. */
  private long chargedBytes;

  private long creditBytes;

  /** By how much compression has shrunk the extents. Measured only while space is low. */
  private long savedBytes;

  private int taskCount;
  private boolean isDiskFull;

  private record Merge(SegmentFile file, List<Extent> extents) {}

  /** {@code pressure} applies while {@code requiredFreeBytes} are free, so that merges can run. */
  private record Backlog(double pressure, long requiredFreeBytes) {}

  ExtentMerger(SegmentContext context) {
    this.context = context;
    io = context.io;
    mergeBytes = context.config.getMergeBytes();
    extentBytes = context.totals.extentBytes.createPart(io.loopIndex());
  }

  void setStoragePressure(DoubleSupplier storagePressure) {
    this.storagePressure = storagePressure;
  }

  /** Adds {@code extent}, whose write must be queued before merges are next started. */
  void addExtent(SegmentFile file, Extent extent) {
    file.extents.add(extent);
    extent.file.referenceCount.incrementAndGet();
    if (!file.isMerging) {
      waitingFiles.add(file);
    }
    extentBytes.addValue(extent.length);
    chargedBytes += getChargedBytes(extent);
    addCredit(getChargedBytes(extent));
    publishBacklog();
  }

  /** Forgets the credit of recovered extents, so that a restart causes no burst of merges. */
  void clearCredit() {
    creditBytes = 0;
  }

  private void addCredit(long byteCount) {
    creditBytes = Math.clamp(creditBytes + byteCount, 0, waitingFiles.size() * mergeBytes);
  }

  private long getChargedBytes(Extent extent) {
    return Math.max(extent.length, mergeBytes / MAX_EXTENTS_PER_MERGE);
  }

  /** Removes the first {@code count} extents of {@code file}, and adds that to {@code plan}. */
  void removeExtents(SegmentFile file, int count, SyncPlan plan) {
    for (Extent extent : file.extents.subList(0, count)) {
      extentBytes.addValue(-extent.length);
      chargedBytes -= getChargedBytes(extent);
      plan.obsoleteExtents.add(extent);
    }
    file.extents = new ArrayList<>(file.extents.subList(count, file.extents.size()));
    if (file.extents.isEmpty()) {
      waitingFiles.remove(file);
    }
    if (file.recordedExtentCount > 0) {
      file.recordedExtentCount = Math.max(0, file.recordedExtentCount - count);
      plan.addMutation(file.captureExtents());
    }
    publishBacklog();
  }

  /** Call about once a second. With little free space, merges free the extents of deleted data. */
  void runMaintenance() {
    isDiskFull = false;
    savedBytes = io.freeSpace().isLow() ? measureSavedBytes() : 0;
    int divisor = io.freeSpace().isLow() ? 1 : IDLE_MERGE_DIVISOR;
    int fileCount = Math.ceilDiv(waitingFiles.size(), divisor);
    addCredit(fileCount * mergeBytes);
    startDueMerges();
  }

  private long measureSavedBytes() {
    return waitingFiles.stream()
        .flatMap(file -> file.extents.stream())
        .mapToLong(Extent::getSavedBytes)
        .sum();
  }

  /**
   * A merge takes space before it frees any, so it leaves half of the reserve untouched, unless all
   * extents fit into half of the free space. Merging those frees every shared file.
   */
  private long getRequiredFreeBytes() {
    long mergedBytes =
        Math.max(0, extentBytes.getValue() - savedBytes)
            + (long) waitingFiles.size() * Disk.BLOCK_BYTES;
    return isDiskFull
        ? Long.MAX_VALUE
        : Math.min(context.config.minFreeBytes() / 2, 2 * mergedBytes);
  }

  private boolean hasSpace() {
    return io.freeSpace().getFreeBytes() >= getRequiredFreeBytes();
  }

  /** Returns twice the size that the extents have under a steady load, plus slack. */
  private long getOverdueBytes() {
    return waitingFiles.size() * mergeBytes + context.config.writeBufferBytes();
  }

  private void publishBacklog() {
    backlog = new Backlog((double) chargedBytes / getOverdueBytes() - 1, getRequiredFreeBytes());
  }

  /** Returns at most 0 until merges are overdue, and 1 at twice that backlog. Thread-safe. */
  double getPressure() {
    Backlog current = backlog;
    return io.freeSpace().getFreeBytes() >= current.requiredFreeBytes() ? current.pressure() : 0;
  }

  void startDueMerges() {
    publishBacklog();
    while ((taskCount == 0 || context.totals.mergeTaskCount.get() < MAX_TASK_COUNT)
        && !waitingFiles.isEmpty()
        && hasSpace()) {
      int fileCount = Math.clamp(waitingFiles.size() / MAX_TASK_FILE_COUNT, 1, MAX_TASK_FILE_COUNT);
      boolean isDue =
          taskCount == 0
              && creditBytes >= fileCount * mergeBytes
              && storagePressure.getAsDouble() <= MAX_IDLE_PRESSURE;
      if (!isDue && chargedBytes <= getOverdueBytes()) {
        return;
      }
      startTask(fileCount);
    }
  }

  private void startTask(int fileCount) {
    List<Merge> merges = new ArrayList<>();
    while (merges.size() < fileCount) {
      SegmentFile file = waitingFiles.removeFirst();
      file.isMerging = true;
      context.extentFiles.retain(file.extents);
      merges.add(new Merge(file, List.copyOf(file.extents)));
    }
    taskCount++;
    context.totals.mergeTaskCount.incrementAndGet();
    publishBacklog();
    addCredit(-fileCount * mergeBytes);
    List<ExtentCopier.Target> targets =
        merges.stream()
            .map(merge -> new ExtentCopier.Target(merge.file().getPath(), merge.extents()))
            .toList();
    boolean hasNewFiles = merges.stream().anyMatch(merge -> !merge.file().isLinked);
    Runnable copy =
        () ->
            io.scheduler()
                .submit(
                    io.readExecutor(),
                    () -> ExtentCopier.copy(io.disk(), targets, hasNewFiles),
                    result -> removeDamage(merges, result));
    // The queued writes of these files and their extents must complete first.
    context.writeOrder.runInOrder(() -> io.background().execute(() -> {}, copy));
  }

  /** The gaps are durable before the extents are forgotten, so that no crash hides them. */
  private void removeDamage(List<Merge> merges, ExtentCopier.Result result) {
    for (Merge merge : merges) {
      LogState log = merge.file().log;
      for (Extent extent : merge.extents()) {
        String error = result.unreadableExtents().get(extent);
        Segment segment = error == null ? null : findSegment(merge.file(), extent);
        if (error != null && segment != null) {
          var damage =
              new SegmentReader.Damage(
                  Math.max(extent.position, segment.getStartPosition()),
                  Math.min(extent.getEndPosition(), segment.getEndPosition()) - 1,
                  error);
          log.getReader()
              .removeDamagePrecisely(
                  segment,
                  damage,
                  () -> context.syncer.sync(log, () -> removeDamage(merges, result)));
          return;
        }
      }
    }
    finishTask(merges, result.isComplete());
  }

  /** Returns a segment that still uses bytes of {@code extent}. */
  private static @Nullable Segment findSegment(SegmentFile file, Extent extent) {
    return file.log.getMap().getSegments().stream()
        .filter(segment ->
            segment.getFile().equals(file)
                && segment.getStartPosition() < extent.getEndPosition()
                && extent.position < segment.getEndPosition())
        .findFirst()
        .orElse(null);
  }

  private void finishTask(List<Merge> merges, boolean isCopied) {
    SyncPlan plan = new SyncPlan();
    for (Merge merge : merges) {
      SegmentFile file = merge.file();
      file.isMerging = false;
      if (file.segmentCount == 0) {
        // The copy may have created the file again after its deletion.
        file.log.addObsoletePath(file.getPath());
        context.syncer.requestSync(file.log);
      } else if (isCopied) {
        file.isLinked = true;
        removeExtents(file, merge.extents().size(), plan);
      }
      if (!file.extents.isEmpty()) {
        waitingFiles.add(file);
      }
      context.extentFiles.release(merge.extents());
    }
    taskCount--;
    context.totals.mergeTaskCount.decrementAndGet();
    isDiskFull |= !isCopied;
    context.syncer.executePlan(plan, () -> {});
    startDueMerges();
  }
}
