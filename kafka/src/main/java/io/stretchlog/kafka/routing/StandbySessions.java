package io.stretchlog.kafka.routing;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Dials the remote replicas of a broker of this region as soon as it starts to drain or is
 * impaired, so that the sessions exist when its clients arrive here, and keeps them until it has
 * taken all its clients back.
 */
public final class StandbySessions {
  private final Transport transport;
  private final HealthView health;
  private final MetadataSource metadata;
  private List<Integer> replacedNodeIds = List.of();
  private Set<Integer> dialedNodeIds = Set.of();

  public StandbySessions(Transport transport, HealthView health, MetadataSource metadata) {
    this.transport = transport;
    this.health = health;
    this.metadata = metadata;
  }

  /** Runs on the event loop after each change of health. */
  public void updateSessions() {
    String region = transport.getLocalNode().region();
    List<Integer> nodeIds =
        metadata.getImage().getBrokers(region).stream()
            .filter(broker -> broker.state() != Node.State.DECOMMISSIONED)
            .map(Node::nodeId)
            .filter(nodeId -> nodeId != transport.getLocalNode().nodeId())
            .filter(this::needsSubstitutes)
            .toList();
    if (nodeIds.equals(replacedNodeIds)) {
      return;
    }
    replacedNodeIds = nodeIds;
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
    NodeStatus status = health.getStatus(nodeId);
    return status.isDraining()
        || (status.isImpaired() && status.isServingClients())
        || (replacedNodeIds.contains(nodeId) && !status.servesAllClients());
  }

  private Set<Integer> findRemoteReplicas(String region) {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Partition partition : metadata.getImage().getPartitions()) {
      ReplicaId local = partition.findReplicaInRegion(region);
      if (local != null && replacedNodeIds.contains(local.nodeId())) {
        nodeIds.addAll(partition.getReplicaNodeIds());
      }
    }
    nodeIds.removeAll(replacedNodeIds);
    return nodeIds;
  }
}
