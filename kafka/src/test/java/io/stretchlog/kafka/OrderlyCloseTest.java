package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.metadata.NewTopic;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client whose write fails does not read on, so a close must not fail its pipelined writes. */
class OrderlyCloseTest {
  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private long groupId;

  @BeforeEach
  void storeBatchWithoutReadingItsResponse() {
    var topic = new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of());
    groupId = broker.createTopic(topic).getGroupId(0);
    broker.runOnLoop(() -> broker.health.setServing(2));
    client.identifyAs("librdkafka", "2.13.2");
    client.sendBatch("t", 0, createBatch(1));
    broker.waitUntil(() ->
        broker.service.getStats().produce().pendingRequestCount() == 0
            && broker.partitions.getEndOffset(groupId) == 1);
  }

  private void waitUntilConnectionIsReleased() {
    broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() == 0);
  }

  /** The batches exceed the sockets' buffers, so a reset would arrive before the last one. */
  private void assertWritesSucceedUntilTheResponseIsRead() throws Exception {
    waitUntilConnectionIsReleased();
    for (int i = 0; i < 16; i++) {
      client.sendBatch("t", 0, createBatch(512 << 10));
    }

    assertThat(client.receiveProduceResult().baseOffset()).isZero();
    assertThat(client.isClosedByBroker()).isTrue();
    broker.waitUntil(() -> broker.partitions.getEndOffset(groupId) == 1);
  }

  private void redirectClient() {
    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    client.sendBatch("t", 0, createBatch(1));
  }

  @Test
  void redirectedClientGetsItsLastResponse() throws Exception {
    redirectClient();

    assertWritesSucceedUntilTheResponseIsRead();
  }

  @Test
  void clientOfAStoppingBrokerGetsItsLastResponse() throws Exception {
    broker.runOnLoop(() -> broker.service.getListener().close());

    assertWritesSucceedUntilTheResponseIsRead();
  }

  @Test
  void stopWaitsUntilTheProducerHasClosedItsSocket() throws Exception {
    var listener = broker.service.getListener();
    broker.runOnLoop(listener::close);
    assertWritesSucceedUntilTheResponseIsRead();
    assertThat(broker.testAnyLoop(ConnectionSet::hasLingeringProducers)).isTrue();

    client.close();

    TestBroker.waitOutsideLoop(() -> !broker.testAnyLoop(ConnectionSet::hasLingeringProducers));
  }

  @Test
  void clientThatNeverClosesLosesItsSocketAfterTheLeaseOfItsPin() {
    long startNanos = System.nanoTime();
    redirectClient();
    waitUntilConnectionIsReleased();

    await().atMost(TestBroker.TIMEOUT).until(this::failsToWrite);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(10));
  }

  private boolean failsToWrite() {
    try {
      client.sendBytes(new byte[1]);
      return false;
    } catch (UncheckedIOException e) {
      return true;
    }
  }
}
