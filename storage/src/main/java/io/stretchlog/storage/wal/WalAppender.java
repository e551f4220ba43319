package io.stretchlog.storage.wal;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.proto.NodeValueRecord;
import io.stretchlog.storage.proto.WalRecord;
import io.stretchlog.storage.segment.Segments;
import io.stretchlog.storage.wal.WalQueue.NodeValueCapture;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link SharedWal} as one loop uses it. Loop-owned. */
public final class WalAppender implements WriteAheadLog {
  private final SharedWal wal;
  private final WalQueue queue;
  private final WalChannel channel;
  private final StorageBacklog backlog;
  private final Segments segments;
  private final DirtyState dirty;
  private final Checkpointer checkpointer;
  private final Supplier<WalMark> endMark;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private @Nullable WalListener listener;
  private long reportedSequence;

  /** Awaits a position of the whole WAL. */
  private record Waiter(long position, Runnable callback) {}

  /** Creates the appender of the loop of {@code io}. Call it in the order of the loop indexes. */
  public WalAppender(
      IoContext io,
      StorageConfig config,
      SharedWal wal,
      StorageBacklog backlog,
      WalRecovery recovery,
      Segments segments) {
    this.wal = wal;
    this.backlog = backlog;
    this.segments = segments;
    queue = wal.getQueue();
    channel =
        io.loopIndex() == 0 ? new DirectChannel(queue) : new BatchingChannel(queue, io.loopIndex());
    endMark = queue::getEndMark;
    reportedSequence = channel.getDurableSequence();
    dirty = new DirtyState(io, backlog.dirtyGroupCount, backlog.snapshotBytes);
    recovery.markReplayedGroups(dirty, io.ownsGroup());
    checkpointer = new Checkpointer(io, config, this, dirty, wal.getReplayStarts(), segments);
    backlog.addCheckpointer(checkpointer);
    Runnable handleWrite = this::handleCompletedWrite;
    wal.addWriteListener(() -> io.scheduler().defer(handleWrite));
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
    long sequence = enqueueForGroup(groupId, WalRecord.newBuilder().setGroupDeleted(true));
    dirty.markDeleted(groupId);
    return sequence;
  }

  @Override
  public long putNodeValue(String key, byte[] value) {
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
    return channel.addRecord(record);
  }

  @Override
  public void flush() {
    if (channel.submitRecords()) {
      wal.flush();
    }
  }

  /** See {@link WalChannel#captureEnd}. Also requests the write of the WAL up to that end. */
  NodeValueCapture flushAndCaptureEnd() {
    NodeValueCapture capture = channel.captureEnd();
    wal.flush();
    return capture;
  }

  /** Calls {@code callback} once {@code position}, of {@link #flushAndCaptureEnd}, is durable. */
  void awaitDurable(long position, Runnable callback) {
    if (queue.getDurablePosition() >= position) {
      callback.run();
    } else {
      waiters.add(new Waiter(position, callback));
    }
  }

  private void handleCompletedWrite() {
    if (listener == null) {
      return;
    }
    long durableSequence = channel.getDurableSequence();
    if (durableSequence > reportedSequence) {
      reportedSequence = durableSequence;
      listener.onDurable(durableSequence);
    }
    while (!waiters.isEmpty() && waiters.element().position() <= queue.getDurablePosition()) {
      waiters.remove().callback().run();
    }
    segments.enforceMemoryLimits();
    checkpointer.startSliceIfDue();
  }

  @Override
  public long getLastPosition() {
    return channel.getLastSequence();
  }

  @Override
  public long getDurablePosition() {
    return channel.getDurableSequence();
  }

  @Override
  public long getPendingBytes() {
    return queue.getPendingBytes() + channel.getUnsubmittedBytes();
  }

  @Override
  public double getPressure() {
    return backlog.getPressure();
  }

  @Override
  public boolean isBackpressured() {
    return backlog.isBackpressured();
  }

  @Override
  public boolean isFull() {
    return backlog.isFull();
  }

  @Override
  public long getRunningWriteNanos() {
    return wal.getRunningWriteNanos();
  }

  WalQueue getQueue() {
    return queue;
  }

  public Checkpointer getCheckpointer() {
    return checkpointer;
  }
}
