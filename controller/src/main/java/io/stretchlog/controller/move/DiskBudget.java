package io.stretchlog.controller.move;

import io.stretchlog.controller.state.DiskSpace;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;

/** The space that the moves in progress leave on each volume, which brokers can share. */
public final class DiskBudget {
  /** Live writes need the rest while the replicas are copied. */
  private static final double USABLE_SHARE = 0.9;

  private static final double RESERVED_SHARE = 0.15;

  private final MetadataImage image;
  private final IntFunction<DiskSpace> disks;
  private final ToLongBiFunction<Long, String> storedBytes;
  private final Map<Long, Long> arrivingBytesByVolumeId = new HashMap<>();

  /** {@code disks} takes a node id, and {@code storedBytes} a group id and a region. */
  DiskBudget(
      MetadataImage image,
      IntFunction<DiskSpace> disks,
      ToLongBiFunction<Long, String> storedBytes) {
    this.image = image;
    this.disks = disks;
    this.storedBytes = storedBytes;
    image.getMovingGroups().forEach(this::recordMove);
  }

  /** Accounts for the move of {@code partition}, as if nothing had been copied yet. */
  void recordMove(Partition partition) {
    Move move = partition.move();
    if (move != null && move.phase() == Move.Phase.COPYING) {
      Node target = image.getNode(move.target().nodeId());
      arrivingBytesByVolumeId.merge(
          disks.apply(target.nodeId()).volumeId(), getStoredBytes(partition, target), Long::sum);
    }
  }

  /** Returns what rebalancing may still add to the broker's volume. It can be negative. */
  double getSpareBytes(Node broker) {
    DiskSpace disk = disks.apply(broker.nodeId());
    double reserveBytes =
        Math.max(RESERVED_SHARE * (double) disk.totalBytes(), 2.0 * (double) disk.minFreeBytes());
    return (double) (disk.freeBytes() - getArrivingBytes(broker)) - reserveBytes;
  }

  /** Returns whether a rebalancing move fits. */
  boolean keepsReserve(Partition partition, Node target) {
    return (double) getStoredBytes(partition, target) <= getSpareBytes(target);
  }

  /** Returns whether a requested move or a repair fits. These may use the reserve. */
  boolean hasSpace(Partition partition, Node target) {
    long byteCount = getStoredBytes(partition, target);
    return byteCount == 0
        || (double) (byteCount + getArrivingBytes(target))
            <= USABLE_SHARE * (double) getAvailableBytes(target);
  }

  void requireSpace(Partition partition, Node target) {
    if (!hasSpace(partition, target)) {
      throw new RequestException(
          ControllerError.INVALID_REPLICA_ASSIGNMENT,
          "%s has %d bytes, and other moves are copying %d to broker %d or its volume, which is"
                  .formatted(
                      image.formatName(partition),
                      getStoredBytes(partition, target),
                      getArrivingBytes(target),
                      target.nodeId())
              + " full after %d; moves may take %.0f%% of that"
                  .formatted(getAvailableBytes(target), 100 * USABLE_SHARE));
    }
  }

  private long getStoredBytes(Partition partition, Node target) {
    return storedBytes.applyAsLong(partition.groupId(), target.region());
  }

  private long getAvailableBytes(Node target) {
    DiskSpace disk = disks.apply(target.nodeId());
    return Math.max(0, disk.freeBytes() - disk.minFreeBytes());
  }

  private long getArrivingBytes(Node target) {
    return arrivingBytesByVolumeId.getOrDefault(disks.apply(target.nodeId()).volumeId(), 0L);
  }
}
