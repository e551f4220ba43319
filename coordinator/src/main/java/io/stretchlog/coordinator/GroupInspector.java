package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.wire.Inspection;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/** Describes a shard's groups and their committed offsets for the admin API. */
record GroupInspector(GroupCoordinatorShard shard, OffsetsStateMachine state, MetadataImage image) {
  private static final int MAX_NAME_LENGTH = 256;

  /**
   * For the listings of all shards. One offset or assigned partition costs the controller 100
   * bytes.
   */
  private static final int MAX_TOTAL_ENTRY_COUNT = 2_400_000;

  private static final int ENTRIES_PER_GROUP = 10;
  private static final int NAME_BYTES_PER_ENTRY = 4;

  /** A listing omits the groups that exceed the shard's share, first those without members. */
  Inspection.Response describeGroups(Inspection.GroupQuery query) {
    Map<String, Inspection.Group.Builder> groups = new LinkedHashMap<>();
    shard.listGroups(List.of(), List.of(), ShardRuntime.LATEST_STATE).stream()
        .filter(listed -> !query.hasName() || query.getName().equals(listed.groupId()))
        .sorted(
            Comparator.comparing(listed -> listed.groupState().equals(GroupState.EMPTY.toString())))
        .forEach(listed ->
            groups.put(
                listed.groupId(),
                Inspection.Group.newBuilder()
                    .setName(shortenName(listed.groupId()))
                    .setState(listed.groupState())));
    for (OffsetsRecord stored : state.getRecords()) {
      if (OffsetsStateMachine.isOffset(stored)) {
        addOffset(RecordCodec.deserialize(stored), groups);
      }
    }
    var response = Inspection.Response.newBuilder().setIsCoordinator(true);
    long remainingCount =
        MAX_TOTAL_ENTRY_COUNT
            / Objects.requireNonNull(image.findTopic(Topic.CONSUMER_OFFSETS)).getPartitionCount();
    for (var entry : groups.entrySet()) {
      if (remainingCount <= 0) {
        break;
      }
      Inspection.Group.Builder group = entry.getValue();
      remainingCount -=
          ENTRIES_PER_GROUP
              + group.getNameBytes().size() / NAME_BYTES_PER_ENTRY
              + group.getOffsetsCount();
      for (GroupMember member : GroupMember.listMembers(shard, entry.getKey())) {
        group.addMembers(describeMember(member, query.hasName()));
        remainingCount -= 1 + member.assignment().size();
      }
      response.addGroups(group);
    }
    return response.setOmittedGroupCount(groups.size() - response.getGroupsCount()).build();
  }

  /** The checksum keeps the names distinct, as the labels of metrics must be. */
  private static String shortenName(String name) {
    if (name.length() <= MAX_NAME_LENGTH) {
      return name;
    }
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return "%s...%08x"
        .formatted(name.substring(0, MAX_NAME_LENGTH), Crc32C.compute(bytes, 0, bytes.length));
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

  private Inspection.Member.Builder describeMember(GroupMember member, boolean includesIds) {
    var builder = Inspection.Member.newBuilder();
    if (includesIds) {
      builder
          .setMemberId(shortenName(member.memberId()))
          .setClientId(shortenName(member.clientId()))
          .setAddress(member.clientHost().replaceFirst("^/", ""));
    }
    member.assignment().stream()
        .flatMap(partition ->
            findGroupId(partition.topic(), Uuid.ZERO_UUID, partition.partition()).stream())
        .distinct()
        .forEach(builder::addPartitionGroupIds);
    return builder;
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
