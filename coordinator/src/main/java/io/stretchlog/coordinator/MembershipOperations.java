package io.stretchlog.coordinator;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.jspecify.annotations.Nullable;

/** Executes the membership requests of both group protocols on a shard's coordinator. */
final class MembershipOperations {
  /** Up to this JoinGroup version, a new member joins without first receiving its id. */
  private static final int LAST_DIRECT_JOIN_VERSION = 3;

  private static final int EVICTION_HEARTBEAT_INTERVAL_MILLIS = 200;

  /** The library repeats a rebalance that nobody joins at this interval, and logs each attempt. */
  private static final int MIN_REBALANCE_TIMEOUT_MILLIS = 1_000;

  /** A stored string has up to 32,767 bytes, and a classic member id appends 37 to these ids. */
  private static final int MAX_ID_BYTES = Short.MAX_VALUE - 37;

  private MembershipOperations() {}

  static void joinGroup(ShardRuntime runtime, ShardCall call) {
    JoinGroupRequestData request = call.decodeBody(new JoinGroupRequestData());
    checkIdSize("client id", call.getRequest().getClientId());
    checkIdSize("group instance id", request.groupInstanceId());
    runtime.getMemberRegions().recordReturn(request.groupId(), request.memberId());
    Supplier<TopicSubscription> subscription = TopicSubscription.createParser(request);
    runtime
        .getMemberRegions()
        .checkJoin(request.groupId(), request.memberId(), call.getGatewayRegion(), subscription);
    int requestBytes = call.getRequest().getSerializedSize();
    runtime.checkMemberGrowth(requestBytes);
    if (call.getClientVersion() == 0) {
      request.setRebalanceTimeoutMs(request.sessionTimeoutMs());
    }
    request.setRebalanceTimeoutMs(
        Math.max(request.rebalanceTimeoutMs(), MIN_REBALANCE_TIMEOUT_MILLIS));
    ClientContext context = call.getContext();
    if (runtime
        .getUnusedMemberIds()
        .recordUse(new MemberKey(request.groupId(), request.memberId()))) {
      // Another MEMBER_ID_REQUIRED would starve a consumer that polls less often than ids expire.
      request.setMemberId("");
      context =
          new ClientContext(
              call.getRequest().toBuilder().setClientVersion(LAST_DIRECT_JOIN_VERSION).build());
    }
    String instanceId = request.groupInstanceId();
    String storedMemberId =
        instanceId == null
            ? null
            : runtime.getStoredMembers().findStaticMemberId(request.groupId(), instanceId);
    CompletableFuture<JoinGroupResponseData> future = new CompletableFuture<>();
    var result = runtime.getShard().classicGroupJoin(context, request, future, true);
    runtime.write(result);
    CompletableFuture<Void> appendFuture = result.appendFuture();
    if (appendFuture != null && appendFuture.isCompletedExceptionally() && !future.isDone()) {
      // In a group of the consumer protocol, the library leaves this answer to its runtime.
      throw Errors.forException(appendFuture.exceptionNow()).exception();
    }

    runtime.getRebalanceWatches().notifyGroupChanged(request.groupId());
    JoinGroupResponseData early = future.getNow(null);
    Errors error = early == null ? Errors.NONE : Errors.forCode(early.errorCode());
    String memberId = early == null ? request.memberId() : early.memberId();
    MemberRegions regions = runtime.getMemberRegions();
    if (storedMemberId != null
        && !storedMemberId.equals(request.memberId())
        && !regions.listMemberIds(request.groupId()).contains(storedMemberId)) {
      // During a rebalance the library replaces the id only in memory. A successor that loaded the
      // old id would fence the new one.
      regions.recordDeparture(request.groupId(), storedMemberId);
    }
    if (error == Errors.NONE) {
      runtime.getStoredMembers().recordClassicJoin(request.groupId());
      regions.recordJoin(request.groupId(), memberId, call, subscription);
    } else if (error == Errors.MEMBER_ID_REQUIRED) {
      recordRegion(runtime, call, request.groupId(), memberId);
    }
    if (error == Errors.NONE) {
      runtime
          .getJoinSizes()
          .recordJoin(new MemberKey(request.groupId(), memberId), requestBytes, future);
    } else if (error == Errors.MEMBER_ID_REQUIRED) {
      runtime.getUnusedMemberIds().recordIssue(new MemberKey(request.groupId(), memberId));
    }
    if (!future.isDone()) {
      runtime.getMemberRegions().evictDisconnectedMembers(request.groupId());
    }
    future.thenAccept(response -> {
      ApiMessage body = new JoinGroupResponse(response, call.getClientVersion()).data();
      if (instanceId == null) {
        call.respond(body);
      } else {
        runtime.respondAfterCommit(call, body);
      }
    });
  }

  private static void checkIdSize(String description, @Nullable String id) {
    int sizeBytes = id == null ? 0 : Utils.utf8(id).length;
    if (sizeBytes > MAX_ID_BYTES) {
      throw Errors.INVALID_REQUEST.exception(
          "the %s has %d bytes in UTF-8, and the limit is %d"
              .formatted(description, sizeBytes, MAX_ID_BYTES));
    }
  }

  static void syncGroup(ShardRuntime runtime, ShardCall call) {
    SyncGroupRequestData request = call.decodeBody(new SyncGroupRequestData());
    runtime.getMemberRegions().recordReturn(request.groupId(), request.memberId());
    if (!request.assignments().isEmpty()) {
      runtime.checkMemberGrowth(call.getRequest().getSerializedSize());
    }
    CompletableFuture<SyncGroupResponseData> future = new CompletableFuture<>();
    runtime.write(runtime.getShard().classicGroupSync(call.getContext(), request, future));
    runtime.getMemberRegions().recordActivity(request.groupId(), request.memberId(), call);
    future.thenAccept(call::respond);
  }

  static void handleClassicHeartbeat(ShardRuntime runtime, ShardCall call) {
    HeartbeatRequestData request = call.decodeBody(new HeartbeatRequestData());
    runtime
        .getRebalanceWatches()
        .executeHeartbeat(
            request.groupId(),
            call,
            () -> {
              runtime.getMemberRegions().recordReturn(request.groupId(), request.memberId());
              var result = runtime.getShard().classicGroupHeartbeat(call.getContext(), request);
              runtime.write(result);
              if (result.response().errorCode() != Errors.UNKNOWN_MEMBER_ID.code()
                  && call.getRequest().getMaxWaitMillis() == 0) {
                recordRegion(runtime, call, request.groupId(), request.memberId());
              }
              if (result.response().errorCode() == Errors.NONE.code()
                  && runtime.getStoredMembers().needsClassicJoin(request.groupId())) {
                result.response().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
              }
              return result.response();
            });
  }

  static void handleConsumerHeartbeat(ShardRuntime runtime, ShardCall call) {
    ConsumerGroupHeartbeatRequestData request =
        call.decodeBody(new ConsumerGroupHeartbeatRequestData());
    checkIdSize("client id", call.getRequest().getClientId());
    String regex = Objects.requireNonNullElse(request.subscribedTopicRegex(), "");
    if (!regex.isEmpty()) {
      RegexLimits.checkRegex(
          regex,
          runtime
              .getStoredMembers()
              .listOtherRegexes(new MemberKey(request.groupId(), request.memberId())));
    }
    boolean isJoin = request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
    if (isJoin) {
      List<String> names = Objects.requireNonNullElse(request.subscribedTopicNames(), List.of());
      runtime
          .getMemberRegions()
          .checkJoin(
              request.groupId(),
              request.memberId(),
              call.getGatewayRegion(),
              () -> TopicSubscription.of(names, regex, List.of()));
      checkConversion(runtime, request.groupId());
    }
    if (isRepeatedStaticJoin(runtime, request)) {
      // The library would refuse the member's own instance id as unreleased. Without the field, it
      // finds the member by its id and keeps the stored instance id.
      request.setInstanceId(null);
    }
    if (request.subscribedTopicNames() != null
        || request.subscribedTopicRegex() != null
        || request.rackId() != null) {
      runtime.checkMemberGrowth(call.getRequest().getSerializedSize());
    }
    CoordinatorResult<ConsumerGroupHeartbeatResponseData, CoordinatorRecord> result;
    try {
      result = runtime.getShard().consumerGroupHeartbeat(call.getContext(), request);
    } catch (GroupIdNotFoundException e) {
      // After the member's removal the group became classic or was deleted. This error is fatal to
      // clients.
      throw isJoin ? e : Errors.UNKNOWN_MEMBER_ID.exception(e.getMessage());
    }
    runtime.write(result);
    if (request.memberEpoch() >= 0) {
      recordRegion(runtime, call, request.groupId(), result.response().memberId());
    }
    if (runtime.getMemberRegions().isEvictionPending()) {
      // A withheld response would block this protocol's acknowledgements, so the member polls.
      result
          .response()
          .setHeartbeatIntervalMs(
              Math.min(
                  result.response().heartbeatIntervalMs(), EVICTION_HEARTBEAT_INTERVAL_MILLIS));
    }
    runtime.respondAfterCommit(call, result.response());
  }

  /**
   * The library cannot convert a classic group that has not yet selected a protocol of all its
   * members.
   */
  private static void checkConversion(ShardRuntime runtime, String groupId) {
    var group =
        runtime
            .getShard()
            .describeGroups(ClientContext.INTERNAL, List.of(groupId), ShardRuntime.LATEST_STATE)
            .getFirst();
    if (group.groupState().equals(GroupState.PREPARING_REBALANCE.toString())) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "classic group " + groupId + " is rebalancing");
    }
  }

  private static boolean isRepeatedStaticJoin(
      ShardRuntime runtime, ConsumerGroupHeartbeatRequestData request) {
    return request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH
        && request.instanceId() != null
        && runtime
            .getShard()
            .consumerGroupDescribe(List.of(request.groupId()), ShardRuntime.LATEST_STATE)
            .getFirst()
            .members()
            .stream()
            .anyMatch(member ->
                member.memberEpoch() >= 0
                    && member.memberId().equals(request.memberId())
                    && request.instanceId().equals(member.instanceId()));
  }

  static void leaveGroup(ShardRuntime runtime, ShardCall call) {
    LeaveGroupRequestData request = call.decodeBody(new LeaveGroupRequestData());
    if (request.members().isEmpty() && call.getClientVersion() < 3) {
      request.members().add(new MemberIdentity().setMemberId(request.memberId()));
    }
    // The library logs each entry, with the group id.
    Set<String> distinctIds = new HashSet<>();
    request
        .members()
        .removeIf(member ->
            !distinctIds.add(
                member.memberId().length() + ":" + member.memberId() + member.groupInstanceId()));
    LeaveGroupResponseData response;
    try {
      var result = runtime.getShard().classicGroupLeave(call.getContext(), request);
      runtime.write(result);
      response = result.response();
    } catch (UnknownMemberIdException groupNotFound) {
      response = new LeaveGroupResponseData();
      for (MemberIdentity member : request.members()) {
        response
            .members()
            .add(
                new MemberResponse()
                    .setMemberId(member.memberId())
                    .setGroupInstanceId(member.groupInstanceId())
                    .setErrorCode(Errors.UNKNOWN_MEMBER_ID.code()));
      }
    }
    runtime.getRebalanceWatches().notifyGroupChanged(request.groupId());
    for (MemberResponse member : response.members()) {
      if (member.errorCode() == Errors.NONE.code()) {
        // An administrator removes a static member by its instance id alone.
        String memberId =
            member.memberId().isEmpty() && member.groupInstanceId() != null
                ? runtime
                    .getStoredMembers()
                    .findStaticMemberId(request.groupId(), member.groupInstanceId())
                : member.memberId();
        if (memberId != null) {
          runtime.getMemberRegions().recordDeparture(request.groupId(), memberId);
        }
      }
    }
    runtime.respondAfterCommit(
        call, new LeaveGroupResponse(response, call.getClientVersion()).data());
  }

  private static void recordRegion(
      ShardRuntime runtime, ShardCall call, String groupId, String memberId) {
    runtime.getMemberRegions().recordRegion(groupId, memberId, call);
  }
}
