package io.stretchlog.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a descriptor of each written file open until the file is synced. Linux records a failed
 * write-back in the cached inode. Without an open descriptor it may evict that inode, and a later
 * fsync then succeeds although the bytes are lost. Thread-safe.
 */
final class UnsyncedFiles {
  private final Map<Path, DiskFile> filesByPath = new ConcurrentHashMap<>();
  private final int maxFileCount;

  /** Beyond about {@code maxFileCount} descriptors, a file is synced when it is closed. */
  UnsyncedFiles(int maxFileCount) {
    this.maxFileCount = maxFileCount;
  }

  /** Returns a view of {@code file} whose {@code close} keeps it open if it has unsynced writes. */
  DiskFile trackFile(Path path, DiskFile file) {
    return new TrackedFile(path, file);
  }

  /** Passes the descriptor of {@code path}, if there is one, to the caller, which must close it. */
  @Nullable DiskFile takeFile(Path path) {
    return filesByPath.remove(path);
  }

  /** Closes the descriptor of a deleted file, which would otherwise keep its space in use. */
  void discardFile(Path path) throws IOException {
    DiskFile file = takeFile(path);
    if (file != null) {
      file.close();
    }
  }

  private void retainFile(Path path, DiskFile file) throws IOException {
    if (filesByPath.size() >= maxFileCount) {
      try (file) {
        file.sync();
      }
    } else if (filesByPath.putIfAbsent(path, file) != null) {
      // The older descriptor reports the errors of these writes too.
      file.close();
    } else if (Files.notExists(path)) {
      discardFile(path);
    }
  }

  private final class TrackedFile implements DiskFile {
    private final Path path;
    private final DiskFile file;
    private boolean hasUnsyncedWrites;
    private boolean isClosed;

    TrackedFile(Path path, DiskFile file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      file.read(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      hasUnsyncedWrites = true;
      file.write(position, source);
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      hasUnsyncedWrites = true;
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      hasUnsyncedWrites = false;
      file.sync();
    }

    @Override
    public void close() throws IOException {
      if (isClosed) {
        return;
      }
      isClosed = true;
      if (hasUnsyncedWrites) {
        retainFile(path, file);
      } else {
        file.close();
      }
    }
  }
}
