package io.stretchlog.local;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.supervisor.process.FreePorts;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides whether a local cluster is ready for clients and admin requests. */
record Readiness(LocalProcesses processes) {
  /** Returns why the cluster is not ready, or nothing if it is. */
  Optional<String> findObstacle(ClusterStatus status) throws IOException {
    if (status.isStale()) {
      return Optional.of("the controllers have no leader");
    }
    // A decommissioned broker never stops draining.
    Set<Integer> upNodeIds =
        Stream.concat(status.brokers().stream(), status.controllers().stream())
            .filter(node ->
                node.isUp() && (!node.isDraining() || node.state() == Node.State.DECOMMISSIONED))
            .map(ClusterStatus.NodeStatus::id)
            .collect(Collectors.toSet());
    ClusterConfig config = processes.readConfig();
    List<Integer> downNodeIds =
        config.getNodes().stream()
            .map(NodeConfig::id)
            .filter(id -> !upNodeIds.contains(id))
            .toList();
    if (!downNodeIds.isEmpty()) {
      return Optional.of("nodes " + downNodeIds + " are not up");
    }
    if (!status.isReady()) {
      return Optional.of(
          status.leaderlessCount()
              + " partitions have no leader, or the cluster is not initialized");
    }
    return config.getBrokers().stream()
        .filter(broker -> !FreePorts.isListening(broker.host(), broker.clientPort()))
        .findFirst()
        .map(broker -> "broker " + broker.id() + " does not accept clients");
  }
}
