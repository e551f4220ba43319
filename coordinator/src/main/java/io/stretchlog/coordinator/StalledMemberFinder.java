package io.stretchlog.coordinator;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;

/**
 * Finds the members that a silent broker stalls. A consumer whose partitions are all on that broker
 * fetches from no other, so no broker can make it refresh its metadata before its request timeout.
 */
record StalledMemberFinder(GroupCoordinatorShard shard, MetadataImage image, int silentNodeId) {
  Set<String> findStalledMemberIds(String groupId) {
    Set<String> memberIds = new LinkedHashSet<>();
    var classicGroup =
        shard
            .describeGroups(ClientContext.INTERNAL, List.of(groupId), ShardRuntime.LATEST_STATE)
            .getFirst();
    for (var member : classicGroup.members()) {
      if (classicGroup.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)
          && isStalled(parseAssignment(member.memberAssignment()))) {
        memberIds.add(member.memberId());
      }
    }
    for (var member :
        shard
            .consumerGroupDescribe(List.of(groupId), ShardRuntime.LATEST_STATE)
            .getFirst()
            .members()) {
      List<TopicPartition> partitions =
          member.assignment().topicPartitions().stream()
              .flatMap(topic ->
                  topic.partitions().stream()
                      .map(index -> new TopicPartition(topic.topicName(), index)))
              .toList();
      if (isStalled(partitions)) {
        memberIds.add(member.memberId());
      }
    }
    return memberIds;
  }

  boolean isOnSilentBroker(long raftGroupId) {
    return image.getPartition(raftGroupId).getReplicaNodeIds().contains(silentNodeId);
  }

  private boolean isStalled(List<TopicPartition> assignment) {
    return !assignment.isEmpty()
        && assignment.stream()
            .allMatch(partition -> {
              Topic topic = image.findTopic(partition.topic());
              int index = partition.partition();
              return topic != null
                  && index >= 0
                  && index < topic.getPartitionCount()
                  && isOnSilentBroker(topic.getGroupId(index));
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
