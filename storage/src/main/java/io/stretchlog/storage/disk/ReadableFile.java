package io.stretchlog.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Bytes by position, used by one thread at a time. */
public interface ReadableFile {
  /** Reads from {@code position} until {@code target} is full or the file ends. */
  void read(long position, ByteBuffer target) throws IOException;

  /**
   * Returns {@code length} bytes from {@code position}, or fewer if the file or a compressed block
   * ends. The buffer is valid only until this thread next transfers bytes from or to any file.
   */
  default ByteBuffer readWindow(long position, int length) throws IOException {
    ByteBuffer window = ByteBuffer.allocate(length);
    read(position, window);
    return window.flip();
  }
}
