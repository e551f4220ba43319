package io.stretchlog.controller;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStatus.Impairment;
import io.stretchlog.admin.ClusterStatus.LinkStatus;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.agent.NodeRuntime;
import io.stretchlog.metadata.Permit;
import io.stretchlog.monitoring.MetricWriter;
import io.stretchlog.monitoring.MonitoringEndpoints;
import io.stretchlog.monitoring.NodeMetrics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A controller's metrics. Every controller exports the state of the whole cluster, so that each
 * region's Prometheus needs to scrape only its own region. Create and use it on the loop.
 */
final class ControllerMonitor implements MonitoringEndpoints.Source {
  private final NodeRuntime runtime;
  private final ControllerNode node;
  private final NodeMetrics nodeMetrics;
  private final LoadMetrics loadMetrics;

  ControllerMonitor(NodeRuntime runtime, ControllerNode node) {
    this.runtime = runtime;
    this.node = node;
    loadMetrics = new LoadMetrics(runtime.getLoop(), node);
    nodeMetrics =
        new NodeMetrics(runtime.getStorage(), runtime.getTransport(), node.getGroups().getNode());
  }

  /** A draining or isolated controller must stay reachable, for its permit and its status page. */
  @Override
  public Optional<String> findUnreadyReason() {
    return Optional.empty();
  }

  @Override
  public void writeMetrics(MetricWriter writer) {
    nodeMetrics.writeMetrics(writer);
    ClusterStatus status = node.getLocalStatus();
    writer.addGauge("metadata_version", "Version of the local metadata.", status.metadataVersion());
    writer.addFlag(
        "controller_stale", "1 while this controller knows no leader.", status.isStale());
    // An isolated controller would report the healthy majority as down.
    if (!status.isStale()) {
      writePartitions(writer, status);
      status.regions().forEach(region -> writeRegion(writer, region, status.controllers()));
      status.links().forEach(link -> writeLink(writer, link));
      status.brokers().forEach(broker -> writeImpairment(writer, broker));
      status.controllers().forEach(controller -> writeImpairment(writer, controller));
      writePermits(writer, status.permits());
      loadMetrics.writeMetrics(writer);
    }
  }

  private static void writePartitions(MetricWriter writer, ClusterStatus status) {
    writer.addGauge("cluster_topics", "Topics.", status.topicCount());
    writer.addGauge("cluster_partitions", "Partitions.", status.partitionCount());
    writer.addGauge(
        "cluster_leaderless_partitions", "Partitions without a leader.", status.leaderlessCount());
    writer.addGauge(
        "cluster_under_replicated_partitions",
        "Partitions with fewer than three replicas in sync.",
        status.underReplicatedCount());
    writer.addGauge(
        "cluster_misplaced_groups",
        "Groups whose voters are not one per region.",
        status.misplacedCount());
    writer.addGauge(
        "cluster_drifted_groups",
        "Groups whose voters differ from the metadata.",
        status.driftCount());
    writer.addGauge("cluster_moves", "Replica moves in progress.", status.moveCount());
  }

  private static void writeRegion(
      MetricWriter writer, RegionStatus region, List<NodeStatus> controllers) {
    String[] labels = {"target_region", region.name()};
    writer.addGauge(
        "cluster_brokers", "Brokers that are not decommissioned.", region.brokerCount(), labels);
    writer.addGauge(
        "cluster_brokers_up", "Brokers that report and serve.", region.upBrokerCount(), labels);
    writer.addFlag(
        "cluster_controller_up",
        "1 if the region's controller reports.",
        controllers.stream()
            .anyMatch(controller -> controller.region().equals(region.name()) && controller.isUp()),
        labels);
    writer.addGauge(
        "cluster_leaders", "Partitions led from the region.", region.leaderCount(), labels);
    writer.addGauge(
        "cluster_dependent_groups",
        "Groups that have no in-sync majority without the region; 0 means that it can be lost.",
        region.dependentGroupCount(),
        labels);
  }

  private static void writeImpairment(MetricWriter writer, NodeStatus node) {
    Impairment impairment = node.impairment();
    String[] labels = {
      "target_region",
      node.region(),
      "target_node_id",
      Integer.toString(node.id()),
      "state",
      impairment == null ? "none" : impairment.state(),
      "reason",
      impairment == null ? "none" : impairment.reason()
    };
    writer.addFlag(
        "cluster_node_impaired",
        "1 for a slow, degraded or silent node.",
        impairment != null,
        labels);
  }

  private static void writeLink(MetricWriter writer, LinkStatus link) {
    String[] labels = {"from_region", link.fromRegion(), "to_region", link.toRegion()};
    writer.addGauge(
        "cluster_link_peers",
        "Broker sessions needed between two regions.",
        link.peerCount(),
        labels);
    writer.addGauge(
        "cluster_link_connected_peers",
        "Broker sessions that are up between two regions.",
        link.connectedPeerCount(),
        labels);
    writer.addGauge(
        "cluster_link_relayed_peers",
        "Broker sessions that run through the third region.",
        link.relayedPeerCount(),
        labels);
    if (link.connectedPeerCount() > 0) {
      writer.addGauge(
          "cluster_link_round_trip_seconds",
          "Mean round trip between two regions.",
          link.roundTripMillis() / 1000,
          labels);
    }
  }

  private void writePermits(MetricWriter writer, List<PermitInfo> permits) {
    long nowMillis = runtime.getLoop().currentTimeMillis();
    for (Permit.State state : Permit.State.values()) {
      if (!state.isFinal()) {
        String[] labels = {"state", state.name().toLowerCase(Locale.ROOT)};
        List<PermitInfo> matching =
            permits.stream().filter(permit -> permit.state() == state).toList();
        long oldestMillis =
            matching.stream().mapToLong(PermitInfo::requestTimeMillis).reduce(nowMillis, Math::min);
        writer.addGauge("cluster_permits", "Open permits, by state.", matching.size(), labels);
        writer.addGauge(
            "cluster_oldest_permit_age_seconds",
            "Time since the request of the oldest permit in a state.",
            (nowMillis - oldestMillis) / 1000.0,
            labels);
      }
    }
  }
}
