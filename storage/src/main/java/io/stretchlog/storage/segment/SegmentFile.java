package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.proto.ExtentsRecord;
import io.stretchlog.storage.proto.Mutation;
import java.util.ArrayList;
import java.util.List;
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

  /** Returns where the written bytes are now. An I/O thread must retain the extents. */
  SegmentReader.Source getSource() {
    return new SegmentReader.Source(getPath(), List.copyOf(extents), salt, null, null);
  }

  /** Returns the last extent that starts at or before {@code offset}. */
  @Nullable Extent findExtent(long offset) {
    for (Extent extent : extents.reversed()) {
      if (extent.baseOffset() <= offset) {
        return extent;
      }
    }
    return null;
  }

  /** Returns the mutation that names the first {@code recordedExtentCount} extents. */
  Mutation encodeExtents() {
    if (recordedExtentCount == 0) {
      return CheckpointKey.EXTENTS.delete(id);
    }
    ExtentsRecord.Builder record = ExtentsRecord.newBuilder().setLogId(log.getLogId());
    for (Extent extent : extents.subList(0, recordedExtentCount)) {
      record
          .addFileIds(extent.file().id)
          .addFilePositions(extent.filePosition())
          .addLengths(extent.length())
          .addPositions(extent.position())
          .addBaseOffsets(extent.baseOffset());
    }
    return CheckpointKey.EXTENTS.put(id, record.build().toByteString());
  }
}
