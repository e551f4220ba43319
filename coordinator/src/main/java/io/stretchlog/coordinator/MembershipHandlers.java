package io.stretchlog.coordinator;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Validates and authorizes the membership requests of both group protocols, and forwards them. */
final class MembershipHandlers {
  private final EventLoop loop;
  private final Supplier<HeartbeatLongPoll> longPollFactory;
  private final GroupGateway gateway;
  private final CoordinatorLibrary library;

  MembershipHandlers(
      EventLoop loop,
      Supplier<HeartbeatLongPoll> longPollFactory,
      GroupGateway gateway,
      CoordinatorLibrary library) {
    this.loop = loop;
    this.longPollFactory = longPollFactory;
    this.gateway = gateway;
    this.library = library;
  }

  void joinGroup(KafkaRequest client) {
    JoinGroupRequestData request = ((JoinGroupRequest) client.getBody()).data();
    requireClassicAccess(client, request.groupId());
    if (!library.isValidSessionTimeout(request.sessionTimeoutMs())) {
      throw Errors.INVALID_SESSION_TIMEOUT.exception();
    }
    forward(client, request.groupId());
    if (request.memberId().isEmpty()) {
      DiscardedMemberIds.removeMember(gateway, client, request.groupId());
    }
  }

  void syncGroup(KafkaRequest client) {
    SyncGroupRequest request = (SyncGroupRequest) client.getBody();
    requireClassicAccess(client, request.data().groupId());
    if (!request.areMandatoryProtocolTypeAndNamePresent()) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    forward(client, request.data().groupId());
  }

  void handleClassicHeartbeat(KafkaRequest client) {
    String groupId = ((HeartbeatRequest) client.getBody()).data().groupId();
    requireClassicAccess(client, groupId);
    long startNanos = loop.nanoTime();
    var _ =
        forwardRequest(client, groupId)
            .whenComplete((response, failure) -> {
              if (response instanceof HeartbeatResponseData heartbeat
                  && heartbeat.errorCode() == Errors.NONE.code()) {
                client
                    .getConnection()
                    .getAttachment(HeartbeatLongPoll.class, longPollFactory)
                    .respondToHeartbeat(client, gateway.getShard(groupId), startNanos);
              } else {
                GroupGateway.respond(client, response, failure);
              }
            });
  }

  void leaveGroup(KafkaRequest client) {
    String groupId = ((LeaveGroupRequest) client.getBody()).data().groupId();
    requireClassicAccess(client, groupId);
    forward(client, groupId);
  }

  void handleConsumerHeartbeat(KafkaRequest client) {
    ConsumerGroupHeartbeatRequestData request =
        ((ConsumerGroupHeartbeatRequest) client.getBody()).data();
    gateway.requireAccess(client, AclOperation.READ, request.groupId());
    List<String> topicNames = Objects.requireNonNullElse(request.subscribedTopicNames(), List.of());
    if (!topicNames.stream()
        .allMatch(name -> client.isAuthorized(AclOperation.DESCRIBE, ResourceType.TOPIC, name))) {
      throw Errors.TOPIC_AUTHORIZATION_FAILED.exception();
    }
    ApiError error = validateConsumerHeartbeat(request, client.getVersion());
    if (error.isFailure()) {
      client.respond(createErrorResponse(client, error));
    } else {
      forward(client, request.groupId());
    }
  }

  private void requireClassicAccess(KafkaRequest client, String groupId) {
    gateway.requireAccess(client, AclOperation.READ, groupId);
    if (groupId.isEmpty()) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
  }

  private ApiError validateConsumerHeartbeat(
      ConsumerGroupHeartbeatRequestData request, short version) {
    String problem = findInvalidField(request, version);
    if (problem != null) {
      return new ApiError(Errors.INVALID_REQUEST, problem);
    }
    // The coordinator checks it too, but may run an earlier release.
    problem =
        RegexLimits.findExceededLimit(
            Objects.requireNonNullElse(request.subscribedTopicRegex(), ""));
    if (problem != null) {
      return new ApiError(Errors.INVALID_REGULAR_EXPRESSION, problem);
    }
    String assignor = request.serverAssignor();
    if (assignor != null && !library.listAssignorNames().contains(assignor)) {
      return new ApiError(
          Errors.UNSUPPORTED_ASSIGNOR,
          "assignor " + assignor + " is not one of " + library.listAssignorNames());
    }
    return ApiError.NONE;
  }

  private static @Nullable String findInvalidField(
      ConsumerGroupHeartbeatRequestData request, short version) {
    int epoch = request.memberEpoch();
    boolean isStaticLeave = epoch == ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;
    if (epoch < ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH) {
      return "member epoch " + epoch + " is below -2";
    }
    boolean needsMemberId = version >= 1 || (epoch != 0 && !isStaticLeave);
    if (needsMemberId && request.memberId().isBlank()) {
      return "the member id is empty";
    }
    if (Stream.of(request.groupId(), request.instanceId(), request.rackId())
        .anyMatch(id -> id != null && id.isBlank())) {
      return "the group id, instance id or rack id is empty";
    }
    if (isStaticLeave && request.instanceId() == null) {
      return "member epoch -2 requires an instance id";
    }
    return epoch == 0 ? findInvalidJoinField(request) : null;
  }

  private static @Nullable String findInvalidJoinField(ConsumerGroupHeartbeatRequestData request) {
    if (request.rebalanceTimeoutMs() == -1) {
      return "member epoch 0 requires a rebalance timeout";
    }
    if (request.topicPartitions() == null || !request.topicPartitions().isEmpty()) {
      return "member epoch 0 requires an empty list of owned partitions";
    }
    if (request.subscribedTopicNames() == null && request.subscribedTopicRegex() == null) {
      return "member epoch 0 requires subscribed topic names or a regular expression";
    }
    return null;
  }

  private void forward(KafkaRequest client, String groupId) {
    GroupGateway.respondWhenDone(client, forwardRequest(client, groupId));
  }

  private CompletableFuture<ApiMessage> forwardRequest(KafkaRequest client, String groupId) {
    CommitResends.of(client).recordGroupRequest(isFirstJoin(client), loop.nanoTime());
    return gateway
        .forward(
            client,
            gateway.getShard(groupId),
            client.getBody().data(),
            client.getHeader().apiKey().messageType.newResponse(),
            error -> createErrorResponse(client, error))
        .thenApply(response -> {
          recordJoin(client, response);
          return response;
        });
  }

  /** Returns whether {@code client} asks for a new membership. */
  private static boolean isFirstJoin(KafkaRequest client) {
    return switch (client.getBody().data()) {
      case JoinGroupRequestData join -> join.memberId().isEmpty();
      case ConsumerGroupHeartbeatRequestData heartbeat ->
          heartbeat.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
      default -> false;
    };
  }

  private static void recordJoin(KafkaRequest client, ApiMessage response) {
    if (response instanceof JoinGroupResponseData join && join.errorCode() == Errors.NONE.code()) {
      CommitResends.of(client).recordJoin(join.generationId());
      DiscardedMemberIds.recordJoin(client, join.memberId());
    } else if (response instanceof ConsumerGroupHeartbeatResponseData heartbeat
        && heartbeat.errorCode() == Errors.NONE.code()
        && isFirstJoin(client)) {
      CommitResends.of(client).recordJoin(heartbeat.memberEpoch());
    }
  }

  private static ApiMessage createErrorResponse(KafkaRequest client, ApiError error) {
    ApiMessage response = client.getBody().getErrorResponse(0, error.exception()).data();
    if (response instanceof ConsumerGroupHeartbeatResponseData heartbeat) {
      heartbeat.setErrorMessage(error.message());
    }
    return response;
  }
}
