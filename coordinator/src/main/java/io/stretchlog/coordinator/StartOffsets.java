package io.stretchlog.coordinator;

import io.stretchlog.coordinator.AssignedOffsets.Position;
import io.stretchlog.coordinator.proto.InvalidOffset;
import io.stretchlog.coordinator.proto.OffsetCheckRecord;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition's next owner from starting by its {@code auto.offset.reset} because of an
 * eviction. See journal/bugs/eviction-replays-future-timestamps.md.
 *
 * <p>Each assignment is <i>checked</i>: its committed offsets are compared with their logs. An
 * owner's position is <i>known</i> if it has started at a valid offset or has committed since, or
 * if the log has no record from before the check. An eviction needs all positions, and the checks
 * that follow it raise each to its log start before OffsetFetch returns it.
 */
final class StartOffsets {
  /**
   * Covers the rebalance of an eviction, which takes up to {@code max.poll.interval.ms}, and that
   * of the members' return before their session timeout.
   */
  private static final long EVICTION_PERIOD_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** Bounds the lookups of a large group whose members join one by one. */
  private static final long BACKOFF_MILLIS_PER_PARTITION = 1;

  /** At this age, a check that is still pending gives way to that of a later assignment. */
  private static final long MIN_REPLACEMENT_AGE_MILLIS = 1_000;

  /** Retention can make a position known, so a refused eviction repeats its lookups. */
  private static final long REFUSAL_BACKOFF_MILLIS = 10_000;

  private final EventLoop loop;
  private final ShardRuntime runtime;
  private final OffsetLookup offsetLookup;
  private final AssignedOffsets offsets;
  private final OffsetCheckRecords records;
  private final LogEndChecks endChecks;
  private final GroupVerdicts positionVerdicts;
  private final GroupVerdicts plainCommitVerdicts;

  /** The groups that may have an unchecked assignment, or no members. */
  private final Set<String> changedGroupIds = new LinkedHashSet<>();

  private final Map<String, Check> lastChecksByGroupId = new HashMap<>();

  StartOffsets(
      EventLoop loop, ShardRuntime runtime, ShardWriter writer, OffsetLookup offsetLookup) {
    this.loop = loop;
    this.runtime = runtime;
    this.offsetLookup = offsetLookup;
    offsets = new AssignedOffsets(runtime);
    records = new OffsetCheckRecords(runtime, writer);
    endChecks = new LogEndChecks(loop, offsetLookup);
    positionVerdicts = new GroupVerdicts(loop, offsets);
    plainCommitVerdicts = new GroupVerdicts(loop, offsets);
  }

  void loadRecord(OffsetsRecord record) {
    recordGroupChange(records.loadRecord(record));
  }

  void recordGroupChange(String groupId) {
    changedGroupIds.add(groupId);
  }

  /** Runs once per tick. */
  void checkChangedGroups() {
    List.copyOf(changedGroupIds).forEach(this::checkGroup);
  }

  /** See {@link AssignedOffsets#hasOnlyPlainCommits}. */
  boolean hasOnlyPlainCommits(String groupId) {
    return plainCommitVerdicts.getVerdict(
        groupId, positions -> offsets.hasOnlyPlainCommits(groupId, positions));
  }

  /** Returns false if the group's last check shows that it cannot be evicted. */
  boolean mayHaveKnownPositions(String groupId) {
    return !endChecks.isRefused(groupId) && hasOffsetsForAllPositions(groupId);
  }

  private boolean hasOffsetsForAllPositions(String groupId) {
    return positionVerdicts.getVerdict(
        groupId,
        positions -> {
          List<Position> unknownPositions = listUnknownPositions(groupId, positions);
          if (commitsOffsets(positions) && !unknownPositions.isEmpty()) {
            repeatLookups(groupId, unknownPositions);
          }
          return commitsOffsets(positions) && unknownPositions.isEmpty();
        });
  }

  /** Runs {@code action} if each assigned partition's position is known, and then committed. */
  void runWithValidOffsets(String groupId, Runnable action) {
    if (!runtime.getStoredMembers().hasMembers(groupId)) {
      action.run();
    } else if (isChecked(groupId)
        && !endChecks.isBusy(groupId)
        && hasOffsetsForAllPositions(groupId)) {
      OffsetCheckRecord record = records.getRecord(groupId);
      List<Position> committedPositions =
          offsets.listPositions(groupId).stream()
              .filter(
                  position -> position.offset() > 0 && findInvalidOffset(record, position) == null)
              .toList();
      endChecks.checkEnds(
          groupId,
          committedPositions,
          () -> {
            if (!runtime.isClosed() && isChecked(groupId) && commitStartOffsets(groupId)) {
              action.run();
            }
          });
    }
  }

  private boolean commitStartOffsets(String groupId) {
    List<Position> positions = offsets.listPositions(groupId);
    if (!commitsOffsets(positions) || !listUnknownPositions(groupId, positions).isEmpty()) {
      return false;
    }
    OffsetCheckRecord record = records.getRecord(groupId);
    OffsetCheckRecord.Builder next = record.toBuilder().clearInvalidOffsets();
    for (Position position : positions) {
      InvalidOffset invalid = findInvalidOffset(record, position);
      if (invalid != null
          && !offsets.replaceOffset(groupId, position, invalid.getLogStartOffset())) {
        return false;
      }
    }
    records.putRecord(groupId, next.build());
    return true;
  }

  void recordEviction(String groupId) {
    var record = records.getRecord(groupId).toBuilder().setEvictionMillis(runtime.getTimeMillis());
    records.putRecord(groupId, record.build());
    recordGroupChange(groupId);
    // The next check must not wait for the backoff of an earlier one.
    lastChecksByGroupId.computeIfPresent(
        groupId, (_, check) -> check.ranges.isPending() ? check : null);
  }

  /** Runs {@code action} once the offsets that {@code request} names can be returned. */
  void runAfterCheck(OffsetFetchRequestGroup request, Runnable action) {
    String groupId = request.groupId();
    if (!followsEviction(groupId)) {
      action.run();
      return;
    }
    checkGroup(groupId);
    Check check = lastChecksByGroupId.get(groupId);
    if (check == null) {
      action.run();
      return;
    }
    Set<TopicPartition> partitions = new HashSet<>();
    for (var topic : request.topics()) {
      topic
          .partitionIndexes()
          .forEach(index -> partitions.add(new TopicPartition(topic.name(), index)));
    }
    check.ranges.runAfterLookups(partitions, action);
  }

  private void checkGroup(String groupId) {
    Check last = lastChecksByGroupId.get(groupId);
    if (!runtime.getStoredMembers().hasMembers(groupId)) {
      changedGroupIds.remove(groupId);
      records.removeRecord(groupId);
      endChecks.removeRefusal(groupId);
      if (lastChecksByGroupId.remove(groupId) instanceof Check removed) {
        removed.ranges.cancelLookups();
      }
      return;
    }
    int epoch = getAssignmentEpoch(groupId);
    if (epoch == (last == null ? records.getRecord(groupId).getAssignmentEpoch() : last.epoch)) {
      changedGroupIds.remove(groupId);
    } else if (last == null || last.hasBackoffEnded()) {
      changedGroupIds.remove(groupId);
      List<Position> positions = offsets.listPositions(groupId);
      var result = OffsetCheckRecord.newBuilder().setAssignmentEpoch(epoch);
      positions.stream().map(StartOffsets::getTopic).distinct().forEach(result::addTopics);
      startCheck(groupId, result, positions);
    }
  }

  private boolean isChecked(String groupId) {
    return records.getRecord(groupId).getAssignmentEpoch() == getAssignmentEpoch(groupId);
  }

  private void repeatLookups(String groupId, List<Position> positions) {
    Check last = lastChecksByGroupId.get(groupId);
    if (isChecked(groupId)
        && (last == null || last.ranges.getAgeMillis() >= REFUSAL_BACKOFF_MILLIS)) {
      startCheck(groupId, records.getRecord(groupId).toBuilder(), positions);
    }
  }

  private void startCheck(
      String groupId, OffsetCheckRecord.Builder result, List<Position> positions) {
    Check check = new Check(groupId, result, positions.size());
    Check previous = lastChecksByGroupId.put(groupId, check);
    check.ranges.startLookups(positions);
    if (previous != null) {
      previous.ranges.transferWaiters(check.ranges);
    }
  }

  /** A group that never commits would return to the coordinator's offsets at each rebalance. */
  private static boolean commitsOffsets(List<Position> positions) {
    return positions.isEmpty() || positions.stream().anyMatch(position -> position.offset() >= 0);
  }

  private List<Position> listUnknownPositions(String groupId, List<Position> positions) {
    OffsetCheckRecord record = records.getRecord(groupId);
    return positions.stream()
        .filter(position -> {
          InvalidOffset invalid = findInvalidOffset(record, position);
          return invalid == null
              ? position.offset() < 0
              : invalid.getLogStartOffset() < invalid.getLogEndOffset();
        })
        .toList();
  }

  /** Returns null if the offset was valid, or the owner has committed a position since. */
  private static @Nullable InvalidOffset findInvalidOffset(
      OffsetCheckRecord record, Position position) {
    InvalidOffset invalid = record.getInvalidOffsetsMap().get(position.raftGroupId());
    return invalid != null
            && (position.offset() == invalid.getOffset()
                || position.offset() < invalid.getLogStartOffset())
        ? invalid
        : null;
  }

  private boolean followsEviction(String groupId) {
    long evictionMillis = records.getRecord(groupId).getEvictionMillis();
    return evictionMillis != 0
        && Math.abs(runtime.getTimeMillis() - evictionMillis) < EVICTION_PERIOD_MILLIS;
  }

  private int getAssignmentEpoch(String groupId) {
    return runtime.getStoredMembers().getAssignmentEpoch(groupId);
  }

  private static String getTopic(Position position) {
    return position.partition().topic();
  }

  /** Builds the group's next record from the ranges of its partitions. */
  private final class Check implements LogRanges.Listener {
    final int epoch;
    final LogRanges ranges;
    private final String groupId;
    private final OffsetCheckRecord.Builder result;
    private final Set<String> previousTopics;
    private final long backoffMillis;

    Check(String groupId, OffsetCheckRecord.Builder result, int partitionCount) {
      this.groupId = groupId;
      this.result = result;
      epoch = result.getAssignmentEpoch();
      previousTopics = Set.copyOf(records.getRecord(groupId).getTopicsList());
      backoffMillis = partitionCount * BACKOFF_MILLIS_PER_PARTITION;
      ranges = new LogRanges(loop, offsets, offsetLookup, this);
    }

    boolean hasBackoffEnded() {
      return ranges.getAgeMillis()
          >= Math.max(backoffMillis, ranges.isPending() ? MIN_REPLACEMENT_AGE_MILLIS : 0);
    }

    @Override
    public void onUnconfirmedStart(Position position, long startOffset) {
      moveIntoLog(position, startOffset, Long.MAX_VALUE);
    }

    @Override
    public void onRange(Position position, long startOffset, long endOffset) {
      OffsetCheckRecord previous = records.getRecord(groupId);
      InvalidOffset invalid = findInvalidOffset(previous, position);
      long offset = position.offset();
      if (moveIntoLog(position, startOffset, endOffset)) {
        result.removeInvalidOffsets(position.raftGroupId());
        return;
      }
      boolean isRepeated = previous.getAssignmentEpoch() == epoch;
      result.putInvalidOffsets(
          position.raftGroupId(),
          InvalidOffset.newBuilder()
              .setOffset(offset)
              .setLogStartOffset(startOffset)
              .setLogEndOffset(
                  invalid != null && isRepeated ? invalid.getLogEndOffset() : endOffset)
              .build());
    }

    @Override
    public void onCompletion() {
      long evictionMillis = records.getRecord(groupId).getEvictionMillis();
      records.putRecord(groupId, result.setEvictionMillis(evictionMillis).build());
    }

    /** Returns whether the offset is then valid. Only an eviction permits a change. */
    private boolean moveIntoLog(Position position, long startOffset, long endOffset) {
      InvalidOffset invalid = findInvalidOffset(records.getRecord(groupId), position);
      long offset = position.offset();
      if (invalid == null && offset >= startOffset && offset <= endOffset) {
        return true;
      }
      boolean wasKnown =
          invalid == null
              ? offset >= 0 && offset < startOffset && previousTopics.contains(getTopic(position))
              : startOffset >= invalid.getLogEndOffset();
      return wasKnown
          && followsEviction(groupId)
          && offsets.replaceOffset(groupId, position, startOffset);
    }
  }
}
