package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway holds the writes of any producer until their request's timeout. */
class HeldWritesTest {
  private static final int LONG_TIMEOUT_MILLIS = 600_000;
  private static final int RECORD_BYTES = 10_000;

  /** Holds four requests with an unknown outcome, or two refused ones. */
  @AutoClose
  private final TestBroker broker =
      new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_REQUEST_BUFFER_BYTES, 8L * RECORD_BYTES));

  @AutoClose private final RawClient client = broker.connect();
  private final FakePartitions partitions = broker.partitions;
  private final long groupId =
      broker
          .createTopic(
              new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21), List.of(11, 1, 21)), Map.of()))
          .getGroupId(0);

  private static MemoryRecords createIdempotentBatch(int sequence) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(new byte[RECORD_BYTES]));
  }

  private void sendBatch(int sequence, int timeoutMillis) {
    client.sendRequest(
        RawClient.createProduce("t", 0, createIdempotentBatch(sequence))
            .setTimeoutMs(timeoutMillis),
        RawClient.PRODUCE_VERSION);
  }

  /** Sends one batch per timeout, fails all, and returns the receivers of unknown outcomes. */
  private List<LongConsumer> failBatches(PartitionError error, int... timeoutsMillis) {
    broker.runOnLoop(() -> partitions.holdsAppends = true);
    for (int sequence = 0; sequence < timeoutsMillis.length; sequence++) {
      sendBatch(sequence, timeoutsMillis[sequence]);
    }
    broker.waitUntil(() -> partitions.heldAppends.size() == timeoutsMillis.length);
    return broker.callOnLoop(() -> {
      partitions.holdsAppends = false;
      List<LongConsumer> listeners = new ArrayList<>();
      while (!partitions.heldAppends.isEmpty()) {
        AppendCallback callback = partitions.heldAppends.removeFirst().callback();
        if (error == PartitionError.OUTCOME_UNKNOWN) {
          listeners.add(callback.createOutcomeListener());
        }
        callback.onComplete(error, Partitions.UNKNOWN);
      }
      return listeners;
    });
  }

  private Errors receiveError() {
    return Errors.forCode(client.receiveProduceResult().errorCode());
  }

  private long getEndOffset() {
    return broker.callOnLoop(() -> partitions.getEndOffset(groupId));
  }

  @Test
  void acknowledgesAStoredBatchAndAppendsALostOneAgain() {
    var outcomes =
        failBatches(PartitionError.OUTCOME_UNKNOWN, LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS);
    broker.runOnLoop(() -> {
      outcomes.getFirst().accept(41);
      outcomes.getLast().accept(Partitions.UNKNOWN);
    });
    assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(41);
    assertThat(receiveError()).isEqualTo(Errors.NONE);
    assertThat(getEndOffset()).isOne();
  }

  @Test
  void eachRequestKeepsItsOwnTimeoutAndNoSuccessorOfAFailedBatchIsAppended() {
    long startNanos = System.nanoTime();
    var outcomes =
        failBatches(PartitionError.OUTCOME_UNKNOWN, 500, LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS);
    assertThat(receiveError()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
    assertThat(System.nanoTime() - startNanos).isGreaterThan(TimeUnit.MILLISECONDS.toNanos(450));

    broker.runOnLoop(() -> {
      outcomes.get(1).accept(41);
      outcomes.get(2).accept(Partitions.UNKNOWN);
    });
    assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(41);
    assertThat(receiveError()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(getEndOffset()).isZero();
  }

  @Test
  void partitionThatStaysUnavailableDelaysItsConnectionOnlyOnce() {
    broker.runOnLoop(() -> {
      broker.health.setServing(11);
      partitions.refusesAppends = true;
    });
    sendBatch(0, 100);
    assertThat(receiveError()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    sendBatch(0, LONG_TIMEOUT_MILLIS);
    assertThat(receiveError()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void isolatedRegionHoldsEachRetryOfAClientThatAwaitsItsResponses() {
    broker.runOnLoop(() -> partitions.refusesAppends = true);
    for (int attempt = 0; attempt < 2; attempt++) {
      long startNanos = System.nanoTime();
      sendBatch(0, 500);
      assertThat(receiveError()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      assertThat(System.nanoTime() - startNanos).isGreaterThan(TimeUnit.MILLISECONDS.toNanos(450));
    }
  }

  @Test
  void isolatedRegionDoesNotHoldARequestThatHasWaitedBehindAnother() {
    broker.runOnLoop(() -> partitions.remainingRefusalCount = Integer.MAX_VALUE);
    sendBatch(0, 2_000);
    broker.waitUntil(() -> partitions.remainingRefusalCount < Integer.MAX_VALUE);
    sendBatch(1, LONG_TIMEOUT_MILLIS);
    assertThat(List.of(receiveError(), receiveError())).containsOnly(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void unhealthyGatewayReleasesItsClientIfTheRegionHasAHealthyOne() {
    failBatches(PartitionError.OUTCOME_UNKNOWN, LONG_TIMEOUT_MILLIS);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setDegraded(Reason.DISK_FULL, 1);
    });
    assertThat(receiveError()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
  }

  @Test
  void refusalsBeyondTheBoundAreReportedAndResponsesReleaseTheBound() {
    for (int round = 0; round < 3; round++) {
      failBatches(PartitionError.UNAVAILABLE, LONG_TIMEOUT_MILLIS);
      assertThat(receiveError()).isEqualTo(Errors.NONE);
    }
    failBatches(
        PartitionError.UNAVAILABLE, LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS);
    assertThat(List.of(receiveError(), receiveError(), receiveError()))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.NOT_ENOUGH_REPLICAS);
  }

  /** Only a disconnection makes librdkafka resend its batches without idempotence in order. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redirectDisconnectsIfAnyBatchOfTheRequestLacksIdempotence(boolean isLastIdempotent)
      throws Exception {
    client.identifyAs("librdkafka", "2.13.2");
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.service.getView().setDraining(true);
    });
    var request = RawClient.createProduce("t", 0, RawClient.createBatch(1));
    var topic = request.topicData().iterator().next();
    var batches =
        List.of(
            topic.partitionData().getFirst(),
            new PartitionProduceData().setIndex(1).setRecords(createIdempotentBatch(1)));
    topic.setPartitionData(isLastIdempotent ? batches : batches.reversed());
    client.sendRequest(request, RawClient.PRODUCE_VERSION);
    assertThat(client.isClosedByBroker()).isTrue();
  }
}
