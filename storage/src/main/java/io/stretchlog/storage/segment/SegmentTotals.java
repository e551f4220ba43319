package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.LoopTotal;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The ids, sizes and counters that the logs of all loops share. Thread-safe. */
final class SegmentTotals {
  final int loopCount;
  final long saltSeed;
  final BlockCache blockCache;

  /** The next id of a segment or its file. Recovery orders segments by id. */
  final AtomicLong nextSegmentId = new AtomicLong();

  final AtomicLong nextExtentFileId;
  final LoopTotal tailCacheBytes;
  final LoopTotal tailCacheBatchCount;
  final LoopTotal bufferedBytes;
  final LoopTotal submittedBytes;
  final LoopTotal extentBytes;
  final AtomicLong segmentCount = new AtomicLong();
  final AtomicInteger mergeTaskCount = new AtomicInteger();
  final AtomicLong writtenBytes = new AtomicLong();
  final AtomicLong readBytes = new AtomicLong();
  final AtomicLong damagedRangeCount = new AtomicLong();
  final AtomicLong compressionInputBytes = new AtomicLong();
  final AtomicLong compressionOutputBytes = new AtomicLong();
  final AtomicLong incompressibleBytes = new AtomicLong();
  volatile boolean isCompressionEnabled = true;

  /** Applies if it is below the configured size of the tail cache. */
  volatile long tailCacheLimitBytes = Long.MAX_VALUE;

  /** No earlier boot may have used ids from {@code firstExtentFileId}: a record could name them. */
  SegmentTotals(int loopCount, long firstExtentFileId, long saltSeed, long blockCacheBytes) {
    blockCache = new BlockCache(blockCacheBytes);
    this.loopCount = loopCount;
    this.saltSeed = saltSeed;
    nextExtentFileId = new AtomicLong(firstExtentFileId);
    tailCacheBytes = new LoopTotal(loopCount);
    tailCacheBatchCount = new LoopTotal(loopCount);
    bufferedBytes = new LoopTotal(loopCount);
    submittedBytes = new LoopTotal(loopCount);
    extentBytes = new LoopTotal(loopCount);
  }

  /** Returns the size of the batches that are not yet in a file. */
  long getUnwrittenBytes() {
    return bufferedBytes.getSum() + submittedBytes.getSum();
  }
}
