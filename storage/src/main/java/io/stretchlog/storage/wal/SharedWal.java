package io.stretchlog.storage.wal;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.SerialQueue;
import io.stretchlog.storage.proto.NodeValueRecord;
import io.stretchlog.storage.proto.WalFrame;
import io.stretchlog.storage.proto.WalRecord;
import io.stretchlog.storage.segment.Segments;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Group commit: one write runs, and the records queued meanwhile form the next. Loop-owned. */
public final class SharedWal implements WriteAheadLog {
  private static final long NOT_WRITING = Long.MIN_VALUE;
  private static final int MAX_FRAME_BYTES = 4 << 20;
  private static final int MIN_FREE_FILE_COUNT = 1;

  private final IoContext io;
  private final SerialQueue writeQueue;
  private final LongSupplier nanoClock;
  private final Segments segments;
  private final WalFiles files;
  private final WalWriter writer;
  private final SpaceReserve reserve;
  private final DirtyState dirty;
  private final Checkpointer checkpointer;
  private final int maxFrameBytes;
  private final long maxPendingBytes;
  private final long replayedBytes;
  private final Supplier<WalMark> endMark = this::getEndMark;
  private final ArrayDeque<WalRecord> queuedRecords = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private @Nullable WalListener listener;
  private long lastPosition;
  private long flushPosition;
  private long durablePosition;
  private long pendingBytes;
  private long activeStamp;
  private boolean isWriting;
  private boolean isPreallocating;
  private boolean isRefilling;
  private volatile long writeStartNanos = NOT_WRITING;
  private long writeCount;
  private long writtenBytes;
  private long writeNanos;
  private LongConsumer writeObserver = durationNanos -> {};

  private record Waiter(long position, Runnable callback) {}

  /** Continues the WAL that {@code recovery} has read, with writes on {@code writeQueue}. */
  public SharedWal(
      IoContext io,
      SerialQueue writeQueue,
      SpaceReserve reserve,
      StorageConfig config,
      LongSupplier nanoClock,
      WalRecovery recovery,
      CheckpointFile checkpointFile,
      Segments segments) {
    this.io = io;
    this.writeQueue = writeQueue;
    this.reserve = reserve;
    this.nanoClock = nanoClock;
    this.segments = segments;
    files = recovery.getFiles();
    activeStamp = recovery.getBootStamp();
    writer = new WalWriter(files, activeStamp);
    dirty = recovery.createDirtyState();
    lastPosition = recovery.getEndPosition();
    flushPosition = lastPosition;
    durablePosition = lastPosition;
    maxFrameBytes = Math.min(MAX_FRAME_BYTES, config.walFileBytes() / 4);
    maxPendingBytes = config.checkpointWalBytes() / 2;
    replayedBytes = recovery.getReplayedBytes();
    checkpointer = new Checkpointer(io, config, this, dirty, files, checkpointFile, segments);
  }

  /** Allows writes. */
  public void start(WalListener listener, CheckpointSource source) {
    this.listener = listener;
    checkpointer.setSource(source);
  }

  @Override
  public long appendEntry(long groupId, Entry entry) {
    return enqueueForGroup(
        groupId, WalRecord.newBuilder().setEntry(RecordCodec.encodeEntry(entry)));
  }

  @Override
  public long saveHardState(long groupId, long term, @Nullable ReplicaId vote) {
    return enqueueForGroup(
        groupId, WalRecord.newBuilder().setHardState(RecordCodec.encodeHardState(term, vote)));
  }

  @Override
  public long saveSnapshot(long groupId, long appliedIndex, long index, byte[] snapshot) {
    long unsyncedAppliedIndex = segments.hasUnsyncedBatches(groupId) ? appliedIndex : 0;
    return enqueueForGroup(
        groupId,
        WalRecord.newBuilder()
            .setSnapshot(
                RecordCodec.encodeSnapshot(index, snapshot)
                    .setUnsyncedAppliedIndex(unsyncedAppliedIndex)));
  }

  @Override
  public long saveCommitHint(long groupId, long commitIndex) {
    return enqueueForGroup(groupId, WalRecord.newBuilder().setCommitHint(commitIndex));
  }

  @Override
  public long deleteGroup(long groupId) {
    long position = enqueueForGroup(groupId, WalRecord.newBuilder().setGroupDeleted(true));
    dirty.markDeleted(groupId);
    return position;
  }

  @Override
  public long putNodeValue(String key, byte[] value) {
    dirty.putNodeValue(key, value);
    NodeValueRecord.Builder record =
        NodeValueRecord.newBuilder().setKey(key).setValue(UnsafeByteOperations.unsafeWrap(value));
    return enqueue(WalRecord.newBuilder().setNodeValue(record).build());
  }

  private long enqueueForGroup(long groupId, WalRecord.Builder record) {
    dirty.markWritten(groupId, endMark);
    return enqueue(record.setGroupId(groupId).build());
  }

  private long enqueue(WalRecord record) {
    if (listener == null) {
      throw new IllegalStateException("Storage.start must be called before the first WAL write");
    }
    queuedRecords.add(record);
    pendingBytes += record.getSerializedSize();
    return ++lastPosition;
  }

  @Override
  public void flush() {
    flushPosition = lastPosition;
    resumeWrites();
  }

  /** Flushes, and calls {@code callback} once all records queued so far are durable. */
  void flushThen(Runnable callback) {
    if (durablePosition == lastPosition) {
      callback.run();
    } else {
      waiters.add(new Waiter(lastPosition, callback));
      flush();
    }
  }

  private void resumeWrites() {
    if (!isWriting && flushPosition > durablePosition) {
      writeFrame();
    }
  }

  private void writeFrame() {
    WalFrame.Builder frame = WalFrame.newBuilder().setFirstPosition(durablePosition + 1);
    long recordBytes = 0;
    while (!queuedRecords.isEmpty() && recordBytes < maxFrameBytes) {
      WalRecord record = queuedRecords.remove();
      frame.addRecords(record);
      recordBytes += record.getSerializedSize();
    }
    long framePosition = durablePosition + frame.getRecordsCount();
    long frameRecordBytes = recordBytes;
    long startNanos = nanoClock.getAsLong();
    isWriting = true;
    writeStartNanos = startNanos;
    writeQueue.submit(
        () -> {
          WalWriter.Result result =
              reserve.callWrite(frameRecordBytes, () -> writer.write(frame.build()));
          writeStartNanos = NOT_WRITING;
          return result;
        },
        result -> {
          pendingBytes -= frameRecordBytes;
          long durationNanos = nanoClock.getAsLong() - startNanos;
          writeNanos += durationNanos;
          writeObserver.accept(durationNanos);
          completeWrite(framePosition, result);
        });
  }

  private void completeWrite(long position, WalWriter.Result result) {
    isWriting = false;
    durablePosition = position;
    writeCount++;
    writtenBytes += result.byteCount();
    if (activeStamp != result.stamp()) {
      activeStamp = result.stamp();
      preallocateFile();
    }
    resumeWrites();
    Objects.requireNonNull(listener).onDurable(position);
    while (!waiters.isEmpty() && waiters.element().position() <= position) {
      waiters.remove().callback().run();
    }
    checkpointer.startSliceIfDue();
  }

  /** Retries a write that found the disk full, and refills the reserve once there is space. */
  public void runMaintenance() {
    writeQueue.retry();
    if (!isRefilling && !reserve.isComplete() && !io.freeSpace().isLow()) {
      isRefilling = true;
      writeQueue.execute(reserve::refill, () -> isRefilling = false);
    }
  }

  private void preallocateFile() {
    if (!isPreallocating && files.getFreeCount() < MIN_FREE_FILE_COUNT) {
      isPreallocating = true;
      io.background().execute(files::preallocate, () -> isPreallocating = false);
    }
  }

  @Override
  public long getLastPosition() {
    return lastPosition;
  }

  @Override
  public long getDurablePosition() {
    return durablePosition;
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes;
  }

  @Override
  public double getPressure() {
    double backgroundPressure = Math.max(checkpointer.getPressure(), segments.getPressure());
    return Math.min(1, Math.max((double) pendingBytes / maxPendingBytes, backgroundPressure));
  }

  @Override
  public boolean isBackpressured() {
    return pendingBytes > maxPendingBytes || segments.getPressure() > 1 || checkpointer.isLagging();
  }

  @Override
  public boolean isFull() {
    return io.freeSpace().isLow()
        || io.background().isBlocked()
        || writeQueue.isBlocked()
        || !reserve.isComplete();
  }

  @Override
  public long getRunningWriteNanos() {
    long startNanos = writeStartNanos;
    return startNanos == NOT_WRITING ? 0 : nanoClock.getAsLong() - startNanos;
  }

  /** Returns the point after the last queued record. */
  WalMark getEndMark() {
    return new WalMark(lastPosition, activeStamp, getTotalBytes() + pendingBytes);
  }

  /** Returns the bytes that this boot has replayed and written. */
  long getTotalBytes() {
    return replayedBytes + writtenBytes;
  }

  public Checkpointer getCheckpointer() {
    return checkpointer;
  }

  public long getWriteCount() {
    return writeCount;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public void setWriteObserver(LongConsumer observer) {
    writeObserver = observer;
  }

  public long getWriteNanos() {
    return writeNanos;
  }

  /** Closes the active file. No write may be running. */
  public void closeFile() throws IOException {
    writer.close();
  }
}
