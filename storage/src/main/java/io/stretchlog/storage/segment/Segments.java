package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.SegmentStore;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The partition logs of one loop. Loop-owned. */
public final class Segments implements SegmentStore {
  private final SegmentContext context;
  private final TreeMap<Long, SegmentedLog> logs = new TreeMap<>();

  /** Set until that deletion is durable, and with it all earlier ones. */
  private @Nullable LogState lastDeletedLog;

  Segments(SegmentContext context) {
    this.context = context;
  }

  @Override
  public LocalLog openLog(long groupId) {
    return getOrCreateLog(groupId);
  }

  SegmentedLog getOrCreateLog(long logId) {
    return logs.computeIfAbsent(logId, this::createLog);
  }

  private SegmentedLog createLog(long logId) {
    context.io.requireOwnedGroup(SegmentStore.getGroupId(logId));
    return new SegmentedLog(context, logId, () -> removeLog(logId));
  }

  private void removeLog(long logId) {
    LogState deleted = Objects.requireNonNull(logs.remove(logId)).getState();
    lastDeletedLog = deleted;
    context.syncer.sync(
        deleted,
        () -> {
          if (deleted.equals(lastDeletedLog)) {
            lastDeletedLog = null;
          }
        });
  }

  @Override
  public boolean containsLog(long logId) {
    return logs.containsKey(logId);
  }

  @Override
  public List<Long> getLogIds() {
    return List.copyOf(logs.keySet());
  }

  private Stream<LogState> streamLogsOfGroup(long groupId) {
    return Stream.of(logs.get(groupId), logs.get(SegmentStore.getAuxiliaryLogId(groupId)))
        .filter(Objects::nonNull)
        .map(SegmentedLog::getState);
  }

  /** Returns whether a log of the group has batches that only the WAL holds durably. */
  public boolean hasUnsyncedBatches(long groupId) {
    return streamLogsOfGroup(groupId).anyMatch(LogState::hasUnsyncedBatches);
  }

  /**
   * Makes the logs of the groups durable, and all deletions of logs. {@code onDurable} may run
   * inside the call.
   */
  public void sync(List<Long> groupIds, Runnable onDurable) {
    List<LogState> dirtyLogs =
        Stream.concat(
                groupIds.stream()
                    .flatMap(this::streamLogsOfGroup)
                    .distinct()
                    .filter(log -> !log.isDurable()),
                Stream.ofNullable(lastDeletedLog))
            .toList();
    if (dirtyLogs.isEmpty()) {
      onDurable.run();
      return;
    }
    AtomicInteger remainingCount = new AtomicInteger(dirtyLogs.size());
    for (LogState log : dirtyLogs) {
      context.syncer.sync(
          log,
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              onDurable.run();
            }
          });
    }
  }

  /**
   * Call about once a second: frees the space of deleted data, merges, compresses, and writes index
   * files.
   */
  public void runMaintenance() {
    if (context.io.background().isBlocked()) {
      context.syncer.reclaimSpace();
    }
    enforceMemoryLimits();
    context.merger.runMaintenance();
    context.compressor.runMaintenance();
    context.indexFiles.runMaintenance();
  }

  /** Gives up the memory above this loop's share that other loops have begun to use. */
  public void enforceMemoryLimits() {
    context.tailCache.enforceLimit();
    context.writeBuffer.enforceLimit();
  }
}
