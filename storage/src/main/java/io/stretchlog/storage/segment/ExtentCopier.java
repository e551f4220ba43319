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

  /** A segment file and the extents that belong into it. */
  record Target(String path, List<Extent> extents) {}

  private ExtentCopier() {}

  /** Durably copies the extents of all {@code targets}. Returns false if the disk is full. */
  static boolean copy(Disk disk, List<Target> targets, boolean hasNewFiles) throws IOException {
    long byteCount =
        targets.stream()
            .flatMap(each -> each.extents().stream())
            .mapToLong(extent -> extent.getLocation().storedBytes())
            .sum();
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(MAX_WRITE_BYTES, byteCount));
    for (Target target : targets) {
      try (DiskFile file = disk.open(target.path(), Disk.Mode.WRITE)) {
        copyExtents(disk, target.extents(), file, buffer);
      } catch (DiskFullException full) {
        return false;
      }
    }
    disk.syncFiles(targets.stream().map(Target::path).toList());
    if (hasNewFiles) {
      disk.syncDirectory(SegmentFile.DIRECTORY);
    }
    return true;
  }

  private static void copyExtents(
      Disk disk, List<Extent> extents, DiskFile target, ByteBuffer buffer) throws IOException {
    long bufferPosition = 0;
    for (Extent extent : extents) {
      Extent.Location location = extent.getLocation();
      if (location.storedPosition() != bufferPosition + buffer.position()) {
        SegmentWriter.drain(target, bufferPosition, buffer);
        bufferPosition = location.storedPosition();
      }
      int copiedBytes = 0;
      while (copiedBytes < location.storedBytes()) {
        int count = Math.min(buffer.remaining(), location.storedBytes() - copiedBytes);
        ByteBuffer part = buffer.slice(buffer.position(), count);
        readOrZero(disk, extent.file.path, location.filePosition() + copiedBytes, part);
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
