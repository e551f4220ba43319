package io.stretchlog.coordinator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.Assignment;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;

/** A member of a group of either protocol. Only a consumer has an {@code assignment}. */
record GroupMember(
    String memberId, String clientId, String clientHost, List<TopicPartition> assignment) {
  static List<GroupMember> listMembers(GroupCoordinatorShard shard, String groupId) {
    List<GroupMember> members = new ArrayList<>();
    var classicGroup =
        shard
            .describeGroups(ClientContext.INTERNAL, List.of(groupId), ShardRuntime.LATEST_STATE)
            .getFirst();
    boolean hasConsumers = classicGroup.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE);
    for (var member : classicGroup.members()) {
      members.add(
          new GroupMember(
              member.memberId(),
              member.clientId(),
              member.clientHost(),
              hasConsumers ? parseAssignment(member.memberAssignment()) : List.of()));
    }
    for (var member :
        shard
            .consumerGroupDescribe(List.of(groupId), ShardRuntime.LATEST_STATE)
            .getFirst()
            .members()) {
      members.add(
          new GroupMember(
              member.memberId(),
              member.clientId(),
              member.clientHost(),
              listPartitions(member.assignment())));
    }
    return members;
  }

  static List<TopicPartition> listPartitions(Assignment assignment) {
    return assignment.topicPartitions().stream()
        .flatMap(topic ->
            topic.partitions().stream().map(index -> new TopicPartition(topic.topicName(), index)))
        .toList();
  }

  /** The bytes come from the group's leader, and are empty during a rebalance. */
  static List<TopicPartition> parseAssignment(byte[] bytes) {
    try {
      return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(bytes)).partitions();
    } catch (SchemaException e) {
      return List.of();
    }
  }
}
