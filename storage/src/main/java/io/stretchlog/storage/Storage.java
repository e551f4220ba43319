package io.stretchlog.storage;

import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.FreeSpaceMonitor;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.IoScheduler;
import io.stretchlog.storage.disk.SerialQueue;
import io.stretchlog.storage.segment.Segments;
import io.stretchlog.storage.wal.Checkpointer;
import io.stretchlog.storage.wal.SharedWal;
import io.stretchlog.storage.wal.SpaceReserve;
import io.stretchlog.storage.wal.WalRecovery;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The storage of one node. Except for {@link #open}, methods run on the loop and never block. */
public final class Storage {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
  private static final long MAX_CHECKPOINT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final Closeable directoryLock;
  private final Executor loop;
  private final LongSupplier nanoClock;
  private final RandomGenerator random;
  private final DiskIdentity identity;
  private final Recovery recovery;
  private final IoContext io;
  private final SerialQueue walQueue;
  private final Segments segments;
  private final SharedWal wal;
  private final SmallFiles smallFiles;
  private final List<Runnable> closeCallbacks = new ArrayList<>();
  private @Nullable WalListener listener;
  private SerialQueue.@Nullable Action copyConfirmation;
  private long nextCheckpointNanos;
  private long timedCheckpointCount;
  private State state = State.OPEN;
  private volatile int formatVersion;

  // The content of the identity file once its queued writes have completed.
  private DiskIdentity queuedIdentity;
  private int queuedFormatVersion;

  private enum State {
    OPEN,
    CHECKPOINTING,
    STOPPING,
    CLOSED
  }

  private Storage(
      Disk disk,
      Closeable directoryLock,
      StorageConfig config,
      StorageExecutors executors,
      LongSupplier nanoClock,
      RandomGenerator random)
      throws IOException {
    this.directoryLock = directoryLock;
    this.loop = executors.loop();
    this.nanoClock = nanoClock;
    this.random = random;
    DiskIdentity storedIdentity = DataDirectory.readIdentity(disk);
    if (storedIdentity == null) {
      throw new IOException("Data directory " + disk + " is not initialized");
    }
    // A killed process may have renamed a file without syncing the directory.
    disk.syncDirectory("");
    CheckpointFile checkpointFile = new CheckpointFile(disk, config.walFileBytes());
    checkpointFile.load();
    WalRecovery walRecovery = new WalRecovery(disk, config, checkpointFile);
    // These values decide which replicas are deleted, so a voter must not act on older ones.
    List<String> corruptPaths = SmallFiles.findCorruptPaths(disk);
    corruptPaths.forEach(path -> walRecovery.reportDamage(path + " fails its checksum"));
    SpaceReserve reserve = new SpaceReserve(disk, "reserve", config.walFileBytes() / 2);
    identity = renewIfDamaged(disk, reserve, storedIdentity, walRecovery.getDamage(), random);
    formatVersion = DataDirectory.readFormatVersion(disk);
    queuedIdentity = identity;
    queuedFormatVersion = formatVersion;
    for (String path : corruptPaths) {
      disk.delete(path);
      disk.syncDirectory("");
    }
    walRecovery.startBoot(reserve);
    // Its own file, so that the WAL cannot use up the space for the deletion of a topic.
    SpaceReserve walReserve = new SpaceReserve(disk, "wal-reserve", config.walFileBytes() / 2);
    walReserve.refill();
    recovery = walRecovery.toRecovery();

    IoScheduler scheduler = new IoScheduler(loop, this::handleFailure);
    walQueue = new SerialQueue(scheduler, executors.wal(), this::handleFullDisk);
    io =
        new IoContext(
            disk,
            scheduler,
            new SerialQueue(scheduler, executors.background(), this::handleFullDisk),
            executors.read(),
            new FreeSpaceMonitor(
                disk, scheduler, executors.read(), config.minFreeBytes(), disk.getFreeBytes()));
    segments =
        new Segments(
            io,
            config,
            checkpointFile,
            repairs -> walRecovery.commitAtStartup(reserve, repairs),
            this::getFormatVersion,
            walRecovery.getBootStamp());
    wal =
        new SharedWal(
            io, walQueue, walReserve, config, nanoClock, walRecovery, checkpointFile, segments);
    segments.setStoragePressure(wal::getPressure);
    smallFiles =
        new SmallFiles(
            disk,
            new SerialQueue(scheduler, executors.background(), this::handleFullDisk),
            reserve);
    // A replayed WAL is checkpointed at once, which frees its entries from memory.
    boolean hasReplayed = wal.getCheckpointer().getRetainedBytes() > 0;
    nextCheckpointNanos = nanoClock.getAsLong() + (hasReplayed ? 0 : MAX_CHECKPOINT_INTERVAL_NANOS);
  }

  /**
   * Locks and recovers a directory that {@link DataDirectory#initialize} has prepared. Blocks, and
   * submits no task.
   *
   * @param nanoClock monotonic time, callable from any thread
   * @param random source of new disk ids, used here and on the loop
   */
  public static Storage open(
      Disk disk,
      StorageConfig config,
      StorageExecutors executors,
      LongSupplier nanoClock,
      RandomGenerator random)
      throws IOException {
    Closeable lock = disk.lock();
    try {
      return new Storage(disk, lock, config, executors, nanoClock, random);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private static DiskIdentity renewIfDamaged(
      Disk disk,
      SpaceReserve reserve,
      DiskIdentity identity,
      @Nullable String damage,
      RandomGenerator random)
      throws IOException {
    if (damage == null) {
      return identity;
    }
    DiskIdentity renewed = DataDirectory.renewDiskId(identity, random);
    LOG.error(
        "Data directory {} is damaged: {}. Disk id {} is replaced by {}",
        disk,
        damage,
        identity.diskId(),
        renewed.diskId());
    int version = DataDirectory.readFormatVersion(disk);
    reserve.runWrite(
        2L * Disk.BLOCK_BYTES, () -> DataDirectory.writeIdentity(disk, renewed, version));
    return renewed;
  }

  /** Returns the identity under which this process runs; new if recovery found damage. */
  public DiskIdentity getIdentity() {
    return identity;
  }

  public Recovery getRecovery() {
    return recovery;
  }

  /** Must be called once, before the first WAL write. */
  public void start(WalListener listener, CheckpointSource source) {
    this.listener = listener;
    wal.start(listener, source);
  }

  public WriteAheadLog getWal() {
    return wal;
  }

  /** Returns whether the running WAL write waits for free space. */
  public boolean isWalBlocked() {
    return walQueue.isBlocked();
  }

  /** Calls {@code observer} on the loop with the duration of each WAL write, in nanoseconds. */
  public void setWalWriteObserver(LongConsumer observer) {
    wal.setWriteObserver(observer);
  }

  public SegmentStore getSegments() {
    return segments;
  }

  public SmallFileStore getSmallFiles() {
    return smallFiles;
  }

  /** Call about once a second: measures free space, retries after a full disk, checkpoints. */
  public void runMaintenance() {
    io.freeSpace().measure();
    smallFiles.runMaintenance();
    wal.runMaintenance();
    segments.runMaintenance();
    long nowNanos = nanoClock.getAsLong();
    if (listener != null && nowNanos - nextCheckpointNanos >= 0) {
      nextCheckpointNanos = nowNanos + MAX_CHECKPOINT_INTERVAL_NANOS;
      Checkpointer checkpointer = wal.getCheckpointer();
      // A busy WAL paces its own checkpoints.
      if (checkpointer.getRetainedBytes() > 0
          && checkpointer.getCheckpointCount() == timedCheckpointCount) {
        checkpoint(() -> timedCheckpointCount = checkpointer.getCheckpointCount());
      }
      timedCheckpointCount = checkpointer.getCheckpointCount();
    }
  }

  /** Checkpoints everything written so far, then calls {@code onComplete}. */
  public void checkpoint(Runnable onComplete) {
    wal.getCheckpointer().requestCheckpoint(onComplete);
  }

  /**
   * Declares that the directory is a copy, which may lack later writes of its original. Call it
   * before {@link #start}. {@link #confirmCopy} runs {@code confirmation}.
   */
  public void markAsCopy(SerialQueue.Action confirmation) {
    copyConfirmation = confirmation;
  }

  public boolean isUnverifiedCopy() {
    return copyConfirmation != null;
  }

  /** Makes the directory an original, because its replicas have caught up. */
  public void confirmCopy() {
    io.background().execute(Objects.requireNonNull(copyConfirmation), () -> {});
    copyConfirmation = null;
  }

  /**
   * Durably takes a new disk id, keeping the data and a copy of the previous identity file. It
   * applies from the next {@link #open}.
   */
  public void replaceDiskId(Consumer<DiskIdentity> onDurable) {
    io.background().execute(() -> DataDirectory.savePreviousIdentity(io.disk()), () -> {});
    DiskIdentity renewed = DataDirectory.renewDiskId(identity, random);
    rewriteIdentity(renewed, queuedFormatVersion, () -> onDurable.accept(renewed));
  }

  /**
   * Returns the directory's durable format version. No file may be written in a later format.
   * Thread-safe.
   */
  public int getFormatVersion() {
    return formatVersion;
  }

  /**
   * Sets the format version to {@code newVersion}, after which the releases before that version
   * refuse the directory.
   */
  public void raiseFormatVersion(int newVersion, Runnable onDurable) {
    rewriteIdentity(
        queuedIdentity,
        newVersion,
        () -> {
          formatVersion = newVersion;
          onDurable.run();
        });
  }

  private void rewriteIdentity(DiskIdentity newIdentity, int newVersion, Runnable onDurable) {
    queuedIdentity = newIdentity;
    queuedFormatVersion = newVersion;
    io.background()
        .execute(() -> DataDirectory.writeIdentity(io.disk(), newIdentity, newVersion), onDurable);
  }

  /**
   * Checkpoints, unless storage has failed or the disk is full, and releases files and the lock.
   * The {@link CheckpointSource} must answer until {@code onClosed} runs.
   */
  public void close(Runnable onClosed) {
    if (state == State.CLOSED) {
      loop.execute(onClosed);
      return;
    }
    closeCallbacks.add(onClosed);
    if (state != State.OPEN) {
      return;
    }
    state = State.CHECKPOINTING;
    if (listener == null || io.scheduler().isStopped() || isBlocked()) {
      stopIfClosing();
    } else {
      checkpoint(() -> segments.sync(segments.getLogIds(), this::stopIfClosing));
    }
  }

  private boolean isBlocked() {
    return walQueue.isBlocked() || io.background().isBlocked();
  }

  private void stopIfClosing() {
    if (state == State.CHECKPOINTING) {
      state = State.STOPPING;
      io.scheduler().stop(this::releaseFiles);
    }
  }

  private void releaseFiles() {
    try (directoryLock) {
      wal.closeFile();
    } catch (IOException e) {
      LOG.warn("Could not close the files of data directory {}", io.disk(), e);
    }
    state = State.CLOSED;
    closeCallbacks.forEach(Runnable::run);
  }

  private void handleFullDisk() {
    LOG.warn("Data directory {} is full; writes wait for free space", io.disk());
    stopIfClosing();
  }

  private void handleFailure(Throwable cause) {
    LOG.error("Storage in {} has failed", io.disk(), cause);
    stopIfClosing();
    if (listener != null) {
      listener.onFailure(cause);
    }
  }

  /** Returns the current counters. */
  public StorageStats getStats() {
    return new StorageStats(
        wal.getWriteCount(),
        wal.getWrittenBytes(),
        wal.getWriteNanos(),
        wal.getCheckpointer().getRetainedBytes(),
        wal.getCheckpointer().getCheckpointCount(),
        segments.getWrittenBytes(),
        segments.getReadBytes(),
        segments.getUnwrittenBytes(),
        segments.getExtentBytes(),
        segments.getTailCacheBytes(),
        segments.getDamagedRangeCount(),
        io.freeSpace().getFreeBytes());
  }
}
