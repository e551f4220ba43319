package io.stretchlog.agent;

import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.PeerAddress;
import java.util.List;

/**
 * What a {@link NodeAgent} needs from the configuration.
 *
 * @param clientHost the host advertised to Kafka clients; empty for a controller
 */
public record AgentConfig(
    Node.Role role,
    String clientHost,
    int clientPort,
    List<PeerAddress> controllers,
    Tuning tuning) {

  /** Extracts the settings of one broker or controller. */
  public static AgentConfig create(ClusterConfig config, int nodeId) {
    List<PeerAddress> controllers =
        config.getControllers().stream()
            .map(controller ->
                new PeerAddress(
                    controller.id(),
                    config.getRegionOf(controller.id()),
                    controller.host(),
                    controller.peerPort()))
            .toList();
    Tuning tuning = config.getTuning(config.getRegionOf(nodeId));
    if (config.getNode(nodeId) instanceof BrokerConfig broker) {
      HostPort address = broker.getClientAddress();
      return new AgentConfig(Node.Role.BROKER, address.host(), address.port(), controllers, tuning);
    }
    return new AgentConfig(Node.Role.CONTROLLER, "", 0, controllers, tuning);
  }
}
