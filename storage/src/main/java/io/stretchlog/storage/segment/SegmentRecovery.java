package io.stretchlog.storage.segment;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.proto.ExtentsRecord;
import io.stretchlog.storage.proto.LogRecord;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.proto.SegmentRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds all logs from the checkpoint file, which says which bytes of which files are valid. No
 * batch is read: bytes past a recorded end are overwritten later, and unrecorded files are deleted.
 * Blocks; used once, at startup.
 */
final class SegmentRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRecovery.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("-?[0-9]+-[0-9]+\\.(log|log\\.failed|index)|[0-9]+\\.extents");
  private static final Pattern SEGMENT_ID = Pattern.compile("-([0-9]+)\\.(log|index)$");
  private static final List<String> DIRECTORIES =
      List.of(SegmentFile.DIRECTORY, ExtentFile.DIRECTORY, IndexFiles.DIRECTORY);

  private final SegmentTotals totals;
  private final Disk disk;
  private final CheckpointFile checkpointFile;
  private final LongFunction<LogState> logs;

  /** Each existing file, and whether a segment uses it. */
  private final Map<String, Boolean> isUsedByPath = new LinkedHashMap<>();

  private final Map<Long, SegmentFile> files = new LinkedHashMap<>();
  private final Map<Long, ExtentFile> extentFiles = new HashMap<>();
  private final Map<String, ByteString> extentRecords;

  /** The files that a write could not change. Their unmerged extents are lost. */
  private final Set<SegmentFile> readOnlyFiles = new HashSet<>();

  private final List<Mutation> repairs = new ArrayList<>();

  SegmentRecovery(
      Disk disk, SegmentTotals totals, CheckpointFile checkpointFile, LongFunction<LogState> logs) {
    this.disk = disk;
    this.totals = totals;
    this.checkpointFile = checkpointFile;
    this.logs = logs;
    extentRecords = checkpointFile.getValues(CheckpointKey.EXTENTS);
  }

  void recoverLogs(SegmentStores.RepairWriter repairWriter) throws IOException {
    for (String directory : DIRECTORIES) {
      disk.createDirectory(directory);
      for (String name : disk.list(directory)) {
        if (FILE_NAME.matcher(name).matches()) {
          isUsedByPath.put(directory + "/" + name, false);
        }
      }
    }
    for (var log : checkpointFile.getValues(CheckpointKey.LOG).entrySet()) {
      logs.apply(Long.parseLong(log.getKey())).loadRecord(LogRecord.parseFrom(log.getValue()));
    }
    for (var page : checkpointFile.getValues(CheckpointKey.CATALOG).entrySet()) {
      String[] ids = page.getKey().split("/", 2);
      logs.apply(Long.parseLong(ids[0])).loadCatalogPage(Long.parseLong(ids[1]), page.getValue());
    }
    TreeMap<Long, ByteString> records = new TreeMap<>();
    checkpointFile
        .getValues(CheckpointKey.SEGMENT)
        .forEach((key, value) -> records.put(Long.parseLong(key), value));
    // A segment's id is at least that of its file.
    totals.nextSegmentId.set(records.isEmpty() ? 0 : records.lastKey() + 1);
    // Newest first: after damage to the checkpoint file, replaced segments can reappear.
    for (Map.Entry<Long, ByteString> entry : records.descendingMap().entrySet()) {
      if (!recoverSegment(entry.getKey(), SegmentRecord.parseFrom(entry.getValue()))) {
        repairs.add(CheckpointKey.SEGMENT.delete(entry.getKey()));
      }
    }
    readOnlyFiles.forEach(file -> file.extents.clear());
    queueMerges();
    if (!repairs.isEmpty()) {
      repairWriter.commitRepairs(repairs);
    }
    deleteUnusedFiles();
  }

  /** Returns false if the segment has no usable file, is deleted or overlaps a newer one. */
  private boolean recoverSegment(long id, SegmentRecord record) throws IOException {
    LogState log = logs.apply(record.getLogId());
    SegmentFile file = files.get(record.getFileId());
    if (file == null) {
      file = new SegmentFile(log, record.getFileId(), new Salt(record.getSalt()));
      loadExtents(file);
      checkFailedWrite(file);
      files.put(file.id, file);
    }
    file.setWrittenBytes(Math.max(file.writtenBytes, record.getEndPosition()));
    Segment segment = removeMissingBlocks(new Segment(id, file, record));
    if (segment == null || isUnwritable(segment)) {
      recordLoss(log, record);
      return false;
    }
    if (segment.getToOffset() < record.getToOffset()) {
      recordLoss(log, record);
    }
    long fromOffset = Math.max(segment.getFromOffset(), log.getMap().getStartOffset());
    if (!log.getMap()
        .findUncovered(fromOffset, segment.getToOffset())
        .equals(List.of(new OffsetRange(fromOffset, segment.getToOffset())))) {
      return false;
    }
    if (fromOffset > segment.getFromOffset() || readOnlyFiles.contains(file)) {
      segment.seal();
    }
    // After damage to the checkpoint file, extents can be newer than the segment's record.
    if (!file.extents.isEmpty() && file.extents.getLast().getEndPosition() > file.writtenBytes) {
      segment.seal();
    }
    if (!segment.isSealed()) {
      segment.resumeWrites();
    }
    log.addDurable(segment);
    isUsedByPath.replace(file.getPath(), true);
    isUsedByPath.replace(
        file.getPath() + DamagedFiles.FAILURE_SUFFIX, readOnlyFiles.contains(file));
    if (segment.hasIndexFile()) {
      isUsedByPath.replace(IndexFiles.getPath(segment), true);
    }
    return true;
  }

  private void recordLoss(LogState log, SegmentRecord record) {
    log.recordLoss(record.getToOffset());
    repairs.add(log.toMutation());
  }

  /** A read finds any damaged file, but a write to one would stop the node after every start. */
  private boolean isUnwritable(Segment segment) throws IOException {
    SegmentFile file = segment.getFile();
    boolean isDamaged =
        (!segment.isSealed() || !file.extents.isEmpty())
            && isUsedByPath.containsKey(file.getPath())
            && DamagedFiles.isDamaged(disk, file.getPath());
    if (isDamaged) {
      totals.damagedRangeCount.incrementAndGet();
    }
    return isDamaged;
  }

  private void checkFailedWrite(SegmentFile file) throws IOException {
    String path = file.getPath();
    if (isUsedByPath.containsKey(path + DamagedFiles.FAILURE_SUFFIX)
        && isUsedByPath.containsKey(path)
        && DamagedFiles.hasUnreadableSector(disk, path)) {
      readOnlyFiles.add(file);
    }
  }

  private void loadExtents(SegmentFile file) throws IOException {
    ExtentsRecord record =
        ExtentsRecord.parseFrom(
            extentRecords.getOrDefault(Long.toString(file.id), ByteString.EMPTY));
    for (int i = 0; i < record.getFileIdsCount() && record.getLogId() == file.log.getLogId(); i++) {
      Extent extent =
          new Extent(
              extentFiles.computeIfAbsent(record.getFileIds(i), ExtentFile::new),
              record.getPositions(i),
              record.getLengths(i),
              record.getBaseOffsets(i));
      boolean isRaw = record.getStoredPositionsCount() == 0;
      extent.setLocation(
          new Extent.Location(
              record.getFilePositions(i),
              isRaw ? extent.position : record.getStoredPositions(i),
              isRaw ? extent.length : record.getStoredLengths(i)));
      file.extents.add(extent);
    }
  }

  /** Returns the blocks of {@code segment} before the first that needs a missing file, or null. */
  private @Nullable Segment removeMissingBlocks(Segment segment) {
    SegmentFile file = segment.getFile();
    SegmentReader.Source source = file.getSource();
    for (SegmentReader.Range range :
        source.listRanges(segment.getStartPosition(), segment.getEndPosition())) {
      if (!isUsedByPath.containsKey(range.path())
          || (readOnlyFiles.contains(file) && !range.path().equals(file.getPath()))) {
        LOG.error(
            "File {} is missing or cannot be merged; its offsets are now a gap", range.path());
        totals.damagedRangeCount.incrementAndGet();
        int blockCount = segment.findBlockByPosition(range.position());
        if (blockCount == 0) {
          return null;
        }
        Segment prefix = segment.slice(segment.getId(), 0, blockCount);
        repairs.add(prefix.captureMutation().get());
        return prefix;
      }
    }
    return segment;
  }

  /** Passes the extents of the recovered files to the merger, and drops all other extents. */
  private void queueMerges() {
    List<SegmentFile> oldestFirst =
        files.values().stream()
            .filter(file -> file.segmentCount > 0 && !file.extents.isEmpty())
            .sorted(Comparator.comparingLong(file -> file.extents.getFirst().file.id))
            .toList();
    for (SegmentFile file : oldestFirst) {
      extentRecords.remove(Long.toString(file.id));
      List<Extent> extents = file.extents;
      file.extents = new ArrayList<>();
      file.recordedExtentCount = extents.size();
      for (Extent extent : extents) {
        file.log.getContext().merger.addExtent(file, extent);
        isUsedByPath.replace(extent.file.path, true);
      }
    }
    extentRecords.keySet().forEach(key -> repairs.add(CheckpointKey.EXTENTS.delete(key)));
  }

  private void deleteUnusedFiles() throws IOException {
    for (Map.Entry<String, Boolean> file : isUsedByPath.entrySet()) {
      if (!file.getValue() && !DamagedFiles.tryDelete(disk, file.getKey())) {
        // A new file must not get the same name. Extent files never do.
        Matcher name = SEGMENT_ID.matcher(file.getKey());
        if (name.find()) {
          totals.nextSegmentId.accumulateAndGet(Long.parseLong(name.group(1)) + 1, Math::max);
        }
      }
    }
    for (String directory : DIRECTORIES) {
      disk.syncDirectory(directory);
    }
  }
}
