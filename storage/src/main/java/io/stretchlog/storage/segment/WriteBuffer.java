package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.LoopTotal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Collects batches per file, so that every write is large. A file with enough of them is written
 * itself. The batches of the others become extents of one shared file, with one sync for all, so
 * the cost of making batches durable does not depend on the number of logs. Loop-owned; the buffers
 * of all loops share one limit.
 */
final class WriteBuffer {
  private static final int FULL_FILE_BYTES = 1 << 20;
  private static final int MAX_WRITE_BYTES = 2 << 20;

  /** A busy file is synced in steps, so that no single flush occupies the device for long. */
  private static final int MAX_UNSYNCED_BYTES = 8 << 20;

  /** Bounds the writes that a checkpoint waits behind. */
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  private final SegmentContext context;
  private final IoContext io;
  private final long maxBytes;
  private final long sharedWriteBytes;
  private final SegmentWriter writer;
  private final LoopTotal.Part bufferedBytes;
  private final LoopTotal.Part submittedBytes;

  /** Files with batches that are not yet submitted, oldest first. */
  private final LinkedHashSet<SegmentFile> bufferedFiles = new LinkedHashSet<>();

  /** Those of {@code bufferedFiles} that gain nothing by collecting more. */
  private final LinkedHashSet<SegmentFile> fullFiles = new LinkedHashSet<>();

  private List<SegmentWrite> sharedWrites = new ArrayList<>();
  private long sharedBytes;

  WriteBuffer(SegmentContext context) {
    this.context = context;
    io = context.io;
    maxBytes = context.config.writeBufferBytes();
    sharedWriteBytes = Math.min(MAX_WRITE_BYTES, maxBytes / 4 / context.totals.loopCount);
    bufferedBytes = context.totals.bufferedBytes.createPart(io.loopIndex());
    submittedBytes = context.totals.submittedBytes.createPart(io.loopIndex());
    writer = new SegmentWriter((int) Math.min(2 * MAX_WRITE_BYTES, maxBytes));
  }

  /** Call {@link #submitDueFiles} next, or after the last of several batches. */
  void append(SegmentFile file, StoredBatch batch) {
    if (file.getBufferedBytes() == 0) {
      bufferedFiles.add(file);
    }
    int storedBytes = BatchFormat.getStoredBytes(batch);
    file.unwritten.add(batch);
    file.appendedBytes += storedBytes;
    bufferedBytes.addValue(storedBytes);
    io.freeSpace().countWrittenBytes(storedBytes);
    if (file.getBufferedBytes() >= FULL_FILE_BYTES && !file.isMerging) {
      fullFiles.add(file);
    }
  }

  /** Starts the writes that the buffers of other loops have made necessary. */
  void enforceLimit() {
    bufferedBytes.refreshOtherParts();
    submitDueFiles();
  }

  void submitDueFiles() {
    while (submittedBytes.getValue() < MAX_QUEUED_BYTES && !fullFiles.isEmpty()) {
      submit(fullFiles.getFirst());
    }
    // A shared write that has been started is filled up.
    while (!bufferedFiles.isEmpty()
        && (sharedBytes > 0
            || (submittedBytes.getValue() < MAX_QUEUED_BYTES
                && bufferedBytes.exceedsShare(maxBytes / 2)))) {
      submit(bufferedFiles.getFirst());
    }
    flushSharedWrites();
  }

  /** Starts to write the buffered batches of {@code file}. Call {@link #flushSharedWrites} next. */
  void submit(SegmentFile file) {
    if (!discard(file)) {
      return;
    }
    SegmentWrite write = new SegmentWrite(file);
    long byteCount = write.byteCount;
    submittedBytes.addValue(byteCount);
    boolean isSmall = byteCount < context.config.getMergeBytes() / 2;
    if (file.isMerging || (isSmall && context.isFormatRaised())) {
      sharedWrites.add(write);
      sharedBytes += byteCount;
      if (sharedBytes >= sharedWriteBytes) {
        flushSharedWrites();
      }
    } else {
      submitOwnWrite(write);
    }
  }

  private void submitOwnWrite(SegmentWrite write) {
    SegmentFile file = write.file;
    file.isCreated = true;
    file.unsyncedBytes += write.byteCount;
    boolean shouldSync = file.unsyncedBytes >= MAX_UNSYNCED_BYTES;
    if (shouldSync) {
      file.unsyncedBytes = 0;
    }
    List<SegmentWrite> writes = List.of(write);
    encodeWrites(
        writes,
        () ->
            io.background()
                .execute(() -> writeOwnFile(write, shouldSync), () -> completeWrites(writes)));
  }

  /** Runs on the background queue. */
  private void writeOwnFile(SegmentWrite write, boolean shouldSync) throws IOException {
    if (write.file.isReclaimed) {
      return;
    }
    try (DiskFile target = io.disk().open(write.file.getPath(), Disk.Mode.WRITE)) {
      writer.write(target, write.getStoredPosition(), List.of(write.toRun()));
      if (shouldSync) {
        target.sync();
      }
    } catch (IOException e) {
      throw DamagedFiles.recordWriteFailure(io.disk(), write.file.getPath(), e);
    }
  }

  /** Calls {@code onEncoded} once the stored bytes of these and all earlier writes are known. */
  private void encodeWrites(List<SegmentWrite> writes, Runnable onEncoded) {
    List<SegmentWrite> compressed = writes.stream().filter(SegmentWrite::isCompressed).toList();
    Runnable finishEncoding =
        () -> {
          writes.forEach(SegmentWrite::assignStoredPosition);
          for (SegmentWrite write : compressed) {
            write.file.log.recordCompression(write.byteCount, write.getStoredBytes());
            context.totals.compressionInputBytes.addAndGet(write.byteCount);
            context.totals.compressionOutputBytes.addAndGet(write.getStoredBytes());
          }
          onEncoded.run();
        };
    if (compressed.isEmpty()) {
      context.writeOrder.runInOrder(finishEncoding);
      return;
    }
    context.writeOrder.runAfterEncoding(
        () -> {
          for (SegmentWrite write : compressed) {
            write.compressBatches();
          }
          return compressed;
        },
        _ -> finishEncoding.run());
  }

  /** Queues one write and sync for the small files that {@link #submit} has collected. */
  void flushSharedWrites() {
    if (sharedWrites.isEmpty()) {
      return;
    }
    List<SegmentWrite> writes = sharedWrites;
    sharedWrites = new ArrayList<>();
    sharedBytes = 0;
    ExtentFile target = context.extentFiles.selectFile();
    List<Extent> extents = new ArrayList<>();
    for (SegmentWrite write : writes) {
      int length = Math.toIntExact(write.byteCount);
      extents.add(
          new Extent(target, write.position, length, write.batches.getFirst().baseOffset()));
      context.merger.addExtent(write.file, extents.getLast());
      target.allocatedBytes += length;
    }
    encodeWrites(writes, () -> queueExtents(target, writes, extents));
  }

  private void queueExtents(ExtentFile target, List<SegmentWrite> writes, List<Extent> extents) {
    int position = target.storedBytes;
    for (int i = 0; i < writes.size(); i++) {
      SegmentWrite write = writes.get(i);
      int storedBytes = Math.toIntExact(write.getStoredBytes());
      extents
          .get(i)
          .setLocation(
              new Extent.Location(target.storedBytes, write.getStoredPosition(), storedBytes));
      target.storedBytes += storedBytes;
    }
    io.background()
        .execute(() -> writeExtents(target.path, position, writes), () -> completeWrites(writes));
  }

  /** Runs on the background queue. The page cache keeps the bytes for the merge and for readers. */
  private void writeExtents(String path, int position, List<SegmentWrite> writes)
      throws IOException {
    List<SegmentWriter.Run> runs = new ArrayList<>();
    try (DiskFile target = io.disk().open(path, Disk.Mode.CACHED_WRITE)) {
      long runsPosition = position;
      for (SegmentWrite write : writes) {
        if (write.file.isReclaimed) {
          runsPosition = writer.write(target, runsPosition, runs) + write.getStoredBytes();
          runs.clear();
        } else {
          runs.add(write.toRun());
        }
      }
      writer.write(target, runsPosition, runs);
      target.sync();
    }
    if (position == 0) {
      io.disk().syncDirectory(ExtentFile.DIRECTORY);
    }
  }

  private void completeWrites(List<SegmentWrite> writes) {
    for (SegmentWrite write : writes) {
      SegmentFile file = write.file;
      int batchCount = write.batches.size();
      file.unwritten = new ArrayList<>(file.unwritten.subList(batchCount, file.unwritten.size()));
      file.submittedCount -= batchCount;
      file.writtenBytes += write.byteCount;
      submittedBytes.addValue(-write.byteCount);
      context.totals.writtenBytes.addAndGet(write.byteCount);
    }
    submitDueFiles();
    context.merger.startDueMerges();
  }

  /** Stops buffering the batches of {@code file}, and returns whether it had any. */
  boolean discard(SegmentFile file) {
    if (!bufferedFiles.remove(file)) {
      return false;
    }
    fullFiles.remove(file);
    bufferedBytes.addValue(-file.getBufferedBytes());
    return true;
  }

  /** Returns the backlog of the buffers of all loops. Thread-safe. */
  double getNodePressure() {
    long normalBytes = maxBytes / 2 + context.totals.loopCount * sharedWriteBytes;
    return (double) (context.totals.getUnwrittenBytes() - normalBytes) / (maxBytes - normalBytes);
  }
}
