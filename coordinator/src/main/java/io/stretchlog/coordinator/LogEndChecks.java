package io.stretchlog.coordinator;

import io.stretchlog.coordinator.AssignedOffsets.Position;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Confirms before an eviction that no owner has committed an offset above its log's end. Such an
 * offset tells nothing of the owner's position, and would reset its successor.
 */
final class LogEndChecks {
  private static final long FAILURE_BACKOFF_MILLIS = 200;
  private static final long REFUSAL_BACKOFF_MILLIS = 3_000;

  private final EventLoop loop;
  private final OffsetLookup offsetLookup;

  /** The groups with lookups in flight, or in a backoff. */
  private final Set<String> busyGroupIds = new HashSet<>();

  private final Set<String> refusedGroupIds = new HashSet<>();

  LogEndChecks(EventLoop loop, OffsetLookup offsetLookup) {
    this.loop = loop;
    this.offsetLookup = offsetLookup;
  }

  boolean isBusy(String groupId) {
    return busyGroupIds.contains(groupId);
  }

  /** Returns whether the group's last check has failed or found an offset above the end. */
  boolean isRefused(String groupId) {
    return refusedGroupIds.contains(groupId);
  }

  /** Runs {@code action} only if no offset of {@code positions} is above its end. */
  void checkEnds(String groupId, List<Position> positions, Runnable action) {
    if (positions.isEmpty()) {
      action.run();
      return;
    }
    busyGroupIds.add(groupId);
    Check check = new Check(groupId, positions.size(), action);
    for (Position position : positions) {
      offsetLookup.listOffset(
          position.raftGroupId(),
          PartitionClient.LATEST_TIMESTAMP,
          end -> check.handleEnd(position, end));
    }
  }

  void removeRefusal(String groupId) {
    refusedGroupIds.remove(groupId);
  }

  private final class Check {
    private final String groupId;
    private final Runnable action;
    private int pendingCount;
    private long backoffMillis;

    Check(String groupId, int pendingCount, Runnable action) {
      this.groupId = groupId;
      this.pendingCount = pendingCount;
      this.action = action;
    }

    void handleEnd(Position position, OffsetResult end) {
      if (end.error() != PartitionError.NONE) {
        backoffMillis = Math.max(backoffMillis, FAILURE_BACKOFF_MILLIS);
      } else if (position.offset() > end.offset()) {
        backoffMillis = REFUSAL_BACKOFF_MILLIS;
      }
      if (--pendingCount == 0) {
        loop.execute(this::finishCheck);
      }
    }

    private void finishCheck() {
      if (backoffMillis == 0) {
        refusedGroupIds.remove(groupId);
        busyGroupIds.remove(groupId);
        action.run();
      } else {
        refusedGroupIds.add(groupId);
        loop.scheduleMillis(backoffMillis, () -> busyGroupIds.remove(groupId));
      }
    }
  }
}
