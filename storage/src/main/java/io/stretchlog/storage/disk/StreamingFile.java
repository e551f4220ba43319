package io.stretchlog.storage.disk;

import static io.stretchlog.storage.disk.Disk.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DiskFile} whose large transfers use direct I/O, because filling the page cache can be
 * several times slower than the device. Small transfers, partial blocks and reads of cached data
 * use the page cache. See journal/bulk-throughput.md.
 */
final class StreamingFile implements DiskFile {
  private static final int MIN_DIRECT_BYTES = 256 << 10;
  private static final int MIN_DIRECT_WRITE_BYTES = 32 << 10;

  static {
    // The first confined arena loads a class that invalidates all compiled code that uses a
    // ByteBuffer. That must not happen under load; see journal/cpu-per-message.md.
    Arena.ofConfined().close();
  }

  private static final int MAX_WINDOW_BYTES = ChannelFile.MAX_TRANSFER_BYTES - BLOCK_BYTES;

  private final Path path;
  private final FileChannel cachedChannel;
  private final ChannelFile cached;

  /** Open for reading only. */
  private @Nullable FileChannel directChannel;

  StreamingFile(Path path, FileChannel cachedChannel) {
    this.path = path;
    this.cachedChannel = cachedChannel;
    cached = new ChannelFile(path, cachedChannel);
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      ByteBuffer window = readWindow(position, Math.min(target.remaining(), MAX_WINDOW_BYTES));
      if (!window.hasRemaining()) {
        return;
      }
      position += window.remaining();
      target.put(window);
    }
  }

  @Override
  public ByteBuffer readWindow(long position, int length) throws IOException {
    if (length > MAX_WINDOW_BYTES) {
      return DiskFile.super.readWindow(position, length);
    }
    // Once reads are direct they stay so: a small cached read would start the kernel's read-ahead.
    if (directChannel == null && length >= MIN_DIRECT_BYTES && !isCached(position, length)) {
      directChannel = openDirect(READ);
    }
    ByteBuffer buffer = ChannelFile.getAlignedBuffer();
    if (directChannel == null) {
      cached.read(position, buffer.limit(length));
      return buffer.flip().slice();
    }
    int skippedBytes = (int) (position % BLOCK_BYTES);
    buffer.limit(Math.ceilDiv(skippedBytes + length, BLOCK_BYTES) * BLOCK_BYTES);
    // A read that ends inside a block has reached the end of the file.
    while (buffer.hasRemaining() && buffer.position() % BLOCK_BYTES == 0) {
      long readPosition = position - skippedBytes + buffer.position();
      if (ChannelFile.readChannel(path, directChannel, buffer, readPosition) <= 0) {
        break;
      }
    }
    return buffer.slice(skippedBytes, Math.clamp(buffer.position() - skippedBytes, 0, length));
  }

  private boolean isCached(long position, int length) {
    try (Arena arena = Arena.ofConfined()) {
      long presentBytes = Math.min(length, cachedChannel.size() - position);
      return presentBytes <= 0
          || cachedChannel
              .map(FileChannel.MapMode.READ_ONLY, position, presentBytes, arena)
              .isLoaded();
    } catch (IOException | UnsupportedOperationException mappingUnsupported) {
      // This says nothing about the data, whereas a failed read counts as damage.
      return true;
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    if (source.remaining() >= MIN_DIRECT_WRITE_BYTES) {
      try (FileChannel channel = openDirect(WRITE)) {
        if (channel != null) {
          int headBytes = Math.floorMod(-position, BLOCK_BYTES);
          cached.write(position, takeBytes(source, headBytes));
          position = writeWholeBlocks(channel, position + headBytes, source);
        }
      }
    }
    cached.write(position, source);
  }

  /** Writes from the aligned {@code position}, and returns the position after the last block. */
  private long writeWholeBlocks(FileChannel channel, long position, ByteBuffer source)
      throws IOException {
    int count = source.remaining() / BLOCK_BYTES * BLOCK_BYTES;
    new ChannelFile(path, channel).write(position, takeBytes(source, count));
    return position + count;
  }

  private static ByteBuffer takeBytes(ByteBuffer source, int count) {
    ByteBuffer taken = source.slice(source.position(), count);
    source.position(source.position() + count);
    return taken;
  }

  /** Returns null if the file system lacks direct I/O. */
  private @Nullable FileChannel openDirect(OpenOption access) {
    try {
      return FileChannel.open(path, access, com.sun.nio.file.ExtendedOpenOption.DIRECT);
    } catch (IOException | UnsupportedOperationException directIoUnsupported) {
      return null;
    }
  }

  @Override
  public long getSize() throws IOException {
    return cached.getSize();
  }

  @Override
  public void truncate(long size) throws IOException {
    cached.truncate(size);
  }

  /** A sync covers the file, whichever descriptor wrote it. */
  @Override
  public void sync() throws IOException {
    cached.sync();
  }

  @Override
  public void close() throws IOException {
    try (cached) {
      if (directChannel != null) {
        directChannel.close();
      }
    }
  }
}
