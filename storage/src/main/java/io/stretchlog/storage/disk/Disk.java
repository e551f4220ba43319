package io.stretchlog.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * The files of one data directory. Paths are relative, with {@code /} as separator; the root is
 * {@code ""}. Methods block and may be called from several threads.
 *
 * <p>Creations, renames and deletions survive a power loss only after {@link #syncDirectory}.
 */
public interface Disk {
  /** Positions and lengths of {@link Mode#SYNCHRONOUS} writes are multiples of this value. */
  int BLOCK_BYTES = 4096;

  /** How a file is opened. */
  enum Mode {
    /** Fails with {@link java.nio.file.NoSuchFileException} if the file does not exist. */
    READ,
    /** Creates the file if needed. Writes are durable after {@link DiskFile#sync}. */
    WRITE,
    /** As {@link #WRITE}, for data that is read again soon: it stays in the page cache. */
    CACHED_WRITE,
    /** Creates the file if needed. Writes are block-aligned, and durable when they return. */
    SYNCHRONOUS
  }

  /** Fails with {@link DamagedFileException}, as {@link #delete} does, if the inode is damaged. */
  DiskFile open(String path, Mode mode) throws IOException;

  boolean exists(String path) throws IOException;

  /** Returns the sorted names in {@code directory}. */
  List<String> list(String directory) throws IOException;

  /** Durably creates {@code directory} below the root, unless it exists. */
  void createDirectory(String directory) throws IOException;

  /** Atomically replaces {@code target}, which is in the same directory as {@code source}. */
  void rename(String source, String target) throws IOException;

  /** Deletes {@code path} if it exists. */
  void delete(String path) throws IOException;

  void syncDirectory(String directory) throws IOException;

  /** Makes the content of all {@code paths} durable. Missing files are skipped. */
  void syncFiles(Collection<String> paths) throws IOException;

  long getFreeBytes() throws IOException;

  /** Returns the size of the volume, which can grow. */
  long getTotalBytes() throws IOException;

  /** Excludes other users of the directory until the result is closed; fails if there is one. */
  Closeable lock() throws IOException;
}
