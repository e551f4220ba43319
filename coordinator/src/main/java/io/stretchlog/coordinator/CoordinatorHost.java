package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.OffsetsCommand;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the coordinators of the offsets shards that this node leads. Confined to the event loop. */
final class CoordinatorHost implements OffsetsStateMachine.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorHost.class);
  private static final long RELOAD_DELAY_MILLIS = 100;
  private static final long REFRESH_TIMEOUT_MILLIS = 30_000;
  private static final int SWEEP_INTERVAL_TICKS = 60_000 / ImpairedRegions.TICK_MILLIS;

  private final EventLoop loop;
  private final Groups groups;
  private final MetadataSource metadata;
  private final CoordinatorLibrary library;
  private final ImpairedRegions regions;
  private final ReplicaQuotas quotas;
  private final MetadataRefresher refresher;
  private final TransactionHost transactions;
  private final OffsetLookup offsetLookup;
  private final ResponseBudget responseBudget = new ResponseBudget();
  private final Map<Long, Leadership> leaderships = new HashMap<>();

  /** A shard that this node leads has no runtime only while it recovers from a failed write. */
  private final Map<Long, ShardRuntime> runtimes = new LinkedHashMap<>();

  private Timer tickTimer;
  private boolean isClosed;
  private long tickCount;
  private long loadCount;
  private long evictedMemberCount;

  CoordinatorHost(
      EventLoop loop,
      Groups groups,
      MetadataSource metadata,
      CoordinatorLibrary library,
      ImpairedRegions regions,
      ReplicaQuotas quotas,
      MetadataRefresher refresher,
      TransactionHost transactions,
      OffsetLookup offsetLookup) {
    this.offsetLookup = new PacedOffsetLookup(loop, offsetLookup);
    this.transactions = transactions;
    this.quotas = quotas;
    this.refresher = refresher;
    this.loop = loop;
    this.groups = groups;
    this.metadata = metadata;
    this.library = library;
    this.regions = regions;
    tickTimer = loop.scheduleAligned(ImpairedRegions.TICK_MILLIS, this::tick);
  }

  @Override
  public void onLeadershipGained(Leadership leadership) {
    if (!isClosed) {
      leaderships.put(leadership.raftGroupId(), leadership);
      transactions.onLeadershipGained(leadership);
      load(leadership);
    }
  }

  @Override
  public void onDecision(TransactionTable table, String id, Decision decision, String region) {
    transactions.onDecision(table, id, decision, region);
  }

  @Override
  public void onLeadershipLost(long raftGroupId) {
    transactions.onLeadershipLost(raftGroupId);
    leaderships.remove(raftGroupId);
    unload(raftGroupId);
  }

  /** Executes a request. {@code responder} may run inside the library and must not call back. */
  void execute(ShardRequest request, String gatewayRegion, Consumer<ShardResponse> responder) {

    if (request.hasQuotaRequesterNodeId()) {
      responder.accept(
          ShardResponse.newBuilder()
              .setStatus(ShardStatus.SHARD_STATUS_OK)
              .setQuotaReport(quotas.createReport(request.getQuotaRequesterNodeId()))
              .build());
      return;
    }
    ShardRuntime runtime = runtimes.get(request.getRaftGroupId());
    if (runtime == null || runtime.isOverloaded() || mayResolveDeletedTopic(request)) {
      ShardResponse.Builder response =
          ShardResponse.newBuilder().setStatus(ShardStatus.SHARD_STATUS_NOT_LEADER);
      int leaderNodeId = groups.getLeaderNodeId(request.getRaftGroupId());
      if (leaderNodeId != Groups.NO_NODE) {
        response.setLeaderNodeId(leaderNodeId);
      }
      responder.accept(response.build());
      return;
    }
    ShardCall call = runtime.openCall(request, gatewayRegion, responder);
    call.runIfOpen(() -> {
      if (request.hasSilentNodeId()) {
        handleSilentBroker(runtime, call);
      } else {
        dispatch(runtime, call);
      }
    });
  }

  void updateTopics(MetadataImage previous, MetadataImage image, MetadataDelta delta) {
    TopicCatalog.Delta topicDelta = new TopicCatalog(previous).convertDelta(delta);
    forEachRuntime(runtime -> runtime.updateTopics(topicDelta, new TopicCatalog(image)));
  }

  /** Passes an empty response unless this node is confirmed to coordinate the shard. */
  void inspectGroups(Inspection.GroupQuery query, Consumer<Inspection.Response> responder) {
    long raftGroupId = query.getShardGroupId();
    if (runtimes.containsKey(raftGroupId)) {
      groups.confirmRead(
          raftGroupId,
          isConfirmed ->
              loop.execute(() ->
                  responder.accept(
                      isConfirmed
                          ? describeGroups(query)
                          : Inspection.Response.getDefaultInstance())));
    } else {
      responder.accept(Inspection.Response.getDefaultInstance());
    }
  }

  private Inspection.Response describeGroups(Inspection.GroupQuery query) {
    ShardRuntime runtime = runtimes.get(query.getShardGroupId());
    Leadership leadership = leaderships.get(query.getShardGroupId());
    try {
      if (runtime != null && leadership != null) {
        return new GroupInspector(runtime.getShard(), leadership.state(), metadata.getImage())
            .describeGroups(query);
      }
    } catch (RuntimeException e) {
      // Clients supply part of this state, so a query must not stop the broker.
      LOG.error("Cannot describe the groups of offsets group {}", query.getShardGroupId(), e);
    }
    return Inspection.Response.getDefaultInstance();
  }

  int getCoordinatedShardCount() {
    return runtimes.size();
  }

  long getLoadCount() {
    return loadCount;
  }

  long getEvictedMemberCount() {
    return evictedMemberCount;
  }

  void close() {
    isClosed = true;
    tickTimer.cancel();
    transactions.close();
    List.copyOf(leaderships.keySet()).forEach(this::onLeadershipLost);
  }

  /** Without its lease, this broker may have missed the deletion of a topic that exists again. */
  private boolean mayResolveDeletedTopic(ShardRequest request) {
    return !metadata.holdsLease()
        && switch (ApiKeys.forId(request.getApiKey())) {
          case OFFSET_COMMIT, OFFSET_FETCH, TXN_OFFSET_COMMIT -> true;
          default -> false;
        };
  }

  private void handleSilentBroker(ShardRuntime runtime, ShardCall call) {
    ShardRequest request = call.getRequest();
    var finder =
        new StalledMemberFinder(runtime.getShard(), metadata.getImage(), request.getSilentNodeId());
    BooleanSupplier isReachable =
        () -> groups.getHealth().getStatus(finder.silentNodeId()).isReachable();
    // A broker can be silent for its own region only.
    boolean wasReachable = isReachable.getAsBoolean();
    runtime
        .getMemberRegions()
        .evictStalledMembers(
            call.getGatewayRegion(),
            finder,
            finder.isOnSilentBroker(request.getRaftGroupId()),
            () -> !wasReachable && isReachable.getAsBoolean());
    runtime.extendSessions(call.getGatewayRegion());
    call.respondWithStatus(ShardStatus.SHARD_STATUS_OK);
  }

  private void dispatch(ShardRuntime runtime, ShardCall call) {
    ApiKeys api = ApiKeys.forId(call.getRequest().getApiKey());
    switch (api) {
      case JOIN_GROUP -> MembershipOperations.joinGroup(runtime, call);
      case SYNC_GROUP -> MembershipOperations.syncGroup(runtime, call);
      case HEARTBEAT -> MembershipOperations.handleClassicHeartbeat(runtime, call);
      case CONSUMER_GROUP_HEARTBEAT -> MembershipOperations.handleConsumerHeartbeat(runtime, call);
      case LEAVE_GROUP -> MembershipOperations.leaveGroup(runtime, call);
      case OFFSET_COMMIT ->
          OffsetOperations.commitOffsets(runtime, call, new TopicCatalog(metadata.getImage()));
      case OFFSET_FETCH ->
          OffsetOperations.fetchOffsets(runtime, call, new TopicCatalog(metadata.getImage()));
      case OFFSET_DELETE -> AdminOperations.deleteOffsets(runtime, call);
      case DESCRIBE_GROUPS -> AdminOperations.describeClassicGroups(runtime, call);
      case CONSUMER_GROUP_DESCRIBE -> AdminOperations.describeConsumerGroups(runtime, call);
      case LIST_GROUPS -> AdminOperations.listGroups(runtime, call);
      case DELETE_GROUPS -> AdminOperations.deleteGroups(runtime, call);
      case INIT_PRODUCER_ID -> transactions.initProducer(call);
      case TXN_OFFSET_COMMIT ->
          TransactionalOffsets.commitOffsets(runtime, call, new TopicCatalog(metadata.getImage()));
      case WRITE_TXN_MARKERS -> TransactionalOffsets.applyMarker(runtime, call);
      case DESCRIBE_TRANSACTIONS ->
          TransactionQueries.describeTransactions(runtime, call, metadata.getImage());
      case LIST_TRANSACTIONS -> TransactionQueries.listTransactions(runtime, call);
      default -> throw new UnsupportedVersionException("the coordinator does not serve " + api);
    }
  }

  private void load(Leadership leadership) {
    ShardRuntime runtime =
        new ShardRuntime(
            loop,
            groups,
            library,
            regions,
            quotas,
            responseBudget,
            transactions.getClient(),
            offsetLookup,
            leadership,
            reason -> discardRuntime(leadership, reason));
    runtimes.put(leadership.raftGroupId(), runtime);
    loadCount++;
    try {
      runtime.load(new TopicCatalog(metadata.getImage()));
      deleteOffsetsOfDeletedTopics(runtime);
    } catch (RuntimeException e) {
      // The state is equal on all replicas, so stopping the broker would stop all three in turn.
      LOG.error(
          "Cannot load offsets group {} in term {}; its consumer groups are unavailable",
          leadership.raftGroupId(),
          leadership.term(),
          e);
      unload(leadership.raftGroupId());
    }
  }

  /**
   * Makes up for deletions that no coordinator of the shard has seen. A topic that had offsets
   * before the refresh existed before it, so it was deleted if the refreshed image lacks it.
   */
  private void deleteOffsetsOfDeletedTopics(ShardRuntime runtime) {
    List<DeletedTopic> topics = runtime.listUnknownTopics(new TopicCatalog(metadata.getImage()));
    if (topics.isEmpty()) {
      return;
    }
    refresher.refreshMetadata(
        REFRESH_TIMEOUT_MILLIS,
        result -> {
          if (result.isSuccess() && runtimes.containsValue(runtime)) {
            TopicCatalog catalog = new TopicCatalog(metadata.getImage());
            runtime.deleteOffsets(
                topics.stream().filter(topic -> catalog.findTopic(topic.id()) == null).toList());
          }
        });
  }

  private boolean unload(long raftGroupId) {
    ShardRuntime runtime = runtimes.remove(raftGroupId);
    if (runtime != null) {
      runtime.close();
    }
    return runtime != null;
  }

  private void discardRuntime(Leadership leadership, String reason) {
    if (isCurrent(leadership) && unload(leadership.raftGroupId())) {
      LOG.info(
          "Unloading offsets group {} in term {}: {}",
          leadership.raftGroupId(),
          leadership.term(),
          reason);
      scheduleReload(leadership);
    }
  }

  private void scheduleReload(Leadership leadership) {
    loop.scheduleMillis(RELOAD_DELAY_MILLIS, () -> reloadAfterBarrier(leadership));
  }

  /** Once the barrier has been applied, no write of the discarded runtime can take effect. */
  private void reloadAfterBarrier(Leadership leadership) {
    if (!isCurrent(leadership)) {
      return;
    }
    OffsetsCommand barrier = OffsetsCommand.newBuilder().setBaseVersion(Long.MAX_VALUE).build();
    groups.proposeAsLeader(
        leadership.raftGroupId(),
        leadership.term(),
        barrier.toByteArray(),
        new ProposalCallback() {
          @Override
          public void onApplied(long version) {
            if (isCurrent(leadership)) {
              load(leadership);
            }
          }

          @Override
          public void onFailed(ProposalFailure failure) {
            scheduleReload(leadership);
          }
        });
  }

  private boolean isCurrent(Leadership leadership) {
    return leadership.equals(leaderships.get(leadership.raftGroupId()));
  }

  private void tick() {
    tickTimer = loop.scheduleAligned(ImpairedRegions.TICK_MILLIS, this::tick);
    regions.sampleStatuses();
    boolean isSweepDue = ++tickCount % SWEEP_INTERVAL_TICKS == 0;
    forEachRuntime(runtime -> {
      runtime.getStartOffsets().checkChangedGroups();
      runtime.getMemberRegions().evictMembers();
      evictedMemberCount += runtime.getMemberRegions().takeEvictedCount();
      if (isSweepDue) {
        runtime.sweep();
        TransactionalOffsets.sweepTransactions(runtime, transactions.getClient());
        deleteOffsetsOfDeletedTopics(runtime);
      }
    });
  }

  /** An exception from the library discards only the shard in which it occurred. */
  private void forEachRuntime(Consumer<ShardRuntime> action) {
    for (var entry : List.copyOf(runtimes.entrySet())) {
      try {
        action.accept(entry.getValue());
      } catch (RuntimeException e) {
        LOG.error("Maintenance of offsets group {} failed", entry.getKey(), e);
        discardRuntime(Objects.requireNonNull(leaderships.get(entry.getKey())), e.toString());
      }
    }
  }
}
