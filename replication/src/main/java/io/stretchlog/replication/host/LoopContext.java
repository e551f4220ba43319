package io.stretchlog.replication.host;

import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.replication.link.GroupLinks;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.SessionView;

/**
 * What the replicas of one loop share. Each component belongs to that loop or is thread-safe; the
 * node's own state is in {@link ReplicationNode}.
 *
 * @param loopCount the number of loops that share the partitions, which divides node-wide rates
 */
record LoopContext(
    int nodeId,
    EventLoop loop,
    int loopCount,
    SessionView sessions,
    WriteAheadLog wal,
    GroupLinks links,
    FlushScheduler scheduler,
    RetainedEntries retainedEntries,
    SharedLimit.Share pinnedEntries,
    UncommittedLimit uncommittedLimit,
    ActiveReplicas activeReplicas,
    StoppedReplicas stoppedReplicas,
    SessionChanges sessionChanges,
    LeaderCounts leaderCounts,
    ReplicaHealth health,
    GroupLocator locator,
    ReplicationOptions options,
    ReplicationStats stats) {
  boolean isDiskFull(int targetNodeId) {
    return targetNodeId == nodeId
        ? wal.isFull()
        : (sessions.getPeerFlags(targetNodeId) & PeerFlags.DISK_FULL) != 0;
  }
}
