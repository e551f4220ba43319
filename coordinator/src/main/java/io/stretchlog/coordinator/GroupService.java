package io.stretchlog.coordinator;

import io.stretchlog.agent.ReplicaHost;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupClient;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import io.stretchlog.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.server.authorizer.Authorizer;
import org.jspecify.annotations.Nullable;

/**
 * A broker's consumer groups and transaction coordinator: the gateway for its clients' group
 * requests, the replicas of the offsets shards placed on it, and the coordinators of the shards
 * that it leads. Construct and use it on the node's event loop.
 */
public final class GroupService implements ReplicaHost, AutoCloseable {
  /**
   * Counters since the start, and one gauge.
   *
   * @param coordinatedShardCount shards whose coordinator currently runs on this broker
   * @param abandonedRequestCount forwarded requests that ended with NOT_COORDINATOR
   */
  public record Stats(
      int coordinatedShardCount,
      long shardLoadCount,
      long evictedMemberCount,
      long resentRequestCount,
      long abandonedRequestCount) {}

  private static final long POLL_INTERVAL_MILLIS = 1_000;

  private final EventLoop loop;
  private final Groups groups;
  private final MetadataSource metadata;
  private final int nodeId;

  private final CoordinatorLibrary library;
  private final ImpairedRegions regions;
  private final CoordinatorHost host;
  private final ShardRouter router;
  private final CommitQueue commits;
  private final GroupGateway gateway;
  private final StateQuota.Quotas quotas;
  private final Map<Long, OffsetsStateMachine> statesByGroupId = new HashMap<>();
  private final ReplicaQuotas replicaQuotas;
  private final ListedShards listedShards;
  private final TransactionHost transactions;
  private final TransactionClient transactionClient;
  private final TransactionGateway transactionGateway;
  private final ClusterClock clock;
  private final int maxTransactionTimeoutMillis;
  private final long incarnation;
  private Timer pollTimer;

  /**
   * Creates the service and registers its peer protocol.
   *
   * @param worker matches the regular expressions of subscriptions against the topics
   * @param partitionGroups reaches the groups of partitions, which other loops may own
   * @param regexAuthorizer limits regular expression subscriptions to the topics that the client
   *     may describe, or null to allow all; the worker calls it, and gateways authorize everything
   *     else
   */
  public GroupService(
      EventLoop loop,
      Executor worker,
      Transport transport,
      Groups groups,
      GroupClient partitionGroups,
      OffsetLookup offsetLookup,
      MetadataSource metadata,
      MetadataRefresher refresher,
      RoutingView routing,
      Tuning tuning,
      @Nullable Authorizer regexAuthorizer) {
    this.loop = loop;
    this.groups = groups;
    quotas = StateQuota.Quotas.readFrom(tuning);
    this.metadata = metadata;
    nodeId = transport.getLocalNode().nodeId();
    incarnation = transport.getLocalNode().incarnation();
    maxTransactionTimeoutMillis = tuning.get(Settings.TRANSACTIONS_MAX_TIMEOUT_MS);
    clock = new ClusterClock(loop, transport);
    library = new CoordinatorLibrary(loop, worker, clock, tuning, regexAuthorizer);
    regions =
        new ImpairedRegions(
            groups.getHealth(), transport, tuning.get(Settings.GROUPS_REGION_EVICTION_TIMEOUT_MS));
    replicaQuotas = new ReplicaQuotas(nodeId, metadata, quotas, statesByGroupId);
    router = new ShardRouter(loop, transport, groups, metadata, routing);
    String region = transport.getLocalNode().region();
    var client =
        new TransactionClient(
            new RegionalProposer(groups, router), metadata::getImage, clock::getTimeMillis, region);
    transactionClient = client;
    transactions =
        new TransactionHost(
            loop,
            clock,
            client,
            new MarkerSender(loop, partitionGroups, metadata, router, client, clock),
            new ProducerInitializer(
                loop, groups, metadata, client, replicaQuotas, maxTransactionTimeoutMillis),
            region);
    host =
        new CoordinatorHost(
            loop,
            groups,
            metadata,
            library,
            regions,
            replicaQuotas,
            refresher,
            transactions,
            offsetLookup);
    commits = new CommitQueue(loop, router, routing, incarnation);
    gateway = new GroupGateway(metadata, routing, router);
    transactionGateway = new TransactionGateway(loop, gateway, client);
    listedShards = new ListedShards(gateway, routing, router, transport.getLocalNode(), loop);
    router.serveRequests(host, listedShards::handleRankRequest);
    pollTimer = loop.scheduleAligned(POLL_INTERVAL_MILLIS, this::pollPeers);
    metadata.addListener(host::updateTopics);
    var reporter =
        new SilentBrokerReporter(loop, transport, groups.getHealth(), metadata, gateway, router);
    groups.getHealth().addListener(() -> loop.execute(reporter::reportSilentBrokers));
  }

  /** Registers FindCoordinator and every group, offset and transaction API. */
  public void registerHandlers(ApiRegistry registry) {
    registry.register(
        ApiKeys.FIND_COORDINATOR,
        ApiRegistry.Ordering.DEFERRED,
        new FindCoordinatorHandler(gateway, transactionGateway.coordinator(), this::isIsolated));
    MembershipHandlers membership =
        new MembershipHandlers(
            loop, () -> new HeartbeatLongPoll(loop, router, regions), gateway, library);
    registry.register(ApiKeys.JOIN_GROUP, membership::joinGroup);
    registry.register(ApiKeys.SYNC_GROUP, membership::syncGroup);
    registry.register(ApiKeys.HEARTBEAT, membership::handleClassicHeartbeat);
    registry.register(ApiKeys.LEAVE_GROUP, membership::leaveGroup);
    registry.register(ApiKeys.CONSUMER_GROUP_HEARTBEAT, membership::handleConsumerHeartbeat);
    registry.register(
        ApiKeys.OFFSET_COMMIT,
        ApiRegistry.Ordering.PIPELINED,
        new OffsetCommitHandler(loop, gateway, commits));
    registry.register(ApiKeys.OFFSET_FETCH, new OffsetFetchHandler(loop, gateway));
    AdminHandlers admin = new AdminHandlers(gateway, listedShards);
    registry.register(ApiKeys.DESCRIBE_GROUPS, admin::describeClassicGroups);
    registry.register(ApiKeys.CONSUMER_GROUP_DESCRIBE, admin::describeConsumerGroups);
    registry.register(ApiKeys.LIST_GROUPS, admin::listGroups);
    registry.register(ApiKeys.DELETE_GROUPS, admin::deleteGroups);
    registry.register(ApiKeys.OFFSET_DELETE, admin::deleteOffsets);
    registerTransactionHandlers(registry);
  }

  /** They are advertised at every feature level, because clients cache the versions. */
  private void registerTransactionHandlers(ApiRegistry registry) {
    var handlers = new TransactionHandlers(transactionGateway, maxTransactionTimeoutMillis);
    registry.setTransactionalInitHandler(handlers::initProducer);
    // Later versions are for brokers.
    registry.register(
        ApiKeys.ADD_PARTITIONS_TO_TXN,
        0,
        3,
        ApiRegistry.Ordering.EXCLUSIVE,
        handlers::addPartitions);
    registry.register(ApiKeys.ADD_OFFSETS_TO_TXN, handlers::addOffsets);
    registry.register(ApiKeys.END_TXN, handlers::endTransaction);
    registry.register(
        ApiKeys.TXN_OFFSET_COMMIT,
        new TxnOffsetCommitHandler(transactionGateway, router, clock, incarnation));
    var admin = new TransactionAdminHandlers(transactionGateway, listedShards);
    registry.register(ApiKeys.DESCRIBE_TRANSACTIONS, admin::describeTransactions);
    registry.register(ApiKeys.LIST_TRANSACTIONS, admin::listTransactions);
  }

  @Override
  public void openReplica(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      TopicConfig config) {
    OffsetsStateMachine state = new OffsetsStateMachine(groupId, host, quotas, loop::nanoTime);
    statesByGroupId.put(groupId, state);
    groups.openGroup(groupId, self, initialVoters, preferredLeaderNodeId, state);
  }

  @Override
  public void deleteReplica(long groupId) {
    groups.deleteGroup(groupId);
    host.onLeadershipLost(groupId);
    OffsetsStateMachine state = statesByGroupId.remove(groupId);
    if (state != null) {
      state.clear();
    }
  }

  /** Describes the groups of one shard for the admin API. */
  public void inspectGroups(Inspection.GroupQuery query, Consumer<Inspection.Response> responder) {
    host.inspectGroups(query, responder);
  }

  /** Returns the heap that offsets, members and transactional ids take on this broker. */
  public long estimateHeapBytes() {
    return quotas.estimateHeapBytes();
  }

  public Stats getStats() {
    return new Stats(
        host.getCoordinatedShardCount(),
        host.getLoadCount(),
        host.getEvictedMemberCount(),
        router.getResentRequestCount(),
        router.getAbandonedRequestCount());
  }

  /**
   * Returns, by topic, the age in milliseconds of the oldest unfinished transaction that this
   * broker coordinates.
   */
  public Map<String, Long> measureTransactionAges() {
    return transactions.measureAgesMillis(metadata.getImage());
  }

  public TransactionClient getTransactionClient() {
    return transactionClient;
  }

  /** Stops the coordinators; their open requests move to the next leaders. */
  @Override
  public void close() {
    pollTimer.cancel();
    host.close();
  }

  /** Its health shows an isolation seconds before the lease expires. */
  private boolean isIsolated() {
    return groups.getHealth().getStatus(nodeId).reason() == NodeStatus.Reason.ISOLATED
        || !metadata.holdsLease();
  }

  private void pollPeers() {
    pollTimer = loop.scheduleAligned(POLL_INTERVAL_MILLIS, this::pollPeers);
    replicaQuotas.requestReports(router::sendToNode);
    listedShards.sampleAvailability();
  }
}
