package io.stretchlog.partition;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stretchlog.partition.transaction.TransactionView;
import java.util.List;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/** Lincheck explores the interleavings of a replica's owner and two client loops. */
class SubscriberMaskTest {
  private static final int INTERLEAVING_COUNT = 1_000;
  private static final int LAST_END_OFFSET = 1;

  /** Lincheck switches no thread at an object that it takes for thread-local. */
  static volatile PublishedReplica sharedReplica;

  @Test
  void subscriberSeesTheLastViewOrIsNotified() {
    Lincheck.runConcurrentTest(INTERLEAVING_COUNT, () -> new Scenario().runAndVerify());
  }

  private static final class Scenario {
    /** No read needs the lease or the log. */
    private final PublishedReplica replica = new PublishedReplica(null, null);

    private final long[] notifiedMasksByEndOffset = new long[LAST_END_OFFSET + 1];
    private final long[] seenEndOffsets = new long[2];

    void runAndVerify() {
      sharedReplica = replica;
      publishEndOffset(0);
      List<Thread> threads =
          List.of(
              new Thread(this::runOwner),
              new Thread(() -> runSubscriber(0)),
              new Thread(() -> runSubscriber(1)));
      threads.forEach(Thread::start);
      try {
        for (Thread thread : threads) {
          thread.join();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
      for (int index = 0; index < seenEndOffsets.length; index++) {
        verifySubscriber(index);
      }
    }

    private void publishEndOffset(int endOffset) {
      var view = new PartitionView(0, endOffset, TransactionView.NONE, true, true);
      notifiedMasksByEndOffset[endOffset] = replica.publishState(view, null, false);
    }

    private void runOwner() {
      publishEndOffset(LAST_END_OFFSET);
    }

    private void runSubscriber(int index) {
      replica.subscribe(index);
      seenEndOffsets[index] = replica.findView().endOffset();
    }

    /** Any notification suffices, because the subscriber then subscribes and reads again. */
    private void verifySubscriber(int index) {
      boolean isInformed = seenEndOffsets[index] == LAST_END_OFFSET;
      for (long mask : notifiedMasksByEndOffset) {
        isInformed |= (mask >> index & 1) == 1;
      }
      assertTrue(isInformed, "subscriber " + index + " misses the last view");
    }
  }
}
