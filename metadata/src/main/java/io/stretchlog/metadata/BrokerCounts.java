package io.stretchlog.metadata;

import io.stretchlog.raft.ReplicaId;
import java.util.Map;

/**
 * One broker's share of all topics' partitions.
 *
 * @param replicaCount the partitions whose {@link Partition#replicas} include it
 * @param targetReplicaCount the same for {@link Partition#getTargetVoters}
 * @param leaderCount those of the latter that prefer it as their leader
 */
public record BrokerCounts(int replicaCount, int targetReplicaCount, int leaderCount) {
  static final BrokerCounts NONE = new BrokerCounts(0, 0, 0);

  /** Adds {@code partition} to {@code countsByNodeId}, or removes it if {@code sign} is -1. */
  static void countPartition(
      Map<Integer, BrokerCounts> countsByNodeId, Partition partition, int sign) {
    for (ReplicaId replica : partition.replicas()) {
      countsByNodeId.merge(replica.nodeId(), new BrokerCounts(sign, 0, 0), BrokerCounts::plus);
    }
    for (ReplicaId replica : partition.getTargetVoters()) {
      int leaderCount = replica.nodeId() == partition.preferredLeaderNodeId() ? sign : 0;
      countsByNodeId.merge(
          replica.nodeId(), new BrokerCounts(0, sign, leaderCount), BrokerCounts::plus);
    }
  }

  private BrokerCounts plus(BrokerCounts other) {
    return new BrokerCounts(
        replicaCount + other.replicaCount,
        targetReplicaCount + other.targetReplicaCount,
        leaderCount + other.leaderCount);
  }
}
