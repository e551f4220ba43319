package io.stretchlog.storage.wal;

import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.disk.DiskFullException;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.proto.WalFrame;
import io.stretchlog.storage.wal.WalQueue.Completion;
import io.stretchlog.storage.wal.WalQueue.Frame;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit for all loops: one write runs, and the records queued meanwhile form the next, which
 * the WAL thread starts itself. Thread-safe, except for the methods that name loop 0.
 */
public final class SharedWal {
  private static final Logger LOG = LoggerFactory.getLogger(SharedWal.class);
  private static final long NOT_WRITING = Long.MIN_VALUE;
  private static final int MAX_FRAME_BYTES = 4 << 20;
  private static final int MIN_FREE_FILE_COUNT = 1;

  /** A loop without pending records learns of the WAL's growth this often per checkpoint. */
  private static final int GROWTH_NOTIFICATIONS_PER_CHECKPOINT = 32;

  private final IoContext io;
  private final Executor writeExecutor;
  private final Executor flushExecutor;
  private final Runnable flushTask = this::requestWrite;
  private final Runnable onBlocked;
  private final LongSupplier nanoClock;
  private final WalFiles files;
  private final WalWriter writer;
  private final SpaceReserve reserve;
  private final WalQueue queue;
  private final ReplayStarts replayStarts;
  private final long growthStepBytes;

  /** By loop index: notifies the loop of a completed write. */
  private final List<Runnable> writeListeners = new CopyOnWriteArrayList<>();

  /** The frame that found the disk full, until its retry starts. */
  private final AtomicReference<@Nullable Frame> blockedFrame = new AtomicReference<>();

  private volatile boolean isBlocked;
  private volatile long writeStartNanos = NOT_WRITING;
  private volatile WriteTotals totals = new WriteTotals(0, 0, 0);

  // Guarded by the writer's monitor.
  private boolean isClosed;

  // Owned by loop 0.
  private long observedStamp;
  private boolean isPreallocating;
  private boolean isRefilling;
  private LongConsumer writeObserver = durationNanos -> {};

  /** Sums over the completed writes of this boot. */
  public record WriteTotals(long writeCount, long byteCount, long durationNanos) {}

  /**
   * Continues the WAL that {@code recovery} has read.
   *
   * @param ioContexts by loop index
   * @param onBlocked runs on loop 0 when a write has found the disk full
   */
  public SharedWal(
      List<IoContext> ioContexts,
      Executor writeExecutor,
      Executor flushExecutor,
      Runnable onBlocked,
      SpaceReserve reserve,
      StorageConfig config,
      LongSupplier nanoClock,
      WalRecovery recovery) {
    io = ioContexts.getFirst();
    this.writeExecutor = writeExecutor;
    this.flushExecutor = flushExecutor;
    this.onBlocked = onBlocked;
    this.reserve = reserve;
    this.nanoClock = nanoClock;
    files = recovery.getFiles();
    observedStamp = recovery.getBootStamp();
    writer = new WalWriter(files, observedStamp);
    int maxFrameBytes = Math.min(MAX_FRAME_BYTES, config.walFileBytes() / 4);
    queue = recovery.createQueue(ioContexts.size(), maxFrameBytes);
    replayStarts = recovery.createReplayStarts(config, ioContexts.size());
    growthStepBytes =
        Math.ceilDiv(config.checkpointWalBytes(), GROWTH_NOTIFICATIONS_PER_CHECKPOINT);
  }

  WalQueue getQueue() {
    return queue;
  }

  ReplayStarts getReplayStarts() {
    return replayStarts;
  }

  /** Registers the next loop. {@code listener} runs on the WAL thread. */
  void addWriteListener(Runnable listener) {
    writeListeners.add(listener);
  }

  /**
   * Writes all submitted records: in this iteration, or as soon as the running write has completed.
   */
  void flush() {
    flushExecutor.execute(flushTask);
  }

  private void requestWrite() {
    startWrite(queue.requestFlush());
  }

  private void startWrite(@Nullable Frame frame) {
    if (frame != null) {
      writeStartNanos = nanoClock.getAsLong();
      writeExecutor.execute(() -> writeFrame(frame));
    }
  }

  /** Runs on the WAL thread. */
  private void writeFrame(Frame frame) {
    try {
      WalFrame encoded =
          WalFrame.newBuilder()
              .setFirstPosition(frame.firstPosition())
              .addAllRecords(frame.records())
              .build();
      WalWriter.Result result;
      synchronized (writer) {
        if (isClosed || io.scheduler().hasFailed()) {
          return;
        }
        result = reserve.callWrite(frame.recordBytes(), () -> writer.write(encoded));
      }
      completeWrite(frame, result);
    } catch (DiskFullException full) {
      isBlocked = true;
      blockedFrame.set(frame);
      io.scheduler().defer(onBlocked);
    } catch (IOException | RuntimeException | Error e) {
      io.scheduler().fail(e);
    }
  }

  private void completeWrite(Frame frame, WalWriter.Result result) {
    if (io.scheduler().hasFailed()) {
      return;
    }
    long durationNanos = nanoClock.getAsLong() - writeStartNanos;
    WriteTotals previous = totals;
    long byteCount = previous.byteCount() + result.byteCount();
    // Before the queue lets another write start.
    totals =
        new WriteTotals(
            previous.writeCount() + 1, byteCount, previous.durationNanos() + durationNanos);
    writeStartNanos = NOT_WRITING;
    isBlocked = false;
    Completion completion = queue.completeWrite(frame, result.stamp(), result.byteCount());
    startWrite(completion.nextFrame());
    io.scheduler().defer(() -> observeWrite(result.stamp(), durationNanos));
    boolean hasGrown = byteCount / growthStepBytes > previous.byteCount() / growthStepBytes;
    for (int loopIndex = 0; loopIndex < writeListeners.size(); loopIndex++) {
      if (loopIndex == 0 || hasGrown || (completion.waitingLoopMask() >>> loopIndex & 1) != 0) {
        writeListeners.get(loopIndex).run();
      }
    }
  }

  private void observeWrite(long stamp, long durationNanos) {
    writeObserver.accept(durationNanos);
    if (stamp > observedStamp) {
      observedStamp = stamp;
      if (!isPreallocating && files.getFreeCount() < MIN_FREE_FILE_COUNT) {
        isPreallocating = true;
        io.background().execute(files::preallocate, () -> isPreallocating = false);
      }
    }
  }

  /** Retries a write that found the disk full, and refills the reserve. Runs on loop 0. */
  public void runMaintenance() {
    Frame frame = blockedFrame.getAndSet(null);
    if (frame != null) {
      writeExecutor.execute(() -> writeFrame(frame));
    }
    if (!isRefilling && !reserve.isComplete() && !io.freeSpace().isLow()) {
      isRefilling = true;
      io.scheduler().submit(writeExecutor, this::refillReserve, isComplete -> isRefilling = false);
    }
  }

  private boolean refillReserve() throws IOException {
    synchronized (writer) {
      reserve.refill();
      return reserve.isComplete();
    }
  }

  /** Returns whether the running write waits for free space. */
  public boolean isBlocked() {
    return isBlocked;
  }

  boolean isReserveComplete() {
    return reserve.isComplete();
  }

  long getRunningWriteNanos() {
    long startNanos = writeStartNanos;
    return startNanos == NOT_WRITING ? 0 : nanoClock.getAsLong() - startNanos;
  }

  public WriteTotals getTotals() {
    return totals;
  }

  /** Sets the receiver of each write's duration. Both run on loop 0. */
  public void setWriteObserver(LongConsumer observer) {
    writeObserver = observer;
  }

  /** Ends all writes and closes the active file. {@code onClosed} runs on the WAL thread. */
  public void close(Runnable onClosed) {
    writeExecutor.execute(() -> {
      synchronized (writer) {
        isClosed = true;
        try {
          writer.close();
        } catch (IOException e) {
          LOG.warn("Could not close the WAL file of data directory {}", io.disk(), e);
        }
      }
      onClosed.run();
    });
  }
}
