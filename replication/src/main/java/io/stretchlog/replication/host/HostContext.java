package io.stretchlog.replication.host;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.replication.link.PeerLinks;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.Transport;

/** The node-wide services that every replica uses. */
public record HostContext(
    int nodeId,
    EventLoop loop,
    Transport transport,
    WriteAheadLog wal,
    PeerLinks links,
    FlushScheduler scheduler,
    RetainedEntries retainedEntries,
    UncommittedLimit uncommittedLimit,
    ActiveReplicas activeReplicas,
    StoppedReplicas stoppedReplicas,
    SessionChanges sessionChanges,
    NodeHealth health,
    GroupLocator locator,
    ReplicationOptions options,
    ReplicationStats stats) {

  boolean isDiskFull(int targetNodeId) {
    return targetNodeId == nodeId
        ? wal.isFull()
        : (transport.getPeerFlags(targetNodeId) & PeerFlags.DISK_FULL) != 0;
  }
}
