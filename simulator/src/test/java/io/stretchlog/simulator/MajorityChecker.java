package io.stretchlog.simulator;

import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks, from the nodes' real state, that every group has an in-sync majority in two regions in
 * each of its voter sets. It holds while the only disruptions are those that the gate permitted.
 * The check runs after every step that stops a process, and at least every 20 simulated ms.
 */
final class MajorityChecker {
  private static final long INTERVAL_MILLIS = 20;

  /** A replica is in sync if it holds everything that was acknowledged this many checks ago. */
  private static final int LAG_CHECK_COUNT = 50;

  private final SimulatedCluster cluster;
  private final SimulatedLoad load;
  private final Map<Long, Deque<Long>> recentEndOffsets = new HashMap<>();
  private final List<Integer> nodeIds = new ArrayList<>();
  private long lastCheckMillis;
  private int runningCount;

  MajorityChecker(SimulatedCluster cluster, SimulatedLoad load) {
    this.cluster = cluster;
    this.load = load;
    SimulatedCluster.REGIONS.forEach(region -> nodeIds.addAll(cluster.listNodeIds(region)));
    cluster.scheduler.setAfterStep(this::checkIfDue);
  }

  private void checkIfDue() {
    int previousRunningCount = runningCount;
    runningCount = 0;
    for (int nodeId : nodeIds) {
      runningCount += cluster.isRunning(nodeId) ? 1 : 0;
    }
    if (runningCount < previousRunningCount
        || cluster.scheduler.getNowMillis() - lastCheckMillis >= INTERVAL_MILLIS) {
      lastCheckMillis = cluster.scheduler.getNowMillis();
      cluster.getImage().streamGroups().forEach(this::checkGroup);
    }
  }

  private void checkGroup(Partition partition) {
    long groupId = partition.groupId();
    Deque<Long> endOffsets =
        recentEndOffsets.computeIfAbsent(groupId, unused -> new ArrayDeque<>(List.of(0L)));
    endOffsets.addLast(load.getAcknowledgedEndOffset(groupId));
    long requiredOffset =
        endOffsets.size() > LAG_CHECK_COUNT ? endOffsets.removeFirst() : endOffsets.getFirst();
    GroupStatus newest =
        partition.getMembers().stream()
            .filter(member -> isOpen(member, groupId))
            .map(
                member -> cluster.getProcess(member.nodeId()).getGroups(groupId).getStatus(groupId))
            .max(Comparator.comparing(GroupStatus::configurationIndex))
            .orElseThrow(() -> new AssertionError("no replica of " + partition + " is running"));
    for (List<ReplicaId> voters : List.of(newest.voters(), newest.outgoingVoters())) {
      long regionCount =
          voters.stream()
              .filter(voter -> isInSync(voter, groupId, requiredOffset))
              .map(ReplicaId::region)
              .distinct()
              .count();
      if (!voters.isEmpty() && (regionCount < 2 || !Partition.hasOnePerRegion(voters))) {
        throw new AssertionError(
            "at "
                + lastCheckMillis
                + " ms, voters "
                + voters
                + " of "
                + partition
                + " are in sync in "
                + regionCount
                + " regions");
      }
    }
  }

  private boolean isOpen(ReplicaId replica, long groupId) {
    SimulatedProcess process = cluster.getProcess(replica.nodeId());
    return process.node().isAlive()
        && process.getIdentity().diskId() == replica.diskId()
        && process.getGroups(groupId).getStatus(groupId) != null;
  }

  private boolean isInSync(ReplicaId voter, long groupId, long requiredOffset) {
    if (!isOpen(voter, groupId)) {
      return false;
    }
    SimulatedProcess process = cluster.getProcess(voter.nodeId());
    return process.broker() == null
        || (process.getPartitions(groupId).getEndOffset(groupId) >= requiredOffset
            && process
                .getStorage(groupId)
                .getSegments()
                .openLog(groupId)
                .getGaps(requiredOffset)
                .isEmpty());
  }
}
