package io.stretchlog.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}, used by one thread at a time. */
public interface DiskFile extends ReadableFile, Closeable {
  /**
   * Writes all remaining bytes of {@code source}.
   *
   * @throws DiskFullException if space ran out; the same write may be repeated
   */
  void write(long position, ByteBuffer source) throws IOException;

  long getSize() throws IOException;

  void truncate(long size) throws IOException;

  /** Makes content and size durable. After a failure the content is undefined: never retry. */
  void sync() throws IOException;
}
