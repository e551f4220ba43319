package io.stretchlog.kubernetes.resource;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Restricts the admin API to the nodes of one region. If the broker ids of two regions overlap, a
 * pod can have the id of another region's node, and then cannot register.
 */
public final class RegionAdminClient {
  private final AdminClient controller;
  private final String region;

  public RegionAdminClient(AdminClient controller, String region) {
    this.controller = controller;
    this.region = region;
  }

  /** Returns the status without the brokers and controllers of other regions. */
  public ClusterStatus getStatus() throws IOException {
    ClusterStatus status = controller.getStatus();
    return new ClusterStatus(
        status.clusterId(),
        status.controllerId(),
        status.leaderControllerId(),
        status.isStale(),
        status.isReady(),
        status.metadataVersion(),
        status.topicCount(),
        status.partitionCount(),
        status.leaderlessCount(),
        status.underReplicatedCount(),
        status.reducedQuorumCount(),
        status.startingCount(),
        status.misplacedCount(),
        status.driftCount(),
        status.moveCount(),
        status.regions(),
        status.links(),
        selectLocalNodes(status.brokers()),
        selectLocalNodes(status.controllers()),
        status.partitionsAtRisk(),
        status.permits(),
        status.upgrade());
  }

  /** Fails for a node of another region. The controller checks that only for a scheduler token. */
  public PermitInfo requestPermit(PermitRequest request) throws IOException {
    ClusterStatus status = controller.getStatus();
    for (NodeStatus node :
        Stream.concat(status.brokers().stream(), status.controllers().stream()).toList()) {
      if (node.id() == request.nodeId() && !node.region().equals(region)) {
        throw new IOException(
            "node %d belongs to region %s, so region %s needs another brokers.firstId"
                .formatted(node.id(), node.region(), region));
      }
    }
    return controller.requestPermit(request);
  }

  private List<NodeStatus> selectLocalNodes(List<NodeStatus> nodes) {
    return nodes.stream().filter(node -> node.region().equals(region)).toList();
  }
}
