package io.stretchlog.storage.wal;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.proto.WalRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders the records of all loops and divides them into frames, of which one is written at a time.
 * Thread-safe; the lock encloses no callback and no I/O.
 */
final class WalQueue {
  private final int maxFrameBytes;

  /** By loop index: the position at whose durability the loop must be notified. */
  private final long[] awaitedPositions;

  private List<WalRecord> queuedRecords = new ArrayList<>();
  private long queuedBytes;
  private SortedMap<String, ByteString> dirtyNodeValues;
  private long flushPosition;
  private long activeStamp;
  private boolean isWriting;
  private volatile long lastPosition;
  private volatile long durablePosition;
  private volatile long pendingBytes;
  private volatile long totalBytes;

  /** The records of one write, which have the serialized size {@code recordBytes}. */
  record Frame(long firstPosition, List<WalRecord> records, long recordBytes) {
    long getLastPosition() {
      return firstPosition + records.size() - 1;
    }
  }

  /**
   * The result of a write.
   *
   * @param waitingLoopMask has the bit of each loop index that awaited a record of the write
   * @param nextFrame the frame that the caller must write next
   */
  record Completion(long waitingLoopMask, @Nullable Frame nextFrame) {}

  /** The node values that were set since the previous capture, as of {@code end}. */
  record NodeValueCapture(SortedMap<String, ByteString> values, WalMark end) {}

  /** Continues at {@code end}; {@code nodeValues} are those that the next capture includes. */
  WalQueue(
      int loopCount, int maxFrameBytes, WalMark end, SortedMap<String, ByteString> nodeValues) {
    if (loopCount > Long.SIZE) {
      throw new IllegalArgumentException(
          "loopCount must be at most " + Long.SIZE + ", but is " + loopCount);
    }
    this.maxFrameBytes = maxFrameBytes;
    awaitedPositions = new long[loopCount];
    dirtyNodeValues = nodeValues;
    lastPosition = end.position();
    flushPosition = end.position();
    durablePosition = end.position();
    activeStamp = end.stamp();
    totalBytes = end.walBytes();
  }

  /** Queues {@code record} for a loop that is notified of every write, and returns its position. */
  synchronized long submitRecord(WalRecord record) {
    queuedRecords.add(record);
    recordNodeValue(record);
    return advanceEnd(1, record.getSerializedSize());
  }

  /**
   * Queues {@code batch} at consecutive positions, and returns the end of the WAL. The loop is
   * notified of each write up to that end, also if {@code batch} is empty.
   */
  synchronized WalMark submitBatch(int loopIndex, RecordBatch batch) {
    queuedRecords.addAll(batch.getRecords());
    batch.getNodeValueRecords().forEach(this::recordNodeValue);
    awaitedPositions[loopIndex] = advanceEnd(batch.getRecords().size(), batch.getByteCount());
    return getEndMark();
  }

  private void recordNodeValue(WalRecord record) {
    if (record.hasNodeValue()) {
      dirtyNodeValues.put(record.getNodeValue().getKey(), record.getNodeValue().getValue());
    }
  }

  private synchronized long advanceEnd(int recordCount, long byteCount) {
    queuedBytes += byteCount;
    pendingBytes += byteCount;
    lastPosition += recordCount;
    return lastPosition;
  }

  /** Requests the write of all queued records. Returns the frame that the caller must write. */
  synchronized @Nullable Frame requestFlush() {
    flushPosition = lastPosition;
    return takeFrame();
  }

  /** Declares {@code frame} durable, as {@code byteCount} bytes in the file with {@code stamp}. */
  synchronized Completion completeWrite(Frame frame, long stamp, int byteCount) {
    long waitingLoopMask = 0;
    for (int loopIndex = 0; loopIndex < awaitedPositions.length; loopIndex++) {
      if (awaitedPositions[loopIndex] >= frame.firstPosition()) {
        waitingLoopMask |= 1L << loopIndex;
      }
    }
    isWriting = false;
    activeStamp = stamp;
    totalBytes += byteCount;
    pendingBytes -= frame.recordBytes();
    durablePosition = frame.getLastPosition();
    return new Completion(waitingLoopMask, takeFrame());
  }

  private @Nullable Frame takeFrame() {
    if (isWriting || flushPosition <= durablePosition) {
      return null;
    }
    isWriting = true;
    List<WalRecord> records = queuedRecords;
    long recordBytes = queuedBytes;
    if (recordBytes <= maxFrameBytes) {
      queuedRecords = new ArrayList<>(records.size());
    } else {
      int recordCount = 0;
      for (recordBytes = 0; recordBytes < maxFrameBytes; recordCount++) {
        recordBytes += records.get(recordCount).getSerializedSize();
      }
      records = List.copyOf(records.subList(0, recordCount));
      queuedRecords.subList(0, recordCount).clear();
    }
    queuedBytes -= recordBytes;
    return new Frame(durablePosition + 1, records, recordBytes);
  }

  /** Marks the node values clean. */
  synchronized NodeValueCapture captureNodeValues() {
    NodeValueCapture capture = new NodeValueCapture(dirtyNodeValues, getEndMark());
    dirtyNodeValues = new TreeMap<>();
    return capture;
  }

  /** Returns the point after the last queued record. */
  synchronized WalMark getEndMark() {
    return new WalMark(lastPosition, activeStamp, totalBytes + pendingBytes);
  }

  long getLastPosition() {
    return lastPosition;
  }

  long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the size of the records that are not yet durable. */
  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the bytes that this boot has replayed and written. */
  long getTotalBytes() {
    return totalBytes;
  }
}
