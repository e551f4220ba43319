package io.stretchlog.partition.transaction;

import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.TransactionCommand;

/**
 * Encodes the commands of a {@link TransactionIndex}. Each raises its partition to feature level 2,
 * so it may be proposed only once the cluster has that level.
 */
public final class TransactionCommands {
  private TransactionCommands() {}

  public static byte[] encodeMarker(TransactionMarker marker) {
    TransactionCommand.Builder command = TransactionCommand.newBuilder();
    command
        .getMarkerBuilder()
        .setProducerId(marker.producerId())
        .setEpoch(marker.epoch())
        .setNextEpoch(marker.nextEpoch())
        .setNumber(marker.number())
        .setIsCommit(marker.isCommit())
        .setTimeMillis(marker.timeMillis());
    return encodeCommand(command);
  }

  /** Aborts the open transaction of {@code producerId} if it starts at {@code firstOffset}. */
  public static byte[] encodeOrphanAbort(long producerId, long firstOffset, long timeMillis) {
    TransactionCommand.Builder command = TransactionCommand.newBuilder();
    command
        .getAbortOrphanBuilder()
        .setProducerId(producerId)
        .setFirstOffset(firstOffset)
        .setTimeMillis(timeMillis);
    return encodeCommand(command);
  }

  /** Forgets the producers whose last transaction has ended before {@code timeMillis}. */
  public static byte[] encodeExpiration(long timeMillis) {
    return encodeCommand(TransactionCommand.newBuilder().setExpireBeforeMillis(timeMillis));
  }

  /** Lowers the index's limit to {@code maxCount} entries, and renews it. */
  public static byte[] encodeEntryLimit(long maxCount, long timeMillis) {
    TransactionCommand.Builder command = TransactionCommand.newBuilder();
    command.getSetEntryLimitBuilder().setMaxCount(maxCount).setTimeMillis(timeMillis);
    return encodeCommand(command);
  }

  /** Removes the index's limit unless it has been renewed since {@code timeMillis}. */
  public static byte[] encodeLimitRemoval(long timeMillis) {
    return encodeCommand(TransactionCommand.newBuilder().setRemoveLimitBeforeMillis(timeMillis));
  }

  /** Returns false if the marker that got the proposal result {@code result} must be sent again. */
  public static boolean isApplied(long result) {
    return result >= 0;
  }

  static TransactionMarker decodeMarker(TransactionCommand.Marker marker) {
    return new TransactionMarker(
        marker.getProducerId(),
        (short) marker.getEpoch(),
        (short) marker.getNextEpoch(),
        marker.getNumber(),
        marker.getIsCommit(),
        marker.getTimeMillis());
  }

  /** Every command is shorter than a batch header, so it needs no padding. */
  private static byte[] encodeCommand(TransactionCommand.Builder command) {
    return ControlCommand.newBuilder().setTransactionCommand(command).build().toByteArray();
  }
}
