package io.stretchlog.health;

import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageStats;
import io.stretchlog.storage.api.WriteAheadLog;

/**
 * The state of this node's disk.
 *
 * @param writeCount the WAL writes completed so far
 * @param totalWriteNanos their total duration, without the time that their size explains
 * @param runningWriteNanos the age of the running write, or 0 if none runs
 * @param backgroundProgress changes whenever a segment write or a checkpoint has completed
 */
public record DiskSample(
    long writeCount,
    long totalWriteNanos,
    long runningWriteNanos,
    long backgroundProgress,
    boolean isBackpressured,
    boolean isFull) {

  /** A disk that has not been used. */
  public static final DiskSample UNUSED = new DiskSample(0, 0, 0, 0, false, false);

  /** 50 MB/s. Large writes are evidence of load, not of a slow disk. */
  private static final long NANOS_PER_BYTE = 20;

  public static DiskSample readFrom(Storage storage) {
    StorageStats stats = storage.getStats();
    WriteAheadLog wal = storage.getWal();
    return new DiskSample(
        stats.walWriteCount(),
        stats.walWriteNanos() - stats.walWrittenBytes() * NANOS_PER_BYTE,
        wal.getRunningWriteNanos(),
        stats.segmentWrittenBytes() + stats.checkpointCount(),
        wal.isBackpressured(),
        wal.isFull());
  }

  /** Returns the mean duration of the writes completed since {@code previous}, or 0. */
  long computeMeanWriteNanos(DiskSample previous) {
    return (totalWriteNanos - previous.totalWriteNanos)
        / Math.max(1, writeCount - previous.writeCount);
  }
}
