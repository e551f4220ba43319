package io.stretchlog.storage.wal;

import io.stretchlog.storage.proto.WalRecord;
import io.stretchlog.storage.wal.WalQueue.NodeValueCapture;

/**
 * The channel of loop 0, whose sequences are the positions of the whole WAL. A record is submitted
 * at once, so it precedes every record that another loop writes in response to a later message.
 */
record DirectChannel(WalQueue queue) implements WalChannel {
  @Override
  public long addRecord(WalRecord record) {
    return queue.submitRecord(record);
  }

  @Override
  public boolean submitRecords() {
    return queue.getLastPosition() > queue.getDurablePosition();
  }

  @Override
  public NodeValueCapture captureEnd() {
    return queue.captureNodeValues();
  }

  @Override
  public long getLastSequence() {
    return queue.getLastPosition();
  }

  @Override
  public long getDurableSequence() {
    return queue.getDurablePosition();
  }

  @Override
  public long getUnsubmittedBytes() {
    return 0;
  }
}
