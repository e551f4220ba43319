package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.Topic;
import io.stretchlog.raft.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as this broker shows it to clients: the brokers of the client's region, and one
 * gateway per partition. It needs only the local metadata and peer liveness, so it stays current
 * with every controller down. Confined to the node's event loop.
 */
public final class ClusterView implements RoutingView {
  /** Consecutive partitions get the same substitute, so that a client needs few new connections. */
  private static final int ROUTING_RANGE_SIZE = 8;

  private final Node self;
  private final String localRegion;
  private final Set<String> clientRegions;
  private final MetadataSource metadata;
  private final BrokerLiveness liveness;
  private final List<Runnable> listeners = new ArrayList<>();

  // Caches, filled on demand with existing topics and regions only.
  private final Map<String, TopicRoute> routesByName = new HashMap<>();
  private final Map<Uuid, TopicRoute> routesById = new HashMap<>();
  private final Map<String, List<Node>> servingBrokersByRegion = new HashMap<>();

  private boolean isDraining;

  /**
   * Creates the view.
   *
   * @param self this broker's client address, with its region as the rack
   * @param clientRegions the regions that a client of this broker can belong to
   */
  public ClusterView(
      Node self, Set<String> clientRegions, MetadataSource metadata, BrokerLiveness liveness) {
    this.self = self;
    this.localRegion = self.rack();
    this.clientRegions = clientRegions;
    this.metadata = metadata;
    this.liveness = liveness;
    watchBrokers();
    metadata.addListener((_, _, delta) -> onImageChanged(delta));
    liveness.addListener(this::invalidate);
  }

  private void onImageChanged(MetadataDelta delta) {
    if (!delta.nodes().isEmpty()) {
      watchBrokers();
    }
    routesByName.clear();
    routesById.clear();
    invalidate();
  }

  private void watchBrokers() {
    liveness.watchBrokers(
        getImage().getBrokers().stream()
            .filter(broker -> clientRegions.contains(broker.region()))
            .map(broker -> broker.nodeId())
            .filter(nodeId -> nodeId != self.id())
            .toList());
  }

  private void invalidate() {
    servingBrokersByRegion.clear();
    listeners.forEach(Runnable::run);
  }

  /** Runs {@code listener} after every change of the metadata, liveness or draining state. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void setDraining(boolean draining) {
    if (isDraining != draining) {
      isDraining = draining;
      invalidate();
    }
  }

  public boolean isDraining() {
    return isDraining;
  }

  public MetadataImage getImage() {
    return metadata.getImage();
  }

  @Nullable ReplicaSyncState getReplicaSyncState() {
    return metadata.getReplicaSyncState();
  }

  public Node getSelf() {
    return self;
  }

  /** Returns the topic, or null. The offsets topic holds no records and is hidden from clients. */
  public @Nullable TopicRoute findTopic(String name) {
    TopicRoute route = routesByName.get(name);
    return route != null ? route : createRoute(getImage().findTopic(name));
  }

  public @Nullable TopicRoute findTopic(Uuid topicId) {
    TopicRoute route = routesById.get(topicId);
    if (route != null) {
      return route;
    }
    return createRoute(
        getImage()
            .findTopic(
                new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits())));
  }

  /** Returns the topics that clients can see, ordered by name. */
  public List<TopicRoute> listTopics() {
    return getImage().getTopics().stream()
        .map(topic -> findTopic(topic.name()))
        .filter(Objects::nonNull)
        .toList();
  }

  private @Nullable TopicRoute createRoute(@Nullable Topic topic) {
    if (topic == null || topic.isInternal()) {
      return null;
    }
    TopicRoute route = new TopicRoute(topic, getImage(), localRegion);
    routesByName.put(route.getName(), route);
    routesById.put(route.getTopicId(), route);
    return route;
  }

  /**
   * Returns the brokers that can be a client's gateways, ordered by id and never empty: those of
   * its region, failing that those of this region, failing that this broker, even while it drains.
   */
  private List<Node> getGateways(String clientRegion) {
    List<Node> brokers = getServingBrokers(clientRegion);
    if (brokers.isEmpty()) {
      brokers = getServingBrokers(localRegion);
    }
    return brokers.isEmpty() ? List.of(self) : brokers;
  }

  /** Returns the brokers that a client may connect to. */
  public List<Node> getAdvertisedBrokers(String clientRegion) {
    List<Node> gateways = getGateways(clientRegion);
    // An isolated broker only guesses that the others are up, so clients must be able to return.
    return liveness.isIsolated() && !gateways.contains(self)
        ? Stream.concat(gateways.stream(), Stream.of(self)).toList()
        : gateways;
  }

  private List<Node> getServingBrokers(String region) {
    List<Node> brokers = servingBrokersByRegion.get(region);
    if (brokers == null) {
      brokers = selectServingBrokers(region);
      servingBrokersByRegion.put(region, brokers);
    }
    return brokers;
  }

  /** A broker that is cut off serves only if its whole region is, since it cannot take writes. */
  private List<Node> selectServingBrokers(String region) {
    boolean isLocal = region.equals(localRegion);
    boolean assumesOthersServe = isLocal && liveness.isIsolated();
    List<Node> brokers = new ArrayList<>();
    for (var broker : getImage().getBrokers(region)) {
      int nodeId = broker.nodeId();
      boolean isAssumedToServe = assumesOthersServe || (isLocal && liveness.isAboutToServe(nodeId));
      if (nodeId != self.id() && (isAssumedToServe || liveness.isServing(nodeId))) {
        brokers.add(new Node(nodeId, broker.clientHost(), broker.clientPort(), region));
      }
    }
    if (isLocal && !isDraining) {
      brokers.add(self);
    }
    removeUnlessAllMatch(brokers, liveness::isCutOff);
    removeUnlessAllMatch(brokers, liveness::hasSlowDisk);
    brokers.sort(Comparator.comparingInt(Node::id));
    return brokers;
  }

  private static void removeUnlessAllMatch(List<Node> brokers, IntPredicate isUnfit) {
    if (!brokers.stream().allMatch(broker -> isUnfit.test(broker.id()))) {
      brokers.removeIf(broker -> isUnfit.test(broker.id()));
    }
  }

  /** Returns the broker that a client should send admin requests to. Any broker can serve them. */
  public Node getAdminBroker(String clientRegion) {
    List<Node> brokers = getGateways(clientRegion);
    return brokers.contains(self) ? self : brokers.getFirst();
  }

  @Override
  public Node findGateway(String clientRegion, long groupId, List<Integer> replicaNodeIds) {
    List<Node> brokers = getGateways(clientRegion);
    for (Node broker : brokers) {
      if (replicaNodeIds.contains(broker.id()) && !liveness.withholdsGroup(broker.id(), groupId)) {
        return broker;
      }
    }
    // Rendezvous hashing: a change to one broker moves only the groups that involve it.
    return Collections.max(
        brokers,
        Comparator.<Node, Boolean>comparing(
                broker -> !liveness.withholdsGroup(broker.id(), groupId))
            .thenComparingLong(broker -> computeWeight(groupId, broker.id())));
  }

  private static long computeWeight(long groupId, int nodeId) {
    return new SplittableRandom((groupId / ROUTING_RANGE_SIZE) << Integer.SIZE ^ nodeId).nextLong();
  }

  @Override
  public boolean shouldRedirect(String clientRegion) {
    return (isDraining
            || liveness.isCutOff(self.id())
            || liveness.hasSlowDisk(self.id())
            || !clientRegion.equals(localRegion))
        && !getGateways(clientRegion).contains(self);
  }

  /**
   * Returns why this broker will not serve a partition's records to the request's client, or {@code
   * NONE}. A broker without a replica forwards only until the region's replica serves again.
   *
   * @param route null if the topic is unknown
   * @param name the topic's name in the request, or null if the request identifies it by id
   */
  public Errors checkAccess(
      KafkaRequest request,
      AclOperation operation,
      @Nullable TopicRoute route,
      @Nullable String name,
      int partitionIndex) {
    String topicName = route == null ? name : route.getName();
    if (topicName == null) {
      return Errors.UNKNOWN_TOPIC_ID;
    }
    if (!request.isAuthorized(operation, ResourceType.TOPIC, topicName)) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    if (route == null || route.getGroupId(partitionIndex) == TopicRoute.NO_GROUP) {
      return Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }
    int replicaNodeId = route.getLocalReplicaNodeId(partitionIndex);
    boolean hasBetterGateway =
        replicaNodeId != self.id()
            && getGateways(localRegion).stream().anyMatch(broker -> broker.id() == replicaNodeId)
            && !liveness.withholdsGroup(replicaNodeId, route.getGroupId(partitionIndex));
    return hasBetterGateway || shouldRedirect(request.getClientRegion())
        ? Errors.NOT_LEADER_OR_FOLLOWER
        : Errors.NONE;
  }

  /**
   * Returns the replicas that this broker knows to be unreachable. It has sessions with the brokers
   * of its region and with those that share a partition with it.
   */
  List<Integer> findOfflineReplicas(Partition partition) {
    boolean isMember = partition.hasMemberOn(self.id());
    return partition.replicas().stream()
        .filter(replica -> isMember || replica.region().equals(localRegion))
        .map(ReplicaId::nodeId)
        .filter(nodeId -> nodeId != self.id() && !liveness.isReachable(nodeId))
        .toList();
  }
}
