package io.stretchlog.coordinator;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Topic;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;

/**
 * Finds the members that a silent broker stalls. A consumer whose partitions are all on that broker
 * fetches from no other, so no broker can make it refresh its metadata before its request timeout.
 */
record StalledMemberFinder(GroupCoordinatorShard shard, MetadataImage image, int silentNodeId) {
  Set<String> findStalledMemberIds(String groupId) {
    Set<String> memberIds = new LinkedHashSet<>();
    for (GroupMember member : GroupMember.listMembers(shard, groupId)) {
      if (isStalled(member.assignment())) {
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
}
