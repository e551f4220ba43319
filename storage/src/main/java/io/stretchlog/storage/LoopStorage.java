package io.stretchlog.storage;

import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;

/**
 * The storage of the groups that one event loop owns. Methods and callbacks run on that loop, and
 * never block. The WAL is released only as far as every loop has checkpointed, so a loop without
 * groups must also call {@link #start} and {@link #runMaintenance}.
 */
public interface LoopStorage {
  /** Returns the recovered groups of this loop, and all node values. */
  Recovery getRecovery();

  /** Must be called once, before the first WAL write. */
  void start(WalListener listener, CheckpointSource source);

  WriteAheadLog getWal();

  SegmentStore getSegments();

  /** Call about once a second: measures free space, retries after a full disk, checkpoints. */
  void runMaintenance();

  /** Checkpoints everything that this loop has written so far, then calls {@code onComplete}. */
  void checkpoint(Runnable onComplete);

  /** Returns whether the running WAL write waits for free space. Thread-safe. */
  boolean isWalBlocked();

  /**
   * Returns the directory's durable format version. No file may be written in a later format.
   * Thread-safe.
   */
  int getFormatVersion();

  /** Returns the current counters of the whole node. Thread-safe. */
  StorageStats getStats();
}
