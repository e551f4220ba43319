package io.stretchlog.storage.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.proto.NodeValueRecord;
import io.stretchlog.storage.proto.WalRecord;
import io.stretchlog.storage.wal.WalQueue.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/** Lincheck explores the interleavings of three loops, each of which may become the writer. */
class WalQueueTest {
  private static final int INTERLEAVING_COUNT = Integer.getInteger("storage.interleavings", 300);

  private static final WalRecord NODE_VALUE =
      WalRecord.newBuilder()
          .setNodeValue(NodeValueRecord.newBuilder().setKey("key").setValue(ByteString.EMPTY))
          .build();

  private static final List<WalRecord> FIRST_BATCH = List.of(createHint(1, 1), createHint(1, 2));
  private static final List<WalRecord> SECOND_BATCH = List.of(createHint(2, 1), NODE_VALUE);
  private static final WalRecord DIRECT_RECORD = createHint(3, 1);

  /** Splits the records into several frames. */
  private static final int MAX_FRAME_BYTES = 3 * DIRECT_RECORD.getSerializedSize();

  @Test
  void writesEachRecordOnceAtItsPositionAndNotifiesItsLoop() {
    Lincheck.runConcurrentTest(INTERLEAVING_COUNT, () -> new Scenario().runAndVerify());
  }

  private static WalRecord createHint(long groupId, long commitIndex) {
    return WalRecord.newBuilder().setGroupId(groupId).setCommitHint(commitIndex).build();
  }

  private static final class Scenario {
    private final WalQueue queue =
        new WalQueue(3, MAX_FRAME_BYTES, new WalMark(0, 0, 0), new TreeMap<>());
    private final List<WalRecord> writtenRecords = new ArrayList<>();
    private final ConcurrentLinkedQueue<Notification> notifications = new ConcurrentLinkedQueue<>();
    private final long[] lastPositions = new long[3];
    private WalQueue.NodeValueCapture capture;

    private record Notification(long loopMask, long position) {}

    void runAndVerify() {
      List<Thread> threads =
          List.of(
              new Thread(this::runDirectLoop),
              new Thread(() -> runBatchingLoop(1, FIRST_BATCH)),
              new Thread(() -> runBatchingLoop(2, SECOND_BATCH)));
      threads.forEach(Thread::start);
      try {
        for (Thread thread : threads) {
          thread.join();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
      verifyResult();
    }

    private void runDirectLoop() {
      lastPositions[0] = queue.submitRecord(DIRECT_RECORD);
      capture = queue.captureNodeValues();
      writeFrames();
    }

    private void runBatchingLoop(int loopIndex, List<WalRecord> records) {
      RecordBatch batch = new RecordBatch();
      records.forEach(batch::addRecord);
      lastPositions[loopIndex] = queue.submitBatch(loopIndex, batch).position();
      writeFrames();
    }

    private void writeFrames() {
      Frame frame = queue.requestFlush();
      while (frame != null) {
        writtenRecords.addAll(frame.records());
        WalQueue.Completion completion = queue.completeWrite(frame, 1, 1);
        notifications.add(new Notification(completion.waitingLoopMask(), frame.getLastPosition()));
        frame = completion.nextFrame();
      }
    }

    /** Without AssertJ, whose assertions refuse the call of {@code equals} that Lincheck makes. */
    private void verifyResult() {
      assertEquals(5, writtenRecords.size());
      assertEquals(5, queue.getDurablePosition());
      assertEquals(0, queue.getPendingBytes());
      verifyBatch(0, List.of(DIRECT_RECORD));
      verifyBatch(1, FIRST_BATCH);
      verifyBatch(2, SECOND_BATCH);
      boolean precedesCapture = lastPositions[2] <= capture.end().position();
      assertEquals(precedesCapture, capture.values().containsKey("key"));
      assertEquals(!precedesCapture, queue.captureNodeValues().values().containsKey("key"));
    }

    private void verifyBatch(int loopIndex, List<WalRecord> records) {
      int endIndex = (int) lastPositions[loopIndex];
      for (int index = 0; index < records.size(); index++) {
        assertSame(records.get(index), writtenRecords.get(endIndex - records.size() + index));
      }
      boolean isNotified = loopIndex == 0;
      for (Notification sent : notifications) {
        isNotified |= sent.position() >= endIndex && (sent.loopMask() >> loopIndex & 1) == 1;
      }
      assertTrue(isNotified, "no notification for loop " + loopIndex);
    }
  }
}
