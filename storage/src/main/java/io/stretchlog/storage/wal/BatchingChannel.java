package io.stretchlog.storage.wal;

import io.stretchlog.storage.proto.WalRecord;
import io.stretchlog.storage.wal.WalQueue.NodeValueCapture;
import java.util.ArrayDeque;
import java.util.Collections;

/**
 * The channel of a loop other than loop 0. It takes the queue's lock once per flush, so a record
 * has no position when it is added. It gets a loop-local sequence instead.
 */
final class BatchingChannel implements WalChannel {
  private final WalQueue queue;
  private final int loopIndex;
  private final RecordBatch batch = new RecordBatch();
  private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
  private long lastSequence;
  private long durableSequence;

  /** A batch that is not known to be durable. */
  private record Submission(long lastPosition, long lastSequence, int recordCount) {}

  BatchingChannel(WalQueue queue, int loopIndex) {
    this.queue = queue;
    this.loopIndex = loopIndex;
    lastSequence = queue.getLastPosition();
    durableSequence = lastSequence;
  }

  @Override
  public long addRecord(WalRecord record) {
    batch.addRecord(record);
    return ++lastSequence;
  }

  @Override
  public boolean submitRecords() {
    if (batch.getRecords().isEmpty()) {
      return false;
    }
    submitBatch();
    return true;
  }

  @Override
  public NodeValueCapture captureEnd() {
    return new NodeValueCapture(Collections.emptySortedMap(), submitBatch());
  }

  private WalMark submitBatch() {
    WalMark end = queue.submitBatch(loopIndex, batch);
    submissions.add(new Submission(end.position(), lastSequence, batch.getRecords().size()));
    batch.clear();
    return end;
  }

  @Override
  public long getLastSequence() {
    return lastSequence;
  }

  @Override
  public long getDurableSequence() {
    long durablePosition = queue.getDurablePosition();
    while (!submissions.isEmpty()) {
      Submission oldest = submissions.element();
      long missingCount =
          Math.clamp(oldest.lastPosition() - durablePosition, 0, oldest.recordCount());
      durableSequence = oldest.lastSequence() - missingCount;
      if (missingCount > 0) {
        break;
      }
      submissions.remove();
    }
    return durableSequence;
  }

  @Override
  public long getUnsubmittedBytes() {
    return batch.getByteCount();
  }
}
