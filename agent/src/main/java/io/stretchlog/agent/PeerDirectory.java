package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.ControllerAddresses;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells the transport where the other nodes are, and which of them need a session in any case. */
final class PeerDirectory {
  /**
   * A broker keeps sessions with this many brokers of each other region. It may share partitions
   * with only one of them, whose failure must not look like that of the region. Two fast sessions
   * also let the transport detect a silent region in half the time.
   */
  private static final int MONITORED_BROKER_COUNT = 3;

  private final Transport transport;
  private final MetadataSource metadata;
  private final Node self;
  private final List<PeerAddress> configuredControllers;
  private boolean useConfiguredAddresses = true;

  /** Whether the metadata is known to describe this cluster, and not the original of a copy. */
  private boolean isMetadataVerified;

  /** The registered addresses when most were first the configured ones; empty until then. */
  private List<PeerAddress> initialControllers = List.of();

  PeerDirectory(
      Transport transport,
      MetadataSource metadata,
      Node self,
      List<PeerAddress> configuredControllers) {
    this.transport = transport;
    this.metadata = metadata;
    this.self = self;
    this.configuredControllers = configuredControllers;
  }

  void start(boolean isCopiedDirectory) {
    Node stored = metadata.getImage().findNode(self.nodeId());
    isMetadataVerified =
        !isCopiedDirectory && stored != null && stored.peerAddress().equals(self.peerAddress());
    publishControllerAddresses(metadata.getImage());
    declareNodes(metadata.getImage(), metadata.getImage().getNodes());
    for (PeerAddress controller : configuredControllers) {
      if (controller.nodeId() != self.nodeId()) {
        transport.declarePeer(controller);
        transport.setInterest(
            Service.METADATA,
            controller.nodeId(),
            self.isBroker() ? PeerInterest.SLOW : PeerInterest.FAST);
      }
    }
    metadata.addListener((previous, image, delta) -> declareNodes(image, delta.nodes()));
  }

  /**
   * Either the configuration or the metadata can hold a moved controller's old address, so each
   * call gives the unreachable controllers the other one.
   */
  void alternateControllerAddresses() {
    useConfiguredAddresses = !useConfiguredAddresses;
    for (PeerAddress configured : configuredControllers) {
      Node registered = metadata.getImage().findNode(configured.nodeId());
      if (registered != null && !transport.isUp(configured.nodeId())) {
        transport.declarePeer(useConfiguredAddresses ? configured : registered.peerAddress());
      }
    }
  }

  private void declareNodes(MetadataImage image, Collection<Node> changedNodes) {
    if (changedNodes.isEmpty()) {
      return;
    }
    publishControllerAddresses(image);
    for (Node node : changedNodes) {
      if (node.nodeId() != self.nodeId()) {
        transport.declarePeer(node.peerAddress());
      }
    }
    Set<Integer> monitoredIds = selectMonitoredBrokerIds(image);
    for (Node node : image.getNodes()) {
      if (node.isBroker()) {
        transport.setInterest(Service.METADATA, node.nodeId(), chooseInterest(node, monitoredIds));
      } else if (self.isBroker() && !node.region().equals(self.region())) {
        boolean isSecondFastSession = image.getActiveBrokers(node.region()).size() == 1;
        transport.setInterest(
            Service.METADATA,
            node.nodeId(),
            isSecondFastSession ? PeerInterest.FAST : PeerInterest.SLOW);
      }
    }
  }

  /**
   * The registered addresses are trusted only once most controllers have left the configured ones.
   * In a restored copy, a controller that has not started yet still has the original's address, so
   * an address that has been registered since the configuration first matched is never added.
   */
  private void publishControllerAddresses(MetadataImage image) {
    List<PeerAddress> registered = listControllerAddresses(image);
    boolean isConfigurationCurrent =
        registered.stream().filter(configuredControllers::contains).count()
            > configuredControllers.size() / 2;
    isMetadataVerified |= isConfigurationCurrent;
    if (isConfigurationCurrent && initialControllers.isEmpty()) {
      initialControllers = registered;
    }
    List<PeerAddress> trusted = new ArrayList<>(configuredControllers);
    if (isMetadataVerified && !isConfigurationCurrent) {
      registered.stream()
          .filter(address -> !initialControllers.contains(address))
          .forEach(trusted::add);
    }
    transport.setControllerAddresses(new ControllerAddresses(trusted, registered));
  }

  private static List<PeerAddress> listControllerAddresses(MetadataImage image) {
    return image.getNodes().stream()
        .filter(node -> !node.isBroker())
        .map(Node::peerAddress)
        .toList();
  }

  private PeerInterest chooseInterest(Node broker, Set<Integer> monitoredIds) {
    if (broker.state() == Node.State.DECOMMISSIONED) {
      return PeerInterest.NONE;
    }
    if (!self.isBroker() || broker.region().equals(self.region())) {
      return PeerInterest.SLOW;
    }
    return monitoredIds.contains(broker.nodeId()) ? PeerInterest.FAST : PeerInterest.NONE;
  }

  /**
   * Selects, in each region, the broker at this broker's index and its two neighbors. That is
   * symmetric, so each session serves both of its ends.
   */
  private Set<Integer> selectMonitoredBrokerIds(MetadataImage image) {
    long selfIndex =
        image.getActiveBrokers(self.region()).stream()
            .filter(broker -> broker.nodeId() < self.nodeId())
            .count();
    Set<Integer> nodeIds = new HashSet<>();
    for (String region : image.getRegions()) {
      List<Node> brokers = image.getActiveBrokers(region);
      for (int index = 0; index < Math.min(MONITORED_BROKER_COUNT, brokers.size()); index++) {
        nodeIds.add(
            brokers
                .get(Math.floorMod(selfIndex + index - MONITORED_BROKER_COUNT / 2, brokers.size()))
                .nodeId());
      }
    }
    return nodeIds;
  }
}
