package io.stretchlog.storage;

import io.stretchlog.storage.disk.DamagedFileException;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A seeded, single-threaded, in-memory {@link Disk} with faults. Sectors of 512 bytes are written
 * atomically; everything else that is not synced may be lost, in any combination.
 *
 * <p>Pass {@link #createExecutors} to {@link Storage#open}: it drops the tasks of a crashed process
 * and holds tasks during a stall.
 */
public final class SimulatedDisk implements Disk {
  private final Random random;
  private final TreeMap<String, SimulatedFile> files = new TreeMap<>();
  private final TreeMap<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final TreeSet<String> directories = new TreeSet<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private final List<Runnable> stalledTasks = new ArrayList<>();
  private Consumer<ByteBuffer> durableWriteListener = bytes -> {};
  private long capacityBytes = Long.MAX_VALUE;
  private int maxFileCount = Integer.MAX_VALUE;
  private long operationsUntilCrash = -1;
  private long syncCount;
  private int processNumber;
  private int openFileCount;
  private boolean hasCrashed;
  private boolean isLocked;
  private boolean isStalled;
  private boolean isSyncDisabled;
  private boolean isNextSyncFailing;

  /** Atomically unlinks {@code removedPath} and links {@code file} at {@code addedPath}. */
  private record DirectoryChange(
      String directory,
      @Nullable String removedPath,
      @Nullable String addedPath,
      @Nullable SimulatedFile file) {}

  /** The files that can be neither opened nor deleted. */
  final Set<String> damagedPaths = new HashSet<>();

  /** The start of a block whose reads and partial writes fail, until it is overwritten. */
  private final Map<SimulatedFile, Long> unreadablePositions = new IdentityHashMap<>();

  public SimulatedDisk(long seed) {
    random = new Random(seed);
  }

  /** Returns executors for the current process that run I/O on {@code io}. */
  public StorageExecutors createExecutors(Executor loop, Executor io) {
    Executor guarded = wrapExecutor(io);
    return new StorageExecutors(loop, guarded, guarded, guarded, guarded);
  }

  /** Returns an executor whose tasks wait during a stall and end with the current process. */
  public Executor wrapExecutor(Executor delegate) {
    int owner = processNumber;
    return new Executor() {
      @Override
      public void execute(Runnable task) {
        delegate.execute(() -> {
          if (owner == processNumber && isStalled) {
            stalledTasks.add(() -> execute(task));
          } else if (owner == processNumber) {
            task.run();
          }
        });
      }
    };
  }

  /** Ends the process: releases the lock and open files. Unsynced data stays unsynced. */
  public void killProcess() {
    processNumber++;
    stalledTasks.clear();
    openFileCount = 0;
    isLocked = false;
    hasCrashed = false;
    operationsUntilCrash = -1;
  }

  /** Ends the process and loses all, some or little of what is not synced. */
  public void losePower() {
    killProcess();
    double lossRate = new double[] {1, 0.5, 0.1}[random.nextInt(3)];
    for (DirectoryChange change : unsyncedChanges) {
      if (random.nextDouble() >= lossRate) {
        applyDurably(change);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    durableFiles.forEach((path, file) -> {
      file.loseUnsyncedData(random, lossRate);
      // A lost deletion can leave one file under two names; they must not stay linked.
      files.put(path, files.containsValue(file) ? file.copy() : file);
    });
    durableFiles.putAll(files);
  }

  /**
   * Lets {@code count} more modifying operations succeed. The next one is interrupted, a write
   * before its data is durable, and all I/O then fails until {@link #losePower} or {@link
   * #killProcess}.
   */
  public void crashAfterOperations(long count) {
    operationsUntilCrash = count;
  }

  /** Returns whether the crash set by {@link #crashAfterOperations} has happened. */
  public boolean hasCrashed() {
    return hasCrashed;
  }

  /** Fails the next sync or synchronous write, and drops its data as Linux does. */
  public void failNextSync() {
    isNextSyncFailing = true;
  }

  /** Undoes {@link #failNextSync} if no sync has failed yet. */
  public void cancelSyncFailure() {
    isNextSyncFailing = false;
  }

  /** While stalled, the tasks of {@link #wrapExecutor} wait. */
  public void setStalled(boolean stalled) {
    isStalled = stalled;
    if (!stalled) {
      List<Runnable> resumed = List.copyOf(stalledTasks);
      stalledTasks.clear();
      resumed.forEach(Runnable::run);
    }
  }

  /** Plants a bug: syncs and synchronous writes succeed without making data durable. */
  public void setSyncDisabled(boolean disabled) {
    isSyncDisabled = disabled;
  }

  /** Sets the capacity so that {@code freeBytes} remain; {@link Long#MAX_VALUE} for no limit. */
  public void setFreeBytes(long freeBytes) {
    capacityBytes = freeBytes == Long.MAX_VALUE ? freeBytes : getUsedBytes() + freeBytes;
  }

  /** From now on, a file can be created only after another has been deleted. */
  public void exhaustInodes() {
    maxFileCount = files.size();
  }

  /** Makes the block of {@code path} that contains {@code position} unreadable. */
  public void makeBlockUnreadable(String path, long position) {
    unreadablePositions.put(files.get(path), position / BLOCK_BYTES * BLOCK_BYTES);
  }

  /** Flips one bit of {@code path}. */
  public void flipBit(String path, long bitIndex) {
    files.get(path).flipBit(bitIndex);
  }

  /** Flips a random bit in a file whose path starts with {@code prefix}; returns it, or null. */
  public @Nullable String flipRandomBit(String prefix) {
    List<String> paths = getPaths(prefix).stream().filter(path -> getSize(path) > 0).toList();
    if (paths.isEmpty()) {
      return null;
    }
    String path = paths.get(random.nextInt(paths.size()));
    flipBit(path, random.nextLong(8 * getSize(path)));
    return path;
  }

  /** Returns an independent disk with the currently visible content, all of it durable. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random.nextLong());
    copy.restore(this);
    return copy;
  }

  /** Returns an independent disk with only the durable content. This disk is not affected. */
  public SimulatedDisk copyDurableContent() {
    SimulatedDisk copy = new SimulatedDisk(0);
    durableFiles.forEach((path, file) -> copy.files.put(path, file.copyDurableContent()));
    copy.durableFiles.putAll(copy.files);
    copy.directories.addAll(directories);
    return copy;
  }

  /** Sets the observer of the bytes of each synchronous write that has become durable. */
  public void setDurableWriteListener(Consumer<ByteBuffer> listener) {
    durableWriteListener = listener;
  }

  /** Ends the process and replaces the content by that of {@code source}. */
  public void restore(SimulatedDisk source) {
    wipe();
    source.files.forEach((path, file) -> files.put(path, file.copy()));
    durableFiles.putAll(files);
    directories.addAll(source.directories);
  }

  /** Ends the process and erases everything. */
  public void wipe() {
    killProcess();
    files.clear();
    durableFiles.clear();
    directories.clear();
    unsyncedChanges.clear();
  }

  /** Returns the sorted paths of the files that start with {@code prefix}. */
  public List<String> getPaths(String prefix) {
    return files.keySet().stream().filter(path -> path.startsWith(prefix)).toList();
  }

  public long getSize(String path) {
    return files.get(path).getSize();
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
  }

  /** Returns the number of file syncs and synchronous writes so far. */
  public long getSyncCount() {
    return syncCount;
  }

  public int getOpenFileCount() {
    return openFileCount;
  }

  @Override
  public DiskFile open(String path, Mode mode) throws IOException {
    requireRunning();
    requireIntactInode(path);
    SimulatedFile file = files.get(path);
    if (file == null) {
      String directory = getDirectory(path);
      if (mode == Mode.READ || !(directory.isEmpty() || directories.contains(directory))) {
        throw new NoSuchFileException(path);
      }
      if (files.size() >= maxFileCount) {
        throw new DiskFullException(path);
      }
      startOperation();
      file = new SimulatedFile();
      files.put(path, file);
      unsyncedChanges.add(new DirectoryChange(directory, null, path, file));
    }
    openFileCount++;
    return new Handle(path, file, mode);
  }

  @Override
  public boolean exists(String path) {
    return files.containsKey(path) || directories.contains(path);
  }

  @Override
  public List<String> list(String directory) {
    return files.keySet().stream()
        .filter(path -> getDirectory(path).equals(directory))
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .toList();
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    startOperation();
    directories.add(directory);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    startOperation();
    SimulatedFile file = files.remove(source);
    if (file == null) {
      throw new NoSuchFileException(source);
    }
    files.put(target, file);
    unsyncedChanges.add(new DirectoryChange(getDirectory(target), source, target, file));
  }

  @Override
  public void delete(String path) throws IOException {
    requireIntactInode(path);
    startOperation();
    if (files.remove(path) != null) {
      unsyncedChanges.add(new DirectoryChange(getDirectory(path), path, null, null));
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    startOperation();
    if (!isSyncDisabled) {
      unsyncedChanges.stream()
          .filter(change -> change.directory().equals(directory))
          .forEach(this::applyDurably);
      unsyncedChanges.removeIf(change -> change.directory().equals(directory));
    }
  }

  @Override
  public void syncFiles(Collection<String> paths) throws IOException {
    for (String path : paths) {
      SimulatedFile file = files.get(path);
      if (file != null) {
        startOperation();
        syncFile(path, file);
      }
    }
  }

  @Override
  public long getTotalBytes() {
    return capacityBytes;
  }

  @Override
  public long getFreeBytes() {
    return capacityBytes == Long.MAX_VALUE
        ? capacityBytes
        : Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public Closeable lock() throws IOException {
    if (isLocked) {
      throw new IOException("Data directory " + this + " is in use by another process");
    }
    isLocked = true;
    int owner = processNumber;
    return () -> isLocked &= owner != processNumber;
  }

  @Override
  public String toString() {
    return "simulated-disk";
  }

  private void applyDurably(DirectoryChange change) {
    if (change.removedPath() != null) {
      durableFiles.remove(change.removedPath());
    }
    if (change.addedPath() != null) {
      durableFiles.put(change.addedPath(), change.file());
    }
  }

  private void syncFile(String path, SimulatedFile file) throws IOException {
    syncCount++;
    if (isNextSyncFailing) {
      isNextSyncFailing = false;
      file.loseUnsyncedData(random, 1);
      throw new IOException("Simulated fsync failure on " + path);
    }
    if (!isSyncDisabled) {
      file.sync();
    }
  }

  private void startOperation() throws IOException {
    hasCrashed |= operationsUntilCrash >= 0 && operationsUntilCrash-- == 0;
    requireRunning();
  }

  private void requireIntactInode(String path) throws DamagedFileException {
    if (damagedPaths.contains(path)) {
      throw new DamagedFileException(path, "Structure needs cleaning");
    }
  }

  private void requireRunning() throws IOException {
    if (hasCrashed) {
      throw new IOException("Simulated crash");
    }
  }

  private static String getDirectory(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private final class Handle implements DiskFile {
    private static final ThreadLocal<ByteBuffer> LAST_WINDOW = new ThreadLocal<>();

    private final String path;
    private final SimulatedFile file;
    private final Mode mode;
    private final int owner = processNumber;

    Handle(String path, SimulatedFile file, Mode mode) {
      this.path = path;
      this.file = file;
      this.mode = mode;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      requireOwner();
      invalidateWindow();
      if (overlapsUnreadableBlock(position, target.remaining())) {
        throw new DamagedFileException(path, "Input/output error");
      }
      file.read(position, target);
    }

    private boolean overlapsUnreadableBlock(long position, int length) {
      Long start = unreadablePositions.get(file);
      return start != null && position < start + BLOCK_BYTES && start < position + length;
    }

    /** The page cache reads a block before it changes a part of it. */
    private void overwriteUnreadableBlock(long position, int length) throws IOException {
      if (overlapsUnreadableBlock(position, length)) {
        long start = unreadablePositions.get(file);
        if (position > start || position + length < start + BLOCK_BYTES) {
          throw new IOException(path + ": Input/output error");
        }
        unreadablePositions.remove(file);
      }
    }

    @Override
    public ByteBuffer readWindow(long position, int length) throws IOException {
      ByteBuffer window = DiskFile.super.readWindow(position, length);
      LAST_WINDOW.set(window);
      return window;
    }

    /** A real disk's windows share one buffer per thread, which the next transfer overwrites. */
    private static void invalidateWindow() {
      ByteBuffer window = LAST_WINDOW.get();
      if (window != null) {
        Arrays.fill(window.array(), (byte) 0);
        LAST_WINDOW.remove();
      }
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      requireOwner();
      invalidateWindow();
      boolean isSynchronous = mode == Mode.SYNCHRONOUS;
      if (mode == Mode.READ
          || (isSynchronous && (position | source.remaining()) % BLOCK_BYTES != 0)) {
        throw new IllegalArgumentException(
            "Invalid %s write of %d bytes at %d".formatted(mode, source.remaining(), position));
      }
      overwriteUnreadableBlock(position, source.remaining());
      long fittingBytes = Math.min(getFreeBytes(), Integer.MAX_VALUE) + file.getSize() - position;
      if (source.remaining() > fittingBytes) {
        int partialBytes = (int) (Math.max(0, fittingBytes) / BLOCK_BYTES * BLOCK_BYTES);
        if (partialBytes > 0) {
          file.write((int) position, source.slice(source.position(), partialBytes), false);
        }
        throw new DiskFullException(path);
      }
      boolean cannotFail = operationsUntilCrash != 0 && !isNextSyncFailing && !isSyncDisabled;
      if (isSynchronous && cannotFail) {
        durableWriteListener.accept(source.slice());
      }
      file.write((int) position, source, isSynchronous && cannotFail);
      startOperation();
      if (isSynchronous) {
        syncFile(path, file);
      }
    }

    @Override
    public long getSize() {
      return file.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      requireOwner();
      startOperation();
      file.truncate((int) size);
    }

    @Override
    public void sync() throws IOException {
      requireOwner();
      startOperation();
      syncFile(path, file);
    }

    @Override
    public void close() {
      if (owner == processNumber) {
        openFileCount--;
      }
    }

    private void requireOwner() throws IOException {
      if (owner != processNumber) {
        throw new IOException(path + " was opened by a process that has ended");
      }
      requireRunning();
    }
  }
}
