package io.stretchlog.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The durable list of the WAL files that must exist. Without it, a missing last file would look
 * like the end of the WAL. It holds only for the boot that wrote it, because an earlier release
 * deletes files without changing it. Thread-safe; methods block.
 */
final class WalFileList {
  private static final String PATH = "wal-files";

  private final Disk disk;
  private final Set<String> paths = new TreeSet<>();
  private long bootCount;

  WalFileList(Disk disk) {
    this.disk = disk;
  }

  /** Returns the listed paths, or null unless the boot {@code lastBootCount} has left a list. */
  synchronized @Nullable Set<String> loadPaths(long lastBootCount) throws IOException {
    bootCount = lastBootCount;
    byte[] payload = disk.exists(PATH) ? AtomicFiles.readFirstIntact(disk, PATH) : null;
    List<String> lines = payload == null ? List.of() : new String(payload, UTF_8).lines().toList();
    if (lines.isEmpty() || Long.parseLong(lines.getFirst()) != lastBootCount) {
      return null;
    }
    paths.addAll(lines.subList(1, lines.size()));
    return new TreeSet<>(paths);
  }

  synchronized void startBoot(long newBootCount, Collection<String> existingPaths)
      throws IOException {
    bootCount = newBootCount;
    paths.clear();
    paths.addAll(existingPaths);
    writeList();
  }

  /** Call it once the file's name is durable, and before the file gets a frame. */
  synchronized void addPath(String path) throws IOException {
    paths.add(path);
    writeList();
  }

  /** Call it before the files are deleted. */
  synchronized void removePaths(Collection<String> removedPaths) throws IOException {
    if (paths.removeAll(Set.copyOf(removedPaths))) {
      writeList();
    }
  }

  private void writeList() throws IOException {
    byte[] payload = (bootCount + "\n" + String.join("\n", paths)).getBytes(UTF_8);
    try {
      AtomicFiles.replace(disk, PATH, List.of(payload).iterator());
    } catch (DiskFullException full) {
      // The deletion of WAL files must free a full disk, and an outdated list would report them.
      disk.delete(PATH);
      disk.syncDirectory("");
    }
  }
}
