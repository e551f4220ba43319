package io.stretchlog.kafka.routing;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.health.RoutingPolicy;
import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.Topic;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as this broker shows it to clients: the brokers of the client's region, and one
 * gateway per partition. It needs only the local metadata and node health, so it stays current with
 * every controller down. Each loop has its own.
 */
public final class ClusterView implements RoutingView {
  /** Covers the error of a connection's age, which only Linux reports for its time in the queue. */
  private static final long ACCEPT_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Node self;
  private final String localRegion;
  private final Set<String> clientRegions;
  private final MetadataSource metadata;
  private final HealthView health;
  private final MetadataFreshness freshness;
  private final List<Runnable> listeners = new ArrayList<>();
  private final ClientAddresses addresses;

  // Caches, filled on demand with existing topics and regions only.
  private final Map<String, TopicRoute> routesByName = new HashMap<>();
  private final Map<Uuid, TopicRoute> routesById = new HashMap<>();
  private final Map<String, List<Integer>> servingBrokerIdsByRegion = new HashMap<>();

  private boolean isDraining;
  private PinPolicy pinPolicy = PinPolicy.NONE;

  /**
   * Creates the view.
   *
   * @param self this broker's client address, with its region as the rack
   * @param clientRegions the regions that a client of this broker can belong to
   * @param addresses those of the brokers in the configuration; the view adds the reported ones
   */
  public ClusterView(
      Node self,
      Set<String> clientRegions,
      ClientAddresses addresses,
      MetadataSource metadata,
      HealthView health) {
    this.addresses = addresses;
    this.self = self;
    this.localRegion = self.rack();
    this.clientRegions = clientRegions;
    this.metadata = metadata;
    this.health = health;
    freshness = new MetadataFreshness(self, addresses.getPinnedPort(self), metadata, health);
    watchBrokers();
    metadata.addListener((_, _, delta) -> onImageChanged(delta));
    health.addListener(this::onHealthChanged);
    metadata.addLeaseListener(this::invalidate);
  }

  /** Creates the same view for the loop that has these mirrors. */
  public ClusterView createSibling(MetadataSource metadataMirror, HealthView healthMirror) {
    return new ClusterView(
        self, clientRegions, new ClientAddresses(addresses), metadataMirror, healthMirror);
  }

  private void onHealthChanged() {
    health.listSilentBrokerAddresses().forEach(addresses::recordReport);
    health.listBrokerReports().forEach(addresses::recordReport);
    invalidate();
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
    health.watchBrokers(
        getImage().getBrokers().stream()
            .filter(broker -> clientRegions.contains(broker.region()))
            .map(broker -> broker.nodeId())
            .filter(nodeId -> nodeId != self.id())
            .toList());
  }

  private void invalidate() {
    servingBrokerIdsByRegion.clear();
    listeners.forEach(Runnable::run);
  }

  /** Runs {@code listener} after every change of the metadata, lease, health or draining state. */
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

  public void setPinPolicy(PinPolicy policy) {
    pinPolicy = policy;
  }

  @Override
  public boolean mayBeAbandoned(Connection connection) {
    return precedesAbsence(connection, health.getLastAbsenceNanos());
  }

  /** Like {@link #mayBeAbandoned}, for Produce requests. A pinned producer waits longer. */
  public boolean mayHaveAbandonedWrites(Connection connection) {
    return mayBeAbandoned(connection)
        && precedesAbsence(
            connection, pinPolicy.getLastAbsenceNanos(connection, health.getLastAbsenceNanos()));
  }

  private boolean precedesAbsence(Connection connection, long absenceNanos) {
    return connection.getOpenNanos() - absenceNanos < ACCEPT_BACKLOG_NANOS
        && !ClientSoftware.of(connection).hasHandshakeAfter(absenceNanos)
        && getImage().getBrokers(localRegion).size() > 1;
  }

  public MetadataImage getImage() {
    return metadata.getImage();
  }

  @Nullable ReplicaSyncState getReplicaSyncState() {
    return metadata.getReplicaSyncState();
  }

  /** See {@link MetadataSource#holdsLease}. */
  public boolean holdsLease() {
    return metadata.holdsLease();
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
  public List<Integer> getGatewayIds(String clientRegion) {
    List<Integer> nodeIds = getServingBrokerIds(clientRegion);
    if (nodeIds.isEmpty()) {
      nodeIds = getServingBrokerIds(localRegion);
    }
    return nodeIds.isEmpty() ? List.of(self.id()) : nodeIds;
  }

  @Override
  public List<Node> getAdvertisedBrokers(String clientRegion) {
    List<Node> gateways = getGatewayIds(clientRegion).stream().map(this::describeBroker).toList();
    // An isolated broker only guesses that the others are up, so clients must be able to return.
    return health.hasLostAllSessions() && !gateways.contains(self)
        ? Stream.concat(gateways.stream(), Stream.of(self)).toList()
        : gateways;
  }

  @Override
  public List<Node> listDrainingBrokers(String clientRegion) {
    return getImage().getBrokers(clientRegion).stream()
        .map(broker -> broker.nodeId())
        .filter(nodeId -> {
          NodeStatus status = health.getStatus(nodeId);
          return status.isServingClients()
              && !isSilent(nodeId)
              && (nodeId == self.id() ? isDraining : status.isDraining());
        })
        .map(this::describeBroker)
        .toList();
  }

  /** Returns whether no response is expected from broker {@code nodeId}. */
  public boolean isSilent(int nodeId) {
    NodeStatus status = health.getStatus(nodeId);
    return !status.isReachable() || status.reason() == NodeStatus.Reason.UNRESPONSIVE;
  }

  /** Returns false if no partition can have a quorum that includes this broker. */
  public boolean reachesOtherRegion() {
    return getImage().getBrokers().stream()
        .anyMatch(broker ->
            !broker.region().equals(localRegion)
                && health.getStatus(broker.nodeId()).isReachable());
  }

  private List<Integer> getServingBrokerIds(String region) {
    return servingBrokerIdsByRegion.computeIfAbsent(region, this::selectServingBrokerIds);
  }

  private List<Integer> selectServingBrokerIds(String region) {
    boolean isLocal = region.equals(localRegion);
    List<Integer> nodeIds = new ArrayList<>();
    for (var broker : getImage().getBrokers(region)) {
      int nodeId = broker.nodeId();
      if (nodeId != self.id()
          && (health.getStatus(nodeId).acceptsClients()
              || (isLocal && health.isAssumedToServe(nodeId) && hasTrustedAddress(nodeId)))) {
        nodeIds.add(nodeId);
      }
    }
    Set<Integer> candidateIds = new TreeSet<>();
    if (isLocal && !isDraining) {
      if (health.getStatus(self.id()).isDraining()) {
        // This broker is about to redirect its clients, so it displaces no broker that responds.
        candidateIds.addAll(selectCandidates(region, nodeIds));
        candidateIds.removeIf(this::isSilent);
      }
      nodeIds.add(self.id());
    }
    candidateIds.addAll(selectCandidates(region, nodeIds));
    return freshness.selectFreshest(List.copyOf(candidateIds));
  }

  private List<Integer> selectCandidates(String region, List<Integer> servingIds) {
    long restartingCount =
        getImage().getBrokers(region).stream()
            .filter(broker -> !servingIds.contains(broker.nodeId()))
            .map(broker -> getImage().findOpenPermit(broker.nodeId()))
            .filter(permit -> permit != null && permit.state().isActive())
            .count();
    return RoutingPolicy.selectGatewayCandidates(
        servingIds, servingIds.size() + (int) restartingCount, health::getStatus);
  }

  private boolean hasTrustedAddress(int nodeId) {
    return addresses.isTrusted(describeBroker(nodeId));
  }

  /** All brokers must name the same port, because librdkafka disconnects when it changes. */
  @Override
  public int getAdvertisedPort(Node broker) {
    int pinnedPort = addresses.getPinnedPort(broker);
    return pinnedPort != ClientAddresses.NO_PORT
            && getImage().getFeatureLevel() >= FeatureLevel.LEVEL_3
        ? pinnedPort
        : broker.port();
  }

  public Node describeBroker(int nodeId) {
    if (nodeId == self.id()) {
      return self;
    }
    var broker = getImage().getNode(nodeId);
    // Only a controller leader updates the address in the metadata.
    BrokerReport report = health.findBrokerReport(nodeId);
    return report == null
        ? new Node(nodeId, broker.clientHost(), broker.clientPort(), broker.region())
        : new Node(nodeId, report.getClientHost(), report.getClientPort(), broker.region());
  }

  /**
   * Returns whether {@code groupId} may belong to a deleted topic and yet commit a write, because
   * this broker and a quorum of the group's replicas have missed a deletion.
   */
  public boolean mayHaveDeletedQuorum(long groupId) {
    return freshness.hasMissedDeletion(self.id())
        && getImage().getPartition(groupId).getMembers().stream()
                .filter(member -> freshness.hasMissedDeletion(member.nodeId()))
                .count()
            > Partition.REPLICA_COUNT / 2;
  }

  /** Returns whether a topic may exist although this broker's metadata lacks it. */
  boolean mayLackTopics() {
    return freshness.isStale();
  }

  /**
   * Returns {@code nodeIds} with those of {@code region} first, and otherwise in the same order.
   */
  public List<Integer> sortRegionFirst(List<Integer> nodeIds, String region) {
    return nodeIds.stream()
        .sorted(Comparator.comparing(nodeId -> !isInRegion(nodeId, region)))
        .toList();
  }

  public boolean isInRegion(int nodeId, String region) {
    var node = getImage().findNode(nodeId);
    return node != null && node.region().equals(region);
  }

  /** Returns the broker that a client should send admin requests to. Any broker can serve them. */
  public Node getAdminBroker(String clientRegion) {
    List<Integer> nodeIds = getGatewayIds(clientRegion);
    return nodeIds.contains(self.id()) ? self : describeBroker(nodeIds.getFirst());
  }

  @Override
  public Node findGateway(String clientRegion, long groupId, List<Integer> replicaNodeIds) {
    return describeBroker(
        RoutingPolicy.selectGateway(
            groupId, replicaNodeIds, getGatewayIds(clientRegion), health::getStatus));
  }

  /** Returns the gateway of all partitions for one of the {@link SingleGatewayClients}. */
  int findSingleGatewayId(KafkaRequest request) {
    return selectSingleGatewayId(request, getGatewayIds(request.getClientRegion()));
  }

  private int selectSingleGatewayId(KafkaRequest request, List<Integer> candidateIds) {
    return RoutingPolicy.selectClientGateway(
        SingleGatewayClients.computeClientHash(request), candidateIds, health::getStatus);
  }

  /**
   * Returns the leader that {@code request} would get if the gateways were {@code candidateIds}.
   */
  public int selectGatewayId(
      KafkaRequest request,
      long groupId,
      List<Integer> replicaNodeIds,
      List<Integer> candidateIds) {
    return SingleGatewayClients.needsSingleGateway(request)
        ? selectSingleGatewayId(request, candidateIds)
        : RoutingPolicy.selectGateway(groupId, replicaNodeIds, candidateIds, health::getStatus);
  }

  @Override
  public boolean shouldRedirect(String clientRegion) {
    return (isDraining
            || health.getStatus(self.id()).isImpaired()
            || !clientRegion.equals(localRegion)
            || freshness.isStale())
        && !getGatewayIds(clientRegion).contains(self.id());
  }

  /** Like {@link #shouldRedirect(String)}, except for a producer that is pinned to this broker. */
  public boolean shouldRedirect(KafkaRequest request) {
    return shouldRedirect(request.getClientRegion())
        && !(request.getBody() instanceof ProduceRequest
            && request.getClientRegion().equals(localRegion)
            && pinPolicy.keepsProducer(request.getConnection()));
  }

  /**
   * Returns whether this broker serves the client of {@code request}, or redirects it for a drain.
   */
  public boolean canForwardWrites(KafkaRequest request) {
    return isDraining || !shouldRedirect(request);
  }

  /**
   * Returns why this broker will not serve a partition's records to the request's client, or {@code
   * NONE}. A broker without a replica forwards only until the region's replica serves again, except
   * for {@link SingleGatewayClients} and {@link PinPolicy#avoidsBroker}. Call it for each write.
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
    if (!holdsLease()) {
      // A write that gets NOT_LEADER_OR_FOLLOWER may still be forwarded.
      return operation == AclOperation.WRITE
          ? getWriteRefusal(request)
          : Errors.NOT_LEADER_OR_FOLLOWER;
    }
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
    boolean isPinnedSubstitute =
        replicaNodeId != self.id() && updateSubstitutePin(request, operation, replicaNodeId);
    boolean hasBetterGateway =
        replicaNodeId != self.id()
            // Other requests move no records, and run on the core loop, which knows no pins.
            && (request.getBody() instanceof ProduceRequest
                || request.getBody() instanceof FetchRequest)
            && !SingleGatewayClients.mayUseSingleGateway(request)
            && getGatewayIds(localRegion).contains(replicaNodeId)
            && !health.getStatus(replicaNodeId).withholdsGroup(route.getGroupId(partitionIndex))
            && !isPinnedSubstitute
            // The source of a move may know of its end first, and would redirect back.
            && !getImage().getPartition(route.getGroupId(partitionIndex)).hasMemberOn(self.id());
    if (hasBetterGateway) {
      // A fallback's client takes this broker for that gateway, and never replaces the connection.
      request.getConnection().closeProxyFallback();
    }
    return hasBetterGateway || shouldRedirect(request)
        ? Errors.NOT_LEADER_OR_FOLLOWER
        : Errors.NONE;
  }

  /** Returns whether the client may stay at the substitutes of broker {@code nodeId}. */
  private boolean updateSubstitutePin(KafkaRequest request, AclOperation operation, int nodeId) {
    boolean isAvoided = pinPolicy.avoidsBroker(request.getConnection(), nodeId);
    NodeStatus status = health.getStatus(nodeId);
    if (operation == AclOperation.WRITE
        && (isAvoided
            || (status.isDegraded()
                && !status.isDraining()
                && !getGatewayIds(localRegion).contains(nodeId)))) {
      pinPolicy.recordSubstituteWrite(request.getConnection(), nodeId);
    }
    return isAvoided;
  }

  /** Only LEADER_NOT_AVAILABLE makes a client look for another broker. */
  private Errors getWriteRefusal(KafkaRequest request) {
    return shouldRedirect(request) ? Errors.LEADER_NOT_AVAILABLE : Errors.NOT_ENOUGH_REPLICAS;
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
        .filter(nodeId -> nodeId != self.id() && !health.getStatus(nodeId).isReachable())
        .toList();
  }
}
