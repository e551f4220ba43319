package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.IoContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Allocates extents in shared files, and deletes each file after its last use. Loop-owned. */
final class ExtentFiles {
  private final IoContext io;
  private final int fileBytes;
  private final AtomicLong nextId;
  private @Nullable ExtentFile activeFile;

  ExtentFiles(IoContext io, int fileBytes, AtomicLong nextId) {
    this.io = io;
    this.fileBytes = fileBytes;
    this.nextId = nextId;
  }

  /** Returns the file for the next write, which is new if it has no allocated bytes. */
  ExtentFile selectFile() {
    if (activeFile == null
        || activeFile.referenceCount.get() == 0
        || activeFile.allocatedBytes >= fileBytes) {
      activeFile = new ExtentFile(nextId.getAndIncrement());
    }
    return activeFile;
  }

  /** Keeps the files of {@code extents} until they are passed to {@link #release}. */
  void retain(List<Extent> extents) {
    extents.forEach(extent -> extent.file.referenceCount.incrementAndGet());
  }

  void release(List<Extent> extents) {
    for (Extent extent : extents) {
      if (extent.file.referenceCount.decrementAndGet() == 0) {
        io.background()
            .execute(() -> DamagedFiles.tryDelete(io.disk(), extent.file.path), () -> {});
      }
    }
  }
}
