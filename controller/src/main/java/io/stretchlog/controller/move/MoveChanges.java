package io.stretchlog.controller.move;

import io.stretchlog.controller.placement.Assignments;
import io.stretchlog.controller.placement.HeapCapacity;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import java.util.Objects;

/**
 * Computes the metadata changes that start and cancel moves. Each method may throw {@link
 * RequestException}.
 */
public final class MoveChanges {
  private MoveChanges() {}

  /**
   * Returns the placement with a move of its replica in the region of {@code target} to that node.
   */
  static Partition addMove(Partition partition, Node target) {
    ReplicaId source = Objects.requireNonNull(partition.findReplicaInRegion(target.region()));
    // A controller must know its identity before it has any metadata, so its generation is fixed.
    int generation = target.isBroker() ? partition.generation() + 1 : 0;
    return partition.withMove(new Move(source, target.toReplicaId(generation), Move.Phase.COPYING));
  }

  /**
   * Moves the partition's replica in the region of broker {@code targetBrokerId} to that broker.
   */
  public static void moveReplica(
      MetadataImage image,
      NodeReports reports,
      DiskBudget budget,
      MetadataDelta.Builder delta,
      Partition partition,
      int targetBrokerId) {
    Node target =
        Assignments.requireBroker(
            image, targetBrokerId, ControllerError.INVALID_REPLICA_ASSIGNMENT);
    putIfChanged(delta, partition, requestMove(image, reports, budget, partition, target));
  }

  /** Executes a Kafka reassignment: one broker per region, preferred leader first. */
  public static void reassignPartition(
      MetadataImage image,
      NodeReports reports,
      DiskBudget budget,
      MetadataDelta.Builder delta,
      Partition partition,
      List<Integer> brokerIds) {
    List<Node> brokers = Assignments.requireOnePerRegion(image, brokerIds);
    List<Node> addedBrokers =
        brokers.stream()
            .filter(broker -> !partition.getReplicaNodeIds().contains(broker.nodeId()))
            .toList();
    if (addedBrokers.size() > 1) {
      throw new RequestException(
          ControllerError.INVALID_REPLICA_ASSIGNMENT,
          "brokers "
              + brokerIds
              + " would move "
              + addedBrokers.size()
              + " replicas of "
              + image.formatName(partition)
              + ", which is on "
              + partition.getReplicaNodeIds()
              + "; move one region's replica at a time");
    }
    Partition changed = partition;
    for (Node broker : brokers) {
      changed = requestMove(image, reports, budget, changed, broker);
    }
    ReplicaId leader =
        Objects.requireNonNull(partition.findReplicaInRegion(brokers.getFirst().region()));
    putIfChanged(delta, partition, changed.withPreferredLeader(leader.nodeId()));
  }

  public static void cancelMove(
      MetadataImage image, MetadataDelta.Builder delta, Partition partition) {
    Move move = partition.move();
    if (move == null) {
      throw new RequestException(
          ControllerError.NO_REASSIGNMENT_IN_PROGRESS,
          image.formatName(partition) + " is not being moved");
    }
    putIfChanged(delta, partition, partition.withMove(move.withPhase(Move.Phase.CANCELLING)));
  }

  private static Partition requestMove(
      MetadataImage image,
      NodeReports reports,
      DiskBudget budget,
      Partition partition,
      Node target) {
    Move move = partition.move();
    boolean isCancelled =
        move != null
            && move.phase() == Move.Phase.CANCELLING
            && move.target().region().equals(target.region());
    if (!isCancelled
        && partition.getTargetVoters().stream()
            .anyMatch(voter -> voter.nodeId() == target.nodeId())) {
      return partition;
    }
    if (move != null) {
      throw new RequestException(
          ControllerError.REASSIGNMENT_IN_PROGRESS,
          image.formatName(partition)
              + " has a move from broker "
              + move.source().nodeId()
              + " to broker "
              + move.target().nodeId()
              + " that is "
              + move.phase()
              + "; wait for it, or cancel it");
    }
    Assignments.requireActive(target);
    ReplicaId source = Objects.requireNonNull(partition.findReplicaInRegion(target.region()));
    if (source.generation() != partition.recoveryGeneration()
        && isAwaitingRecoveredVoters(partition, reports)) {
      throw new RequestException(
          ControllerError.INVALID_REPLICA_ASSIGNMENT,
          "broker "
              + source.nodeId()
              + " has the only copy of "
              + image.formatName(partition)
              + " since its recovery; start another of its brokers "
              + partition.getReplicaNodeIds()
              + " before the move");
    }
    budget.requireSpace(partition, target);
    new HeapCapacity(reports::getMaxHeapBytes)
        .requireCapacity(image, target.nodeId(), 1, ControllerError.INVALID_REPLICA_ASSIGNMENT);
    return addMove(partition, target);
  }

  /**
   * Only the first move after a single-copy recovery can replace a voter without a leader, so it is
   * reserved for that while the survivor is alone. No other move could advance then.
   */
  static boolean isAwaitingRecoveredVoters(Partition partition, NodeReports reports) {
    return partition.recoveryGeneration() > 0
        && partition.countGenerationsSinceRecovery(partition.generation()) == 0
        && partition.replicas().stream()
            .filter(replica -> replica.generation() == partition.recoveryGeneration())
            .noneMatch(replica -> reports.isUp(replica.nodeId()));
  }

  /** Returns whether {@code move} is the one that can replace a voter without a leader. */
  static boolean isFirstAfterRecovery(Partition partition, Move move) {
    return partition.recoveryGeneration() > 0
        && partition.countGenerationsSinceRecovery(move.target().generation()) == 1;
  }

  private static void putIfChanged(MetadataDelta.Builder delta, Partition before, Partition after) {
    if (!after.equals(before)) {
      delta.putPartition(after);
    }
  }
}
