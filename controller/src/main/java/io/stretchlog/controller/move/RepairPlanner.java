package io.stretchlog.controller.move;

import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records the moves that the node list calls for: off lost disks and off brokers that are being
 * decommissioned. A node that is merely down is never replaced.
 */
final class RepairPlanner {
  private final MetadataImage image;
  private final MetadataDelta.Builder delta;
  private final NodeReports reports;
  private final DiskBudget budget;
  private final Map<String, List<Node>> targetsByRegion = new HashMap<>();
  private @Nullable BrokerLoads loads;

  RepairPlanner(
      MetadataImage image, MetadataDelta.Builder delta, NodeReports reports, DiskBudget budget) {
    this.budget = budget;
    this.image = image;
    this.delta = delta;
    this.reports = reports;
  }

  void planRepairs() {
    image.streamGroups().forEach(this::planGroup);
    for (Node broker : image.getBrokers()) {
      if (broker.state() == Node.State.DECOMMISSIONING
          && image.getPartitions().stream()
              .noneMatch(partition -> partition.hasMemberOn(broker.nodeId()))) {
        delta.putNode(broker.withState(Node.State.DECOMMISSIONED));
      }
    }
  }

  /** Returns whether a move's target can no longer become a lasting replica. */
  static boolean isUnusable(MetadataImage image, ReplicaId replica) {
    return image.isLost(replica) || image.getNode(replica.nodeId()).state() != Node.State.ACTIVE;
  }

  private void planGroup(Partition partition) {
    ReplicaId failed = null;
    ReplicaId unusable = null;
    for (ReplicaId replica : partition.replicas()) {
      if (isUnusable(image, replica)) {
        unusable = replica;
        failed = hasFailed(replica) ? replica : failed;
      }
    }
    Move move = partition.move();
    if (move != null) {
      // A group has one move at a time, and no swap is admitted while another replica has failed.
      boolean isPreempted = failed != null && !hasFailed(move.source());
      if (move.phase() != Move.Phase.CANCELLING
          && (isPreempted || isUnusable(image, move.target()))) {
        delta.putPartition(partition.withMove(move.withPhase(Move.Phase.CANCELLING)));
      }
    } else if (failed != null
        || (unusable != null && !MoveChanges.isAwaitingRecoveredVoters(partition, reports))) {
      ReplicaId source = Objects.requireNonNull(failed != null ? failed : unusable);
      replaceReplica(partition, image.getNode(source.nodeId()));
    }
  }

  /** Returns whether only a move can bring the replica's region back in sync. */
  private boolean hasFailed(ReplicaId replica) {
    Node node = image.getNode(replica.nodeId());
    return image.isLost(replica)
        || (node.state() != Node.State.ACTIVE
            && (reports.isDead(node) || reports.isDiskFull(node.nodeId())));
  }

  private void replaceReplica(Partition partition, Node node) {
    if (node.state() == Node.State.ACTIVE) {
      delta.putPartition(MoveChanges.addMove(partition, node));
      return;
    }
    List<Node> targets =
        targetsByRegion.computeIfAbsent(
            node.region(),
            region ->
                image.getActiveBrokers(region).stream()
                    .filter(broker -> reports.canReceiveReplicas(broker.nodeId()))
                    .toList());
    if (loads == null) {
      loads = new BrokerLoads(image, groupId -> 1);
    }
    BrokerLoads current = loads;
    List<Node> candidates =
        targets.stream()
            .filter(target -> current.hasCapacity(target, reports.getMaxHeapBytes(target.nodeId())))
            .toList();
    if (!candidates.isEmpty()) {
      // Without any such broker the move starts anyway, because the estimate is an upper bound.
      List<Node> withSpace =
          candidates.stream().filter(target -> budget.hasSpace(partition, target)).toList();
      Partition moving =
          MoveChanges.addMove(
              partition,
              current.chooseTarget(partition, withSpace.isEmpty() ? candidates : withSpace));
      current.recordMove(moving);
      budget.recordMove(moving);
      delta.putPartition(moving);
    }
  }
}
