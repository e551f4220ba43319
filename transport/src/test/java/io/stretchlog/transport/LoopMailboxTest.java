package io.stretchlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopMailboxTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedLoop core = scheduler.createLoop();
  private final SimulatedLoop child = core.startChildLoop("child", 1_000_000);
  private final List<Integer> received = new ArrayList<>();

  @Test
  void messagesKeepTheirOrderAcrossDelayedBatches() {
    LoopMailbox<Integer> mailbox = createMailbox(core, child, PublicationStage.REPLICA_LOOPS);
    IntStream.range(0, 1000)
        .forEach(index -> core.scheduleNanos(index / 3 * 50_000L, () -> mailbox.send(index)));
    scheduler.runForMillis(100);
    assertThat(received).isEqualTo(IntStream.range(0, 1000).boxed().toList());
  }

  @Test
  void stagesArePublishedInOrder() {
    LoopMailbox<Integer> late = createMailbox(child, core, PublicationStage.CLIENT_LOOPS);
    LoopMailbox<Integer> early = createMailbox(child, core, PublicationStage.CORE_LOOP);
    child.execute(() -> {
      late.send(3);
      child.executeAfterBatch(() -> early.send(2));
      child.executeAfterBatch(PublicationStage.WAL, () -> core.execute(() -> received.add(1)));
    });
    scheduler.runForMillis(10);
    assertThat(received).containsExactly(1, 2, 3);
  }

  @Test
  void messageToTheSameLoopIsACall() {
    createMailbox(core, core, PublicationStage.CORE_LOOP).send(1);
    assertThat(received).containsExactly(1);
  }

  @Test
  void senderOnAnotherLoopFailsTheAssertion() {
    LoopMailbox<Integer> mailbox = createMailbox(core, child, PublicationStage.REPLICA_LOOPS);
    child.execute(() -> mailbox.send(1));
    assertThatThrownBy(() -> scheduler.runForMillis(10)).hasMessageContaining("outside the loop");
  }

  @Test
  void childLoopSharesTheClock() {
    scheduler.runForMillis(7);
    core.setClockRate(1.01);
    scheduler.runForMillis(500);
    assertThat(child.nanoTime()).isEqualTo(core.nanoTime());
  }

  private LoopMailbox<Integer> createMailbox(
      EventLoop sender, EventLoop receiver, PublicationStage stage) {
    return new LoopMailbox<>(
        sender,
        receiver,
        stage,
        message -> {
          receiver.assertInEventLoop();
          received.add(message);
        });
  }
}
