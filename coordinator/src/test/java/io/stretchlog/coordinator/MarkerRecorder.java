package io.stretchlog.coordinator;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.replication.api.StateMachine;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Stands in for all replicas of a partition, and records the distinct markers that they accept. */
final class MarkerRecorder implements StateMachine {
  private final Set<String> markers = new LinkedHashSet<>();
  boolean refusesMarkers;

  /** Returns each marker as its result, number, epoch and next epoch. */
  List<String> listMarkers() {
    return List.copyOf(markers);
  }

  @Override
  public long apply(long index, byte[] command) {
    if (refusesMarkers) {
      return -1;
    }
    try {
      var marker = ControlCommand.parseFrom(command).getTransactionCommand().getMarker();
      markers.add(
          "%s %d %d>%d"
              .formatted(
                  marker.getIsCommit() ? "commit" : "abort",
                  marker.getNumber(),
                  marker.getEpoch(),
                  marker.getNextEpoch()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    return 0;
  }

  @Override
  public byte[] takeSnapshot() {
    return new byte[0];
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {}

  @Override
  public void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot) {}
}
