package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.DamagedFileException;
import io.stretchlog.storage.disk.Disk;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tolerates files that cannot be opened, if other replicas can replace their content. Blocks. */
final class DamagedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedFiles.class);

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
