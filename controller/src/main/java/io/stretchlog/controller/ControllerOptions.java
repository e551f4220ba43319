package io.stretchlog.controller;

import io.stretchlog.agent.AgentConfig;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.PeerAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * What a {@link ControllerNode} needs from the configuration.
 *
 * @param initialDiskIds by controller id, the disks of a first configuration that the log does not
 *     record; 0 if it does
 * @param configuredBrokerIds the brokers that the configuration lists; a new cluster waits briefly
 *     for them before it places the consumer offsets topic
 */
public record ControllerOptions(
    String clusterId,
    AgentConfig agent,
    Map<Integer, Long> initialDiskIds,
    List<Integer> configuredBrokerIds) {

  public static ControllerOptions create(ClusterConfig config, int nodeId) {
    return new ControllerOptions(
        config.getClusterId(),
        AgentConfig.create(config, config.getController(nodeId).id()),
        config.getControllers().stream()
            .collect(
                Collectors.toMap(
                    ControllerConfig::id,
                    controller -> config.getIdentity().getControllerDiskId(controller.id()))),
        config.getBrokers().stream().map(BrokerConfig::id).toList());
  }

  List<ReplicaId> listInitialVoters() {
    return listControllers(initialDiskIds).stream().map(node -> node.toReplicaId(0)).toList();
  }

  /** Returns the configured controllers on the disks {@code diskIds}, ordered by region. */
  List<Node> listControllers(Map<Integer, Long> diskIds) {
    return agent.controllers().stream()
        .sorted(Comparator.comparing(PeerAddress::region))
        .map(address ->
            new Node(
                Node.Role.CONTROLLER,
                address,
                "",
                0,
                Objects.requireNonNull(diskIds.get(address.nodeId())),
                0,
                Node.State.ACTIVE))
        .toList();
  }
}
