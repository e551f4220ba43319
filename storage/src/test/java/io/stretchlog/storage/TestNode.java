package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.VerifyResult;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs one {@link Storage} on a {@link SimulatedDisk}, with a seeded order of I/O tasks and loops.
 * Loop {@code groupId % loopCount} owns a group.
 */
final class TestNode implements WalListener {
  final SimulatedDisk disk;
  final Map<Long, GroupState> openGroups = new TreeMap<>();
  final List<Throwable> failures = new ArrayList<>();
  StorageConfig config = StorageConfig.SIMULATION;
  int formatVersion = FormatVersion.MAX_SUPPORTED;
  int loopCount = 1;
  Runnable afterTask = () -> {};
  Storage storage;
  WriteAheadLog wal;
  long durablePosition;
  long nowNanos;

  /** While set, the executor's tasks wait; WAL writes do so until the process ends. */
  boolean isWalHeld;

  boolean isBackgroundHeld;
  boolean isReadHeld;

  private final Random random;
  private final List<TestLoop> loops = new ArrayList<>();
  private final List<Runnable> ioTasks = new ArrayList<>();
  private final ArrayDeque<Runnable> heldTasks = new ArrayDeque<>();

  TestNode(long seed) {
    disk = new SimulatedDisk(seed);
    random = new Random(~seed);
  }

  Recovery open() throws IOException {
    return open(openGroups::get);
  }

  Recovery open(CheckpointSource source) throws IOException {
    loops.clear();
    while (loops.size() < loopCount) {
      loops.add(new TestLoop());
    }
    ioTasks.clear();
    failures.clear();
    openGroups.clear();
    DataDirectory.initialize(disk, "cluster", 1, "a", random);
    TestDirectories.raiseFormatVersion(disk, formatVersion);
    StorageLoops owners =
        new StorageLoops(List.copyOf(loops.subList(1, loopCount)), this::findOwnerIndex);
    storage = Storage.open(disk, config, createExecutors(), owners, () -> nowNanos, random);
    storage.start(this, source);
    for (int loopIndex = 1; loopIndex < loopCount; loopIndex++) {
      LoopStorage loopStorage = storage.getLoopStorage(loopIndex);
      loopStorage.start(loops.get(loopIndex), source);
      storage.getRecovery().groups().putAll(loopStorage.getRecovery().groups());
    }
    wal = storage.getWal();
    durablePosition = storage.getRecovery().endPosition();
    return storage.getRecovery();
  }

  private StorageExecutors createExecutors() {
    isWalHeld = false;
    isBackgroundHeld = false;
    heldTasks.clear();
    Executor io = disk.wrapExecutor(ioTasks::add);
    Executor walExecutor =
        task -> {
          if (!isWalHeld) {
            io.execute(task);
          }
        };
    Executor held = heldTasks::add;
    return new StorageExecutors(
        loops.getFirst(),
        walExecutor,
        task -> (isBackgroundHeld ? held : io).execute(task),
        task -> (isReadHeld ? held : io).execute(task),
        io);
  }

  void runHeldTask() {
    heldTasks.remove().run();
    runUntilIdle();
  }

  Recovery restartAfterPowerLoss() throws IOException {
    disk.losePower();
    return open();
  }

  int findOwnerIndex(long groupId) {
    return (int) (groupId % loops.size());
  }

  TestLoop getLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  WriteAheadLog getWal(int loopIndex) {
    return storage.getLoopStorage(loopIndex).getWal();
  }

  LocalLog openLog(long logId) {
    int loopIndex = findOwnerIndex(SegmentStore.getGroupId(logId));
    return storage.getLoopStorage(loopIndex).getSegments().openLog(logId);
  }

  /** Runs one task; returns false if there is none. */
  boolean runTask() {
    List<TestLoop> readyLoops = loops.stream().filter(TestLoop::isReady).toList();
    if (!ioTasks.isEmpty() && (readyLoops.isEmpty() || random.nextBoolean())) {
      ioTasks.remove(random.nextInt(ioTasks.size())).run();
    } else if (!readyLoops.isEmpty()) {
      readyLoops.get(readyLoops.size() == 1 ? 0 : random.nextInt(readyLoops.size())).runTask();
    } else {
      return false;
    }
    afterTask.run();
    return true;
  }

  void runUntilIdle() {
    for (int taskCount = 0; runTask(); taskCount++) {
      assertThat(taskCount).as("tasks without becoming idle").isLessThan(1_000_000);
    }
  }

  void runMaintenance() {
    for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
      storage.getLoopStorage(loopIndex).runMaintenance();
    }
    runUntilIdle();
  }

  void flush() {
    wal.flush();
    runUntilIdle();
  }

  /** Starts {@code operation} and returns the single value that it passes to its callback. */
  <T> T await(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    assertThat(results).as("results inside the call").isEmpty();
    runUntilIdle();
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  void awaitCompletion(Consumer<Runnable> operation) {
    this.<Boolean>await(callback -> operation.accept(() -> callback.accept(true)));
  }

  ReadResult read(PartitionLog log, long offset, int maxBytes) {
    return await(callback -> log.read(offset, Long.MAX_VALUE, maxBytes, callback));
  }

  /** Returns the batches from {@code offset} to the next offset that is not covered. */
  List<StoredBatch> readCovered(PartitionLog log, long offset) {
    List<StoredBatch> batches = new ArrayList<>();
    while (true) {
      ReadResult result = read(log, offset, 1 + random.nextInt(8000));
      if (result.nextOffset() == offset) {
        return batches;
      }
      batches.addAll(result.batches());
      offset = result.nextOffset();
    }
  }

  /** Asserts that the covered range from the first of {@code batches} on holds exactly those. */
  void assertContent(PartitionLog log, List<StoredBatch> batches) {
    List<StoredBatch> actual = readCovered(log, batches.getFirst().baseOffset());
    assertThat(actual.stream().map(TestBatches::serialize).toArray())
        .isEqualTo(batches.stream().map(TestBatches::serialize).toArray());
  }

  void scrub(PartitionLog log) {
    long offset = 0;
    while (offset >= 0) {
      long fromOffset = offset;
      offset =
          this.<VerifyResult>await(callback -> log.verify(fromOffset, 3000, callback)).nextOffset();
    }
  }

  @Override
  public void onDurable(long position) {
    assertThat(position).isGreaterThan(durablePosition);
    durablePosition = position;
  }

  @Override
  public void onFailure(Throwable cause) {
    failures.add(cause);
  }
}
