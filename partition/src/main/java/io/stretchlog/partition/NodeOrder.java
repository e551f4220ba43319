package io.stretchlog.partition;

import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.health.RoutingPolicy;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SessionView;
import java.util.List;

/** Orders the nodes that can answer for a partition. */
final class NodeOrder {
  private NodeOrder() {}

  /** Returns the connected nodes among {@code nodeIds}, in the order in which to ask them. */
  static List<Integer> sortConnectedNodes(
      SessionView transport, ReplicaHealth health, long groupId, List<Integer> nodeIds) {
    return RoutingPolicy.selectReplicaPath(
        groupId,
        nodeIds,
        health::getStatus,
        nodeId ->
            isInLocalRegion(transport, nodeId)
                ? -1
                : transport.getRoundTripTime(nodeId).minNanos());
  }

  static boolean isInLocalRegion(SessionView transport, int nodeId) {
    NodeInfo peer = transport.getPeer(nodeId);
    return peer != null && peer.region().equals(transport.getLocalNode().region());
  }
}
