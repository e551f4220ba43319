package io.stretchlog.partition.backfill;

/**
 * The progress of backfill and scrubbing on one broker.
 *
 * @param partitionCount replicas that have a gap
 * @param stalledRangeCount missing ranges that no reachable replica can supply at present
 * @param remainingBytes estimated from the missing offsets and the record sizes seen so far
 * @param bytesPerSecond the copy rate over the last few seconds
 * @param remainingSeconds 0 without gaps, and -1 while nothing is being copied
 * @param copiedBytes batch bytes that backfill has stored since the process started
 * @param servedBytes bytes sent to other brokers, for their backfill or their consumers
 * @param scrubPassCount completed passes over all stored records
 */
public record BackfillStats(
    int partitionCount,
    int stalledRangeCount,
    long remainingOffsetCount,
    long remainingBytes,
    long bytesPerSecond,
    long remainingSeconds,
    long copiedBytes,
    long servedBytes,
    long scrubPassCount) {}
