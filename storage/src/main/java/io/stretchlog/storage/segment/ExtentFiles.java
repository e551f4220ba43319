package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.IoContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Allocates extents in shared files, and deletes each file after its last use. Loop-owned. */
final class ExtentFiles {
  private final IoContext io;
  private final int fileBytes;
  private long nextId;
  private @Nullable ExtentFile activeFile;

  /** No earlier boot may have used ids from {@code firstId}: a stale record could name them. */
  ExtentFiles(IoContext io, int fileBytes, long firstId) {
    this.io = io;
    this.fileBytes = fileBytes;
    nextId = firstId;
  }

  /** Returns the file for the next write, which is new if it has no allocated bytes. */
  ExtentFile selectFile() {
    if (activeFile == null
        || activeFile.referenceCount == 0
        || activeFile.allocatedBytes >= fileBytes) {
      activeFile = new ExtentFile(nextId++);
    }
    return activeFile;
  }

  /** Keeps the files of {@code extents} until they are passed to {@link #release}. */
  void retain(List<Extent> extents) {
    extents.forEach(extent -> extent.file().referenceCount++);
  }

  void release(List<Extent> extents) {
    for (Extent extent : extents) {
      if (--extent.file().referenceCount == 0) {
        io.background()
            .execute(() -> DamagedFiles.tryDelete(io.disk(), extent.file().path), () -> {});
      }
    }
  }
}
