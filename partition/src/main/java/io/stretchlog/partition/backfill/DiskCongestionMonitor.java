package io.stretchlog.partition.backfill;

import io.stretchlog.replication.congestion.WindowedMinimum;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.StorageStats;
import io.stretchlog.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether storage has a backlog, or WAL writes are slower than usual. The comparison is with
 * their own recent minimum, so a disk that is always slow does not hold backfill at its minimum
 * rate.
 */
final class DiskCongestionMonitor {
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Far below the storage pressure that slows producers. */
  private static final double MAX_PRESSURE = 0.1;

  private final EventLoop loop;
  private final LoopStorage storage;
  private final WindowedMinimum baseLatency = new WindowedMinimum(TimeUnit.SECONDS.toNanos(30));
  private StorageStats lastStats;
  private long lastSampleNanos;
  private boolean isCongested;

  DiskCongestionMonitor(EventLoop loop, LoopStorage storage) {
    this.loop = loop;
    this.storage = storage;
    lastStats = storage.getStats();
    lastSampleNanos = loop.nanoTime();
  }

  boolean isCongested() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      StorageStats stats = storage.getStats();
      long writeCount = stats.walWriteCount() - lastStats.walWriteCount();
      isCongested = storage.getWal().getPressure() > MAX_PRESSURE;
      if (writeCount > 0) {
        long latencyNanos = (stats.walWriteNanos() - lastStats.walWriteNanos()) / writeCount;
        isCongested |=
            latencyNanos - baseLatency.addSample(nowNanos, latencyNanos) > TOLERANCE_NANOS;
      }
      lastStats = stats;
      lastSampleNanos = nowNanos;
    }
    return isCongested;
  }
}
