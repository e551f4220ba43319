package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Partition;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.OnDemandSessions;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.RpcCallback;
import io.stretchlog.transport.RpcFailure;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Delivers requests to the leader of an offsets shard, on this node or another, and holds them for
 * a bounded time while the shard has none. Confined to the event loop.
 */
final class ShardRouter {
  static final long HOLD_MILLIS = 2_000;

  /**
   * OffsetCommit has no timeout field, so this is the clients' default less a margin. After an
   * error, some clients resend the commit behind newer ones, which lowers the offset.
   */
  private static final long COMMIT_HOLD_MILLIS = 29_000;

  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long LEADER_CHECK_INTERVAL_MILLIS = 100;
  private static final long CALL_TIMEOUT_MILLIS = 5_000;

  /** Longer than {@link ShardRuntime} keeps a call open. */
  private static final long REBALANCE_CALL_TIMEOUT_MILLIS = 600_000;

  /** Exceeds the default heartbeat intervals of both group protocols. */
  private static final long SESSION_PERIOD_MILLIS = 6_000;

  private final EventLoop loop;
  private final Transport transport;
  private final Groups groups;
  private final MetadataSource metadata;
  private final RoutingView routing;
  private final Rpc<ShardRequest, ShardResponse> rpc;
  private final NodeInfo localNode;

  /** The last known leaders, for shards whose leader the local replica cannot name. */
  private final Map<Long, Integer> leaderHints = new HashMap<>();

  private final Set<RemoteCall> remoteCalls = new LinkedHashSet<>();
  private final OnDemandSessions sessions;
  private @Nullable CoordinatorHost host;
  private boolean isLeaderCheckScheduled;

  private long resentRequestCount;
  private long abandonedRequestCount;

  ShardRouter(
      EventLoop loop,
      Transport transport,
      Groups groups,
      MetadataSource metadata,
      RoutingView routing) {
    this.loop = loop;
    this.transport = transport;
    this.groups = groups;
    this.metadata = metadata;
    this.routing = routing;
    localNode = transport.getLocalNode();
    sessions =
        new OnDemandSessions(
            loop,
            transport,
            Service.GROUP_FORWARDING,
            SESSION_PERIOD_MILLIS,
            REBALANCE_CALL_TIMEOUT_MILLIS);
    rpc =
        new Rpc<>(
            loop,
            transport,
            Service.GROUP_FORWARDING,
            ShardRequest.parser(),
            ShardResponse.parser());
  }

  /** Starts to execute the requests of this and other brokers. Precedes every other call. */
  void serveRequests(
      CoordinatorHost host, Function<ShardRequest, ShardResponse> listingRankReporter) {
    this.host = host;
    rpc.setHandler((peer, request, responder) -> {
      if (request.getRequestsListingRank()) {
        responder.accept(listingRankReporter.apply(request));
      } else if (request.hasProposedCommand()) {
        RegionalProposer.proposeForPeer(groups, request, responder);
      } else {
        host.execute(request, peer.region(), responder);
      }
    });
  }

  /**
   * Sends {@code request} and passes the final response to {@code callback}, in a later task.
   *
   * @param isAwaited whether a client still waits; otherwise the request is not sent again
   */
  void send(ShardRequest request, BooleanSupplier isAwaited, Consumer<ShardResponse> callback) {
    new Delivery(request, isAwaited, callback).sendAttempt();
  }

  /** Sends {@code request} once to {@code nodeId}, and passes on only a response. */
  void sendToNode(int nodeId, ShardRequest request, Consumer<ShardResponse> callback) {
    sendToNode(nodeId, request, callback, _ -> {});
  }

  void sendToNode(
      int nodeId,
      ShardRequest request,
      Consumer<ShardResponse> callback,
      Consumer<RpcFailure> failureCallback) {
    rpc.call(
        nodeId,
        Channel.LIVE,
        request,
        CALL_TIMEOUT_MILLIS,
        new RpcCallback<>() {
          @Override
          public void onResponse(ShardResponse response) {
            callback.accept(response);
          }

          @Override
          public void onFailure(RpcFailure failure) {
            failureCallback.accept(failure);
          }
        });
  }

  /** Sends {@code request} once to {@code nodeId}. The result fails if it does not respond. */
  CompletableFuture<ShardResponse> callNode(int nodeId, ShardRequest request) {
    CompletableFuture<ShardResponse> response = new CompletableFuture<>();
    sendToNode(
        nodeId,
        request,
        response::complete,
        failure ->
            response.completeExceptionally(
                new IOException("the call to node " + nodeId + " failed: " + failure)));
    return response;
  }

  /** Returns another healthy broker of this region with a replica, or {@link Groups#NO_NODE}. */
  int findRegionalReplica(long raftGroupId) {
    Partition shard = metadata.getImage().findPartition(raftGroupId);
    if (shard == null || shard.hasMemberOn(localNode.nodeId())) {
      return Groups.NO_NODE;
    }
    for (ReplicaId replica : shard.replicas()) {
      if (replica.region().equals(localNode.region())) {
        sessions.keepSession(replica.nodeId());
        if (isReachable(replica.nodeId()) && !isImpaired(replica.nodeId())) {
          return replica.nodeId();
        }
      }
    }
    return Groups.NO_NODE;
  }

  long getResentRequestCount() {
    return resentRequestCount;
  }

  long getAbandonedRequestCount() {
    return abandonedRequestCount;
  }

  /**
   * Returns whether a request that may have been executed can be sent again. A consumer protocol
   * heartbeat is a delta, so after a lost response the client must see an error and send its full
   * state. A repeated deletion could remove what was written in between.
   */
  private static boolean isRepeatable(ApiKeys api) {
    return api != ApiKeys.CONSUMER_GROUP_HEARTBEAT
        && api != ApiKeys.DELETE_GROUPS
        && api != ApiKeys.OFFSET_DELETE;
  }

  /** Returns the node to try, or {@link Groups#NO_NODE} if no candidate is reachable. */
  private int chooseNode(long raftGroupId, int attemptCount) {
    Partition shard = metadata.getImage().findPartition(raftGroupId);
    if (shard == null) {
      return Groups.NO_NODE;
    }
    int leaderNodeId = findKnownLeader(raftGroupId);
    if (leaderNodeId != Groups.NO_NODE) {
      return leaderNodeId;
    }
    List<Integer> replicaNodeIds = shard.getReplicaNodeIds();
    replicaNodeIds.forEach(sessions::keepSession);
    int hintedNodeId = leaderHints.getOrDefault(raftGroupId, shard.preferredLeaderNodeId());
    // A later attempt follows a fresh hint even to an impaired node.
    if (isReachable(hintedNodeId) && (attemptCount > 0 || !isImpaired(hintedNodeId))) {
      return hintedNodeId;
    }
    List<Integer> candidates = replicaNodeIds.stream().filter(this::isReachable).toList();
    if (!candidates.stream().allMatch(this::isImpaired)) {
      candidates = candidates.stream().filter(nodeId -> !isImpaired(nodeId)).toList();
    }
    return candidates.isEmpty() ? Groups.NO_NODE : candidates.get(attemptCount % candidates.size());
  }

  /** Returns the reachable leader that the local replica follows, or {@link Groups#NO_NODE}. */
  private int findKnownLeader(long raftGroupId) {
    Partition shard = metadata.getImage().findPartition(raftGroupId);
    int leaderNodeId =
        shard != null && shard.hasMemberOn(localNode.nodeId())
            ? groups.getLeaderNodeId(raftGroupId)
            : Groups.NO_NODE;
    return isReachable(leaderNodeId) ? leaderNodeId : Groups.NO_NODE;
  }

  private boolean isImpaired(int nodeId) {
    return groups.getHealth().getStatus(nodeId).isImpaired();
  }

  private void scheduleLeaderCheck() {
    if (!isLeaderCheckScheduled && !remoteCalls.isEmpty()) {
      isLeaderCheckScheduled = true;
      loop.scheduleMillis(
          LEADER_CHECK_INTERVAL_MILLIS,
          () -> {
            isLeaderCheckScheduled = false;
            List.copyOf(remoteCalls).forEach(RemoteCall::checkLeader);
            scheduleLeaderCheck();
          });
    }
  }

  private boolean isReachable(int nodeId) {
    return nodeId != Groups.NO_NODE && (nodeId == localNode.nodeId() || transport.isUp(nodeId));
  }

  /**
   * An attempt at another node. It fails when that node is deposed, which a slow one notices late.
   */
  private final class RemoteCall implements RpcCallback<ShardResponse> {
    private final Delivery delivery;
    private boolean wasTargetDeposed;

    RemoteCall(Delivery delivery) {
      this.delivery = delivery;
    }

    /** The interval between two checks lets a healthy former leader answer first. */
    void checkLeader() {
      int leaderNodeId = findKnownLeader(delivery.request.getRaftGroupId());
      boolean isTargetDeposed =
          leaderNodeId != Groups.NO_NODE && leaderNodeId != delivery.targetNodeId;
      if (isTargetDeposed && wasTargetDeposed) {
        onFailure(RpcFailure.TIMEOUT);
      }
      wasTargetDeposed = isTargetDeposed;
    }

    @Override
    public void onResponse(ShardResponse response) {
      if (remoteCalls.remove(this)) {
        delivery.onResponse(response);
      }
    }

    @Override
    public void onFailure(RpcFailure failure) {
      if (remoteCalls.remove(this)) {
        delivery.onFailure(failure);
      }
    }
  }

  /** One request through all its attempts, of which at most one is in flight. */
  private final class Delivery {
    private final ApiKeys api;
    private final BooleanSupplier isAwaited;
    private final Consumer<ShardResponse> callback;
    private final long startNanos = loop.nanoTime();
    private ShardRequest request;
    private int attemptCount;
    private int targetNodeId;
    private long holdDeadlineNanos;
    private boolean mayHaveExecuted;

    Delivery(ShardRequest request, BooleanSupplier isAwaited, Consumer<ShardResponse> callback) {
      this.request = request;
      this.api = ApiKeys.forId(request.getApiKey());
      this.isAwaited = isAwaited;
      this.callback = callback;
    }

    void sendAttempt() {
      targetNodeId = chooseNode(request.getRaftGroupId(), attemptCount++);
      if (targetNodeId == Groups.NO_NODE) {
        loop.execute(this::scheduleRetry);
      } else if (targetNodeId == localNode.nodeId()) {
        // The response gets its own task, so that its receiver never re-enters the library.
        Objects.requireNonNull(host)
            .execute(
                request, localNode.region(), response -> loop.execute(() -> onResponse(response)));
      } else {
        boolean awaitsRebalance = api == ApiKeys.JOIN_GROUP || api == ApiKeys.SYNC_GROUP;
        RemoteCall call = new RemoteCall(this);
        remoteCalls.add(call);
        scheduleLeaderCheck();
        rpc.call(
            targetNodeId,
            Channel.LIVE,
            request,
            awaitsRebalance ? REBALANCE_CALL_TIMEOUT_MILLIS : CALL_TIMEOUT_MILLIS,
            call);
      }
    }

    void onResponse(ShardResponse response) {
      switch (response.getStatus()) {
        case SHARD_STATUS_NOT_LEADER -> {
          leaderHints.put(
              request.getRaftGroupId(),
              response.hasLeaderNodeId() ? response.getLeaderNodeId() : Groups.NO_NODE);
          scheduleRetry();
        }
        case SHARD_STATUS_OUTCOME_UNKNOWN -> onFailure(RpcFailure.SESSION_ENDED);
        case SHARD_STATUS_REWIND_UNCONFIRMED -> {
          // The higher offset may be newer than this request's own first execution.
          if (mayHaveExecuted) {
            abandon();
          } else {
            callback.accept(response);
          }
        }
        case SHARD_STATUS_OPEN_TIME_REQUIRED -> resendWithOpenTime(response.getTimeMillis());
        default -> {
          leaderHints.put(request.getRaftGroupId(), targetNodeId);
          callback.accept(response);
        }
      }
    }

    /** The response's delay only lowers the bound, whereas a request's would raise it. */
    private void resendWithOpenTime(long coordinatorMillis) {
      leaderHints.put(request.getRaftGroupId(), targetNodeId);
      if (!isAwaited.getAsBoolean()) {
        abandon();
        return;
      }
      long ageNanos = loop.nanoTime() - request.getConnectionId();
      request =
          request.toBuilder()
              .setConnectionAgeNanos(ageNanos)
              .setMinOpenMillis(coordinatorMillis - TimeUnit.NANOSECONDS.toMillis(ageNanos))
              .build();
      attemptCount = 0;
      sendAttempt();
    }

    void onFailure(RpcFailure failure) {
      leaderHints.put(request.getRaftGroupId(), Groups.NO_NODE);
      mayHaveExecuted |= failure != RpcFailure.NO_SESSION;
      scheduleRetry();
    }

    private void scheduleRetry() {
      if (attemptCount == 1) {
        holdDeadlineNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HOLD_MILLIS);
      }
      if (mayHaveExecuted && !isRepeatable(api)) {
        abandon();
      } else {
        loop.scheduleMillis(RETRY_DELAY_MILLIS, this::retry);
      }
    }

    private boolean mayHold() {
      long nowNanos = loop.nanoTime();
      return nowNanos - holdDeadlineNanos < 0
          || (api == ApiKeys.OFFSET_COMMIT
              && nowNanos - startNanos < TimeUnit.MILLISECONDS.toNanos(COMMIT_HOLD_MILLIS)
              && !routing.shouldRedirect(request.getClientRegion()));
    }

    private void retry() {
      if (!mayHold() || !isAwaited.getAsBoolean()) {
        abandon();
      } else {
        resentRequestCount++;
        if (request.hasConnectionId()) {
          // With its original age, the connection would seem newer than commits during the hold.
          long ageNanos = loop.nanoTime() - request.getConnectionId();
          request = request.toBuilder().setConnectionAgeNanos(ageNanos).build();
        }
        sendAttempt();
      }
    }

    private void abandon() {
      abandonedRequestCount++;
      callback.accept(
          ShardResponse.newBuilder().setStatus(ShardStatus.SHARD_STATUS_OUTCOME_UNKNOWN).build());
    }
  }
}
