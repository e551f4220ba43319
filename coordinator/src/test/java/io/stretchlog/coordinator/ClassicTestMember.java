package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** A member of the classic protocol that gives up all its partitions in every rebalance. */
final class ClassicTestMember extends TestMember {
  private static final int HEARTBEAT_INTERVAL_MILLIS = 3_000;
  private static final int SESSION_TIMEOUT_MILLIS = 45_000;

  /** The JoinGroup version; the other APIs use the same one, or their latest. */
  private final int version;

  boolean withholdsSync;
  ByteBuffer assignmentUserData;
  ByteBuffer subscriptionUserData;
  int sessionTimeoutMillis = SESSION_TIMEOUT_MILLIS;
  String protocolType = "consumer";
  String protocolName = "range";

  /** If this member leads the group, it also assigns partition 0 of this topic. */
  String extraTopic;

  ClassicTestMember(
      GroupCluster cluster, int brokerIndex, String groupId, String instanceId, int version) {
    super(cluster, brokerIndex, groupId, instanceId);
    this.version = version;
  }

  @Override
  void join() {
    partitions = List.of();
    send(
        createJoinRequest(
                groupId,
                memberId,
                instanceId,
                new Subscription(topics, subscriptionUserData),
                protocolName)
            .setSessionTimeoutMs(sessionTimeoutMillis)
            .setProtocolType(protocolType),
        getVersion(ApiKeys.JOIN_GROUP),
        this::handleJoinResponse);
  }

  static JoinGroupRequestData createJoinRequest(
      String groupId, String memberId, String instanceId) {
    return createJoinRequest(
        groupId, memberId, instanceId, new Subscription(List.of(GroupCluster.TOPIC)), "range");
  }

  private static JoinGroupRequestData createJoinRequest(
      String groupId,
      String memberId,
      String instanceId,
      Subscription subscription,
      String protocolName) {
    JoinGroupRequestData request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS);
    request
        .protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName(protocolName)
                .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))));
    return request;
  }

  private void handleJoinResponse(JoinGroupResponseData response) {
    Errors error = Errors.forCode(response.errorCode());
    if (error == Errors.NONE || error == Errors.MEMBER_ID_REQUIRED) {
      memberId = response.memberId();
    }
    if (error != Errors.NONE) {
      rejoinAfter(error);
      return;
    }
    epoch = response.generationId();
    if (withholdsSync) {
      sendHeartbeat();
      return;
    }
    SyncGroupRequestData request =
        new SyncGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setGenerationId(epoch)
            .setProtocolType(protocolType)
            .setProtocolName(protocolName);
    List<JoinGroupResponseMember> members = response.members();
    for (int index = 0; index < members.size(); index++) {
      List<TopicPartition> assigned = new ArrayList<>();
      for (int partition = index;
          partition < GroupCluster.PARTITION_COUNT;
          partition += members.size()) {
        assigned.add(new TopicPartition(GroupCluster.TOPIC, partition));
      }
      if (extraTopic != null && index == 0) {
        assigned.add(new TopicPartition(extraTopic, 0));
      }
      request
          .assignments()
          .add(
              new SyncGroupRequestAssignment()
                  .setMemberId(members.get(index).memberId())
                  .setAssignment(
                      Utils.toArray(
                          ConsumerProtocol.serializeAssignment(
                              new Assignment(assigned, assignmentUserData)))));
    }
    send(request, getVersion(ApiKeys.SYNC_GROUP), this::handleSyncResponse);
  }

  private void handleSyncResponse(SyncGroupResponseData response) {
    if (response.errorCode() != Errors.NONE.code()) {
      rejoinAfter(Errors.forCode(response.errorCode()));
      return;
    }
    partitions =
        ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
            .partitions()
            .stream()
            .filter(partition -> partition.topic().equals(GroupCluster.TOPIC))
            .map(TopicPartition::partition)
            .toList();
    commitOnce();
    schedule(HEARTBEAT_INTERVAL_MILLIS, this::sendHeartbeat);
  }

  HeartbeatRequestData createHeartbeat() {
    return new HeartbeatRequestData()
        .setGroupId(groupId)
        .setMemberId(memberId)
        .setGroupInstanceId(instanceId)
        .setGenerationId(epoch);
  }

  private void sendHeartbeat() {
    long dueMillis = cluster.scheduler.getNowMillis() + HEARTBEAT_INTERVAL_MILLIS;
    this.<HeartbeatResponseData>send(
        createHeartbeat(),
        getVersion(ApiKeys.HEARTBEAT),
        response -> {
          switch (Errors.forCode(response.errorCode())) {
            case NONE ->
                schedule(
                    Math.max(0, dueMillis - cluster.scheduler.getNowMillis()), this::sendHeartbeat);
            case NOT_COORDINATOR -> schedule(RETRY_BACKOFF_MILLIS, this::sendHeartbeat);
            default -> rejoinAfter(Errors.forCode(response.errorCode()));
          }
        });
  }

  private void rejoinAfter(Errors error) {
    if (error == Errors.COORDINATOR_LOAD_IN_PROGRESS) {
      schedule(RETRY_BACKOFF_MILLIS, this::join);
      return;
    }
    assertThat(error)
        .isIn(
            Errors.MEMBER_ID_REQUIRED,
            Errors.NOT_COORDINATOR,
            Errors.REBALANCE_IN_PROGRESS,
            Errors.ILLEGAL_GENERATION,
            Errors.UNKNOWN_MEMBER_ID);
    if (error == Errors.UNKNOWN_MEMBER_ID) {
      memberId = "";
    }
    schedule(error == Errors.NOT_COORDINATOR ? RETRY_BACKOFF_MILLIS : 0, this::join);
  }

  private int getVersion(ApiKeys api) {
    return Math.clamp(version, api.oldestVersion(), api.latestVersion(false));
  }
}
