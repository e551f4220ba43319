package io.stretchlog.storage;

/** Counters since the start of the process, and current sizes. */
public record StorageStats(
    long walWriteCount,
    long walWrittenBytes,
    long walWriteNanos,
    long walRetainedBytes,
    long checkpointCount,
    long segmentWrittenBytes,
    long segmentReadBytes,
    long segmentUnwrittenBytes,
    long extentBytes,
    long tailCacheBytes,
    long damagedRangeCount,
    long compressionInputBytes,
    long compressionOutputBytes,
    long incompressibleBytes,
    long freeBytes,
    long totalBytes,
    long minFreeBytes) {}
