package io.stretchlog.partition.backfill;

import java.util.List;
import java.util.stream.Stream;

/**
 * The progress of backfill and scrubbing on one broker.
 *
 * @param partitionCount replicas that have a gap
 * @param stalledRangeCount missing ranges that no reachable replica can supply at present
 * @param remainingBytes estimated from the missing offsets and the record sizes seen so far
 * @param bytesPerSecond the copy rate over the last few seconds
 * @param remainingSeconds 0 without gaps, and -1 while nothing is being copied
 * @param copiedBytes batch bytes that backfill has stored since the process started
 * @param scrubPassCount completed passes over all stored records
 */
public record BackfillStats(
    int partitionCount,
    int stalledRangeCount,
    List<MissingRange> missingRanges,
    long remainingOffsetCount,
    long remainingBytes,
    long bytesPerSecond,
    long remainingSeconds,
    long copiedBytes,
    long scrubPassCount) {
  /** Combines the progress of two loops. */
  public BackfillStats add(BackfillStats other) {
    long totalBytes = remainingBytes + other.remainingBytes;
    long totalRate = bytesPerSecond + other.bytesPerSecond;
    long totalSeconds = totalRate == 0 ? -1 : Math.ceilDiv(totalBytes, totalRate);
    return new BackfillStats(
        partitionCount + other.partitionCount,
        stalledRangeCount + other.stalledRangeCount,
        Stream.concat(missingRanges.stream(), other.missingRanges.stream()).toList(),
        remainingOffsetCount + other.remainingOffsetCount,
        totalBytes,
        totalRate,
        partitionCount + other.partitionCount == 0 ? 0 : totalSeconds,
        copiedBytes + other.copiedBytes,
        Math.min(scrubPassCount, other.scrubPassCount));
  }
}
