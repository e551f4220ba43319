package io.stretchlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a data directory whose files were copied, as a restore from a backup does. It records the
 * inode number and birth time of an empty file, which a copy cannot preserve. A snapshot of the
 * volume preserves both, so it needs {@link #recordAsCopy}. The device number and ctime change with
 * mounts and owners, so they are not used. All methods block.
 */
public final class DirectoryOrigin {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryOrigin.class);
  private static final String RECORD_PATH = "origin";

  /** Never written, because Java reports the modification time if there is no birth time. */
  private static final String MARKER_PATH = "origin.marker";

  private final Path directory;
  private final Disk disk;

  /** {@code disk} has the files of {@code directory}, and is locked. */
  public DirectoryOrigin(Path directory, Disk disk) {
    this.directory = directory;
    this.disk = disk;
  }

  /**
   * Returns whether the directory is a copy. One without a record counts as an original. An
   * original gets a new marker, so that the record in an earlier backup matches no file.
   */
  public boolean detectCopy() throws IOException {
    if (disk.exists(RECORD_PATH)
        && disk.exists(MARKER_PATH)
        && Arrays.equals(AtomicFiles.readFirstIntact(disk, RECORD_PATH), identifyMarker())) {
      // First, so that a crash cannot leave the old record beside the new marker.
      disk.delete(RECORD_PATH);
      disk.syncDirectory("");
    }
    if (!disk.exists(RECORD_PATH)) {
      try {
        recordAsOriginal();
      } catch (DiskFullException e) {
        LOG.warn("A copy of {} cannot be detected until the next start: {}", disk, e.getMessage());
      }
      return false;
    }
    LOG.warn(
        "Data directory {} is a copy. Each of its replicas takes part in its group only once it has"
            + " compared its log with both other voters. If one of them is lost, and the original"
            + " has not run since it was copied, stop this node and delete the file '{}' in it",
        disk,
        RECORD_PATH);
    return true;
  }

  /**
   * Makes {@link #detectCopy} report a copy until {@link #recordAsOriginal}, or until an operator
   * deletes the record. It needs free space only in a directory without a record.
   */
  public void recordAsCopy() throws IOException {
    disk.delete(MARKER_PATH);
    disk.syncDirectory("");
    if (!disk.exists(RECORD_PATH)) {
      AtomicFiles.replace(disk, RECORD_PATH, List.<byte[]>of().iterator());
    }
  }

  public void recordAsOriginal() throws IOException {
    AtomicFiles.replace(disk, MARKER_PATH, List.<byte[]>of().iterator());
    AtomicFiles.replace(disk, RECORD_PATH, List.of(identifyMarker()).iterator());
  }

  private byte[] identifyMarker() throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(directory.resolve(MARKER_PATH), "unix:ino,creationTime");
    return (attributes.get("ino") + " " + attributes.get("creationTime")).getBytes(UTF_8);
  }
}
