package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Topic;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the gateway's request handlers share: shard lookup, checks and forwarding. */
final class GroupGateway {
  private static final Logger LOG = LoggerFactory.getLogger(GroupGateway.class);

  private final MetadataSource metadata;
  private final RoutingView routing;
  private final ShardRouter router;

  GroupGateway(MetadataSource metadata, RoutingView routing, ShardRouter router) {
    this.metadata = metadata;
    this.routing = routing;
    this.router = router;
  }

  TopicCatalog getCatalog() {
    return new TopicCatalog(metadata.getImage());
  }

  /** Returns the Raft group of each shard; empty until the offsets topic has been created. */
  List<Long> listShards() {
    Topic topic = metadata.getImage().findTopic(Topic.CONSUMER_OFFSETS);
    return topic == null ? List.of() : topic.groupIds();
  }

  /** Returns the Raft group that holds a consumer group, by Kafka's partitioning function. */
  long getShard(String groupId) {
    List<Long> shards = listShards();
    if (shards.isEmpty()) {
      throw new CoordinatorNotAvailableException(
          "topic " + Topic.CONSUMER_OFFSETS + " does not exist until every region has a broker");
    }
    return Topic.selectOffsetsShard(shards, groupId);
  }

  /** Returns the broker that a region's clients use for a shard, or null if it has none. */
  @Nullable Node findGateway(String region, long raftGroupId) {
    return routing.findGateway(
        region, raftGroupId, metadata.getImage().getPartition(raftGroupId).getReplicaNodeIds());
  }

  /**
   * librdkafka and sarama take a coordinator's port for its broker's. The Java client does not, so
   * it keeps the port at which a load balancer disconnects it early.
   */
  int getCoordinatorPort(KafkaRequest client, Node coordinator) {
    return ClientSoftware.isJavaClient(client.getConnection())
        ? coordinator.port()
        : routing.getAdvertisedPort(coordinator);
  }

  /** Returns why this broker does not forward the client's request for a group, or NONE. */
  Errors checkAccess(KafkaRequest client, AclOperation operation, String groupId) {
    if (!client.isAuthorized(operation, ResourceType.GROUP, groupId)) {
      return Errors.GROUP_AUTHORIZATION_FAILED;
    }
    if (listShards().isEmpty() || shouldRedirect(client)) {
      return Errors.NOT_COORDINATOR;
    }
    return Errors.NONE;
  }

  boolean shouldRedirect(KafkaRequest client) {
    return routing.shouldRedirect(client.getClientRegion());
  }

  /** Throws the error of {@link #checkAccess}, which then becomes the response. */
  void requireAccess(KafkaRequest client, AclOperation operation, String groupId) {
    checkAccess(client, operation, groupId).maybeThrow();
  }

  /** Wraps {@code body}, which is all or part of the client's request, for a shard. */
  static ShardRequest.Builder createRequest(
      KafkaRequest client, long raftGroupId, ApiMessage body, int bodyVersion) {
    return ShardRequest.newBuilder()
        .setRaftGroupId(raftGroupId)
        .setApiKey(body.apiKey())
        .setClientVersion(client.getVersion())
        .setBodyVersion(bodyVersion)
        .setBody(MessageCodec.encode(body, bodyVersion))
        .setClientId(Objects.requireNonNullElse(client.getHeader().clientId(), ""))
        .setClientRegion(client.getClientRegion())
        .setClientAddress(ByteString.copyFrom(client.getClientAddress().getAddress()))
        .setPrincipalType(client.getPrincipal().getPrincipalType())
        .setPrincipalName(client.getPrincipal().getName())
        .setBackgroundJoin(RejoinFence.classifyJoin(client))
        .setMaySkipRecordsInRebalance(maySkipRecordsInRebalance(client));
  }

  private static boolean maySkipRecordsInRebalance(KafkaRequest client) {
    ClientSoftware software = ClientSoftware.of(client.getConnection());
    ApiKeys api = client.getHeader().apiKey();
    return (api == ApiKeys.JOIN_GROUP || api == ApiKeys.HEARTBEAT)
        && software.mayBeLibrdkafka()
        && software.isOlderThan(2, 1);
  }

  /** Forwards {@code body} in the client's version: see the other overload. */
  <R extends ApiMessage> CompletableFuture<R> forward(
      KafkaRequest client,
      long raftGroupId,
      ApiMessage body,
      R emptyResponse,
      Function<ApiError, R> errorMapper) {
    return forward(
        client,
        createRequest(client, raftGroupId, body, client.getVersion()).build(),
        emptyResponse,
        errorMapper);
  }

  /**
   * Forwards a request. The future completes on the event loop, with {@code emptyResponse} filled
   * from the coordinator's answer or with the result of {@code errorMapper}.
   */
  <R extends ApiMessage> CompletableFuture<R> forward(
      KafkaRequest client,
      ShardRequest request,
      R emptyResponse,
      Function<ApiError, R> errorMapper) {
    CompletableFuture<ShardResponse> future = new CompletableFuture<>();
    router.send(request, client::isConnected, future::complete);
    return future.thenApply(response ->
        response.getStatus() == ShardStatus.SHARD_STATUS_OK
            ? MessageCodec.decode(emptyResponse, response.getBody(), request.getBodyVersion())
            : errorMapper.apply(getError(response)));
  }

  /** Answers the client with the result of {@code future}, also if it ends in an exception. */
  static void respondWhenDone(KafkaRequest client, CompletableFuture<? extends ApiMessage> future) {
    future.whenComplete((response, failure) -> respond(client, response, failure));
  }

  static void respond(KafkaRequest client, ApiMessage response, @Nullable Throwable failure) {
    if (failure == null) {
      client.respond(response);
    } else {
      LOG.error("{} failed", client.getHeader().apiKey(), failure);
      client.respondWithError(Errors.UNKNOWN_SERVER_ERROR);
    }
  }

  /** Returns a future of the concatenated results of {@code parts}. */
  static <T> CompletableFuture<List<T>> concatenate(List<CompletableFuture<List<T>>> parts) {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(unused -> parts.stream().flatMap(part -> part.join().stream()).toList());
  }

  /**
   * Returns the client's error for a response that is not OK. All clients retry after
   * NOT_COORDINATOR, except librdkafka for OffsetFetch.
   */
  static ApiError getError(ShardResponse response) {
    if (response.getStatus() != ShardStatus.SHARD_STATUS_ERROR) {
      return new ApiError(Errors.NOT_COORDINATOR);
    }
    return new ApiError(
        Errors.forCode((short) response.getErrorCode()),
        response.hasErrorMessage() ? response.getErrorMessage() : null);
  }
}
