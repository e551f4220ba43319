package io.stretchlog.storage.wal;

import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.LoopTotal;
import io.stretchlog.storage.segment.SegmentStores;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The backlog of the WAL, the checkpoints and the segments of all loops. Readers compute it from
 * published values, so it also rises while a loop is stuck. Thread-safe.
 */
public final class StorageBacklog {
  final LoopTotal dirtyGroupCount;
  final LoopTotal snapshotBytes;

  private final SharedWal wal;
  private final List<IoContext> ioContexts;
  private final SegmentStores segments;
  private final long maxPendingBytes;
  private final List<Checkpointer> checkpointers = new CopyOnWriteArrayList<>();

  public StorageBacklog(
      StorageConfig config, SharedWal wal, List<IoContext> ioContexts, SegmentStores segments) {
    this.wal = wal;
    this.ioContexts = ioContexts;
    this.segments = segments;
    maxPendingBytes = config.checkpointWalBytes() / 2;
    dirtyGroupCount = new LoopTotal(ioContexts.size());
    snapshotBytes = new LoopTotal(ioContexts.size());
  }

  void addCheckpointer(Checkpointer checkpointer) {
    checkpointers.add(checkpointer);
  }

  /** See {@link io.stretchlog.storage.api.WriteAheadLog#getPressure}. */
  public double getPressure() {
    double pressure = (double) wal.getQueue().getPendingBytes() / maxPendingBytes;
    for (Checkpointer checkpointer : checkpointers) {
      pressure = Math.max(pressure, checkpointer.getPressure());
    }
    return Math.min(1, Math.max(pressure, segments.getPressure()));
  }

  boolean isBackpressured() {
    for (Checkpointer checkpointer : checkpointers) {
      if (checkpointer.isLagging()) {
        return true;
      }
    }
    return wal.getQueue().getPendingBytes() > maxPendingBytes || segments.getPressure() > 1;
  }

  boolean isFull() {
    return ioContexts.getFirst().freeSpace().isLow() || isBlocked() || !wal.isReserveComplete();
  }

  /** Returns whether a write of the WAL or of any loop waits for free space. */
  public boolean isBlocked() {
    for (IoContext io : ioContexts) {
      if (io.background().isBlocked()) {
        return true;
      }
    }
    return wal.isBlocked();
  }

  /** Returns the size of the WAL that recovery would replay. */
  public long getRetainedBytes() {
    return checkpointers.stream().mapToLong(Checkpointer::getRetainedBytes).max().orElseThrow();
  }

  /** Returns the number of checkpoints that every loop has completed. */
  public long getCheckpointCount() {
    return checkpointers.stream().mapToLong(Checkpointer::getCheckpointCount).min().orElseThrow();
  }
}
