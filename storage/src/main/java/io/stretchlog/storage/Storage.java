package io.stretchlog.storage;

import io.stretchlog.storage.api.AdjustableLimit;
import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.FailureLatch;
import io.stretchlog.storage.disk.FreeSpaceMonitor;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.IoScheduler;
import io.stretchlog.storage.disk.SerialQueue;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.segment.SegmentStores;
import io.stretchlog.storage.segment.Segments;
import io.stretchlog.storage.wal.SharedWal;
import io.stretchlog.storage.wal.SpaceReserve;
import io.stretchlog.storage.wal.StorageBacklog;
import io.stretchlog.storage.wal.WalAppender;
import io.stretchlog.storage.wal.WalRecovery;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The storage of one node, and the {@link LoopStorage} of its loop 0. Except for the static ones,
 * methods run on that loop and never block.
 */
public final class Storage implements LoopStorage {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private final Closeable directoryLock;
  private final Executor loop;
  private final RandomGenerator random;
  private final DiskIdentity identity;
  private final IoContext io;
  private final SegmentStores segments;
  private final SharedWal wal;
  private final StorageBacklog backlog;
  private final List<StorageShard> shards = new ArrayList<>();
  private final SpaceReserve reserve;
  private final SmallFiles smallFiles;
  private final StorageCloser closer;
  private volatile SerialQueue.@Nullable Action copyConfirmation;
  private volatile int formatVersion;

  // The content of the identity file once its queued writes have completed.
  private DiskIdentity queuedIdentity;
  private int queuedFormatVersion;

  private Storage(
      Disk disk,
      Closeable directoryLock,
      StorageConfig config,
      StorageExecutors executors,
      StorageLoops loops,
      LongSupplier nanoClock,
      RandomGenerator random)
      throws IOException {
    this.directoryLock = directoryLock;
    this.loop = executors.loop();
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
    Set<String> lostPaths = SmallFiles.findLostPaths(disk, checkpointFile);
    lostPaths.forEach(path -> walRecovery.reportDamage(path + " is missing or fails its checksum"));
    reserve = new SpaceReserve(disk, "reserve", config.walFileBytes() / 2);
    identity = renewIfDamaged(disk, reserve, storedIdentity, walRecovery.getDamage(), random);
    formatVersion = DataDirectory.readFormatVersion(disk);
    queuedIdentity = identity;
    queuedFormatVersion = formatVersion;
    for (String path : lostPaths) {
      disk.delete(path);
      disk.syncDirectory("");
    }
    walRecovery.startBoot(reserve);
    List<Mutation> pathChanges = SmallFiles.listPathChanges(disk, checkpointFile);
    if (!pathChanges.isEmpty()) {
      walRecovery.commitAtStartup(reserve, pathChanges);
    }
    // Its own file, so that the WAL cannot use up the space for the deletion of a topic.
    SpaceReserve walReserve = new SpaceReserve(disk, "wal-reserve", config.walFileBytes() / 2);
    walReserve.refill();

    List<Executor> allLoops = new ArrayList<>(List.of(loop));
    allLoops.addAll(loops.additionalLoops());
    List<IoContext> ioContexts =
        createIoContexts(disk, config, executors, allLoops, loops.findOwnerIndex());
    io = ioContexts.getFirst();
    segments =
        new SegmentStores(
            ioContexts,
            config,
            checkpointFile,
            this::getFormatVersion,
            walRecovery.getBootStamp(),
            identity.diskId());
    segments.recoverLogs(
        loops.findOwnerIndex(), repairs -> walRecovery.commitAtStartup(reserve, repairs));
    wal =
        new SharedWal(
            ioContexts,
            executors.wal(),
            executors.walFlush(),
            this::handleFullDisk,
            walReserve,
            config,
            nanoClock,
            walRecovery);
    backlog = new StorageBacklog(config, wal, ioContexts, segments);
    segments.setStoragePressure(backlog::getPressure);
    ioContexts.forEach(loopIo -> addShard(loopIo, config, nanoClock, walRecovery));
    smallFiles =
        new SmallFiles(
            disk,
            new SerialQueue(io.scheduler(), executors.background(), this::handleFullDisk),
            reserve,
            checkpointFile);
    closer = new StorageCloser(allLoops, ioContexts, shards, this::releaseFiles);
  }

  private List<IoContext> createIoContexts(
      Disk disk,
      StorageConfig config,
      StorageExecutors executors,
      List<Executor> loops,
      LongToIntFunction findOwnerIndex)
      throws IOException {
    FailureLatch failure = new FailureLatch();
    AtomicLong freeBytes = new AtomicLong(disk.getFreeBytes());
    List<IoContext> contexts = new ArrayList<>();
    for (Executor owner : loops) {
      int loopIndex = contexts.size();
      IoScheduler scheduler =
          new IoScheduler(owner, failure, cause -> handleFailure(loopIndex, cause));
      contexts.add(
          new IoContext(
              loopIndex,
              groupId -> findOwnerIndex.applyAsInt(groupId) == loopIndex,
              disk,
              scheduler,
              new SerialQueue(
                  scheduler, executors.background(), () -> loop.execute(this::handleFullDisk)),
              executors.read(),
              executors.codec(),
              new FreeSpaceMonitor(
                  disk, scheduler, executors.read(), config.minFreeBytes(), freeBytes)));
    }
    return List.copyOf(contexts);
  }

  private void addShard(
      IoContext loopIo, StorageConfig config, LongSupplier nanoClock, WalRecovery walRecovery) {
    Segments store = segments.getStore(loopIo.loopIndex());
    WalAppender appender = new WalAppender(loopIo, config, wal, backlog, walRecovery, store);
    Recovery recovery = walRecovery.toRecovery(loopIo.ownsGroup());
    shards.add(new StorageShard(this, loopIo, nanoClock, recovery, appender, store));
  }

  /** Opens the storage of a node with one loop. */
  public static Storage open(
      Disk disk,
      StorageConfig config,
      StorageExecutors executors,
      LongSupplier nanoClock,
      RandomGenerator random)
      throws IOException {
    return open(disk, config, executors, StorageLoops.SINGLE, nanoClock, random);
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
      StorageLoops loops,
      LongSupplier nanoClock,
      RandomGenerator random)
      throws IOException {
    Closeable lock = disk.lock();
    try {
      return new Storage(disk, lock, config, executors, loops, nanoClock, random);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** As {@link SmallFileStore#read}, before {@link #open}. Blocks. */
  public static byte @Nullable [] readSmallFile(Disk disk, String name) throws IOException {
    return SmallFiles.readValue(disk, name);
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

  /** Returns the storage of the loop with {@code loopIndex}. Thread-safe. */
  public LoopStorage getLoopStorage(int loopIndex) {
    return loopIndex == 0 ? this : shards.get(loopIndex);
  }

  @Override
  public Recovery getRecovery() {
    return shards.getFirst().getRecovery();
  }

  @Override
  public void start(WalListener listener, CheckpointSource source) {
    shards.getFirst().start(listener, source);
  }

  @Override
  public WriteAheadLog getWal() {
    return shards.getFirst().getWal();
  }

  @Override
  public boolean isWalBlocked() {
    return wal.isBlocked();
  }

  /** Calls {@code observer} on the loop with the duration of each WAL write, in nanoseconds. */
  public void setWalWriteObserver(LongConsumer observer) {
    wal.setWriteObserver(observer);
  }

  @Override
  public SegmentStore getSegments() {
    return shards.getFirst().getSegments();
  }

  /**
   * Compression is enabled initially. Compressed segments stay readable without it. Thread-safe.
   */
  public void setCompressionEnabled(boolean isEnabled) {
    segments.setCompressionEnabled(isEnabled);
  }

  /**
   * Runs {@code write}, which stores about {@code byteCount} bytes in the directory, with space
   * from the reserve if the disk is full. Blocks, so call it only before {@link #start}.
   */
  void runStartupWrite(long byteCount, SerialQueue.Action write) throws IOException {
    reserve.runWrite(byteCount, write);
  }

  public SmallFileStore getSmallFiles() {
    return smallFiles;
  }

  @Override
  public void runMaintenance() {
    smallFiles.runMaintenance();
    wal.runMaintenance();
    shards.getFirst().runMaintenance();
  }

  @Override
  public void checkpoint(Runnable onComplete) {
    shards.getFirst().checkpoint(onComplete);
  }

  /**
   * Declares that the directory is a copy, which may lack later writes of its original. Call it
   * before {@link #start}. {@link #confirmCopy} runs {@code confirmation}.
   */
  public void markAsCopy(SerialQueue.Action confirmation) {
    copyConfirmation = confirmation;
  }

  /** Thread-safe. */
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

  @Override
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
   * Checkpoints all loops, unless storage has failed or the disk is full, and releases files and
   * the lock. All loops must run, and their {@link CheckpointSource} must answer, until {@code
   * onClosed} runs.
   */
  public void close(Runnable onClosed) {
    closer.close(!io.scheduler().hasFailed() && !backlog.isBlocked(), onClosed);
  }

  private void releaseFiles(Runnable onReleased) {
    wal.close(() -> {
      try {
        directoryLock.close();
      } catch (IOException e) {
        LOG.warn("Could not unlock data directory {}", io.disk(), e);
      }
      loop.execute(onReleased);
    });
  }

  private void handleFullDisk() {
    LOG.warn("Data directory {} is full; writes wait for free space", io.disk());
    closer.stopIfClosing();
  }

  /** Runs on the loop with {@code loopIndex}. */
  private void handleFailure(int loopIndex, Throwable cause) {
    if (loopIndex == 0) {
      LOG.error("Storage in {} has failed", io.disk(), cause);
      closer.stopIfClosing();
    }
    shards.get(loopIndex).reportFailure(cause);
  }

  @Override
  public StorageStats getStats() {
    SharedWal.WriteTotals writes = wal.getTotals();
    return new StorageStats(
        writes.writeCount(),
        writes.byteCount(),
        writes.durationNanos(),
        backlog.getRetainedBytes(),
        backlog.getCheckpointCount(),
        segments.getWrittenBytes(),
        segments.getReadBytes(),
        segments.getUnwrittenBytes(),
        segments.getExtentBytes(),
        segments.getTailCacheBytes(),
        segments.getDamagedRangeCount(),
        segments.getCompressionInputBytes(),
        segments.getCompressionOutputBytes(),
        segments.getIncompressibleBytes(),
        io.freeSpace().getFreeBytes(),
        io.freeSpace().getTotalBytes(),
        io.freeSpace().getMinFreeBytes());
  }

  public AdjustableLimit getTailCacheLimit() {
    return segments.getTailCacheLimit();
  }

  public long getSegmentCount() {
    return segments.getSegmentCount();
  }
}
