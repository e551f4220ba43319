package io.stretchlog.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** A {@link Disk} on a directory of the local file system. */
public final class FileSystemDisk implements Disk {
  static final int MAX_UNSYNCED_FILE_COUNT = 1_024;

  /** POSIX locks belong to the process: closing a second channel would release the first's lock. */
  private static final Set<Path> LOCKED_ROOTS = ConcurrentHashMap.newKeySet();

  /** Concurrent syncs share a journal commit and a device flush. Callers bound their number. */
  private static final Executor SYNC_EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("storage-sync-", 0).factory());

  private final UnsyncedFiles unsyncedFiles = new UnsyncedFiles(MAX_UNSYNCED_FILE_COUNT);
  private final Path root;
  private final FileStore fileStore;

  /** Whether direct I/O accepts multiples of {@link #BLOCK_BYTES}. */
  private final boolean hasSmallBlocks;

  /** Creates {@code root} if it does not exist. */
  public FileSystemDisk(Path root) throws IOException {
    createDurably(root.toAbsolutePath());
    this.root = root.toRealPath();
    this.fileStore = Files.getFileStore(this.root);
    hasSmallBlocks = fileStore.getBlockSize() <= BLOCK_BYTES;
  }

  @Override
  public DiskFile open(String path, Mode mode) throws IOException {
    Path file = root.resolve(path);
    try {
      return switch (mode) {
        case READ -> createFile(file, FileChannel.open(file, READ));
        case WRITE ->
            unsyncedFiles.trackFile(
                file, createFile(file, FileChannel.open(file, CREATE, READ, WRITE)));
        case CACHED_WRITE ->
            unsyncedFiles.trackFile(
                file, new ChannelFile(file, FileChannel.open(file, CREATE, WRITE)));
        case SYNCHRONOUS -> new ChannelFile(file, openSynchronous(file));
      };
    } catch (IOException e) {
      throw ChannelFile.classifyLookupError(file, e);
    }
  }

  private DiskFile createFile(Path file, FileChannel channel) {
    return hasSmallBlocks ? new StreamingFile(file, channel) : new ChannelFile(file, channel);
  }

  private FileChannel openSynchronous(Path file) throws IOException {
    if (!hasSmallBlocks) {
      // The JDK would open the file, and then refuse each write that is not a multiple of a block.
      return FileChannel.open(file, CREATE, WRITE, DSYNC);
    }
    OpenOption direct = com.sun.nio.file.ExtendedOpenOption.DIRECT;
    try {
      return FileChannel.open(file, CREATE, WRITE, DSYNC, direct);
    } catch (IOException | UnsupportedOperationException directIoUnsupported) {
      return FileChannel.open(file, CREATE, WRITE, DSYNC);
    }
  }

  @Override
  public boolean exists(String path) {
    return !Files.notExists(root.resolve(path));
  }

  @Override
  public List<String> list(String directory) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    Files.createDirectories(root.resolve(directory));
    syncPath(root, true);
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      syncPath(parent, true);
    }
  }

  @Override
  public void rename(String source, String target) throws IOException {
    syncRetainedFile(root.resolve(source));
    Files.move(root.resolve(source), root.resolve(target), StandardCopyOption.ATOMIC_MOVE);
    unsyncedFiles.discardFile(root.resolve(target));
  }

  @Override
  public void delete(String path) throws IOException {
    Path file = root.resolve(path);
    try {
      Files.deleteIfExists(file);
    } catch (FileSystemException e) {
      throw ChannelFile.classifyLookupError(file, e);
    } finally {
      unsyncedFiles.discardFile(file);
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    syncPath(root.resolve(directory), true);
  }

  @Override
  public void syncFiles(Collection<String> paths) throws IOException {
    CompletableFuture<?>[] syncs =
        paths.stream()
            .map(path -> CompletableFuture.runAsync(() -> syncIfPresent(path), SYNC_EXECUTOR))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(syncs).join();
    } catch (CompletionException e) {
      throw new IOException("A sync in " + root + " failed", e.getCause());
    }
  }

  private void syncIfPresent(String path) {
    try {
      if (!syncRetainedFile(root.resolve(path))) {
        syncPath(root.resolve(path), false);
      }
    } catch (NoSuchFileException deleted) {
      return;
    } catch (IOException e) {
      throw new UncheckedIOException(path, e);
    }
  }

  /** Returns false if {@code path} has no descriptor with unsynced writes. */
  private boolean syncRetainedFile(Path path) throws IOException {
    try (DiskFile file = unsyncedFiles.takeFile(path)) {
      if (file != null) {
        file.sync();
      }
      return file != null;
    }
  }

  private static void syncPath(Path path, boolean includeMetadata) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(includeMetadata);
    } catch (IOException e) {
      throw ChannelFile.addPath(path, e);
    }
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return fileStore.getTotalSpace();
  }

  @Override
  public Closeable lock() throws IOException {
    if (!LOCKED_ROOTS.add(root)) {
      throw new IOException("Data directory " + root + " is already open in this process");
    }
    try {
      FileChannel channel = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
      if (channel.tryLock() == null) {
        channel.close();
        throw new IOException("Data directory " + root + " is in use by another process");
      }
      return () -> {
        channel.close();
        LOCKED_ROOTS.remove(root);
      };
    } catch (IOException e) {
      LOCKED_ROOTS.remove(root);
      throw e;
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
