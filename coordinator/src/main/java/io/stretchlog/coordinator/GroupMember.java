package io.stretchlog.coordinator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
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
      List<TopicPartition> assignment =
          member.assignment().topicPartitions().stream()
              .flatMap(topic ->
                  topic.partitions().stream()
                      .map(index -> new TopicPartition(topic.topicName(), index)))
              .toList();
      members.add(
          new GroupMember(member.memberId(), member.clientId(), member.clientHost(), assignment));
    }
    return members;
  }

  /** Returns whether this member's partitions of {@code topics} all have a committed offset. */
  boolean hasCommittedOffsets(
      GroupCoordinatorShard shard, String groupId, Predicate<String> topics) {
    return assignment.stream()
        .filter(partition -> topics.test(partition.topic()))
        .allMatch(partition -> {
          var topic =
              new OffsetFetchRequestTopics()
                  .setName(partition.topic())
                  .setPartitionIndexes(List.of(partition.partition()));
          var request = new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(List.of(topic));
          var offsets = shard.fetchOffsets(request, ShardRuntime.LATEST_STATE).topics().getFirst();
          return offsets.partitions().getFirst().committedOffset() >= 0;
        });
  }

  /** The bytes come from the group's leader, and are empty during a rebalance. */
  private static List<TopicPartition> parseAssignment(byte[] bytes) {
    try {
      return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(bytes)).partitions();
    } catch (SchemaException e) {
      return List.of();
    }
  }
}
