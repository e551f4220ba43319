package io.stretchlog.kafka.routing;

import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Dials the remote replicas of a broker of this region as soon as it starts to drain, so that the
 * sessions exist when its clients arrive here, and keeps them until it has taken all its clients
 * back.
 */
public final class StandbySessions {
  private final Transport transport;
  private final MetadataSource metadata;
  private List<Integer> drainedNodeIds = List.of();
  private Set<Integer> dialedNodeIds = Set.of();

  public StandbySessions(Transport transport, MetadataSource metadata) {
    this.transport = transport;
    this.metadata = metadata;
  }

  /** Runs on the event loop after each change of liveness. */
  public void updateSessions() {
    String region = transport.getLocalNode().region();
    List<Integer> nodeIds =
        metadata.getImage().getBrokers(region).stream()
            .filter(broker -> broker.state() != Node.State.DECOMMISSIONED)
            .map(Node::nodeId)
            .filter(nodeId -> nodeId != transport.getLocalNode().nodeId())
            .filter(this::needsSubstitutes)
            .toList();
    if (nodeIds.equals(drainedNodeIds)) {
      return;
    }
    drainedNodeIds = nodeIds;
    Set<Integer> remoteNodeIds = nodeIds.isEmpty() ? Set.of() : findRemoteReplicas(region);
    for (int nodeId : dialedNodeIds) {
      if (!remoteNodeIds.contains(nodeId)) {
        transport.setInterest(Service.STANDBY_GATEWAY, nodeId, PeerInterest.NONE);
      }
    }
    remoteNodeIds.forEach(
        nodeId -> transport.setInterest(Service.STANDBY_GATEWAY, nodeId, PeerInterest.SLOW));
    dialedNodeIds = remoteNodeIds;
  }

  private boolean needsSubstitutes(int nodeId) {
    int flags = transport.getPeerFlags(nodeId);
    boolean servesAllClients =
        (flags & (PeerFlags.SERVING_CLIENTS | PeerFlags.WITHHELD_SHARES))
            == PeerFlags.SERVING_CLIENTS;
    return (flags & PeerFlags.DRAINING) != 0
        || (drainedNodeIds.contains(nodeId) && !servesAllClients);
  }

  private Set<Integer> findRemoteReplicas(String region) {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Partition partition : metadata.getImage().getPartitions()) {
      ReplicaId local = partition.findReplicaInRegion(region);
      if (local != null && drainedNodeIds.contains(local.nodeId())) {
        nodeIds.addAll(partition.getReplicaNodeIds());
      }
    }
    nodeIds.removeAll(drainedNodeIds);
    return nodeIds;
  }
}
