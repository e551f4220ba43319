package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes batches through a reusable buffer. Used by one I/O thread at a time. */
final class SegmentWriter {
  private final ByteBuffer buffer;

  /** Adjacent batches that belong at {@code position} of the segment file with {@code salt}. */
  record Run(Salt salt, long position, List<StoredBatch> batches) {}

  SegmentWriter(int bufferBytes) {
    buffer = ByteBuffer.allocate(bufferBytes);
  }

  /** Writes {@code runs} from {@code filePosition} and returns the position after them. */
  long write(DiskFile file, long filePosition, List<Run> runs) throws IOException {
    buffer.clear();
    for (Run run : runs) {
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
    }
    return drain(file, filePosition, buffer);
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
