package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.proto.Mutation;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All partition logs of a node. Loop-owned. */
public final class Segments implements SegmentStore {
  /** Commits the repairs of a recovery to the checkpoint file. */
  public interface RepairWriter {
    void commitRepairs(List<Mutation> repairs) throws IOException;
  }

  private final SegmentContext context;
  private final TreeMap<Long, SegmentedLog> logs = new TreeMap<>();

  /** Set until that deletion is durable, and with it all earlier ones. */
  private @Nullable LogState lastDeletedLog;

  /**
   * Recovers the logs that the loaded {@code checkpointFile} describes. Blocks.
   *
   * @param bootStamp the first of 2^32 numbers that no earlier boot has used
   */
  public Segments(
      IoContext io,
      StorageConfig config,
      CheckpointFile checkpointFile,
      RepairWriter repairWriter,
      IntSupplier formatVersion,
      long bootStamp)
      throws IOException {
    context = new SegmentContext(io, config, checkpointFile, formatVersion, bootStamp);
    new SegmentRecovery(context, checkpointFile, id -> getOrCreateLog(id).getState())
        .recoverLogs(repairWriter);
  }

  /** Sets the pressure of all storage, to which merges yield. */
  public void setStoragePressure(DoubleSupplier storagePressure) {
    context.merger.setStoragePressure(storagePressure);
  }

  @Override
  public PartitionLog openLog(long groupId) {
    return getOrCreateLog(groupId);
  }

  private SegmentedLog getOrCreateLog(long logId) {
    return logs.computeIfAbsent(logId, id -> new SegmentedLog(context, id, () -> removeLog(id)));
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

  /** Call about once a second: frees the space of deleted data, merges, and writes index files. */
  public void runMaintenance() {
    if (context.io.background().isBlocked()) {
      context.syncer.reclaimSpace();
    }
    context.merger.runMaintenance();
    context.indexFiles.runMaintenance();
  }

  /** Returns the backlog of writes and merges: at most 0 normally, and 1 at its limit. */
  public double getPressure() {
    return Math.max(context.writeBuffer.getPressure(), context.merger.getPressure());
  }

  public long getExtentBytes() {
    return context.merger.getExtentBytes();
  }

  public long getWrittenBytes() {
    return context.writeBuffer.getWrittenBytes();
  }

  public long getUnwrittenBytes() {
    return context.writeBuffer.getUnwrittenBytes();
  }

  public long getReadBytes() {
    return context.readBytes;
  }

  public long getTailCacheBytes() {
    return context.tailCache.getByteCount();
  }

  public long getDamagedRangeCount() {
    return context.damagedRangeCount;
  }
}
