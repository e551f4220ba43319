package io.stretchlog.storage.api;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * The log that all Raft groups of a node share. Each loop has its own instance, whose methods run
 * on it and never block.
 *
 * <p>Each write queues a record and returns its position. Records become durable in order, after
 * {@link #flush}. Durable positions never decrease across restarts of an undamaged disk. Byte
 * arrays are shared and must not be modified.
 *
 * <p>The positions of loop 0 are those of the whole WAL. Those of another loop count only its own
 * records, and mean nothing to other loops or after a restart. Backlog and space are node-wide.
 */
public interface WriteAheadLog {
  /** Appends {@code entry}. If its index exists, that entry and all later ones are replaced. */
  long appendEntry(long groupId, Entry entry);

  long saveHardState(long groupId, long term, @Nullable ReplicaId vote);

  /**
   * Replaces the group's snapshot and discards all its entries. If the {@link PartitionLog} with
   * the same id has unsynced batches, recovery still returns the entries up to {@code
   * appliedIndex}: see {@link GroupState#supersededStates}.
   */
  long saveSnapshot(long groupId, long appliedIndex, long index, byte[] snapshot);

  /** Records that the entries up to {@code commitIndex}, as appended so far, are committed. */
  long saveCommitHint(long groupId, long commitIndex);

  /** Forgets the group. Its {@link PartitionLog} is deleted separately. */
  long deleteGroup(long groupId);

  /** Sets a small node-wide value. */
  long putNodeValue(String key, byte[] value);

  /** Writes all queued records: now, or as soon as the running write has completed. */
  void flush();

  /** Returns the position of the last queued record. */
  long getLastPosition();

  long getDurablePosition();

  /** Returns the size of the records that are not yet durable. */
  long getPendingBytes();

  /**
   * Returns the largest backlog of WAL writes, segment writes and checkpoints, as a fraction of its
   * limit: near 0 while the disk keeps up, and at most 1. It measures load, and says nothing about
   * the disk's health. Callers should slow the sources of writes as it rises.
   */
  double getPressure();

  /**
   * Returns whether the caller must hold back new commands, to keep memory and recovery time
   * bounded. That happens only at a pressure of 1, and each step of the backlog admits more.
   */
  boolean isBackpressured();

  /** Returns whether free space is so low that the caller must refuse produce requests. */
  boolean isFull();

  /** Returns how long the running write has taken, or 0 if none runs. Callable from any thread. */
  long getRunningWriteNanos();
}
