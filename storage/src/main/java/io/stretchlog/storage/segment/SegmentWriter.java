package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes batches through a reusable buffer. Used by one I/O thread at a time. */
final class SegmentWriter {
  private final ByteBuffer buffer;

  SegmentWriter(int bufferBytes) {
    buffer = ByteBuffer.allocate(bufferBytes);
  }

  /** Writes {@code batches} from {@code position} and returns the position after them. */
  long write(DiskFile file, long position, List<StoredBatch> batches) throws IOException {
    buffer.clear();
    for (StoredBatch batch : batches) {
      int storedBytes = BatchFormat.getStoredBytes(batch);
      if (storedBytes > buffer.remaining()) {
        position = drain(file, position, buffer);
      }
      if (storedBytes <= buffer.capacity()) {
        BatchFormat.encode(batch, buffer);
      } else {
        ByteBuffer large = ByteBuffer.allocate(storedBytes);
        BatchFormat.encode(batch, large);
        position = drain(file, position, large);
      }
    }
    return drain(file, position, buffer);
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
