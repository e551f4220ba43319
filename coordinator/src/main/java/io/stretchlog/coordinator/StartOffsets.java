package io.stretchlog.coordinator;

import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;

/**
 * Commits a group's missing offsets before an eviction, after which such a partition would restart
 * at its end. If a partition has no record from before the group's assignment, its owner has
 * started at its log start, whatever its {@code auto.offset.reset}. Otherwise that position is
 * unknown. See journal/bugs/eviction-skips-uncommitted-partition.md.
 */
final class StartOffsets {
  private static final long FAILURE_BACKOFF_MILLIS = 200;

  /** Finding a partition's first record can read from object storage. */
  private static final long REFUSAL_BACKOFF_MILLIS = 10_000;

  private record Lookup(
      TopicPartition partition, Topic topic, OffsetResult start, OffsetResult first) {
    boolean hasFailed() {
      return start.error() != PartitionError.NONE || first.error() != PartitionError.NONE;
    }

    boolean hasRecordBefore(long timeMillis) {
      return first.offset() != PartitionClient.UNKNOWN && first.timestamp() < timeMillis;
    }
  }

  private final EventLoop loop;
  private final ShardRuntime runtime;
  private final OffsetLookup offsetLookup;

  /** The groups with lookups in flight or in their backoff. */
  private final Set<String> busyGroupIds = new HashSet<>();

  StartOffsets(EventLoop loop, ShardRuntime runtime, OffsetLookup offsetLookup) {
    this.loop = loop;
    this.runtime = runtime;
    this.offsetLookup = offsetLookup;
  }

  /** Returns whether each assigned partition of the group has a committed offset. */
  boolean hasAllOffsets(String groupId) {
    return listAssignedPartitions(groupId).allMatch(partition -> hasOffset(groupId, partition));
  }

  /** Tries to establish {@link #hasAllOffsets}, and runs {@code action} only if it succeeds. */
  void runWithAllOffsets(String groupId, Runnable action) {
    if (hasAllOffsets(groupId)) {
      action.run();
      return;
    }
    // A group that never commits would return to these offsets at each later rebalance.
    if (listAssignedPartitions(groupId).noneMatch(partition -> hasOffset(groupId, partition))
        || !busyGroupIds.add(groupId)) {
      return;
    }
    long assignmentMillis = runtime.getStoredMembers().getAssignmentMillis(groupId);
    var lookups =
        listAssignedPartitions(groupId)
            .filter(partition -> !hasOffset(groupId, partition))
            .map(partition -> lookUpPartition(partition).thenApply(List::of))
            .toList();
    // Outside the future, which would hide an exception.
    GroupGateway.concatenate(lookups)
        .thenAccept(results ->
            loop.execute(() -> handleLookups(groupId, assignmentMillis, results, action)));
  }

  private CompletableFuture<Lookup> lookUpPartition(TopicPartition partition) {
    Topic topic = Objects.requireNonNull(getCatalog().image().findTopic(partition.topic()));
    long raftGroupId = topic.getGroupId(partition.partition());
    var start = new CompletableFuture<OffsetResult>();
    var first = new CompletableFuture<OffsetResult>();
    offsetLookup.listOffset(raftGroupId, PartitionClient.EARLIEST_TIMESTAMP, start::complete);
    offsetLookup.listOffset(raftGroupId, 0, first::complete);
    return start.thenCombine(
        first,
        (startResult, firstResult) -> new Lookup(partition, topic, startResult, firstResult));
  }

  private void handleLookups(
      String groupId, long assignmentMillis, List<Lookup> lookups, Runnable action) {
    if (runtime.isClosed()) {
      return;
    }
    Set<TopicPartition> assigned = new HashSet<>(listAssignedPartitions(groupId).toList());
    for (Lookup lookup : lookups) {
      if (!lookup.hasFailed()
          && !lookup.hasRecordBefore(assignmentMillis)
          && assigned.contains(lookup.partition())) {
        commitIfMissing(groupId, lookup);
      }
    }
    if (hasAllOffsets(groupId)) {
      busyGroupIds.remove(groupId);
      action.run();
    } else {
      boolean isRefused =
          lookups.stream().anyMatch(lookup -> lookup.hasRecordBefore(assignmentMillis));
      loop.scheduleMillis(
          isRefused ? REFUSAL_BACKOFF_MILLIS : FAILURE_BACKOFF_MILLIS,
          () -> busyGroupIds.remove(groupId));
    }
  }

  /** Unlike a client's commit, this one does not supersede the offset of an open transaction. */
  private void commitIfMissing(String groupId, Lookup lookup) {
    TopicPartition partition = lookup.partition();
    if (hasOffset(groupId, partition)
        || getCatalog().image().findTopic(lookup.topic().id()) == null) {
      return;
    }
    var offset =
        new OffsetAndMetadata(
            lookup.start().offset(),
            OptionalInt.empty(),
            "",
            runtime.getTimeMillis(),
            OptionalLong.empty(),
            getCatalog().getTopicId(partition.topic()));
    var records =
        List.of(
            RecordCodec.serialize(
                GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
                    groupId, partition.topic(), partition.partition(), offset)));
    try {
      runtime.checkOffsetGrowth(records);
    } catch (InvalidCommitOffsetSizeException quotaExceeded) {
      return;
    }
    runtime.writeSerialized(records);
  }

  /** A classic group's leader can assign partitions that do not exist. */
  private Stream<TopicPartition> listAssignedPartitions(String groupId) {
    return GroupMember.listMembers(runtime.getShard(), groupId).stream()
        .flatMap(member -> member.assignment().stream())
        .distinct()
        .filter(partition -> {
          TopicCatalog.Item topic = getCatalog().findTopic(partition.topic());
          return topic != null && topic.hasPartition(partition.partition());
        });
  }

  private boolean hasOffset(String groupId, TopicPartition partition) {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(partition.topic())
            .setPartitionIndexes(List.of(partition.partition()));
    var request = new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(List.of(topic));
    var response = runtime.getShard().fetchOffsets(request, ShardRuntime.LATEST_STATE);
    return response.topics().getFirst().partitions().getFirst().committedOffset() >= 0;
  }

  private TopicCatalog getCatalog() {
    return runtime.getCatalog();
  }
}
