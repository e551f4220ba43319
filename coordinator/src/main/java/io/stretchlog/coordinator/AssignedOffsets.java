package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.CommitOrigin;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.metadata.Topic;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the committed offsets of a group's assigned partitions. */
record AssignedOffsets(ShardRuntime runtime) {
  /** Has no member, and precedes every connection. */
  private static final CommitOrigin COORDINATOR_ORIGIN =
      CommitOrigin.newBuilder().setGeneration(-1).build();

  /** An assigned partition and its committed {@code offset}, which is -1 if it has none. */
  record Position(TopicPartition partition, long raftGroupId, long offset) {}

  List<Position> listPositions(String groupId) {
    List<Position> positions = new ArrayList<>();
    for (TopicPartition partition : listPartitions(groupId)) {
      Topic topic = runtime.getCatalog().image().findTopic(partition.topic());
      int index = partition.partition();
      // A classic group's leader can assign partitions that do not exist.
      if (topic != null && index >= 0 && index < topic.groupIds().size()) {
        long offset = fetchOffset(groupId, partition).committedOffset();
        positions.add(new Position(partition, topic.getGroupId(index), offset));
      }
    }
    return positions;
  }

  /**
   * Returns whether a member, present or not, has committed one of the offsets, and no transaction
   * has. Only those of transactions, and of releases before 0.2.1, have no origin.
   */
  boolean hasOnlyPlainCommits(String groupId, List<Position> positions) {
    List<CoordinatorRecord> keys =
        positions.stream()
            .filter(position -> position.offset() >= 0)
            .map(Position::partition)
            .map(partition ->
                GroupCoordinatorRecordHelpers.newOffsetCommitTombstoneRecord(
                    groupId, partition.topic(), partition.partition()))
            .toList();
    List<@Nullable CommitOrigin> origins = runtime.listStoredOrigins(keys);
    return !origins.contains(null)
        && origins.stream().anyMatch(origin -> origin != null && CommitOrder.isMember(origin));
  }

  /** Returns false if the partition's topic has been deleted. */
  boolean hasPartition(Position position) {
    return runtime.getCatalog().image().findPartition(position.raftGroupId()) != null;
  }

  /**
   * Commits {@code offset}, unless {@code position} is outdated or the quota is exhausted. Unlike a
   * client's commit, it does not supersede the offset of an open transaction, and keeps the
   * metadata and origin of the offset that it replaces.
   */
  boolean replaceOffset(String groupId, Position position, long offset) {
    TopicPartition partition = position.partition();
    OffsetFetchResponsePartitions stored = fetchOffset(groupId, partition);
    if (stored.committedOffset() != position.offset()) {
      return false;
    }
    var value =
        new OffsetAndMetadata(
            offset,
            OptionalInt.empty(),
            stored.metadata(),
            runtime.getTimeMillis(),
            OptionalLong.empty(),
            runtime.getCatalog().getTopicId(partition.topic()));
    var record =
        GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
            groupId, partition.topic(), partition.partition(), value);
    OffsetsRecord.Builder builder = RecordCodec.serialize(record).toBuilder();
    CommitOrigin origin =
        position.offset() < 0
            ? COORDINATOR_ORIGIN
            : runtime.listStoredOrigins(List.of(record)).getFirst();
    if (origin != null) {
      builder.setOrigin(origin);
    }
    var records = List.of(builder.build());
    try {
      runtime.checkOffsetGrowth(records);
    } catch (InvalidCommitOffsetSizeException quotaExceeded) {
      return false;
    }
    runtime.writeSerialized(records);
    return true;
  }

  /** A description shows no assignment of a classic group that is rebalancing. */
  private Set<TopicPartition> listPartitions(String groupId) {
    Set<TopicPartition> partitions =
        new LinkedHashSet<>(runtime.getStoredMembers().listClassicPartitions(groupId));
    var group =
        runtime
            .getShard()
            .consumerGroupDescribe(List.of(groupId), ShardRuntime.LATEST_STATE)
            .getFirst();
    for (var member : group.members()) {
      partitions.addAll(GroupMember.listPartitions(member.assignment()));
      partitions.addAll(GroupMember.listPartitions(member.targetAssignment()));
    }
    return partitions;
  }

  OffsetFetchResponsePartitions fetchOffset(String groupId, TopicPartition partition) {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(partition.topic())
            .setPartitionIndexes(List.of(partition.partition()));
    var request = new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(List.of(topic));
    var response = runtime.getShard().fetchOffsets(request, ShardRuntime.LATEST_STATE);
    return response.topics().getFirst().partitions().getFirst();
  }
}
