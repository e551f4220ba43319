package io.stretchlog.partition.backfill;

import io.stretchlog.storage.api.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The copy tasks of every replica that has a gap. Tasks are derived from the logs and never stored,
 * so a restart resumes wherever the durable data ends.
 */
final class CopyPlan {
  private final Map<Long, List<CopyTask>> tasksByGroupId = new LinkedHashMap<>();
  private long lastTaskId;

  /** Creates and returns tasks for the parts of the replica's gaps that no task owns. */
  List<CopyTask> createMissingTasks(BackfillReplica replica) {
    List<CopyTask> owners = new ArrayList<>(getTasks(replica.getLogId()));
    owners.sort(Comparator.comparingLong(task -> task.startOffset));
    List<CopyTask> created = new ArrayList<>();
    for (OffsetRange gap : replica.getGapsToCopy()) {
      long offset = gap.fromOffset();
      for (CopyTask owner : owners) {
        if (owner.endOffset > offset && owner.startOffset < gap.toOffset()) {
          if (owner.startOffset > offset) {
            created.add(createTask(replica, offset, owner.startOffset));
          }
          offset = owner.endOffset;
        }
      }
      if (offset < gap.toOffset()) {
        created.add(createTask(replica, offset, gap.toOffset()));
      }
    }
    return created;
  }

  /** Ends {@code task} at {@code offset} and returns a new task for the rest. */
  CopyTask splitTask(CopyTask task, long offset) {
    CopyTask rest = createTask(task.replica, offset, task.endOffset);
    rest.bytesPerOffset = task.bytesPerOffset;
    task.endOffset = offset;
    return rest;
  }

  void removeTask(CopyTask task) {
    List<CopyTask> tasks = tasksByGroupId.get(task.replica.getLogId());
    if (tasks != null && tasks.remove(task) && tasks.isEmpty()) {
      tasksByGroupId.remove(task.replica.getLogId());
    }
  }

  List<CopyTask> getTasks(long groupId) {
    return List.copyOf(tasksByGroupId.getOrDefault(groupId, List.of()));
  }

  /** Returns the task that has yet to receive {@code offset}, or null. */
  @Nullable CopyTask findTaskAt(long groupId, long offset) {
    return getTasks(groupId).stream()
        .filter(task -> task.getRequestOffset() <= offset && offset < task.endOffset)
        .findFirst()
        .orElse(null);
  }

  List<CopyTask> getAllTasks() {
    return tasksByGroupId.values().stream().flatMap(List::stream).toList();
  }

  int getPartitionCount() {
    return tasksByGroupId.size();
  }

  private CopyTask createTask(BackfillReplica replica, long startOffset, long endOffset) {
    CopyTask task = new CopyTask(++lastTaskId, replica, startOffset, endOffset);
    tasksByGroupId.computeIfAbsent(replica.getLogId(), unused -> new ArrayList<>(1)).add(task);
    return task;
  }
}
