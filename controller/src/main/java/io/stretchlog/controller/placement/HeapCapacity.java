package io.stretchlog.controller.placement;

import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import java.util.function.IntToLongFunction;

/** How many replicas each broker's heap carries through a region's outage and return. */
public final class HeapCapacity {
  /**
   * A replica takes up to 12 KiB after an outage, and replicas may have a fifth of the heap. See
   * journal/bugs/accepted-partitions-exhaust-heap.md.
   */
  private static final long BYTES_PER_REPLICA = 60 << 10;

  /** What release 0.3.0 requires. */
  private static final long MIN_BYTES_PER_REPLICA = 16 << 10;

  private final IntToLongFunction maxHeapBytesByBroker;
  private final long bytesPerReplica;

  public HeapCapacity(IntToLongFunction maxHeapBytesByBroker) {
    this(maxHeapBytesByBroker, BYTES_PER_REPLICA);
  }

  private HeapCapacity(IntToLongFunction maxHeapBytesByBroker, long bytesPerReplica) {
    this.maxHeapBytesByBroker = maxHeapBytesByBroker;
    this.bytesPerReplica = bytesPerReplica;
  }

  /**
   * Returns the capacity for a decommission, which may fill a broker as much as the fullest one. A
   * cluster that is over the limit could otherwise not replace a broker with one of the same size.
   */
  public static HeapCapacity createForRepairs(
      MetadataImage image, IntToLongFunction maxHeapBytesByBroker) {
    long bytesPerReplica = BYTES_PER_REPLICA;
    for (Node broker : image.getBrokers()) {
      int replicaCount = Math.max(1, image.getBrokerCounts(broker.nodeId()).replicaCount());
      bytesPerReplica =
          Math.min(
              bytesPerReplica, maxHeapBytesByBroker.applyAsLong(broker.nodeId()) / replicaCount);
    }
    return new HeapCapacity(maxHeapBytesByBroker, Math.max(bytesPerReplica, MIN_BYTES_PER_REPLICA));
  }

  public long getMaxReplicaCount(int brokerId) {
    return maxHeapBytesByBroker.applyAsLong(brokerId) / bytesPerReplica;
  }

  /** Throws {@code error} unless the broker can take {@code addedCount} more replicas. */
  public void requireCapacity(
      MetadataImage image, int brokerId, int addedCount, ControllerError error) {
    int replicaCount = image.getBrokerCounts(brokerId).targetReplicaCount() + addedCount;
    if (replicaCount > getMaxReplicaCount(brokerId)) {
      throw new RequestException(
          error,
          "broker %d would have %d replicas, but its heap of %d MiB holds %d; add brokers or raise -Xmx"
              .formatted(
                  brokerId,
                  replicaCount,
                  maxHeapBytesByBroker.applyAsLong(brokerId) >> 20,
                  getMaxReplicaCount(brokerId)));
    }
  }
}
