package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Inspection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/** Describes a shard's groups and their committed offsets for the admin API. */
record GroupInspector(GroupCoordinatorShard shard, OffsetsStateMachine state, MetadataImage image) {
  Inspection.Response describeGroups(Inspection.GroupQuery query) {
    Map<String, Inspection.Group.Builder> groups = new HashMap<>();
    for (var listed : shard.listGroups(List.of(), List.of(), ShardRuntime.LATEST_STATE)) {
      if (!query.hasName() || query.getName().equals(listed.groupId())) {

        groups.put(
            listed.groupId(),
            Inspection.Group.newBuilder()
                .setName(listed.groupId())
                .setState(listed.groupState())
                .addAllMembers(listMembers(listed.groupId())));
      }
    }
    for (OffsetsRecord stored : state.getRecords()) {
      if (OffsetsStateMachine.isOffset(stored)) {
        addOffset(RecordCodec.deserialize(stored), groups);
      }
    }
    var response = Inspection.Response.newBuilder().setIsCoordinator(true);
    groups.values().forEach(response::addGroups);
    return response.build();
  }

  private void addOffset(CoordinatorRecord record, Map<String, Inspection.Group.Builder> groups) {
    var key = (OffsetCommitKey) record.key();
    var value = (OffsetCommitValue) record.value().message();
    Inspection.Group.Builder group = groups.get(key.group());
    // A negative offset tells a consumer that there is none.
    if (group != null && value.offset() >= 0) {
      findGroupId(key.topic(), value.topicId(), key.partition())
          .ifPresent(groupId ->
              group.addOffsets(
                  Inspection.CommittedOffset.newBuilder()
                      .setPartitionGroupId(groupId)
                      .setOffset(value.offset())));
    }
  }

  private List<Inspection.Member> listMembers(String name) {
    List<Inspection.Member> members = new ArrayList<>();
    for (GroupMember member : GroupMember.listMembers(shard, name)) {
      var builder =
          Inspection.Member.newBuilder()
              .setMemberId(member.memberId())
              .setClientId(member.clientId())
              .setAddress(member.clientHost().replaceFirst("^/", ""));
      member
          .assignment()
          .forEach(partition ->
              findGroupId(partition.topic(), Uuid.ZERO_UUID, partition.partition())
                  .ifPresent(builder::addPartitionGroupIds));
      members.add(builder.build());
    }
    return members;
  }

  /** Returns the Raft group of an existing partition. A {@code topicId} of zero matches any. */
  private Optional<Long> findGroupId(String topicName, Uuid topicId, int partitionIndex) {
    UUID expectedId = new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    return Optional.ofNullable(image.findTopic(topicName))
        .filter(topic -> topicId.equals(Uuid.ZERO_UUID) || topic.id().equals(expectedId))
        .filter(topic -> partitionIndex >= 0 && partitionIndex < topic.getPartitionCount())
        .map(topic -> topic.getGroupId(partitionIndex));
  }
}
