package io.stretchlog.storage.wal;

import io.stretchlog.storage.disk.DamagedFileException;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import io.stretchlog.storage.disk.FrameScanner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The pool of WAL files. A file's name means nothing: the stamp in its sectors orders it, so that
 * reusing a file changes no metadata. A stamp is {@code bootCount << 32 | fileSequence}.
 *
 * <p>Shared by the WAL thread, the background queue and the loop. No I/O happens under the lock.
 */
final class WalFiles {
  static final String DIRECTORY = "wal";
  private static final String SUFFIX = ".wal";
  private static final int FILL_CHUNK_BYTES = 1 << 20;

  private final Disk disk;
  private final int fileBytes;
  private final WalFileList fileList;
  private final TreeMap<Long, String> usedByStamp = new TreeMap<>();
  private final ArrayDeque<String> freePaths = new ArrayDeque<>();
  private long nextFileNumber;

  WalFiles(Disk disk, int fileBytes) {
    this.disk = disk;
    this.fileBytes = fileBytes;
    fileList = new WalFileList(disk);
  }

  /**
   * Finds the existing files and returns those from {@code replayStamp} on, by stamp. {@code
   * onLoss} gets the description of each file that may have held such frames, and cannot be used.
   */
  SortedMap<Long, String> load(long replayStamp, long lastBootCount, Consumer<String> onLoss)
      throws IOException {
    disk.createDirectory(DIRECTORY);
    Set<String> missingPaths = fileList.loadPaths(lastBootCount);
    for (String name : disk.list(DIRECTORY)) {
      if (!name.matches("[0-9]{1,18}\\" + SUFFIX)) {
        continue;
      }
      long number = Long.parseLong(name.substring(0, name.length() - SUFFIX.length()));
      nextFileNumber = Math.max(nextFileNumber, number + 1);
      String path = DIRECTORY + "/" + name;
      FrameScanner.FileStart start;
      try {
        start = FrameScanner.readStart(disk, path);
      } catch (DamagedFileException e) {
        // It cannot be deleted either, so it counts as missing while it is listed.
        if (missingPaths == null) {
          onLoss.accept(e.toString());
        }
        continue;
      }
      if (missingPaths != null) {
        missingPaths.remove(path);
      }
      if (start.stamp() > 0 && start.stamp() >= replayStamp) {
        usedByStamp.put(start.stamp(), path);
      } else {
        freePaths.add(path);
        if (start.isUnreadable()) {
          onLoss.accept("the start of " + path + " is unreadable");
        }
      }
    }
    if (missingPaths != null) {
      missingPaths.forEach(path -> onLoss.accept(path + " is missing or cannot be opened"));
    }
    // A killed process may have left writes and files that are visible but not yet durable.
    disk.syncFiles(usedByStamp.values());
    disk.syncDirectory(DIRECTORY);
    return new TreeMap<>(usedByStamp);
  }

  /** Call it once {@code bootCount} is durable, and before any other thread uses the pool. */
  void startBoot(long bootCount) throws IOException {
    fileList.startBoot(
        bootCount, Stream.concat(usedByStamp.values().stream(), freePaths.stream()).toList());
  }

  /** Deletes every file, so that no stamp of an unknown boot count remains. */
  void deleteAll() throws IOException {
    release(Long.MAX_VALUE, 0);
    disk.syncDirectory(DIRECTORY);
  }

  /** Opens a file for frames with {@code stamp}. Without a free file it is not preallocated. */
  DiskFile acquire(long stamp) throws IOException {
    String path;
    synchronized (this) {
      path = freePaths.poll();
    }
    if (path == null) {
      path = allocatePath();
      disk.open(path, Disk.Mode.WRITE).close();
      disk.syncDirectory(DIRECTORY);
      fileList.addPath(path);
    }
    synchronized (this) {
      usedByStamp.put(stamp, path);
    }
    return disk.open(path, Disk.Mode.SYNCHRONOUS);
  }

  /**
   * Adds a free file, if there is space. It is written in full: after {@code fallocate} alone, each
   * commit would still have to journal the conversion of an unwritten extent.
   */
  void preallocate() throws IOException {
    String path = allocatePath();
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(FILL_CHUNK_BYTES, fileBytes));
    try (DiskFile file = disk.open(path, Disk.Mode.SYNCHRONOUS)) {
      for (int position = 0; position < fileBytes; position += zeros.capacity()) {
        file.write(position, zeros.clear().limit(Math.min(zeros.capacity(), fileBytes - position)));
      }
    } catch (DiskFullException full) {
      disk.delete(path);
      return;
    }
    disk.syncDirectory(DIRECTORY);
    fileList.addPath(path);
    synchronized (this) {
      freePaths.add(path);
    }
  }

  /** Frees the files below {@code replayStamp}, and deletes those beyond {@code maxFreeCount}. */
  void release(long replayStamp, long maxFreeCount) throws IOException {
    List<String> surplusPaths = new ArrayList<>();
    synchronized (this) {
      SortedMap<Long, String> released = usedByStamp.headMap(replayStamp);
      freePaths.addAll(released.values());
      released.clear();
      while (freePaths.size() > maxFreeCount) {
        surplusPaths.add(freePaths.removeLast());
      }
    }
    fileList.removePaths(surplusPaths);
    for (String path : surplusPaths) {
      disk.delete(path);
    }
  }

  synchronized int getFreeCount() {
    return freePaths.size();
  }

  int getFileBytes() {
    return fileBytes;
  }

  private synchronized String allocatePath() {
    return DIRECTORY + "/" + nextFileNumber++ + SUFFIX;
  }
}
