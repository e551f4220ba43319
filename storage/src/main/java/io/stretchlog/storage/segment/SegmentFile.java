package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.proto.ExtentsRecord;
import io.stretchlog.storage.proto.Mutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The write state of one append-only file of batches. It backs one {@link Segment}, or several once
 * a damaged block has been cut out. Ranges that {@code extents} cover are not yet in the file
 * itself. Loop-owned; {@link WriteBuffer} advances the positions.
 */
final class SegmentFile {
  static final String DIRECTORY = "segments";

  final LogState log;
  final long id;
  final Salt salt;

  /** The batches after {@code writtenBytes}. The first {@code submittedCount} are being written. */
  List<StoredBatch> unwritten = new ArrayList<>();

  int submittedCount;
  long writtenBytes;
  long submittedBytes;
  long appendedBytes;

  /** By position. Queued or durable transactions name the first {@code recordedExtentCount}. */
  List<Extent> extents = new ArrayList<>();

  int recordedExtentCount;

  /** Whether {@link ExtentMerger} is writing to the file, which excludes other writers. */
  boolean isMerging;

  /** The bytes submitted to the file itself since its last sync was submitted. */
  long unsyncedBytes;

  /** Whether any bytes have been submitted to the file itself. */
  boolean isCreated;

  /** Whether a sync of the directory entry has been submitted. */
  boolean isLinked;

  /** Whether the file was deleted to free a full disk, so its queued writes must be skipped. */
  volatile boolean isReclaimed;

  int segmentCount;

  /** Set while a compressed file can be written. */
  @Nullable BlockLayout layout;

  // Of the batches of a compressed file that are not yet submitted, by logical position.
  private Set<Long> indexBlockPositions = Set.of();
  private Map<Long, CompressedBlock> receivedBlocks = Map.of();

  SegmentFile(LogState log, long id, Salt salt) {
    this.log = log;
    this.id = id;
    this.salt = salt;
  }

  String getPath() {
    return DIRECTORY + "/" + log.getLogId() + "-" + id + ".log";
  }

  /** Declares that the file has {@code byteCount} bytes that did not pass the write buffer. */
  void setWrittenBytes(long byteCount) {
    writtenBytes = byteCount;
    submittedBytes = byteCount;
    appendedBytes = byteCount;
  }

  long getBufferedBytes() {
    return appendedBytes - submittedBytes;
  }

  /** Notes that the next appended batch starts a block of the index. */
  void startIndexBlock() {
    if (layout != null) {
      if (indexBlockPositions.isEmpty()) {
        indexBlockPositions = new HashSet<>();
      }
      indexBlockPositions.add(appendedBytes);
    }
  }

  /** Notes that the next appended batches are expected to be those of {@code block}. */
  void startReceivedBlock(CompressedBlock block) {
    if (receivedBlocks.isEmpty()) {
      receivedBlocks = new HashMap<>();
    }
    receivedBlocks.put(appendedBytes, block);
  }

  Set<Long> takeIndexBlockPositions() {
    Set<Long> taken = indexBlockPositions;
    indexBlockPositions = Set.of();
    return taken;
  }

  Map<Long, CompressedBlock> takeReceivedBlocks() {
    Map<Long, CompressedBlock> taken = receivedBlocks;
    receivedBlocks = Map.of();
    return taken;
  }

  /** Returns where the written bytes are now. An I/O thread must retain the extents. */
  SegmentReader.Source getSource() {
    List<Extent> written =
        extents.stream().filter(extent -> extent.position < writtenBytes).toList();
    return new SegmentReader.Source(getPath(), written, salt, null, null);
  }

  /** Returns the last extent that starts at or before {@code offset}. */
  @Nullable Extent findExtent(long offset) {
    for (Extent extent : extents.reversed()) {
      if (extent.baseOffset <= offset) {
        return extent;
      }
    }
    return null;
  }

  /**
   * Returns the mutation that names the first {@code recordedExtentCount} extents. It is available
   * once their writes have passed {@link WriteOrder}.
   */
  Supplier<Mutation> captureExtents() {
    List<Extent> recorded = List.copyOf(extents.subList(0, recordedExtentCount));
    return () -> recorded.isEmpty() ? CheckpointKey.EXTENTS.delete(id) : encodeExtents(recorded);
  }

  private Mutation encodeExtents(List<Extent> recorded) {
    ExtentsRecord.Builder record = ExtentsRecord.newBuilder().setLogId(log.getLogId());
    for (Extent extent : recorded) {
      Extent.Location location = extent.getLocation();
      record
          .addFileIds(extent.file.id)
          .addFilePositions(location.filePosition())
          .addLengths(extent.length)
          .addPositions(extent.position)
          .addBaseOffsets(extent.baseOffset)
          .addStoredPositions(location.storedPosition())
          .addStoredLengths(location.storedBytes());
    }
    if (record.getStoredPositionsList().equals(record.getPositionsList())
        && record.getStoredLengthsList().equals(record.getLengthsList())) {
      record.clearStoredPositions().clearStoredLengths();
    }
    return CheckpointKey.EXTENTS.put(id, record.build().toByteString());
  }
}
