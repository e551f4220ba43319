package io.stretchlog.storage.wal;

import io.stretchlog.storage.proto.WalRecord;
import io.stretchlog.storage.wal.WalQueue.NodeValueCapture;

/** Carries the records of one loop into the {@link WalQueue}, and numbers them. Loop-owned. */
sealed interface WalChannel permits DirectChannel, BatchingChannel {
  /** Queues {@code record} and returns its sequence. */
  long addRecord(WalRecord record);

  /** Submits the records of this loop. Returns whether it must request a write. */
  boolean submitRecords();

  /**
   * Submits the records of this loop, and returns the end of the WAL with the node values that this
   * loop must checkpoint. The loop is notified when that end is durable.
   */
  NodeValueCapture captureEnd();

  long getLastSequence();

  long getDurableSequence();

  long getUnsubmittedBytes();
}
