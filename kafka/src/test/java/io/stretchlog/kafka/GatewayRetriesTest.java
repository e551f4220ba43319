package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway retries for a pipelining producer without idempotence, so that it need not. */
class GatewayRetriesTest {
  private static final int LONG_TIMEOUT_MILLIS = 600_000;

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private final FakePartitions partitions = broker.partitions;
  private final long groupId =
      broker
          .createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()))
          .getGroupId(0);

  @BeforeEach
  void identifyClient() {
    client.identifyAs("librdkafka", "2.13.2");
  }

  private void sendBatch(int timeoutMillis) {
    client.sendRequest(
        RawClient.createProduce("t", 0, createBatch(1)).setTimeoutMs(timeoutMillis),
        RawClient.PRODUCE_VERSION);
  }

  /** Fails new batches with an unknown outcome, and returns the receivers of their outcomes. */
  private List<LongConsumer> sendFailingBatches(int count) {
    broker.runOnLoop(() -> partitions.holdsAppends = true);
    for (int index = 0; index < count; index++) {
      sendBatch(LONG_TIMEOUT_MILLIS);
    }
    broker.waitUntil(() -> partitions.heldAppends.size() == count);
    return broker.callOnLoop(() -> {
      partitions.holdsAppends = false;
      var listeners =
          partitions.heldAppends.stream()
              .map(append -> append.callback().createOutcomeListener())
              .toList();
      partitions.heldAppends.forEach(append ->
          append.callback().onComplete(PartitionError.OUTCOME_UNKNOWN, Partitions.UNKNOWN));
      return listeners;
    });
  }

  @Test
  void storesEachBatchOnceAndInOrderAfterUnknownOutcomes() {
    List<LongConsumer> outcomes = sendFailingBatches(3);
    sendBatch(LONG_TIMEOUT_MILLIS);
    broker.waitUntil(() -> broker.service.getStats().listener().requestCount() == 5);
    broker.runOnLoop(() -> {
      partitions.append(
          groupId,
          partitions.heldAppends.getFirst().batch(),
          (_, offset) -> outcomes.getFirst().accept(offset));
      outcomes.subList(1, 3).forEach(outcome -> outcome.accept(Partitions.UNKNOWN));
    });
    for (int expectedOffset = 0; expectedOffset < 4; expectedOffset++) {
      assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(expectedOffset);
    }
  }

  /** Fails a batch while its successor's request, with an unknown partition, awaits metadata. */
  private void failBatchDuringRefresh(int timeoutMillis) {
    broker.runOnLoop(() -> {
      partitions.holdsAppends = true;
      broker.controller.holdsRefreshes = true;
    });
    sendBatch(timeoutMillis);
    var request = RawClient.createProduce("t", 0, createBatch(2)).setTimeoutMs(timeoutMillis);
    var topic = request.topicData().iterator().next();
    var known = topic.partitionData().getFirst();
    topic.setPartitionData(List.of(known, known.duplicate().setIndex(1)));
    client.sendRequest(request, RawClient.PRODUCE_VERSION);
    broker.waitUntil(() -> !broker.controller.heldRefreshes.isEmpty());
    broker.runOnLoop(() -> {
      partitions.holdsAppends = false;
      partitions
          .heldAppends
          .getFirst()
          .callback()
          .onComplete(PartitionError.UNAVAILABLE, Partitions.UNKNOWN);
      broker.controller.heldRefreshes.getFirst().accept(ControllerResult.SUCCESS);
    });
  }

  @Test
  void requestThatAwaitedMetadataDoesNotOvertakeARetry() {
    failBatchDuringRefresh(LONG_TIMEOUT_MILLIS);
    assertThat(client.receiveProduceResult().baseOffset()).isZero();
    assertThat(client.receiveProduceResult().baseOffset()).isOne();
  }

  @Test
  void requestThatAwaitedMetadataIsNotStoredAfterItsPredecessorHasFailed() throws Exception {
    failBatchDuringRefresh(1);
    assertThat(client.receiveProduceResult().errorCode()).isNotZero();
    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(broker.callOnLoop(() -> partitions.getEndOffset(groupId))).isZero();
  }

  @Test
  void failsAtTheRequestTimeoutAndStoresNoSuccessor() throws Exception {
    broker.runOnLoop(() -> partitions.refusesAppends = true);
    sendBatch(500);
    sendBatch(LONG_TIMEOUT_MILLIS);
    assertThat(client.receiveProduceResult().errorCode())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
    broker.runOnLoop(() -> partitions.refusesAppends = false);

    // A client loop starts the successor while the refusal is in transit.
    long requestCount = broker.callOnLoop(() -> broker.service.getStats().produce().requestCount());
    assertThat(requestCount).isBetween(1L, broker.clientLoops.isEmpty() ? 1L : 2L);
    if (requestCount == 2) {
      assertThat(client.receiveProduceResult().errorCode())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
    }
    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(broker.callOnLoop(() -> partitions.getEndOffset(groupId))).isZero();
  }

  @Test
  void unhealthyGatewayReportsTheOutcomesAndReleasesTheClient() throws Exception {
    List<LongConsumer> outcomes = sendFailingBatches(2);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setDegraded(Reason.DISK_FULL, 1);
      outcomes.getFirst().accept(7);
      outcomes.getLast().accept(Partitions.UNKNOWN);
    });
    assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(7);
    assertThat(client.receiveProduceResult().errorCode()).isNotZero();
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void appendsNothingForAClientThatHasDisconnected() throws Exception {
    List<LongConsumer> outcomes = sendFailingBatches(1);
    client.close();
    broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() == 0);
    broker.runOnLoop(() -> outcomes.getFirst().accept(Partitions.UNKNOWN));
    broker.waitUntil(() -> broker.service.getStats().produce().pendingRequestCount() == 0);
    assertThat(broker.callOnLoop(() -> partitions.getEndOffset(groupId))).isZero();
  }
}
