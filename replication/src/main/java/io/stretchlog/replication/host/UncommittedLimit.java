package io.stretchlog.replication.host;

import io.stretchlog.raft.RaftNode;
import java.util.Collection;

/**
 * Bounds the memory of a node's uncommitted entries. The gateways' own limits do not: while
 * followers answer probes but persist nothing, proposals time out, and their retries are appended
 * behind them. The total is sampled, which keeps the count off the path of each entry.
 */
public final class UncommittedLimit {
  private final SharedLimit.Share limit;
  private final int loopCount;
  private long maxGroupBytes = Long.MAX_VALUE;

  UncommittedLimit(SharedLimit.Share limit, int loopCount) {
    this.limit = limit;
    this.loopCount = loopCount;
  }

  /** Over the limit, each group gets an equal share, so that groups that commit still continue. */
  public void sampleReplicas(Collection<Replica> activeReplicas, int replicaCount) {
    long totalBytes = 0;
    for (Replica replica : activeReplicas) {
      totalBytes += replica.getRaft().getUncommittedBytes();
    }
    limit.addBytes(totalBytes - limit.getBytes());
    maxGroupBytes =
        limit.isExceeded() ? limit.getMaxBytes() / loopCount / replicaCount : Long.MAX_VALUE;
  }

  boolean hasCapacity(RaftNode raft) {
    return maxGroupBytes == Long.MAX_VALUE || raft.getUncommittedBytes() <= maxGroupBytes;
  }
}
