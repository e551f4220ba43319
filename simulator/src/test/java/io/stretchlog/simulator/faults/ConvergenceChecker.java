package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Checks the state that a cluster must reach once all faults have ended. */
final class ConvergenceChecker {
  private static final long TIMEOUT_MILLIS = 120_000;

  private final FaultCluster cluster;
  private final LogChecker logs;

  ConvergenceChecker(FaultCluster cluster, LogChecker logs) {
    this.cluster = cluster;
    this.logs = logs;
  }

  /** Runs until the cluster is in sync, and {@code clientProblemFinder} returns null. */
  void waitUntilInSync(Supplier<String> clientProblemFinder) {
    cluster.waitUntilResolved(
        Invariant.CONVERGENCE,
        TIMEOUT_MILLIS,
        () -> {
          String problem = clientProblemFinder.get();
          return problem != null ? problem : findProblem();
        });
  }

  /** Reads every replica from its own storage and compares it with the model. */
  void checkReplicaContents() {
    for (ModelLog log : logs.getLogs()) {
      for (String region : REGIONS) {
        // A read that finds a flipped bit opens a gap, and the rebalancer may move the replica.
        for (int attemptCount = 1; !tryCheckReplica(log, region); attemptCount++) {
          Invariant.CONVERGENCE.check(
              attemptCount < 20,
              "group %d cannot be read completely in region %s",
              log.groupId,
              region);
          waitUntilInSync(() -> null);
        }
      }
    }
  }

  private boolean tryCheckReplica(ModelLog log, String region) {
    ClusterNode node = cluster.getReplicaNode(log.groupId, region);
    PartitionLog stored = node.isRunning() ? node.getProcess().findLog(log.groupId) : null;
    if (stored == null) {
      return false;
    }
    List<StoredBatch> batches = new ArrayList<>();
    long offset = log.getStartOffset();
    while (offset < log.getEndOffset()) {
      List<io.stretchlog.storage.api.ReadResult> results = new ArrayList<>();
      stored.read(offset, Long.MAX_VALUE, 1 << 20, results::add);
      if (!cluster.scheduler.tryRunUntil(() -> !results.isEmpty(), 1_000)
          || results.getFirst().nextOffset() == offset) {
        return false;
      }
      long checkedOffset = log.checkBatches(offset, results.getFirst().batches(), node);
      offset = results.getFirst().nextOffset();
      log.checkSkippedRange(checkedOffset, offset, node);
      batches.addAll(results.getFirst().batches());
    }
    if (log.settings.isCompactEnabled()) {
      log.checkCompactedState(batches, node);
    }
    return true;
  }

  /** Describes the first difference from a cluster that is in sync, or returns null. */
  String findProblem() {
    MetadataImage image = cluster.getImage();
    for (ClusterNode node : cluster.nodes) {
      Node registered = image.getNode(node.id);
      if (!node.isRunning()
          || registered.incarnation() != node.getLastIncarnation()
          || registered.state() == Node.State.DECOMMISSIONING) {
        return node + " is stopped, unregistered or being decommissioned: " + registered;
      }
      List<Long> storedIds = new ArrayList<>(node.getProcess().listStoredGroupIds());
      if (node.isBroker()) {
        storedIds.addAll(node.getProcess().listStoredPartitionIds());
      }
      if (storedIds.stream().anyMatch(groupId -> image.findPartition(groupId) == null)) {
        return node + " stores a deleted partition among " + storedIds;
      }
      if (image.findOpenPermit(node.id) != null) {
        return "permit is open: " + image.findOpenPermit(node.id);
      }
    }
    return image
        .streamGroups()
        .map(this::findGroupProblem)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private String findGroupProblem(Partition group) {
    long groupId = group.groupId();
    ClusterNode leader = cluster.findLeader(groupId);
    if (group.move() != null || leader == null) {
      return "group " + groupId + " has a move or no leader";
    }
    RaftNode leaderRaft = leader.findRaftNode(groupId);
    if (!Set.copyOf(leaderRaft.getConfiguration().listMembers())
        .equals(Set.copyOf(group.replicas()))) {
      return "group " + groupId + " has other members than its placement";
    }
    for (ClusterNode node : cluster.nodes) {
      RaftNode raft = node.findRaftNode(groupId);
      boolean isInSync =
          group.hasMemberOn(node.id)
              ? raft != null
                  && group.replicas().contains(raft.getSelf())
                  && raft.getAppliedIndex() == leaderRaft.getLastIndex()
                  && !node.getProcess().hasGaps(groupId)
              : raft == null;
      if (!isInSync) {
        return "group " + groupId + " is not in sync, or not deleted, on " + node;
      }
    }
    return null;
  }
}
