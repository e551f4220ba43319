package io.stretchlog.storage;

import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.segment.Segments;
import io.stretchlog.storage.wal.Checkpointer;
import io.stretchlog.storage.wal.WalAppender;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The part of a node's {@link Storage} that one loop owns. */
final class StorageShard implements LoopStorage {
  private static final long MAX_CHECKPOINT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final LoopStorage node;
  private final IoContext io;
  private final LongSupplier nanoClock;
  private final Recovery recovery;
  private final WalAppender wal;
  private final Segments segments;
  private @Nullable WalListener listener;
  private long nextCheckpointNanos;
  private long timedCheckpointCount;

  /** {@code node} answers the thread-safe, node-wide queries. */
  StorageShard(
      LoopStorage node,
      IoContext io,
      LongSupplier nanoClock,
      Recovery recovery,
      WalAppender wal,
      Segments segments) {
    this.node = node;
    this.io = io;
    this.nanoClock = nanoClock;
    this.recovery = recovery;
    this.wal = wal;
    this.segments = segments;
    // A replayed WAL is checkpointed at once, which frees its entries from memory.
    boolean hasReplayed = wal.getCheckpointer().getRetainedBytes() > 0;
    nextCheckpointNanos = nanoClock.getAsLong() + (hasReplayed ? 0 : MAX_CHECKPOINT_INTERVAL_NANOS);
  }

  @Override
  public Recovery getRecovery() {
    return recovery;
  }

  @Override
  public void start(WalListener listener, CheckpointSource source) {
    this.listener = listener;
    wal.start(listener, source);
  }

  @Override
  public WriteAheadLog getWal() {
    return wal;
  }

  @Override
  public SegmentStore getSegments() {
    return segments;
  }

  @Override
  public void runMaintenance() {
    io.freeSpace().measure();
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

  @Override
  public void checkpoint(Runnable onComplete) {
    wal.getCheckpointer().requestCheckpoint(onComplete);
  }

  /** Makes the groups and all logs of this loop durable without the WAL, if it has started. */
  void checkpointForClose(Runnable onComplete) {
    if (listener == null) {
      onComplete.run();
    } else {
      checkpoint(() -> segments.sync(segments.getLogIds(), onComplete));
    }
  }

  void reportFailure(Throwable cause) {
    if (listener != null) {
      listener.onFailure(cause);
    }
  }

  @Override
  public boolean isWalBlocked() {
    return node.isWalBlocked();
  }

  @Override
  public int getFormatVersion() {
    return node.getFormatVersion();
  }

  @Override
  public StorageStats getStats() {
    return node.getStats();
  }
}
