package io.stretchlog.partition;

import io.stretchlog.partition.backfill.BackfillStats;
import io.stretchlog.partition.remote.RemoteStats;

/**
 * One broker's partition counters since the process started, and current sizes.
 *
 * @param producerCount idempotent producers remembered by all replicas, as of the last few seconds
 * @param gapReadCount reads that a local replica sent to another because of a gap
 * @param forwardedReadCount reads of partitions that have no local replica
 */
public record PartitionStats(
    int replicaCount,
    long producerCount,
    long diskReadCount,
    long gapReadCount,
    long forwardedReadCount,
    long compactionPassCount,
    BackfillStats backfill,
    RemoteStats remote) {
  /** Combines the counters of two loops. */
  public PartitionStats add(PartitionStats other) {
    return new PartitionStats(
        replicaCount + other.replicaCount,
        producerCount + other.producerCount,
        diskReadCount + other.diskReadCount,
        gapReadCount + other.gapReadCount,
        forwardedReadCount + other.forwardedReadCount,
        compactionPassCount + other.compactionPassCount,
        backfill.add(other.backfill),
        remote.add(other.remote));
  }
}
