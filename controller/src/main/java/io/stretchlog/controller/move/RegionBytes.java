package io.stretchlog.controller.move;

import io.stretchlog.controller.inspection.ReplicaLoad;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The written, read and stored bytes of one region's brokers, counting every move as complete. Each
 * move that it chooses lowers the sum of their squares, so constant loads cannot make it oscillate.
 */
final class RegionBytes {
  /** The excess over the mean, relative to it, at which rebalancing starts and stops. */
  static final double START_EXCESS = 0.2;

  static final double STOP_EXCESS = 0.08;

  /** Rates of a broker below this count as idle, so that noise moves nothing. */
  static final double MIN_BYTES_PER_SECOND = 100e3;

  private static final double MIN_STORED_BYTES = 50e6;
  private static final int TARGET_COUNT = 4;

  /** A move that needs a new peer session must gain this much more. */
  private static final double NEW_PEER_DISCOUNT = 0.8;

  private enum Resource {
    WRITTEN(1, MIN_BYTES_PER_SECOND),
    STORED(1, MIN_STORED_BYTES),
    READ(0.5, MIN_BYTES_PER_SECOND),
    REPLICAS(0.1, 10),
    LEADERS(0.02, 10);

    final double weight;
    final double minScale;

    Resource(double weight, double minScale) {
      this.weight = weight;
      this.minScale = minScale;
    }
  }

  private static final List<Resource> RESOURCES = List.of(Resource.values());

  /** {@code amounts} is indexed by {@link Resource}. */
  private record Replica(Partition partition, double[] amounts) {}

  private static final class Broker {
    final Node node;
    final double[] amounts = new double[RESOURCES.size()];
    final List<Replica> replicas = new ArrayList<>();

    Broker(Node node) {
      this.node = node;
    }

    void addAmounts(Replica replica, int sign) {
      for (int index = 0; index < amounts.length; index++) {
        amounts[index] += sign * replica.amounts()[index];
      }
    }
  }

  private record Excess(Broker broker, int resourceIndex, double share) {}

  private final List<Broker> brokers;
  private final Map<Integer, Broker> brokersById = new HashMap<>();
  private final Function<Partition, ReplicaLoad> loads;
  private final DiskBudget budget;
  private final double[] means = new double[RESOURCES.size()];
  private final double[] scales = new double[RESOURCES.size()];

  /** {@code nodes} are the region's active brokers, and {@code loads} its replicas' loads. */
  RegionBytes(
      List<Node> nodes,
      Collection<Partition> partitions,
      Function<Partition, ReplicaLoad> loads,
      DiskBudget budget) {
    this.budget = budget;
    this.loads = loads;
    brokers = nodes.stream().map(Broker::new).toList();
    brokers.forEach(broker -> brokersById.put(broker.node.nodeId(), broker));
    partitions.forEach(this::addPartition);
    for (Broker broker : brokers) {
      for (int index = 0; index < means.length; index++) {
        means[index] += broker.amounts[index] / brokers.size();
      }
    }
    for (int index = 0; index < means.length; index++) {
      scales[index] = Math.max(means[index], RESOURCES.get(index).minScale);
    }
  }

  private void addPartition(Partition partition) {
    Move move = partition.move();
    for (var voter : partition.getTargetVoters()) {
      Broker broker = brokersById.get(voter.nodeId());
      if (broker == null) {
        continue;
      }
      boolean isArriving = move != null && move.target().equals(voter);
      Replica replica =
          createReplica(
              partition, move != null && isArriving ? move.source().nodeId() : voter.nodeId());
      broker.addAmounts(replica, 1);
      if (!isArriving) {
        broker.replicas.add(replica);
      }
    }
  }

  private Replica createReplica(Partition partition, int nodeId) {
    ReplicaLoad load = loads.apply(partition);
    return new Replica(
        partition,
        new double[] {
          load.writtenBytesPerSecond(),
          (double) load.storedBytes(),
          load.readBytesPerSecond(),
          1,
          partition.preferredLeaderNodeId() == nodeId ? 1 : 0
        });
  }

  /** Returns whether the region has too few bytes for them to decide the placement. */
  boolean isIdle() {
    return Stream.of(Resource.WRITTEN, Resource.STORED, Resource.READ)
        .allMatch(resource -> means[resource.ordinal()] < resource.minScale);
  }

  /** Returns the largest excess of any broker in any resource, relative to the mean. */
  double getMaxExcess() {
    return listExcesses().stream().mapToDouble(Excess::share).max().orElse(0);
  }

  /** Returns whether {@code target} keeps a reserve on its disk with one more replica. */
  boolean hasDiskSpace(Partition partition, Node target) {
    return budget.keepsReserve(partition, target);
  }

  /**
   * Returns a partition with the move that best relieves a broker's excess, or null.
   *
   * @param isAllowed whether a partition may move to a broker
   * @param newPeerCounts how many peers that broker would gain
   */
  @Nullable Partition chooseMove(
      BiPredicate<Partition, Node> isAllowed, ToDoubleBiFunction<Partition, Node> newPeerCounts) {
    for (Excess excess : listExcesses()) {
      int index = excess.resourceIndex();
      Replica best = null;
      Broker bestTarget = null;
      double bestGain = 0;
      for (Broker target : listTargets(index)) {
        for (Replica replica : excess.broker().replicas) {
          double gain = computeGain(replica, excess.broker(), target, index);
          if (gain > bestGain && isAllowed.test(replica.partition(), target.node)) {
            gain *=
                Math.pow(
                    NEW_PEER_DISCOUNT,
                    newPeerCounts.applyAsDouble(replica.partition(), target.node));
            if (gain > bestGain) {
              best = replica;
              bestTarget = target;
              bestGain = gain;
            }
          }
        }
      }
      if (best != null && bestTarget != null) {
        return MoveChanges.addMove(best.partition(), bestTarget.node);
      }
    }
    return null;
  }

  /** Accounts for the move that {@code partition} has just been given. */
  void recordMove(Partition partition) {
    int sourceId = Objects.requireNonNull(partition.move()).source().nodeId();
    Broker source = getBroker(sourceId);
    source.addAmounts(createReplica(partition, sourceId), -1);
    source.replicas.removeIf(replica -> replica.partition().groupId() == partition.groupId());
    addPartition(partition);
    budget.recordMove(partition);
  }

  /** Returns those above {@link #STOP_EXCESS}, most important first. */
  private List<Excess> listExcesses() {
    List<Excess> excesses = new ArrayList<>();
    for (Broker broker : brokers) {
      for (int index = 0; index < Resource.LEADERS.ordinal(); index++) {
        double share = (broker.amounts[index] - means[index]) / scales[index];
        if (share > STOP_EXCESS) {
          excesses.add(new Excess(broker, index, share));
        }
      }
    }
    excesses.sort(
        Comparator.comparingDouble(
            excess -> -excess.share() * RESOURCES.get(excess.resourceIndex()).weight));
    return excesses;
  }

  private List<Broker> listTargets(int resourceIndex) {
    return brokers.stream()
        .filter(broker -> broker.amounts[resourceIndex] < means[resourceIndex])
        .filter(broker -> budget.getSpareBytes(broker.node) >= 0)
        .sorted(Comparator.comparingDouble(broker -> broker.amounts[resourceIndex]))
        .limit(TARGET_COUNT)
        .toList();
  }

  /**
   * Returns how much the move lowers the weighted sum of squares. It is 0 unless the move narrows
   * the difference in {@code relievedIndex} by a margin, which the noise of rates must exceed.
   */
  private double computeGain(Replica replica, Broker source, Broker target, int relievedIndex) {
    double gain = 0;
    for (int index = 0; index < scales.length; index++) {
      double amount = replica.amounts()[index] / scales[index];
      double difference = (source.amounts[index] - target.amounts[index]) / scales[index];
      if (index == relievedIndex && (amount == 0 || difference - amount < STOP_EXCESS)) {
        return 0;
      }
      gain += RESOURCES.get(index).weight * amount * (difference - amount);
    }
    return gain;
  }

  private Broker getBroker(int nodeId) {
    return Objects.requireNonNull(brokersById.get(nodeId));
  }
}
