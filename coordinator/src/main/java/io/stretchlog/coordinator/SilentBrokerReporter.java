package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Transport;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.Node;

/**
 * Tells the coordinators when a broker of this region has gone silent, which only its own region
 * can tell from an exit. Each shard is told by its gateway. See {@link StalledMemberFinder}.
 */
final class SilentBrokerReporter {
  private final Transport transport;
  private final HealthView health;
  private final MetadataSource metadata;
  private final GroupGateway gateway;
  private final ShardRouter router;
  private final Set<Integer> reportedNodeIds = new HashSet<>();

  SilentBrokerReporter(
      Transport transport,
      HealthView health,
      MetadataSource metadata,
      GroupGateway gateway,
      ShardRouter router) {
    this.transport = transport;
    this.health = health;
    this.metadata = metadata;
    this.gateway = gateway;
    this.router = router;
  }

  /** Call it after the routing view has seen a change of health. */
  void reportSilentBrokers() {
    for (var broker : metadata.getImage().getBrokers(transport.getLocalNode().region())) {
      NodeStatus status = health.getStatus(broker.nodeId());
      // The end of the session distinguishes lasting silence from a pause.
      if (status.isReachable() || status.reason() != NodeStatus.Reason.UNRESPONSIVE) {
        reportedNodeIds.remove(broker.nodeId());
      } else if (transport.getFeatureLevel() >= FeatureLevel.LEVEL_1
          && reportedNodeIds.add(broker.nodeId())) {
        reportBroker(broker.nodeId());
      }
    }
  }

  private void reportBroker(int silentNodeId) {
    NodeInfo self = transport.getLocalNode();
    for (long shard : gateway.listShards()) {
      Node shardGateway = gateway.findGateway(self.region(), shard);
      if (shardGateway != null && shardGateway.id() == self.nodeId()) {
        router.send(
            ShardRequest.newBuilder().setRaftGroupId(shard).setSilentNodeId(silentNodeId).build(),
            () -> reportedNodeIds.contains(silentNodeId),
            _ -> {});
      }
    }
  }
}
