package io.stretchlog.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** A {@link DiskFile} on a {@link FileChannel}. */
final class ChannelFile implements DiskFile {
  /** Bounds the temporary direct buffer that the JDK caches per thread for heap buffers. */
  static final int MAX_TRANSFER_BYTES = 2 << 20;

  private static final Pattern DISK_FULL_REASON =
      Pattern.compile("No space left|[Qq]uota exceeded");

  /** EIO, EUCLEAN and EBADMSG. Another error, such as EMFILE, says nothing about the file. */
  private static final Pattern DAMAGE_REASON =
      Pattern.compile("Input/output error|I/O error|Structure needs cleaning|Bad message");

  /** Only the few storage threads use files. */
  private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER =
      ThreadLocal.withInitial(() ->
          ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + Disk.BLOCK_BYTES)
              .alignedSlice(Disk.BLOCK_BYTES));

  private final Path path;
  private final FileChannel channel;

  ChannelFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /**
   * The JDK reports ENOSPC and EDQUOT only through the text of {@code strerror}, whose translation
   * {@code bin/stretchlog} disables. The message of a failed open also contains the path.
   */
  static IOException classifyError(Path path, IOException error) {
    String reason =
        error instanceof FileSystemException failure ? failure.getReason() : error.getMessage();
    boolean isFull = reason != null && DISK_FULL_REASON.matcher(reason).find();
    return isFull ? new DiskFullException(path.toString()) : addPath(path, error);
  }

  /** The errors of an open channel do not name its file. */
  static IOException addPath(Path path, IOException error) {
    return error instanceof FileSystemException
        ? error
        : new IOException(path + ": " + error, error);
  }

  /** Reads once from {@code channel}. An unreadable sector is a {@link DamagedFileException}. */
  static int readChannel(Path path, FileChannel channel, ByteBuffer target, long position)
      throws IOException {
    try {
      return channel.read(target, position);
    } catch (IOException e) {
      throw e.getMessage() != null && DAMAGE_REASON.matcher(e.getMessage()).find()
          ? new DamagedFileException(path.toString(), e.getMessage() + " from position " + position)
          : classifyError(path, e);
    }
  }

  /** As {@link #classifyError}, for a call that takes the file's name: an open or a deletion. */
  static IOException classifyLookupError(Path path, IOException error) {
    return error instanceof FileSystemException failure
            && failure.getReason() != null
            && DAMAGE_REASON.matcher(failure.getReason()).find()
        ? new DamagedFileException(path.toString(), failure.getReason())
        : classifyError(path, error);
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      int count = readChannel(path, channel, sliceTransfer(target), position);
      if (count < 0) {
        return;
      }
      target.position(target.position() + count);
      position += count;
    }
  }

  /** Returns this thread's cleared buffer, whose address and capacity suit direct I/O. */
  static ByteBuffer getAlignedBuffer() {
    return ALIGNED_BUFFER.get().clear();
  }

  /** Makes its own copy, because JDK 25 leaks the buffers that it allocates for direct I/O. */
  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    try {
      while (source.hasRemaining()) {
        int count = channel.write(getAlignedBuffer().put(sliceTransfer(source)).flip(), position);
        source.position(source.position() + count);
        position += count;
      }
    } catch (IOException e) {
      throw classifyError(path, e);
    }
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }

  @Override
  public long getSize() throws IOException {
    try {
      return channel.size();
    } catch (IOException e) {
      throw addPath(path, e);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    try {
      channel.truncate(size);
    } catch (IOException e) {
      throw addPath(path, e);
    }
  }

  @Override
  public void sync() throws IOException {
    try {
      channel.force(false);
    } catch (IOException e) {
      // Even a lack of space is final here, because the unwritten data is gone.
      throw addPath(path, e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } catch (IOException e) {
      throw addPath(path, e);
    }
  }
}
