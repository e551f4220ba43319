package io.stretchlog.controller.move;

import io.stretchlog.controller.placement.HeapCapacity;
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
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the moves that the node list calls for: off lost disks and off brokers that are being
 * decommissioned. A node that is merely down is never replaced. Cancels the moves that cannot end.
 */
final class RepairPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairPlanner.class);

  private final MetadataImage image;
  private final MetadataDelta.Builder delta;
  private final NodeReports reports;
  private final @Nullable DiskBudget budget;
  private final FailedTargets failedTargets;
  private final HeapCapacity heapCapacity;
  private final Map<String, List<Node>> targetsByRegion = new HashMap<>();
  private final Set<Integer> waitingBrokerIds = new TreeSet<>();
  private @Nullable BrokerLoads loads;

  /** {@code budget} is null until the replicas have been measured, and decommissions then wait. */
  RepairPlanner(
      MetadataImage image,
      MetadataDelta.Builder delta,
      NodeReports reports,
      @Nullable DiskBudget budget,
      FailedTargets failedTargets) {
    this.failedTargets = failedTargets;
    this.budget = budget;
    this.image = image;
    this.delta = delta;
    this.reports = reports;
    heapCapacity = HeapCapacity.createForRepairs(image, reports::getMaxHeapBytes);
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

  /** Returns the decommissioning brokers with a replica for which the plan has found no target. */
  Set<Integer> getWaitingBrokerIds() {
    return waitingBrokerIds;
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
      if (move.phase() == Move.Phase.CANCELLING) {
        return;
      }
      if (isPreempted || isUnusable(image, move.target()) || needsOtherTarget(partition, move)) {
        cancelMove(partition, move);
      } else if (hasFilledTarget(partition, move)) {
        LOGGER.warn(
            "Cancelling the move of {}: the disk of broker {} is full",
            image.formatName(partition),
            move.target().nodeId());
        failedTargets.recordFailure(partition.groupId(), move.target().nodeId());
        cancelMove(partition, move);
      }
    } else if (failed != null
        || (unusable != null && !MoveChanges.isAwaitingRecoveredVoters(partition, reports))) {
      ReplicaId source = Objects.requireNonNull(failed != null ? failed : unusable);
      replaceReplica(partition, image.getNode(source.nodeId()));
    }
  }

  private void cancelMove(Partition partition, Move move) {
    delta.putPartition(partition.withMove(move.withPhase(Move.Phase.CANCELLING)));
  }

  /** A decommission does not wait for a target that has died outside a permitted restart. */
  private boolean needsOtherTarget(Partition partition, Move move) {
    Node target = image.getNode(move.target().nodeId());
    return image.getNode(move.source().nodeId()).state() != Node.State.ACTIVE
        && reports.isDead(target)
        && image.findOpenPermit(target.nodeId()) == null
        && !MoveChanges.isFirstAfterRecovery(partition, move)
        && !listTargets(partition, target.region()).isEmpty();
  }

  /** A rebuild on a new disk has no other target. */
  private boolean hasFilledTarget(Partition partition, Move move) {
    return reports.isDiskFull(move.target().nodeId())
        && move.source().nodeId() != move.target().nodeId()
        && !MoveChanges.isFirstAfterRecovery(partition, move);
  }

  /** Returns whether only a move can bring the replica's region back in sync. */
  private boolean hasFailed(ReplicaId replica) {
    Node node = image.getNode(replica.nodeId());
    return image.isLost(replica)
        || (node.state() != Node.State.ACTIVE
            && (reports.isDead(node) || reports.getStatus(node.nodeId()).isDegraded()));
  }

  private void replaceReplica(Partition partition, Node node) {
    if (node.state() == Node.State.ACTIVE) {
      delta.putPartition(MoveChanges.addMove(partition, node));
      return;
    }
    List<Node> targets = listTargets(partition, node.region());
    if (budget != null && !targets.isEmpty()) {
      Partition moving =
          MoveChanges.addMove(partition, getLoads().chooseTarget(partition, targets));
      getLoads().recordMove(moving);
      budget.recordMove(moving);
      delta.putPartition(moving);
    } else if (budget != null) {
      waitingBrokerIds.add(node.nodeId());
    }
  }

  /** Returns the brokers that can take the partition's replica in {@code region}. */
  private List<Node> listTargets(Partition partition, String region) {
    List<Node> candidates =
        targetsByRegion
            .computeIfAbsent(
                region,
                _ ->
                    image.getActiveBrokers(region).stream()
                        .filter(broker -> reports.canReceiveReplicas(broker.nodeId()))
                        .toList())
            .stream()
            .filter(target ->
                getLoads().hasCapacity(target, heapCapacity)
                    && !failedTargets.hasFailed(partition.groupId(), target.nodeId()))
            .toList();
    List<Node> withSpace =
        candidates.stream()
            .filter(target -> budget != null && budget.hasSpace(partition, target))
            .toList();
    // A target with a bucket copies only what has not been uploaded, and evicts when space is low.
    return withSpace.isEmpty() && image.usesObjectStorage(partition)
        ? candidates.stream().filter(target -> reports.hasHealthyBucket(target.nodeId())).toList()
        : withSpace;
  }

  private BrokerLoads getLoads() {
    if (loads == null) {
      loads = new BrokerLoads(image, groupId -> 1);
    }
    return loads;
  }
}
