package io.stretchlog.controller;

import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.SmallFileStore;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.transport.NodeInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forms the controller group of a new cluster from three disks that {@code init} has marked and
 * that belong to no group. Their ids are random, so repeating {@code init} cannot recreate a voter.
 * See journal/cluster-formation.md.
 */
public final class ClusterFormation {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFormation.class);
  private static final String MARKER_FILE = "new-cluster";
  private static final long GROUP_ID = Partition.CONTROLLER_GROUP_ID;

  private final Groups groups;
  private final NodeReports reports;
  private final List<Integer> controllerIds;
  private final boolean isFirstController;
  private final boolean isMarked;
  private final Set<Integer> loggedNodeIds = new HashSet<>();

  ClusterFormation(
      Groups groups,
      NodeReports reports,
      SmallFileStore files,
      List<Integer> controllerIds,
      int nodeId)
      throws IOException {
    this.groups = groups;
    this.reports = reports;
    this.controllerIds = controllerIds;
    isFirstController = controllerIds.getFirst() == nodeId;
    isMarked = files.read(MARKER_FILE) != null;
  }

  /**
   * Marks a controller's directory for a new cluster. Repeating it changes nothing.
   *
   * @throws IOException if a controller has already run on the unmarked directory
   */
  public static void markDirectory(Disk disk) throws IOException {
    if (!DataDirectory.writeInitialValue(disk, MARKER_FILE, new byte[] {1})) {
      throw new IOException(
          "Data directory %s is not formatted, because a controller has already run on it. If the cluster has never formed, stop that controller, empty the directory and repeat init. A controller of an existing cluster needs no init"
              .formatted(disk));
    }
  }

  /** Returns whether a group that has no metadata yet is new, as opposed to recovered. */
  boolean isMarked() {
    return isMarked;
  }

  void extendReport(Wire.NodeReport.Builder report) {
    report.setAwaitsFormation(isAwaitingFormation());
  }

  /** Call after each received report. */
  void formGroupIfComplete() {
    if (!isFirstController
        || !isAwaitingFormation()
        || reports.getReports().values().stream()
            .anyMatch(report -> report.getMetadataVersion() > 0)) {
      return;
    }
    List<ReplicaId> voters = new ArrayList<>();
    for (int nodeId : controllerIds) {
      Wire.NodeReport report = reports.findReport(nodeId);
      NodeInfo process = reports.findProcess(nodeId);
      if (report != null && !report.getAwaitsFormation() && loggedNodeIds.add(nodeId)) {
        LOGGER.warn(
            "No new cluster forms: init has not formatted the data directory of controller {}",
            nodeId);
      }
      if (report == null || process == null || !report.getAwaitsFormation()) {
        return;
      }
      voters.add(new ReplicaId(nodeId, process.diskId(), process.region(), 0));
    }
    String refusal = groups.forceVoters(GROUP_ID, voters);
    LOGGER.info(
        "Forming a new cluster from {}: {}",
        voters,
        Objects.requireNonNullElse(refusal, "accepted"));
  }

  List<ReplicaId> getVoters() {
    return Objects.requireNonNull(groups.getStatus(GROUP_ID)).voters();
  }

  private boolean isAwaitingFormation() {
    return isMarked && getVoters().isEmpty();
  }
}
