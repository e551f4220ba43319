package io.stretchlog.storage.segment;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.OffsetRange;
import io.stretchlog.storage.PartitionLog;
import io.stretchlog.storage.SegmentStore;
import io.stretchlog.storage.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.proto.LogRecord;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.proto.SegmentRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All partition logs of a node. Loop-owned.
 *
 * <p>The checkpoint file says which bytes of which segment files are valid, so recovery reads no
 * segment: bytes past a recorded end are overwritten, and unrecorded files are deleted.
 */
public final class Segments implements SegmentStore {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
  private static final Pattern FILE_NAME = Pattern.compile("-?[0-9]+-[0-9]+\\.log");

  private final SegmentContext context;
  private final TreeMap<Long, SegmentedLog> logs = new TreeMap<>();

  /** Recovers the logs that the loaded {@code checkpointFile} describes. Blocks. */
  public Segments(IoContext io, StorageConfig config, CheckpointFile checkpointFile)
      throws IOException {
    context = new SegmentContext(io, config, checkpointFile);
    for (Map.Entry<String, ByteString> log :
        checkpointFile.getValues(CheckpointKey.LOG).entrySet()) {
      long startOffset = LogRecord.parseFrom(log.getValue()).getStartOffset();
      getOrCreateLog(Long.parseLong(log.getKey())).getState().getMap().setStartOffset(startOffset);
    }
    recoverSegments(io.disk(), checkpointFile);
  }

  private void recoverSegments(Disk disk, CheckpointFile checkpointFile) throws IOException {
    disk.createDirectory(SegmentFile.DIRECTORY);
    Set<String> paths = new LinkedHashSet<>();
    for (String name : disk.list(SegmentFile.DIRECTORY)) {
      if (FILE_NAME.matcher(name).matches()) {
        paths.add(SegmentFile.DIRECTORY + "/" + name);
      }
    }
    TreeMap<Long, SegmentRecord> records = new TreeMap<>();
    for (var record : checkpointFile.getValues(CheckpointKey.SEGMENT).entrySet()) {
      records.put(Long.parseLong(record.getKey()), SegmentRecord.parseFrom(record.getValue()));
    }
    // A segment's id is at least that of its file.
    context.nextId = records.isEmpty() ? 0 : records.lastKey() + 1;
    Map<Long, SegmentFile> files = new HashMap<>();
    List<Mutation> removals = new ArrayList<>();
    Set<String> orphanPaths = new LinkedHashSet<>(paths);
    // Newest first: after damage to the checkpoint file, replaced segments can reappear.
    for (Map.Entry<Long, SegmentRecord> entry : records.descendingMap().entrySet()) {
      SegmentRecord record = entry.getValue();
      SegmentFile file = files.computeIfAbsent(record.getFileId(), id -> describeFile(record));
      file.setWrittenBytes(Math.max(file.writtenBytes, record.getEndPosition()));
      file.syncedBytes = file.writtenBytes;
      if (addRecovered(new Segment(entry.getKey(), file, record), record.getLogId(), paths)) {
        orphanPaths.remove(file.path);
      } else {
        removals.add(CheckpointKey.SEGMENT.delete(entry.getKey()));
      }
    }
    if (!removals.isEmpty()) {
      checkpointFile.commit(removals);
    }
    for (String path : orphanPaths) {
      disk.delete(path);
    }
    disk.syncDirectory(SegmentFile.DIRECTORY);
  }

  private static SegmentFile describeFile(SegmentRecord record) {
    return new SegmentFile(record.getLogId(), record.getFileId(), 0, record.getEndPosition() == 0);
  }

  /** Returns false if the segment has no file, is deleted or overlaps a newer one. */
  private boolean addRecovered(Segment segment, long logId, Set<String> existingPaths) {
    LogState state = getOrCreateLog(logId).getState();
    if (segment.getEndPosition() > 0 && !existingPaths.contains(segment.getFile().path)) {
      LOG.error("Segment file {} is missing; its offsets are now a gap", segment.getFile().path);
      context.damagedRangeCount++;
      return false;
    }
    long fromOffset = Math.max(segment.getFromOffset(), state.getMap().getStartOffset());
    if (!state
        .getMap()
        .findUncovered(fromOffset, segment.getToOffset())
        .equals(List.of(new OffsetRange(fromOffset, segment.getToOffset())))) {
      return false;
    }
    if (fromOffset > segment.getFromOffset()) {
      segment.seal();
    }
    state.addDurable(segment);
    return true;
  }

  @Override
  public PartitionLog openLog(long groupId) {
    return getOrCreateLog(groupId);
  }

  private SegmentedLog getOrCreateLog(long logId) {
    return logs.computeIfAbsent(logId, id -> new SegmentedLog(context, id, () -> logs.remove(id)));
  }

  @Override
  public List<Long> getLogIds() {
    return List.copyOf(logs.keySet());
  }

  /** Returns whether every change to the log, if it exists, is durable. */
  private boolean isDurable(long logId) {
    SegmentedLog log = logs.get(logId);
    return log == null || log.getState().isDurable();
  }

  /** Returns whether the log, if it exists, has batches that only the WAL holds durably. */
  public boolean hasUnsyncedBatches(long logId) {
    SegmentedLog log = logs.get(logId);
    return log != null && log.getState().hasUnsyncedBatches();
  }

  /** Makes those of the logs durable that exist. {@code onDurable} may run inside the call. */
  public void sync(List<Long> logIds, Runnable onDurable) {
    List<Long> dirtyIds = logIds.stream().filter(id -> !isDurable(id)).toList();
    if (dirtyIds.isEmpty()) {
      onDurable.run();
      return;
    }
    AtomicInteger remainingCount = new AtomicInteger(dirtyIds.size());
    for (long logId : dirtyIds) {
      context.syncer.sync(
          getOrCreateLog(logId).getState(),
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              onDurable.run();
            }
          });
    }
  }

  /** Frees the space of deleted data while the background queue is blocked, then retries it. */
  public void reclaimSpace() {
    context.syncer.reclaimSpace();
  }

  /** Returns the backlog of unwritten batches: at most 0 normally, and 1 at the memory limit. */
  public double getPressure() {
    return context.writeBuffer.getPressure();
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
