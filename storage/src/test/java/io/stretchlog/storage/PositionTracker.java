package io.stretchlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Keys the histories of a model by WAL position, which a record gets when its loop submits it. */
final class PositionTracker {
  /** Above every position, so that a recovery discards the records that were never submitted. */
  private static final long FIRST_UNSUBMITTED_KEY = 1L << 62;

  private final TestNode node;
  private final Map<Integer, List<LongConsumer>> unsubmittedRecords = new TreeMap<>();
  private final Map<Integer, NavigableMap<Long, Long>> positionsBySequence = new TreeMap<>();
  private long acknowledgedPosition;
  private long nextUnsubmittedKey = FIRST_UNSUBMITTED_KEY;

  PositionTracker(TestNode node) {
    this.node = node;
  }

  /** Adds {@code value} to {@code history}, for the loop's record with {@code sequence}. */
  <T> void addRecord(int loopIndex, long sequence, NavigableMap<Long, T> history, T value) {
    if (loopIndex == 0) {
      history.put(sequence, value);
      return;
    }
    long key = nextUnsubmittedKey++;
    history.put(key, value);
    unsubmittedRecords
        .computeIfAbsent(loopIndex, index -> new ArrayList<>())
        .add(position -> {
          history.put(position, history.remove(key));
          positionsBySequence
              .computeIfAbsent(loopIndex, index -> new TreeMap<>())
              .put(sequence, position);
        });
  }

  /** Must follow every call and task that can submit a batch, which then ends the WAL. */
  void assignPositions() {
    unsubmittedRecords.forEach((loopIndex, records) -> {
      if (node.getWal(loopIndex).getPendingBytes() == node.wal.getPendingBytes()) {
        long position = node.wal.getLastPosition() - records.size();
        for (LongConsumer record : records) {
          record.accept(++position);
        }
        records.clear();
      }
    });
    positionsBySequence.forEach((loopIndex, positions) -> {
      long sequence = node.getLoop(loopIndex).durableSequence;
      if (sequence > 0) {
        acknowledgedPosition = Math.max(acknowledgedPosition, positions.get(sequence));
      }
    });
  }

  /** Returns the highest position that any loop was told is durable. */
  long getAcknowledgedPosition() {
    return Math.max(acknowledgedPosition, node.durablePosition);
  }

  /** Forgets the records of the previous process. */
  void reset() {
    unsubmittedRecords.clear();
    positionsBySequence.clear();
  }
}
