package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes batches through a reusable buffer. Used by one I/O thread at a time. */
final class SegmentWriter {
  private final ByteBuffer buffer;

  /** Adjacent bytes of one segment file. */
  sealed interface Run {}

  /** Batches that belong at {@code position} of the raw file with {@code salt}. */
  record RawRun(Salt salt, long position, List<StoredBatch> batches) implements Run {}

  /** Encoded blocks of a compressed file. */
  record BlockRun(List<ByteBuffer> blocks) implements Run {}

  SegmentWriter(int bufferBytes) {
    buffer = ByteBuffer.allocate(bufferBytes);
  }

  /** Writes {@code runs} from {@code filePosition} and returns the position after them. */
  long write(DiskFile file, long filePosition, List<Run> runs) throws IOException {
    buffer.clear();
    for (Run run : runs) {
      filePosition =
          switch (run) {
            case RawRun raw -> addBatches(file, filePosition, raw);
            case BlockRun encoded -> addBlocks(file, filePosition, encoded.blocks());
          };
    }
    return drain(file, filePosition, buffer);
  }

  /** Takes and returns the file position of the buffer. */
  private long addBatches(DiskFile file, long filePosition, RawRun run) throws IOException {
    long position = run.position();
    for (StoredBatch batch : run.batches()) {
      int storedBytes = BatchFormat.getStoredBytes(batch);
      int mask = run.salt().computeMask(position);
      if (storedBytes > buffer.remaining()) {
        filePosition = drain(file, filePosition, buffer);
      }
      if (storedBytes <= buffer.capacity()) {
        BatchFormat.encode(batch, mask, buffer);
      } else {
        ByteBuffer large = ByteBuffer.allocate(storedBytes);
        BatchFormat.encode(batch, mask, large);
        filePosition = drain(file, filePosition, large);
      }
      position += storedBytes;
    }
    return filePosition;
  }

  /** As {@link #addBatches}. Leaves {@code blocks} unchanged, because a write may be repeated. */
  private long addBlocks(DiskFile file, long filePosition, List<ByteBuffer> blocks)
      throws IOException {
    for (ByteBuffer block : blocks) {
      int start = 0;
      while (start < block.limit()) {
        if (!buffer.hasRemaining()) {
          filePosition = drain(file, filePosition, buffer);
        }
        int length = Math.min(buffer.remaining(), block.limit() - start);
        buffer.put(block.slice(start, length));
        start += length;
      }
    }
    return filePosition;
  }

  /** Writes and clears {@code source}, and returns the position after its bytes. */
  static long drain(DiskFile file, long position, ByteBuffer source) throws IOException {
    int byteCount = source.position();
    if (byteCount > 0) {
      file.write(position, source.flip());
      source.clear();
    }
    return position + byteCount;
  }
}
