package io.stretchlog.controller.move;

import io.stretchlog.controller.inspection.LoadSurvey;
import io.stretchlog.controller.state.DiskSpace;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import java.util.HashMap;
import java.util.Map;

/**
 * The disk space that the moves in progress leave for a requested move or a repair. These may use
 * the reserve that {@link RegionBytes} keeps. A partition that has not been measured counts as
 * empty.
 */
public final class DiskBudget {
  /** Live writes need the rest while the replicas are copied. */
  private static final double USABLE_SHARE = 0.9;

  private final MetadataImage image;
  private final NodeReports reports;
  private final LoadSurvey survey;
  private final Map<Integer, Long> arrivingBytesByNodeId = new HashMap<>();

  public DiskBudget(MetadataImage image, NodeReports reports, LoadSurvey survey) {
    this.image = image;
    this.reports = reports;
    this.survey = survey;
    image.getMovingGroups().forEach(this::recordMove);
  }

  /** Accounts for the move of {@code partition}, as if nothing had been copied yet. */
  void recordMove(Partition partition) {
    Move move = partition.move();
    if (move != null && move.phase() == Move.Phase.COPYING) {
      arrivingBytesByNodeId.merge(
          move.target().nodeId(), survey.getStoredBytes(partition.groupId(), move.target().region()), Long::sum);
    }
  }

  boolean hasSpace(Partition partition, Node target) {
    long storedBytes = survey.getStoredBytes(partition.groupId(), target.region());
    return storedBytes == 0
        || (double) (storedBytes + getArrivingBytes(target))
            <= USABLE_SHARE * (double) getAvailableBytes(target);
  }

  void requireSpace(Partition partition, Node target) {
    if (!hasSpace(partition, target)) {
      throw new RequestException(
          ControllerError.INVALID_REPLICA_ASSIGNMENT,
          "%s has %d bytes, and other moves are copying %d to broker %d, which is full after %d;"
                  .formatted(
                      image.formatName(partition),
                      survey.getStoredBytes(partition.groupId(), target.region()),
                      getArrivingBytes(target),
                      target.nodeId(),
                      getAvailableBytes(target))
              + " moves may take %.0f%% of that".formatted(100 * USABLE_SHARE));
    }
  }

  private long getAvailableBytes(Node target) {
    DiskSpace disk = reports.getDiskSpace(target.nodeId());
    return Math.max(0, disk.freeBytes() - disk.minFreeBytes());
  }

  private long getArrivingBytes(Node target) {
    return arrivingBytesByNodeId.getOrDefault(target.nodeId(), 0L);
  }
}
