package io.stretchlog.storage.segment;

import io.stretchlog.storage.StorageConfig;
import io.stretchlog.storage.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.IoContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Collects batches per file, so that segment writes are few and large. Loop-owned. */
final class WriteBuffer {
  private static final int WRITE_BYTES = 1 << 20;
  private static final int MAX_ENCODE_BYTES = 2 << 20;

  /** A busy file is synced in steps, so that no single flush occupies the device for long. */
  private static final int MAX_UNSYNCED_BYTES = 8 << 20;

  private final IoContext io;
  private final long maxBytes;
  private final SegmentWriter writer;

  /** Files with batches that are not yet submitted, oldest first. */
  private final LinkedHashSet<SegmentFile> bufferedFiles = new LinkedHashSet<>();

  private long bufferedBytes;
  private long submittedBytes;
  private long writtenBytes;

  WriteBuffer(IoContext io, StorageConfig config) {
    this.io = io;
    maxBytes = config.writeBufferBytes();
    writer = new SegmentWriter((int) Math.min(MAX_ENCODE_BYTES, maxBytes));
  }

  void append(SegmentFile file, StoredBatch batch) {
    if (file.appendedBytes == file.submittedBytes) {
      bufferedFiles.add(file);
    }
    int storedBytes = BatchFormat.getStoredBytes(batch);
    file.unwritten.add(batch);
    file.appendedBytes += storedBytes;
    bufferedBytes += storedBytes;
    io.freeSpace().countWrittenBytes(storedBytes);
    if (file.appendedBytes - file.submittedBytes >= WRITE_BYTES) {
      submit(file);
    }
    while (bufferedBytes > maxBytes / 2) {
      submit(bufferedFiles.getFirst());
    }
  }

  /** Queues the write of the buffered batches of {@code file}, if there are any. */
  void submit(SegmentFile file) {
    if (!bufferedFiles.remove(file)) {
      return;
    }
    List<StoredBatch> batches =
        List.copyOf(file.unwritten.subList(file.submittedCount, file.unwritten.size()));
    long position = file.submittedBytes;
    long byteCount = file.appendedBytes - position;
    file.submittedCount += batches.size();
    file.submittedBytes = file.appendedBytes;
    bufferedBytes -= byteCount;
    submittedBytes += byteCount;
    boolean shouldSync = file.submittedBytes - file.syncedBytes >= MAX_UNSYNCED_BYTES;
    if (shouldSync) {
      file.syncedBytes = file.submittedBytes;
    }
    io.background()
        .execute(
            () -> {
              try (DiskFile target = io.disk().open(file.path, Disk.Mode.WRITE)) {
                writer.write(target, position, batches);
                if (shouldSync) {
                  target.sync();
                }
              }
            },
            () -> completeWrite(file, batches.size(), byteCount));
  }

  private void completeWrite(SegmentFile file, int batchCount, long byteCount) {
    file.unwritten = new ArrayList<>(file.unwritten.subList(batchCount, file.unwritten.size()));
    file.submittedCount -= batchCount;
    file.writtenBytes += byteCount;
    submittedBytes -= byteCount;
    writtenBytes += byteCount;
  }

  /** Drops the buffered batches of a file that no segment uses any more. */
  void discard(SegmentFile file) {
    if (bufferedFiles.remove(file)) {
      bufferedBytes -= file.appendedBytes - file.submittedBytes;
    }
  }

  double getPressure() {
    return 2.0 * getUnwrittenBytes() / maxBytes - 1;
  }

  long getUnwrittenBytes() {
    return bufferedBytes + submittedBytes;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }
}
