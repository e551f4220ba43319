package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.DamagedFileException;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tolerates files that cannot be opened, if other replicas can replace their content. Blocks. */
final class DamagedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedFiles.class);

  /** Follows the path of a segment file in the name of the empty file that marks a failed write. */
  static final String FAILURE_SUFFIX = ".failed";

  private static final int READ_BYTES = 1 << 20;

  private DamagedFiles() {}

  /** Returns whether the existing file {@code path} cannot be opened. */
  static boolean isDamaged(Disk disk, String path) throws IOException {
    try {
      disk.open(path, Disk.Mode.READ).close();
      return false;
    } catch (DamagedFileException e) {
      LOG.error("{}; its offsets are now a gap", e.getMessage());
      return true;
    }
  }

  /**
   * Marks {@code path} for {@link #hasUnreadableSector} at the next start, and returns {@code
   * error}. A write of a part of a block fails if that block is unreadable, and so would its
   * replay.
   */
  static IOException recordWriteFailure(Disk disk, String path, IOException error) {
    if (!(error instanceof DiskFullException)) {
      try {
        disk.open(path + FAILURE_SUFFIX, Disk.Mode.CACHED_WRITE).close();
        disk.syncDirectory(SegmentFile.DIRECTORY);
      } catch (IOException e) {
        error.addSuppressed(e);
      }
    }
    return error;
  }

  /** Reads the whole existing file {@code path}. */
  static boolean hasUnreadableSector(Disk disk, String path) throws IOException {
    try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
      for (long position = 0; position < file.getSize(); position += READ_BYTES) {
        file.readWindow(position, READ_BYTES);
      }
      return false;
    } catch (DamagedFileException e) {
      LOG.error("{}; the file takes no further writes", e.getMessage());
      return true;
    }
  }

  /** Deletes a file that is no longer used. Returns false if it is damaged, and so remains. */
  static boolean tryDelete(Disk disk, String path) throws IOException {
    try {
      disk.delete(path);
      return true;
    } catch (DamagedFileException e) {
      LOG.warn("{}; it is unused, and a check of the file system removes it", e.getMessage());
      return false;
    }
  }
}
