package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.CommitOrigin;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;

/**
 * Replaces a group's invalid offsets before an eviction, after which such a partition would restart
 * at its end. An offset is invalid if it is missing or outside the log. If a partition has no
 * record from before the group's assignment, its owner has started at its log start, whatever its
 * {@code auto.offset.reset}. Otherwise that position is unknown. See
 * journal/bugs/eviction-skips-uncommitted-partition.md and eviction-skips-after-expired-offset.md.
 */
final class StartOffsets {
  /** Finding a partition's first record can read from object storage. */
  private static final long REFUSAL_BACKOFF_MILLIS = 10_000;

  /** How far a producer's clock can be ahead before its timestamp counts as unknown. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 1_000;

  /** An assigned partition and its committed {@code offset}, which is -1 if it has none. */
  private record Position(TopicPartition partition, long raftGroupId, long offset) {}

  private record Lookup(Position position, OffsetResult start, OffsetResult first) {
    boolean hasFailed() {
      return start.error() != PartitionError.NONE || first.error() != PartitionError.NONE;
    }

    /** A timestamp after {@code nowMillis} does not tell when its record was appended. */
    boolean mayHaveRecordBefore(long timeMillis, long nowMillis) {
      return first.offset() != PartitionClient.UNKNOWN
          && (first.timestamp() < timeMillis
              || first.timestamp() > nowMillis + MAX_CLOCK_SKEW_MILLIS);
    }
  }

  private final EventLoop loop;
  private final ShardRuntime runtime;
  private final LogRanges ranges;

  /** The groups with lookups in flight or in the backoff after a failed one. */
  private final Set<String> busyGroupIds = new HashSet<>();

  /** By group id, the invalid positions that cannot be replaced, until their backoff ends. */
  private final Map<String, Set<Position>> refusedPositions = new HashMap<>();

  StartOffsets(EventLoop loop, ShardRuntime runtime, OffsetLookup offsetLookup) {
    this.loop = loop;
    this.runtime = runtime;
    ranges = new LogRanges(loop, offsetLookup);
  }

  /** Returns whether each assigned partition has an offset that is not known to be invalid. */
  boolean hasAllOffsets(String groupId) {
    List<Position> positions = listPositions(groupId);
    return positions.stream().allMatch(position -> position.offset() >= 0)
        && !isRefused(groupId, positions);
  }

  /** Starts the lookups that {@link #runWithValidOffsets} needs in every case. */
  void prefetchRanges(String groupId) {
    List<Position> positions = listPositions(groupId);
    if (hasAnyOffset(positions)) {
      for (Position position : positions) {
        var _ = ranges.lookUpRange(groupId, position.raftGroupId(), position.offset());
      }
    }
  }

  /** Tries to give each assigned partition a valid offset, and only then runs {@code action}. */
  void runWithValidOffsets(String groupId, Runnable action) {
    List<Position> positions = listPositions(groupId);
    if (areAllValid(groupId, positions)) {
      action.run();
      return;
    }
    // A group that never commits would return to these offsets at each later rebalance.
    if (!hasAnyOffset(positions) || isRefused(groupId, positions) || !busyGroupIds.add(groupId)) {
      return;
    }
    long assignmentMillis = runtime.getStoredMembers().getAssignmentMillis(groupId);
    var lookups = positions.stream().map(position -> lookUpIfInvalid(groupId, position)).toList();
    // Outside the future, which would hide an exception.
    GroupGateway.concatenate(lookups)
        .thenAccept(results ->
            loop.execute(() -> handleLookups(groupId, assignmentMillis, results, action)));
  }

  private static boolean hasAnyOffset(List<Position> positions) {
    return positions.stream().anyMatch(position -> position.offset() >= 0);
  }

  private boolean areAllValid(String groupId, List<Position> positions) {
    return positions.stream()
        .allMatch(
            position -> ranges.containsOffset(groupId, position.raftGroupId(), position.offset()));
  }

  private boolean isRefused(String groupId, List<Position> positions) {
    return positions.stream().anyMatch(refusedPositions.getOrDefault(groupId, Set.of())::contains);
  }

  /** Looks up the log start again, because retention may have advanced it past the cached one. */
  private CompletableFuture<List<Lookup>> lookUpIfInvalid(String groupId, Position position) {
    long raftGroupId = position.raftGroupId();
    return ranges
        .lookUpRange(groupId, raftGroupId, position.offset())
        .thenCompose(range -> {
          if (range.hasFailed() || range.containsOffset(position.offset())) {
            return CompletableFuture.completedFuture(List.of());
          }
          return ranges
              .listOffset(raftGroupId, PartitionClient.EARLIEST_TIMESTAMP)
              .thenCombine(
                  ranges.listOffset(raftGroupId, 0),
                  (start, first) -> List.of(new Lookup(position, start, first)));
        });
  }

  private void handleLookups(
      String groupId, long assignmentMillis, List<Lookup> lookups, Runnable action) {
    if (runtime.isClosed()) {
      return;
    }
    Set<Position> current = new HashSet<>(listPositions(groupId));
    Set<Position> refused = new HashSet<>();
    for (Lookup lookup : lookups) {
      if (lookup.mayHaveRecordBefore(assignmentMillis, runtime.getTimeMillis())) {
        refused.add(lookup.position());
      } else if (!lookup.hasFailed() && current.contains(lookup.position())) {
        commitOffset(groupId, lookup.position().partition(), lookup.start().offset());
      }
    }
    if (areAllValid(groupId, listPositions(groupId))) {
      busyGroupIds.remove(groupId);
      action.run();
      return;
    }
    loop.scheduleMillis(LogRanges.FAILURE_BACKOFF_MILLIS, () -> busyGroupIds.remove(groupId));
    if (!refused.isEmpty()) {
      refusedPositions.put(groupId, refused);
      loop.scheduleMillis(REFUSAL_BACKOFF_MILLIS, () -> refusedPositions.remove(groupId, refused));
    }
  }

  /**
   * Unlike a client's commit, this one does not supersede the offset of an open transaction, and
   * keeps the metadata and origin of the offset that it replaces.
   */
  private void commitOffset(String groupId, TopicPartition partition, long offset) {
    var value =
        new OffsetAndMetadata(
            offset,
            OptionalInt.empty(),
            fetchOffset(groupId, partition).metadata(),
            runtime.getTimeMillis(),
            OptionalLong.empty(),
            getCatalog().getTopicId(partition.topic()));
    var record =
        GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
            groupId, partition.topic(), partition.partition(), value);
    OffsetsRecord.Builder builder = RecordCodec.serialize(record).toBuilder();
    CommitOrigin origin = runtime.listStoredOrigins(List.of(record)).getFirst();
    if (origin != null) {
      builder.setOrigin(origin);
    }
    var records = List.of(builder.build());
    try {
      runtime.checkOffsetGrowth(records);
    } catch (InvalidCommitOffsetSizeException quotaExceeded) {
      return;
    }
    runtime.writeSerialized(records);
  }

  /** A classic group's leader can assign partitions that do not exist. */
  private List<Position> listPositions(String groupId) {
    return GroupMember.listMembers(runtime.getShard(), groupId).stream()
        .flatMap(member -> member.assignment().stream())
        .distinct()
        .filter(partition -> {
          TopicCatalog.Item topic = getCatalog().findTopic(partition.topic());
          return topic != null && topic.hasPartition(partition.partition());
        })
        .map(partition -> {
          Topic topic = Objects.requireNonNull(getCatalog().image().findTopic(partition.topic()));
          return new Position(
              partition,
              topic.getGroupId(partition.partition()),
              fetchOffset(groupId, partition).committedOffset());
        })
        .toList();
  }

  private OffsetFetchResponsePartitions fetchOffset(String groupId, TopicPartition partition) {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(partition.topic())
            .setPartitionIndexes(List.of(partition.partition()));
    var request = new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(List.of(topic));
    var response = runtime.getShard().fetchOffsets(request, ShardRuntime.LATEST_STATE);
    return response.topics().getFirst().partitions().getFirst();
  }

  private TopicCatalog getCatalog() {
    return runtime.getCatalog();
  }
}
