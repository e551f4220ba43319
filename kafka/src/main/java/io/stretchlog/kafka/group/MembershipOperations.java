package io.stretchlog.kafka.group;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupResponse;

/** Executes the membership requests of both group protocols on a shard's coordinator. */
final class MembershipOperations {
  /** Up to this JoinGroup version, a new member joins without first receiving its id. */
  private static final int LAST_DIRECT_JOIN_VERSION = 3;

  private static final int EVICTION_HEARTBEAT_INTERVAL_MILLIS = 200;

  private MembershipOperations() {}

  static void joinGroup(ShardRuntime runtime, ShardCall call) {
    JoinGroupRequestData request = call.decodeBody(new JoinGroupRequestData());
    runtime
        .getMemberRegions()
        .checkJoin(request.groupId(), request.memberId(), call.getGatewayRegion());
    int requestBytes = call.getRequest().getSerializedSize();
    runtime.getMemberQuota().checkGrowth(requestBytes);
    if (call.getClientVersion() == 0) {
      request.setRebalanceTimeoutMs(request.sessionTimeoutMs());
    }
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
    CompletableFuture<JoinGroupResponseData> future = new CompletableFuture<>();
    runtime.write(runtime.getShard().classicGroupJoin(context, request, future, true));

    runtime.getRebalanceWatches().notifyGroupChanged(request.groupId());
    JoinGroupResponseData early = future.getNow(null);
    Errors error = early == null ? Errors.NONE : Errors.forCode(early.errorCode());
    String memberId = early == null ? request.memberId() : early.memberId();
    if (memberId.isEmpty() && error == Errors.NONE) {
      runtime
          .getMemberRegions()
          .recordRegionOfNewMembers(request.groupId(), call.getGatewayRegion());
    } else if (error == Errors.NONE || error == Errors.MEMBER_ID_REQUIRED) {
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
    future.thenAccept(
        response -> call.respond(new JoinGroupResponse(response, call.getClientVersion()).data()));
  }

  static void syncGroup(ShardRuntime runtime, ShardCall call) {
    SyncGroupRequestData request = call.decodeBody(new SyncGroupRequestData());
    if (!request.assignments().isEmpty()) {
      runtime.getMemberQuota().checkGrowth(call.getRequest().getSerializedSize());
    }
    CompletableFuture<SyncGroupResponseData> future = new CompletableFuture<>();
    runtime.write(runtime.getShard().classicGroupSync(call.getContext(), request, future));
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
              var result = runtime.getShard().classicGroupHeartbeat(call.getContext(), request);
              runtime.write(result);
              if (result.response().errorCode() != Errors.UNKNOWN_MEMBER_ID.code()
                  && call.getRequest().getMaxWaitMillis() == 0) {
                recordRegion(runtime, call, request.groupId(), request.memberId());
              }
              return result.response();
            });
  }

  static void handleConsumerHeartbeat(ShardRuntime runtime, ShardCall call) {
    ConsumerGroupHeartbeatRequestData request =
        call.decodeBody(new ConsumerGroupHeartbeatRequestData());
    if (request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH) {
      runtime
          .getMemberRegions()
          .checkJoin(request.groupId(), request.memberId(), call.getGatewayRegion());
    }
    if (isRepeatedStaticJoin(runtime, request)) {
      // The library would refuse the member's own instance id as unreleased. Without the field, it
      // finds the member by its id and keeps the stored instance id.
      request.setInstanceId(null);
    }
    if (request.subscribedTopicNames() != null
        || request.subscribedTopicRegex() != null
        || request.rackId() != null) {
      runtime.getMemberQuota().checkGrowth(call.getRequest().getSerializedSize());
    }
    var result = runtime.getShard().consumerGroupHeartbeat(call.getContext(), request);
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
        runtime.getMemberRegions().recordDeparture(request.groupId(), member.memberId());
      }
    }
    runtime.respondAfterCommit(
        call, new LeaveGroupResponse(response, call.getClientVersion()).data());
  }

  private static void recordRegion(
      ShardRuntime runtime, ShardCall call, String groupId, String memberId) {
    runtime.getMemberRegions().recordRegion(groupId, memberId, call.getGatewayRegion());
  }
}
