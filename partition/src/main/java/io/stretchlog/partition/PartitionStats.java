package io.stretchlog.partition;

import io.stretchlog.partition.backfill.BackfillStats;
import io.stretchlog.partition.remote.RemoteStats;
import java.util.HashMap;
import java.util.Map;

/**
 * One broker's partition counters since the process started, and current sizes.
 *
 * @param producerCount idempotent producers remembered by all replicas, as of the last few seconds
 * @param gapReadCount reads that a local replica sent to another because of a gap
 * @param forwardedReadCount reads of partitions that have no local replica
 * @param transactionAgesMillis by the group id of a partition that is led here, a lower bound of
 *     the age of its oldest open transaction, as of the last few seconds
 */
public record PartitionStats(
    int replicaCount,
    long producerCount,
    long diskReadCount,
    long gapReadCount,
    long forwardedReadCount,
    long compactionPassCount,
    Map<Long, Long> transactionAgesMillis,
    BackfillStats backfill,
    RemoteStats remote) {
  /** Combines the counters of two loops. */
  public PartitionStats add(PartitionStats other) {
    Map<Long, Long> agesMillis = new HashMap<>(transactionAgesMillis);
    agesMillis.putAll(other.transactionAgesMillis);
    return new PartitionStats(
        replicaCount + other.replicaCount,
        producerCount + other.producerCount,
        diskReadCount + other.diskReadCount,
        gapReadCount + other.gapReadCount,
        forwardedReadCount + other.forwardedReadCount,
        compactionPassCount + other.compactionPassCount,
        agesMillis,
        backfill.add(other.backfill),
        remote.add(other.remote));
  }
}
