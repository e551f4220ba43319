package io.stretchlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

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
    List<Scenario> scenarios = new ArrayList<>();
    Lincheck.runConcurrentTest(INTERLEAVING_COUNT, () -> scenarios.add(new Scenario().runLoops()));

    // Outside the model checker, which calls the equals method that AssertJ's assertions refuse.
    assertThat(scenarios).hasSizeGreaterThanOrEqualTo(INTERLEAVING_COUNT);
    scenarios.forEach(Scenario::verifyResult);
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

    Scenario runLoops() {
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
      return this;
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

    void verifyResult() {
      assertThat(queue.getDurablePosition()).isEqualTo(writtenRecords.size()).isEqualTo(5);
      assertThat(queue.getPendingBytes()).isZero();
      verifyBatch(0, List.of(DIRECT_RECORD));
      verifyBatch(1, FIRST_BATCH);
      verifyBatch(2, SECOND_BATCH);
      assertThat(capture.values().containsKey("key"))
          .isEqualTo(capture.end().position() >= lastPositions[2])
          .isNotEqualTo(queue.captureNodeValues().values().containsKey("key"));
    }

    private void verifyBatch(int loopIndex, List<WalRecord> records) {
      int endIndex = (int) lastPositions[loopIndex];
      assertThat(writtenRecords.subList(endIndex - records.size(), endIndex)).isEqualTo(records);
      if (loopIndex > 0) {
        assertThat(notifications)
            .anyMatch(
                sent -> sent.position() >= endIndex && (sent.loopMask() >> loopIndex & 1) == 1);
      }
    }
  }
}
