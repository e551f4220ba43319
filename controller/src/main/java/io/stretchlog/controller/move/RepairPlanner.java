package io.stretchlog.controller.move;

import io.stretchlog.controller.placement.HeapCapacity;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import java.util.Comparator;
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

  /** How urgently a replica needs a move, in ascending order. */
  private enum Priority {
    NORMAL,
    /** Its broker is being decommissioned, and may never be in sync again. */
    DEGRADED,
    /** Its disk is lost, or its broker is dead and being decommissioned. */
    FAILED
  }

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
    Move move = partition.move();
    if (move != null) {
      if (move.phase() == Move.Phase.CANCELLING) {
        return;
      }
      if (isPreempted(partition, move)
          || isUnusable(image, move.target())
          || needsOtherTarget(partition, move)) {
        cancelMove(partition, move);
      } else if (hasFilledTarget(partition, move)) {
        LOGGER.warn(
            "Cancelling the move of {}: the disk of broker {} is full",
            image.formatName(partition),
            move.target().nodeId());
        failedTargets.recordFailure(partition.groupId(), move.target().nodeId());
        cancelMove(partition, move);
      }
      return;
    }
    for (ReplicaId source : listRepairSources(partition)) {
      if (canReplace(partition, source)) {
        replaceReplica(partition, image.getNode(source.nodeId()));
        return;
      }
      if (budget != null) {
        waitingBrokerIds.add(source.nodeId());
      }
    }
  }

  /** Returns the replicas that need a move, the most urgent first. */
  private List<ReplicaId> listRepairSources(Partition partition) {
    return partition.replicas().reversed().stream()
        .filter(replica -> isUnusable(image, replica))
        .filter(replica ->
            getPriority(replica) != Priority.NORMAL
                || !MoveChanges.isAwaitingRecoveredVoters(partition, reports))
        .sorted(Comparator.comparing(this::getPriority).reversed())
        .toList();
  }

  /** A group has one move at a time, and no swap is admitted while another replica has failed. */
  private boolean isPreempted(Partition partition, Move move) {
    Priority movePriority = getPriority(move.source());
    return partition.replicas().stream()
        .anyMatch(replica ->
            getPriority(replica).compareTo(movePriority) > 0 && canReplace(partition, replica));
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

  private Priority getPriority(ReplicaId replica) {
    if (!isUnusable(image, replica)) {
      return Priority.NORMAL;
    }
    if (image.isLost(replica) || reports.isDead(image.getNode(replica.nodeId()))) {
      return Priority.FAILED;
    }
    return reports.getStatus(replica.nodeId()).isDegraded() ? Priority.DEGRADED : Priority.NORMAL;
  }

  /** An active node rebuilds its lost replica itself. */
  private boolean canReplace(Partition partition, ReplicaId replica) {
    return image.getNode(replica.nodeId()).state() == Node.State.ACTIVE
        || (budget != null && !listTargets(partition, replica.region()).isEmpty());
  }

  private void replaceReplica(Partition partition, Node node) {
    if (node.state() == Node.State.ACTIVE) {
      delta.putPartition(MoveChanges.addMove(partition, node));
      return;
    }
    Node target = getLoads().chooseTarget(partition, listTargets(partition, node.region()));
    Partition moving = MoveChanges.addMove(partition, target);
    getLoads().recordMove(moving);
    Objects.requireNonNull(budget).recordMove(moving);
    delta.putPartition(moving);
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
