package io.stretchlog.controller.move;

import io.stretchlog.controller.placement.HeapCapacity;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.raft.ReplicaId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongToDoubleFunction;

/** The load and the peers of each broker, counting every move as complete. */
final class BrokerLoads {
  /** The load that a target may have in excess of the least loaded one, if it adds no peer. */
  private static final double NEW_PEER_PENALTY = 2;

  private record TopicRegion(UUID topicId, String region) {}

  private final MetadataImage image;
  private final LongToDoubleFunction weights;
  private final Map<Integer, Double> loads = new HashMap<>();
  private final Map<Integer, Integer> replicaCounts = new HashMap<>();
  private final Map<Integer, Set<Integer>> peerIds = new HashMap<>();

  /** The inner map has the topic's replica count on each broker that it uses. */
  private final Map<TopicRegion, Map<Integer, Integer>> countsByTopicRegion = new HashMap<>();

  /** {@code weights} gives the load of one replica of a group. */
  BrokerLoads(MetadataImage image, LongToDoubleFunction weights) {
    this.image = image;
    this.weights = weights;
    for (Partition partition : image.getPartitions()) {
      partition.getTargetVoters().forEach(voter -> addReplica(partition, voter));
    }
  }

  double getLoad(Node broker) {
    return loads.getOrDefault(broker.nodeId(), 0.0);
  }

  int getReplicaCount(Node broker) {
    return replicaCounts.getOrDefault(broker.nodeId(), 0);
  }

  /** Returns whether the broker's heap holds one more replica than it has. */
  boolean hasCapacity(Node broker, HeapCapacity capacity) {
    return getReplicaCount(broker) < capacity.getMaxReplicaCount(broker.nodeId());
  }

  double getWeight(Partition partition) {
    return weights.applyAsDouble(partition.groupId());
  }

  /** Returns how many brokers would become peers of {@code target} if it took a replica. */
  int countNewPeers(Partition partition, Node target) {
    Set<Integer> peers = peerIds.getOrDefault(target.nodeId(), Set.of());
    return (int)
        partition.replicas().stream()
            .filter(replica ->
                !replica.region().equals(target.region()) && !peers.contains(replica.nodeId()))
            .count();
  }

  /** Returns whether the topic already uses {@code target}, or may use one more broker. */
  boolean isWithinSpread(Partition partition, Node target) {
    long maxBrokerCount = getMaxBrokerCount(partition);
    Set<Integer> usedIds = getTopicCounts(partition, target.region()).keySet();
    return maxBrokerCount == 0
        || usedIds.size() < maxBrokerCount
        || usedIds.contains(target.nodeId());
  }

  /** Returns the topic's own limit of brokers per region, or 0. */
  long getMaxBrokerCount(Partition partition) {
    return image.getTopic(partition.topicId()).config().getLong(TopicConfigKey.BROKERS_PER_REGION);
  }

  /**
   * Returns how many more of the topic's replicas the partition's broker has than {@code target}.
   */
  int getTopicSurplus(Partition partition, Node target) {
    Map<Integer, Integer> counts = getTopicCounts(partition, target.region());
    return partition.replicas().stream()
            .mapToInt(replica -> counts.getOrDefault(replica.nodeId(), 0))
            .sum()
        - counts.getOrDefault(target.nodeId(), 0);
  }

  private Map<Integer, Integer> getTopicCounts(Partition partition, String region) {
    return countsByTopicRegion.computeIfAbsent(
        new TopicRegion(partition.topicId(), region), _ -> new HashMap<>());
  }

  /**
   * Returns the best of the non-empty {@code candidates} for a replica that must leave its broker.
   */
  Node chooseTarget(Partition partition, List<Node> candidates) {
    return Collections.min(
        candidates,
        Comparator.<Node, Boolean>comparing(target -> !isWithinSpread(partition, target))
            .thenComparingDouble(
                target -> getLoad(target) + NEW_PEER_PENALTY * countNewPeers(partition, target)));
  }

  /** Accounts for the move that {@code partition} has just been given. */
  void recordMove(Partition partition) {
    Move move = Objects.requireNonNull(partition.move());
    loads.merge(move.source().nodeId(), -getWeight(partition), Double::sum);
    replicaCounts.merge(move.source().nodeId(), -1, Integer::sum);
    getTopicCounts(partition, move.source().region())
        .computeIfPresent(move.source().nodeId(), (_, count) -> count == 1 ? null : count - 1);
    addReplica(partition, move.target());
  }

  private void addReplica(Partition partition, ReplicaId voter) {
    int nodeId = voter.nodeId();
    loads.merge(nodeId, getWeight(partition), Double::sum);
    replicaCounts.merge(nodeId, 1, Integer::sum);
    getTopicCounts(partition, voter.region()).merge(nodeId, 1, Integer::sum);
    Set<Integer> peers = peerIds.computeIfAbsent(nodeId, unused -> new HashSet<>());
    partition.replicas().forEach(replica -> peers.add(replica.nodeId()));
  }
}
