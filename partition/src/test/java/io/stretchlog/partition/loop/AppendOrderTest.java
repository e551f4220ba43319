package io.stretchlog.partition.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;
import io.stretchlog.partition.PublishedReplicas;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedScheduler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The order of appends that cross from a client loop to an owner that fails some of them. */
class AppendOrderTest {
  private static final long GROUP_ID = 1;

  /** A batch is one byte: its number. */
  private static final class Fixture {
    final SimulatedScheduler scheduler;
    final SimulatedLoop ownerLoop;
    final SimulatedLoop clientLoop;
    final OwnerChannel channel;
    final List<Integer> receivedNumbers = new ArrayList<>();
    final List<String> results = new ArrayList<>();
    BiConsumer<Integer, AppendCallback> appender =
        (number, callback) -> callback.onComplete(PartitionError.NONE, number);
    long lastAbsenceNanos;

    Fixture(long seed, long maxDelayNanos) {
      scheduler = new SimulatedScheduler(seed);
      ownerLoop = scheduler.createLoop();
      clientLoop = ownerLoop.startChildLoop("client", maxDelayNanos);
      lastAbsenceNanos = ownerLoop.nanoTime();
      Partitions partitions =
          (Partitions)
              Proxy.newProxyInstance(
                  Partitions.class.getClassLoader(),
                  new Class<?>[] {Partitions.class},
                  (_, _, arguments) -> {
                    int number = ((byte[]) arguments[1])[0];
                    receivedNumbers.add(number);
                    appender.accept(number, (AppendCallback) arguments[2]);
                    return null;
                  });
      var owner = new PartitionOwner(ownerLoop, partitions, new PublishedReplicas(), _ -> {});
      channel = new OwnerChannel(clientLoop, owner, () -> lastAbsenceNanos);
    }

    void append(Object sender, long groupId, int number) {
      clientLoop.execute(() ->
          channel.sendAppend(
              sender,
              groupId,
              new byte[] {(byte) number},
              (error, _) -> results.add(number + ":" + error)));
    }

    void refuseOnce(int refusedNumber) {
      appender =
          (number, callback) ->
              callback.onComplete(
                  number == refusedNumber
                          && receivedNumbers.lastIndexOf(number) == receivedNumbers.indexOf(number)
                      ? PartitionError.OVERLOADED
                      : PartitionError.NONE,
                  number);
    }
  }

  private final Fixture fixture = new Fixture(1, 1_000_000);

  @Test
  void refusalFailsOnlyTheSuccessorsOfItsSenderAndPartition() {
    fixture.refuseOnce(1);
    fixture.append("a", GROUP_ID, 1);
    fixture.append("a", GROUP_ID, 2);
    fixture.append("a", GROUP_ID + 1, 3);
    fixture.append("b", GROUP_ID, 4);
    fixture.append(null, GROUP_ID, 5);
    fixture.scheduler.runForMillis(10);

    assertThat(fixture.receivedNumbers).containsExactly(1, 3, 4, 5);
    assertThat(fixture.results)
        .containsExactly("1:OVERLOADED", "2:UNAVAILABLE", "3:NONE", "4:NONE", "5:NONE");
  }

  @Test
  void retriesPassOnceTheFailureIsKnown() {
    fixture.refuseOnce(1);
    fixture.append("a", GROUP_ID, 1);
    fixture.append("a", GROUP_ID, 2);
    fixture.scheduler.runUntil(() -> !fixture.results.isEmpty(), 10);
    fixture.results.clear();

    IntStream.rangeClosed(1, 3).forEach(number -> fixture.append("a", GROUP_ID, number));
    fixture.scheduler.runForMillis(10);

    assertThat(fixture.results).containsExactly("1:NONE", "2:NONE", "3:NONE");
  }

  @Test
  void appendsThatWaitedThroughAnAbsenceAreRefusedUnlessNoClientResendsThem() {
    fixture.ownerLoop.pauseThread();
    fixture.append("a", GROUP_ID, 1);
    fixture.append(null, GROUP_ID, 2);
    fixture.scheduler.runForMillis(1_000);
    fixture.lastAbsenceNanos = fixture.ownerLoop.nanoTime();
    fixture.ownerLoop.resume();
    fixture.scheduler.runForMillis(10);
    fixture.append("a", GROUP_ID, 3);
    fixture.scheduler.runForMillis(10);

    assertThat(fixture.results).containsExactly("1:UNAVAILABLE", "2:NONE", "3:NONE");
  }

  @Test
  void lateOutcomeReachesTheListenerOnTheClientLoop() {
    List<String> events = new ArrayList<>();
    fixture.appender =
        (_, callback) -> {
          var listener = callback.createOutcomeListener();
          callback.onComplete(PartitionError.OUTCOME_UNKNOWN, Partitions.UNKNOWN);
          listener.accept(7);
        };
    AppendCallback callback =
        new AppendCallback() {
          @Override
          public void onComplete(PartitionError error, long baseOffset) {
            events.add(error.name());
          }

          @Override
          public LongConsumer createOutcomeListener() {
            return offset -> events.add(offset + " " + fixture.clientLoop.inEventLoop());
          }
        };
    fixture.clientLoop.execute(
        () -> fixture.channel.sendAppend("a", GROUP_ID, new byte[1], callback));
    fixture.scheduler.runForMillis(10);

    assertThat(events).containsExactly("OUTCOME_UNKNOWN", "7 true");
  }

  /** The delays exceed the backoff, so results and retries cross in every order. */
  @Test
  void senderThatRetriesInOrderStoresEachBatchOnceAndInOrder() {
    LongStream.range(0, 300)
        .forEach(seed ->
            assertThat(new RetryingSender(new Fixture(seed, 80_000_000)).storeBatches())
                .as("seed %d", seed)
                .isEqualTo(IntStream.range(0, RetryingSender.BATCH_COUNT).boxed().toList()));
  }

  /** Follows the gateway's rules, against an owner that fails a batch with its successors. */
  private static final class RetryingSender {
    static final int BATCH_COUNT = 100;

    private record Proposal(int number, AppendCallback callback) {}

    private final Fixture fixture;
    private final TreeSet<Integer> failedNumbers = new TreeSet<>();
    private final List<Proposal> proposals = new ArrayList<>();
    private final List<Integer> storedNumbers = new ArrayList<>();
    private int nextNumber;

    RetryingSender(Fixture fixture) {
      this.fixture = fixture;
      fixture.appender = this::propose;
    }

    List<Integer> storeBatches() {
      fixture.clientLoop.execute(this::sendBatches);
      fixture.ownerLoop.execute(this::finishProposals);
      fixture.scheduler.runUntil(() -> storedNumbers.size() >= BATCH_COUNT, 600_000);
      return storedNumbers;
    }

    private void sendBatches() {
      fixture.clientLoop.scheduleMillis(
          fixture.clientLoop.getRandom().nextInt(50), this::sendBatches);
      if (failedNumbers.isEmpty() && nextNumber < BATCH_COUNT) {
        sendBatch(nextNumber++);
      }
      while (!failedNumbers.isEmpty()) {
        sendBatch(failedNumbers.removeFirst());
      }
    }

    private void sendBatch(int number) {
      fixture.channel.sendAppend(
          this,
          GROUP_ID,
          new byte[] {(byte) number},
          (error, _) -> {
            if (error != PartitionError.NONE) {
              failedNumbers.add(number);
            }
          });
    }

    private void propose(int number, AppendCallback callback) {
      if (fixture.ownerLoop.getRandom().nextInt(10) == 0) {
        callback.onComplete(PartitionError.OVERLOADED, Partitions.UNKNOWN);
      } else {
        proposals.add(new Proposal(number, callback));
      }
    }

    private void finishProposals() {
      fixture.ownerLoop.scheduleMillis(
          fixture.ownerLoop.getRandom().nextInt(60), this::finishProposals);
      boolean fails = fixture.ownerLoop.getRandom().nextInt(10) == 0;
      for (Proposal proposal : proposals) {
        if (!fails) {
          storedNumbers.add(proposal.number());
        }
        proposal.callback().onComplete(fails ? PartitionError.UNAVAILABLE : PartitionError.NONE, 0);
      }
      proposals.clear();
    }
  }
}
