package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A member of the consumer protocol. It always sends its full state. */
final class ConsumerTestMember extends TestMember {
  String topicRegex;
  private List<ConsumerGroupHeartbeatRequestData.TopicPartitions> ownedPartitions = List.of();

  ConsumerTestMember(
      GroupCluster cluster, int brokerIndex, String groupId, String memberId, String instanceId) {
    super(cluster, brokerIndex, groupId, instanceId);
    this.memberId = memberId;
  }

  @Override
  void join() {
    epoch = 0;
    partitions = List.of();
    ownedPartitions = List.of();
    sendHeartbeat();
  }

  private void sendHeartbeat() {
    send(
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setInstanceId(instanceId)
            .setMemberEpoch(epoch)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS)
            .setSubscribedTopicNames(topicRegex == null ? topics : List.of())
            .setSubscribedTopicRegex(topicRegex)
            .setTopicPartitions(ownedPartitions),
        1,
        this::handleResponse);
  }

  private void handleResponse(ConsumerGroupHeartbeatResponseData response) {
    Errors error = Errors.forCode(response.errorCode());
    if (error != Errors.NONE) {
      assertThat(error)
          .isIn(
              Errors.NOT_COORDINATOR,
              Errors.COORDINATOR_LOAD_IN_PROGRESS,
              Errors.UNKNOWN_MEMBER_ID,
              Errors.FENCED_MEMBER_EPOCH);
      schedule(
          RETRY_BACKOFF_MILLIS, error == Errors.NOT_COORDINATOR ? this::sendHeartbeat : this::join);
      return;
    }
    epoch = response.memberEpoch();
    List<Integer> previous = partitions;
    ownedPartitions =
        response.assignment().topicPartitions().stream()
            .map(topic ->
                new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                    .setTopicId(topic.topicId())
                    .setPartitions(topic.partitions()))
            .toList();
    partitions =
        ownedPartitions.stream().flatMap(topic -> topic.partitions().stream()).sorted().toList();
    commitOnce();
    schedule(partitions.equals(previous) ? response.heartbeatIntervalMs() : 0, this::sendHeartbeat);
  }
}
