package io.stretchlog.storage.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Tracks whether free space is below a threshold. Loop-owned; the getters are thread-safe. */
public final class FreeSpaceMonitor {
  private static final int MEASUREMENTS_PER_THRESHOLD = 16;

  private final Disk disk;
  private final IoScheduler scheduler;
  private final Executor executor;
  private final long minFreeBytes;
  private final AtomicLong freeBytes;
  private volatile long totalBytes;
  private long unmeasuredBytes;
  private boolean isMeasuring;

  /** The monitors of all loops share {@code freeBytes}, the latest measurement. */
  public FreeSpaceMonitor(
      Disk disk,
      IoScheduler scheduler,
      Executor executor,
      long minFreeBytes,
      AtomicLong freeBytes) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.executor = executor;
    this.minFreeBytes = minFreeBytes;
    this.freeBytes = freeBytes;
  }

  /** Measures again once {@code byteCount} adds up to a fraction of the threshold. */
  public void countWrittenBytes(long byteCount) {
    unmeasuredBytes += byteCount;
    if (unmeasuredBytes >= minFreeBytes / MEASUREMENTS_PER_THRESHOLD) {
      measure();
    }
  }

  /** Starts a measurement unless one is running. */
  public void measure() {
    if (isMeasuring) {
      return;
    }
    isMeasuring = true;
    unmeasuredBytes = 0;
    scheduler.submit(
        executor,
        () -> {
          totalBytes = disk.getTotalBytes();
          return disk.getFreeBytes();
        },
        result -> {
          isMeasuring = false;
          freeBytes.set(result);
        });
  }

  public boolean isLow() {
    return freeBytes.get() < minFreeBytes;
  }

  /** Returns the size of the volume, or 0 before this monitor's first measurement. */
  public long getTotalBytes() {
    return totalBytes;
  }

  public long getMinFreeBytes() {
    return minFreeBytes;
  }

  public long getFreeBytes() {
    return freeBytes.get();
  }
}
