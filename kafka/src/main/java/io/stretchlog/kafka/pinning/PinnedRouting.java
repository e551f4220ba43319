package io.stretchlog.kafka.pinning;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.pinning.ConnectionPin.Kind;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a producer without idempotence at a broker that is no longer a gateway, while that broker
 * may still answer its writes. Confined to one event loop. See {@link LocalPins}.
 */
public final class PinnedRouting {
  /**
   * A Java or librdkafka client that sends one of these is no pinned producer, or is known as one.
   */
  private static final Set<ApiKeys> IDENTIFYING_APIS =
      EnumSet.of(
          ApiKeys.PRODUCE,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.FETCH,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.JOIN_GROUP,
          ApiKeys.HEARTBEAT,
          ApiKeys.CONSUMER_GROUP_HEARTBEAT,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.OFFSET_FETCH);

  private final EventLoop loop;
  private final ClusterView view;
  private final HealthView health;
  private final PinExchange exchange;
  private final SubstitutePins substitutePins;

  public PinnedRouting(EventLoop loop, ClusterView view, HealthView health, PinExchange exchange) {
    this.loop = loop;
    this.view = view;
    this.health = health;
    this.exchange = exchange;
    substitutePins = new SubstitutePins(loop, exchange);
  }

  /** Call it for every request, before its handler starts. */
  public void observeRequest(KafkaRequest request) {
    ConnectionPin pin = ConnectionPin.of(request.getConnection());
    if (pin.clientKey == null) {
      pin.clientKey =
          ConnectionPin.computeClientKey(
              request.getClientAddress(), request.getHeader().clientId());
    }
    // Other libraries can use one connection for a producer and a consumer.
    if (pin.kind == Kind.UNKNOWN
        && IDENTIFYING_APIS.contains(request.getHeader().apiKey())
        && ClientSoftware.of(request.getConnection()).getLibrary()
            != ClientSoftware.Library.OTHER) {
      pin.kind = Kind.UNPINNED;
      pin.withdrawSubstituteKeys();
    }
  }

  /** Returns whether the client of {@code connection} must not abandon broker {@code nodeId}. */
  public boolean isPinnedTo(Connection connection, int nodeId) {
    BrokerPins pins = exchange.getPinsByNodeId().get(nodeId);
    if (!exchange.isEnabled() || (pins != null && pins.isExpired(loop.nanoTime()))) {
      return false;
    }
    ConnectionPin pin = ConnectionPin.of(connection);
    if (pins == null) {
      // It has resumed from a pause that began before this broker's start, and its pins follow.
      NodeStatus status = health.getStatus(nodeId);
      return pin.kind != Kind.UNPINNED
          && status.isReachable()
          && status.acceptsClients()
          && status.reason() == NodeStatus.Reason.UNRESPONSIVE;
    }
    // Its first write may be unread there, or may have come from another address.
    if (pin.kind == Kind.PINNED && connection.getOpenNanos() - pins.getUpdateNanos() <= 0) {
      return true;
    }
    return pin.kind != Kind.UNPINNED && pin.clientKey != null && pins.hasKey(pin.clientKey);
  }

  /**
   * Returns true once for each expired lease of {@code nodeIds}, if the client of {@code
   * connection} can have been directed to that broker because it shares a pinned producer's key.
   */
  public boolean consumeLeaseExpiry(Connection connection, Collection<Integer> nodeIds) {
    ConnectionPin pin = ConnectionPin.of(connection);
    for (int nodeId : nodeIds) {
      BrokerPins pins = exchange.getPinsByNodeId().get(nodeId);
      if (pins != null
          && pin.clientKey != null
          && pins.hasAmbiguousKey(pin.clientKey)
          && pins.isExpired(loop.nanoTime())
          && (pin.handledExpiryNanos == null
              || pins.getExpiryNanos() - pin.handledExpiryNanos > 0)) {
        pin.handledExpiryNanos = pins.getExpiryNanos();
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the former gateways to which the client is pinned, and returns their partitions to them.
   */
  public void rewriteMetadata(KafkaRequest request, MetadataResponseData response) {
    String region = view.getSelf().rack();
    if (!request.getClientRegion().equals(region)) {
      return;
    }
    Connection connection = request.getConnection();
    List<Integer> gatewayIds = view.getGatewayIds(region);
    List<Integer> candidateIds = new ArrayList<>(gatewayIds);
    for (var broker : view.getImage().getBrokers(region)) {
      int nodeId = broker.nodeId();
      if (gatewayIds.contains(nodeId) || !isPinnedTo(connection, nodeId) || isLeaving(nodeId)) {
        continue;
      }
      BrokerPins pins = exchange.getPinsByNodeId().get(nodeId);
      boolean keepsPartitions =
          pins == null
              || pins.keepsPartitions(ClientSoftware.of(connection).getLibrary(), loop.nanoTime());
      if (keepsPartitions) {
        candidateIds.add(nodeId);
        recordAmbiguousKey(ConnectionPin.of(connection), pins);
      }
      // The Java client keeps its connection to a broker that is not listed.
      if (keepsPartitions || !ClientSoftware.isJavaClient(connection)) {
        listBroker(response, view.describeBroker(nodeId));
      }
    }
    boolean isAllTopics = ((MetadataRequest) request.getBody()).isAllTopics();
    substitutePins.releaseIdleClient(
        connection,
        gatewayIds,
        names ->
            isAllTopics || names.stream().allMatch(name -> response.topics().find(name) != null));
    List<Integer> leaderIds = excludeAvoidedBrokers(connection, candidateIds, gatewayIds);
    for (int nodeId : exchange.getPinsByNodeId().keySet()) {
      // Its first write to a substitute may follow the recovery.
      if (!leaderIds.contains(nodeId)
          && (health.getStatus(nodeId).isDegraded() || candidateIds.contains(nodeId))
          && !isLeaving(nodeId)) {
        substitutePins.recordMetadata(connection, nodeId, listTopicNames(response));
      }
    }
    if (!leaderIds.equals(gatewayIds)) {
      response.topics().forEach(topic -> assignLeaders(request, topic, leaderIds));
    }
  }

  private static Set<String> listTopicNames(MetadataResponseData response) {
    return response.topics().stream()
        .filter(topic -> !topic.partitions().isEmpty())
        .map(MetadataResponseTopic::name)
        .collect(Collectors.toSet());
  }

  /** A former gateway that still has a connection with the client's key completes its handover. */
  private List<Integer> excludeAvoidedBrokers(
      Connection connection, List<Integer> candidateIds, List<Integer> gatewayIds) {
    if (ConnectionPin.of(connection).kind == Kind.UNPINNED) {
      return candidateIds;
    }
    List<Integer> nodeIds =
        candidateIds.stream()
            .filter(nodeId ->
                !substitutePins.avoidsBroker(connection, nodeId)
                    || (!gatewayIds.contains(nodeId) && hasClientKey(connection, nodeId)))
            .toList();
    return nodeIds.isEmpty() ? candidateIds : nodeIds;
  }

  private boolean hasClientKey(Connection connection, int nodeId) {
    BrokerPins pins = exchange.getPinsByNodeId().get(nodeId);
    Long clientKey = ConnectionPin.of(connection).clientKey;
    return pins != null && clientKey != null && pins.hasKey(clientKey);
  }

  /** A drain has its own handover. */
  private boolean isLeaving(int nodeId) {
    return !view.isInRegion(nodeId, view.getSelf().rack())
        || (health.getStatus(nodeId).isDraining() && !view.isSilent(nodeId));
  }

  private static void recordAmbiguousKey(ConnectionPin pin, @Nullable BrokerPins pins) {
    if (pins != null && pin.kind == Kind.UNKNOWN && pin.clientKey != null) {
      pins.addAmbiguousKey(pin.clientKey);
    }
  }

  private void listBroker(MetadataResponseData response, Node broker) {
    if (response.brokers().find(broker.id()) == null) {
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(broker.id())
                  .setHost(broker.host())
                  .setPort(view.getAdvertisedPort(broker))
                  .setRack(broker.rack()));
    }
  }

  private void assignLeaders(
      KafkaRequest request, MetadataResponseTopic topic, List<Integer> candidateIds) {
    TopicRoute route = topic.partitions().isEmpty() ? null : view.findTopic(topic.topicId());
    if (route == null) {
      return;
    }
    // The partitions are shared with other responses.
    topic.setPartitions(
        topic.partitions().stream()
            .map(partition ->
                partition
                    .duplicate()
                    .setLeaderId(
                        view.selectGatewayId(
                            request,
                            route.getGroupId(partition.partitionIndex()),
                            partition.replicaNodes(),
                            candidateIds)))
            .toList());
  }
}
