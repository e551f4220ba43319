package io.stretchlog.controller.move;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfigKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the moves within one region. It first spreads the topics that set their number of
 * brokers. Then it evens out bytes, or in an idle region the weights of {@link BrokerLoads}.
 *
 * @param hasHeapCapacity whether a broker can hold one more replica
 * @param movingGroupIds the caller adds each planned move
 * @param wasMovedRecently such a partition does not move for its bytes
 */
record RegionPlanner(
    MetadataImage image,
    List<Node> brokers,
    BrokerLoads loads,
    RegionBytes bytes,
    Predicate<Node> hasHeapCapacity,
    Set<Long> movingGroupIds,
    Predicate<Partition> wasMovedRecently) {
  /** The spread of broker loads, relative to their mean, at which rebalancing starts and stops. */
  private static final double START_IMBALANCE = 0.3;

  private static final double STOP_IMBALANCE = 0.1;

  /** The threshold is lower once rebalancing {@code hasStarted}. */
  boolean isUnbalanced(boolean hasStarted) {
    boolean isUneven =
        bytes.isIdle()
            ? getImbalance() > (hasStarted ? STOP_IMBALANCE : START_IMBALANCE)
            : bytes.getMaxExcess()
                > (hasStarted ? RegionBytes.STOP_EXCESS : RegionBytes.START_EXCESS);
    return isUneven || chooseSpreadingMove() != null;
  }

  /** Returns whether the region is unbalanced whatever its traffic, as beside an added broker. */
  boolean hasUnevenReplicaCounts() {
    return computeImbalance(loads::getReplicaCount) > START_IMBALANCE;
  }

  /** Returns a partition with its new move, which is then accounted for, or null. */
  @Nullable Partition planMove() {
    Partition moving = chooseSpreadingMove();
    if (moving == null && !bytes.isIdle()) {
      moving =
          bytes.chooseMove(
              (partition, target) ->
                  !wasMovedRecently.test(partition) && isAllowed(partition, target),
              loads::countNewPeers);
    } else if (moving == null && getImbalance() > STOP_IMBALANCE) {
      moving = chooseMoveByWeight();
    }
    if (moving != null) {
      loads.recordMove(moving);
      bytes.recordMove(moving);
    }
    return moving;
  }

  /** No allowed move makes a topic with its own number of brokers less even. */
  private boolean isAllowed(Partition partition, Node target) {
    return !movingGroupIds.contains(partition.groupId())
        && hasHeapCapacity.test(target)
        && bytes.hasDiskSpace(partition, target)
        && (loads.getMaxBrokerCount(partition) == 0
            || (loads.isWithinSpread(partition, target)
                && loads.getTopicSurplus(partition, target) > 0));
  }

  private @Nullable Partition chooseSpreadingMove() {
    List<Node> targets = sortByWeight();
    for (Topic topic : image.getTopics()) {
      if (topic.config().getLong(TopicConfigKey.BROKERS_PER_REGION) < 2) {
        continue;
      }
      for (long groupId : topic.groupIds()) {
        Partition partition = image.getPartition(groupId);
        for (Node target : targets) {
          if (loads.getTopicSurplus(partition, target) > 1
              && isAllowed(partition, target)
              && brokers.stream().anyMatch(source -> partition.hasMemberOn(source.nodeId()))) {
            return MoveChanges.addMove(partition, target);
          }
        }
      }
    }
    return null;
  }

  private List<Node> sortByWeight() {
    return brokers.stream().sorted(Comparator.comparingDouble(loads::getLoad)).toList();
  }

  private double getImbalance() {
    return computeImbalance(loads::getLoad);
  }

  private double computeImbalance(ToDoubleFunction<Node> measure) {
    DoubleSummaryStatistics statistics = brokers.stream().mapToDouble(measure).summaryStatistics();
    return statistics.getAverage() == 0
        ? 0
        : (statistics.getMax() - statistics.getMin()) / statistics.getAverage();
  }

  /**
   * Returns a move to the least loaded broker with capacity, or null. If the most loaded broker has
   * nothing to give, it comes from the next one whose excess would start rebalancing by itself.
   */
  private @Nullable Partition chooseMoveByWeight() {
    List<Node> sorted = sortByWeight();
    Node target = sorted.stream().filter(hasHeapCapacity).findFirst().orElse(null);
    if (target == null) {
      return null;
    }
    Node busiest = Collections.max(brokers, Comparator.comparingDouble(loads::getLoad));
    double minExcess =
        START_IMBALANCE * brokers.stream().mapToDouble(loads::getLoad).average().orElseThrow();
    Partition moving = chooseMoveBetween(busiest, target);
    for (Node source : sorted.reversed()) {
      if (moving == null
          && !source.equals(busiest)
          && loads.getLoad(source) - loads.getLoad(target) > minExcess) {
        moving = chooseMoveBetween(source, target);
      }
    }
    return moving;
  }

  /** Returns a move that narrows the difference between the two brokers' loads, or null. */
  private @Nullable Partition chooseMoveBetween(Node source, Node target) {
    double maxWeight = (loads.getLoad(source) - loads.getLoad(target)) / 2;
    // This weight evens out counts and rates together. Moving the busiest replicas first would give
    // a new broker few replicas and up to twice the mean write rate.
    double idealWeight =
        maxWeight
            / Math.max(1, (loads.getReplicaCount(source) - loads.getReplicaCount(target)) / 2);
    // Every third move carries a leader, which is the share of replicas that lead.
    boolean movesLeader = movingGroupIds.size() % Partition.REPLICA_COUNT == 0;
    return image.getPartitions().stream()
        .filter(partition -> partition.hasMemberOn(source.nodeId()))
        .filter(
            partition -> loads.getWeight(partition) <= maxWeight && isAllowed(partition, target))
        .min(
            Comparator.<Partition>comparingInt(partition -> loads.countNewPeers(partition, target))
                .thenComparing(partition ->
                    (partition.preferredLeaderNodeId() == source.nodeId()) != movesLeader)
                .thenComparingDouble(
                    partition -> Math.abs(loads.getWeight(partition) - idealWeight))
                .thenComparingInt(partition -> -loads.getTopicSurplus(partition, target)))
        .map(partition -> MoveChanges.addMove(partition, target))
        .orElse(null);
  }
}
