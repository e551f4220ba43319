package io.stretchlog.partition.remote;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.storage.remote.ObjectStore;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * A broker's access to its region's bucket. Every member is thread-safe.
 *
 * @param codecExecutor encodes and decodes blocks
 * @param instanceId distinguishes a restored copy of the cluster from its original
 */
public record RemoteStorage(
    ObjectStore store,
    Executor codecExecutor,
    String instanceId,
    Supplier<MetadataImage> metadata,
    Limits limits) {
  /**
   * Sizes and intervals for the whole broker.
   *
   * @param objectBytes the stored size at which an object ends
   * @param blockBytes the size of a block before compression
   * @param rangeBytes the stored size at which one read from the bucket ends, at most
   * @param cacheBytes the memory for ranges and indexes
   * @param lowFreeBytes below this free space, every uploaded segment is evicted
   * @param auditIntervalMillis the longest time between two listings of a partition
   */
  public record Limits(
      int objectBytes,
      int blockBytes,
      int rangeBytes,
      long cacheBytes,
      long lowFreeBytes,
      long auditIntervalMillis) {}
}
