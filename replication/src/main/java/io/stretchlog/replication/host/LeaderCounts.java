package io.stretchlog.replication.host;

import io.stretchlog.raft.ReplicaId;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** Counts a node's replicas by what they know of their leader. Thread-safe. */
final class LeaderCounts {
  /** Who leads a replica's group. */
  enum Leader {
    NONE,
    THIS_NODE,
    OTHER_NODE
  }

  private final AtomicIntegerArray counts = new AtomicIntegerArray(Leader.values().length);

  static Leader classifyLeader(@Nullable ReplicaId leader, int localNodeId) {
    if (leader == null) {
      return Leader.NONE;
    }
    return leader.nodeId() == localNodeId ? Leader.THIS_NODE : Leader.OTHER_NODE;
  }

  void addReplicas(Leader leader, int replicaCount) {
    counts.addAndGet(leader.ordinal(), replicaCount);
  }

  int getReplicaCount(Leader leader) {
    return counts.get(leader.ordinal());
  }
}
