package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.DamagedFileException;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies extents to their positions in segment files. It does not parse them: damaged bytes are
 * copied, for a read to find. Blocks.
 */
final class ExtentCopier {
  private static final int MAX_READ_ATTEMPT_COUNT = 2;
  private static final ByteBuffer ZERO_HEADER = ByteBuffer.allocate(16).asReadOnlyBuffer();
  private static final int MAX_WRITE_BYTES = 1 << 20;

  /** A segment file and the extents that belong into it. */
  record Target(String path, List<Extent> extents) {}

  private ExtentCopier() {}

  /**
   * The outcome of a copy.
   *
   * @param isComplete false if the disk is full
   * @param unreadableExtents those that were not copied completely, each with its error
   */
  record Result(boolean isComplete, Map<Extent, String> unreadableExtents) {}

  /** Durably copies the extents of all {@code targets}. */
  static Result copy(Disk disk, List<Target> targets, boolean hasNewFiles) throws IOException {
    Map<Extent, String> unreadableExtents = new HashMap<>();
    long byteCount =
        targets.stream()
            .flatMap(each -> each.extents().stream())
            .mapToLong(extent -> extent.getLocation().storedBytes())
            .sum();
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(MAX_WRITE_BYTES, byteCount));
    for (Target target : targets) {
      try (DiskFile file = disk.open(target.path(), Disk.Mode.WRITE)) {
        copyExtents(disk, target.extents(), file, buffer, unreadableExtents);
      } catch (DiskFullException full) {
        return new Result(false, Map.of());
      } catch (IOException e) {
        throw DamagedFiles.recordWriteFailure(disk, target.path(), e);
      }
    }
    disk.syncFiles(targets.stream().map(Target::path).toList());
    if (hasNewFiles) {
      disk.syncDirectory(SegmentFile.DIRECTORY);
    }
    return new Result(true, unreadableExtents);
  }

  private static void copyExtents(
      Disk disk,
      List<Extent> extents,
      DiskFile target,
      ByteBuffer buffer,
      Map<Extent, String> unreadableExtents)
      throws IOException {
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
        String error =
            readPart(disk, extent.file.path, location.filePosition() + copiedBytes, part);
        if (error == null && copiedBytes == 0 && startsWithZeros(part)) {
          error = extent.file.path + " has a hole, as if a write had recreated it";
        }
        if (error != null) {
          unreadableExtents.put(extent, error);
          break;
        }
        copiedBytes += count;
        if (!buffer.position(buffer.position() + count).hasRemaining()) {
          bufferPosition = SegmentWriter.drain(target, bufferPosition, buffer);
        }
      }
    }
    SegmentWriter.drain(target, bufferPosition, buffer);
  }

  /** Neither a batch nor a block starts like this: both have a length within these bytes. */
  private static boolean startsWithZeros(ByteBuffer part) {
    return part.limit() >= ZERO_HEADER.limit()
        && part.slice(0, ZERO_HEADER.limit()).equals(ZERO_HEADER);
  }

  /** Fills {@code target}, or returns the damage that prevents it. */
  private static @Nullable String readPart(Disk disk, String path, int position, ByteBuffer target)
      throws IOException {
    String error = null;
    for (int attemptCount = 0; attemptCount < MAX_READ_ATTEMPT_COUNT; attemptCount++) {
      // Any other failure, such as a lack of descriptors, says nothing about the data.
      try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
        file.read(position, target.clear());
        return target.hasRemaining() ? path + " is truncated" : null;
      } catch (NoSuchFileException | DamagedFileException e) {
        error = e.toString();
      }
    }
    return error;
  }
}
