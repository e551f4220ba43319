package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.DamagedFileException;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies extents to their positions in segment files. It does not parse them: damaged bytes are
 * copied, and unreadable ones become zeros, for the next read to turn into a gap. Blocks.
 */
final class ExtentCopier {
  private static final Logger LOG = LoggerFactory.getLogger(ExtentCopier.class);
  private static final int MAX_WRITE_BYTES = 1 << 20;

  private ExtentCopier() {}

  /** Durably copies the extents of all {@code sources}. Returns false if the disk is full. */
  static boolean copy(Disk disk, List<SegmentReader.Source> sources, boolean hasNewFiles)
      throws IOException {
    long byteCount =
        sources.stream().flatMap(each -> each.extents().stream()).mapToLong(Extent::length).sum();
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(MAX_WRITE_BYTES, byteCount));
    for (SegmentReader.Source source : sources) {
      try (DiskFile target = disk.open(source.path(), Disk.Mode.WRITE)) {
        copyExtents(disk, source.extents(), target, buffer);
      } catch (DiskFullException full) {
        return false;
      }
    }
    disk.syncFiles(sources.stream().map(SegmentReader.Source::path).toList());
    if (hasNewFiles) {
      disk.syncDirectory(SegmentFile.DIRECTORY);
    }
    return true;
  }

  private static void copyExtents(
      Disk disk, List<Extent> extents, DiskFile target, ByteBuffer buffer) throws IOException {
    long bufferPosition = 0;
    for (Extent extent : extents) {
      if (extent.position() != bufferPosition + buffer.position()) {
        SegmentWriter.drain(target, bufferPosition, buffer);
        bufferPosition = extent.position();
      }
      int copiedBytes = 0;
      while (copiedBytes < extent.length()) {
        int count = Math.min(buffer.remaining(), extent.length() - copiedBytes);
        ByteBuffer part = buffer.slice(buffer.position(), count);
        readOrZero(disk, extent.file().path, extent.filePosition() + copiedBytes, part);
        copiedBytes += count;
        if (!buffer.position(buffer.position() + count).hasRemaining()) {
          bufferPosition = SegmentWriter.drain(target, bufferPosition, buffer);
        }
      }
    }
    SegmentWriter.drain(target, bufferPosition, buffer);
  }

  private static void readOrZero(Disk disk, String path, int position, ByteBuffer target)
      throws IOException {
    // Any other failure to open, such as a lack of descriptors, says nothing about the data.
    try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
      try {
        file.read(position, target);
      } catch (IOException e) {
        LOG.error("Cannot read {} at position {}", path, position, e);
      }
    } catch (NoSuchFileException | DamagedFileException e) {
      LOG.error("Cannot open extent file {}: {}", path, e.toString());
    }
    target.put(new byte[target.remaining()]);
  }
}
