package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.kafka.pinning.BrokerPins;
import io.stretchlog.kafka.pinning.proto.PinUpdate;
import io.stretchlog.metadata.NewTopic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 1 has partition 0, and broker 2 has partition 1. All clients share one key. */
class ProducerPinTest {
  private static final NewTopic TOPIC =
      new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21), List.of(11, 2, 21)), Map.of());
  private static final Duration TRIGGER_DELAY = Duration.ofMillis(750);
  private static final Duration LEASE = Duration.ofSeconds(10);

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient producer = broker.connect();
  @AutoClose private final RawClient otherClient = broker.connect();
  private int nextSequence;

  @BeforeEach
  void connectClients() {
    broker.createTopic(TOPIC);
    broker.runOnLoop(() -> {
      broker.pins.isEnabled = true;
      broker.health.setServing(2);
    });
    producer.identifyAs("librdkafka", "2.0.2");
    otherClient.identifyAs("librdkafka", "2.13.2");
  }

  /** Broker 2 has the keys of broker 1, and has renewed its lease {@code age} ago. */
  private void failSecondBroker(Reason reason, PinUpdate.Mode mode, Duration age) {
    broker.runOnLoop(() -> {
      PinUpdate update =
          PinUpdate.newBuilder()
              .setMode(mode)
              .setRenewsLease(true)
              .addAllAddedKeys(broker.pins.announcedKeys)
              .build();
      long renewalNanos = System.nanoTime() - age.toNanos();
      broker
          .pins
          .getPinsByNodeId()
          .computeIfAbsent(2, _ -> new BrokerPins(renewalNanos))
          .applyUpdate(update, renewalNanos);
      broker.health.setDegraded(reason, 2);
    });
  }

  private static MetadataResponseData requestMetadata(RawClient client) {
    return client.exchange(new MetadataRequestData().setTopics(null), 12);
  }

  private static int getSecondLeaderId(MetadataResponseData response) {
    return response.topics().find("t").partitions().get(1).leaderId();
  }

  private Errors produceBatch() {
    return Errors.forCode(producer.produceBatch("t", 0, createBatch(1)).errorCode());
  }

  private Errors produceIdempotentBatch() {
    SimpleRecord record = new SimpleRecord(System.currentTimeMillis(), new byte[1]);
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, nextSequence, record);
    Errors error = Errors.forCode(otherClient.produceBatch("t", 0, batch).errorCode());
    nextSequence += error == Errors.NONE ? 1 : 0;
    return error;
  }

  @Test
  void firstWriteWaitsForItsAnnouncementWhichLastsUntilTheClose() throws Exception {
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NONE);
    broker.runOnLoop(() -> broker.pins.holdsTasks = true);
    producer.sendBatch("t", 0, createBatch(1));
    broker.waitUntil(() -> !broker.pins.heldTasks.isEmpty());
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NONE);

    broker.runOnLoop(() -> broker.pins.heldTasks.getFirst().run());
    assertThat(producer.receiveProduceResult().baseOffset()).isEqualTo(2);
    assertThat(broker.callOnLoop(broker.pins.announcedKeys::size)).isOne();
    producer.close();
    broker.waitUntil(broker.pins.announcedKeys::isEmpty);
  }

  @ParameterizedTest
  @CsvSource({
    "UNRESPONSIVE, SERVING, 2",
    "SLOW_DISK, DISCONNECTING, 2",
    "SLOW_DISK, HANDING_OVER, 1"
  })
  void producerKeepsItsConnectionUntilTheLeaseExpires(
      Reason reason, PinUpdate.Mode mode, int expectedLeaderId) throws Exception {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    failSecondBroker(reason, mode, Duration.ZERO);
    Thread.sleep(TRIGGER_DELAY);

    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    MetadataResponseData response = requestMetadata(producer);
    assertThat(response.brokers().find(2).port()).isNotEqualTo(broker.address.getPort());
    assertThat(getSecondLeaderId(response)).isEqualTo(expectedLeaderId);

    failSecondBroker(reason, mode, LEASE);
    assertThat(produceBatch()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    response = requestMetadata(producer);
    assertThat(response.brokers().find(2).port()).isEqualTo(broker.address.getPort());
    assertThat(getSecondLeaderId(response)).isOne();
  }

  @Test
  void degradedBrokerReportsItsHandoverOnlyOnceLibrdkafkaHasDisconnected() throws Exception {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK, 1));

    assertThat(producer.isClosedByBroker()).isTrue();
    assertThat(otherClient.isClosedByBroker()).isTrue();
    producer.close();
    broker.waitUntil(broker.pins.announcedKeys::isEmpty);
    // Its first write can still be in transit.
    assertThat(broker.callOnLoop(() -> broker.pins.publishedMode))
        .isEqualTo(PinUpdate.Mode.DISCONNECTING);
    otherClient.close();
    broker.waitUntil(() -> broker.pins.publishedMode == PinUpdate.Mode.HANDING_OVER);
  }

  /** The end of the output can be delayed, and the client sends batches until it arrives. */
  @Test
  void handoverAndKeyWaitUntilTheFencedProducerHasClosedItsSocket() throws Exception {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    otherClient.close();
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK, 1));
    broker.waitUntil(() -> broker.service.getListener().getStats().connectionCount() == 0);

    // This round trip through all loops follows their release of the connections.
    assertThat(broker.testAnyLoop(ConnectionSet::hasLingeringProducers)).isTrue();
    assertThat(broker.callOnLoop(() -> broker.pins.publishedMode))
        .isEqualTo(PinUpdate.Mode.DISCONNECTING);
    assertThat(broker.callOnLoop(broker.pins.announcedKeys::size)).isOne();
    producer.close();
    broker.waitUntil(() -> broker.pins.publishedMode == PinUpdate.Mode.HANDING_OVER);
    broker.waitUntil(broker.pins.announcedKeys::isEmpty);
  }

  @Test
  void degradedBrokerCompletesNoHandshakeOfLibrdkafkaUntilItRecovers() throws Exception {
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NONE);
    producer.close();
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK, 1));
    broker.waitUntil(() -> broker.pins.publishedMode == PinUpdate.Mode.HANDING_OVER);

    try (RawClient librdkafka = broker.connect();
        RawClient javaClient = broker.connect()) {
      librdkafka.sendRequest(
          new ApiVersionsRequestData()
              .setClientSoftwareName("librdkafka")
              .setClientSoftwareVersion("2.0.2"),
          3);
      assertThat(librdkafka.isClosedByBroker()).isTrue();
      javaClient.identifyAs("apache-kafka-java", "4.4.0");
    }
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK));
    broker.waitUntil(() -> broker.pins.publishedMode == PinUpdate.Mode.SERVING);
    try (RawClient successor = broker.connect()) {
      successor.identifyAs("librdkafka", "2.0.2");
    }
  }

  @Test
  void firstWriteAfterTheFenceIsNotStoredEvenIfTheBrokerRecovers() throws Exception {
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK, 1));
    assertThat(producer.isClosedByBroker()).isTrue();
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK));
    broker.waitUntil(() -> broker.pins.publishedMode == PinUpdate.Mode.SERVING);

    long requestCount = broker.service.getListener().getStats().requestCount();
    producer.sendBatch("t", 0, createBatch(1));
    broker.waitUntil(() -> broker.service.getListener().getStats().requestCount() > requestCount);
    try (RawClient successor = broker.connect()) {
      successor.identifyAs("librdkafka", "2.0.2");
      assertThat(successor.produceBatch("t", 0, createBatch(1)).baseOffset()).isZero();
    }
  }

  /** Broker 1 holds the keys that it has announced, as the real exchange would record. */
  private void publishOwnKeys() {
    broker.runOnLoop(() ->
        broker
            .pins
            .getPinsByNodeId()
            .computeIfAbsent(1, _ -> new BrokerPins(System.nanoTime()))
            .applyUpdate(
                PinUpdate.newBuilder()
                    .setIsSnapshot(true)
                    .setRenewsLease(true)
                    .addAllAddedKeys(broker.pins.announcedKeys)
                    .build(),
                System.nanoTime()));
  }

  private void recoverSecondBroker() {
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK));
  }

  private static Errors produceToSecondPartition(RawClient client) {
    return Errors.forCode(client.produceBatch("t", 1, createBatch(1)).errorCode());
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void producerThatHasLearnedOfTheSubstituteStaysThere(boolean usesUnknownConnection) {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    publishOwnKeys();
    failSecondBroker(Reason.SLOW_DISK, PinUpdate.Mode.HANDING_OVER, Duration.ZERO);
    RawClient metadataClient = usesUnknownConnection ? otherClient : producer;
    assertThat(getSecondLeaderId(requestMetadata(metadataClient))).isOne();
    broker.waitUntil(() -> broker.pins.announcedKeys.size() >= 2);
    publishOwnKeys();
    recoverSecondBroker();

    assertThat(getSecondLeaderId(requestMetadata(producer))).isOne();
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isOne();
    assertThat(produceToSecondPartition(producer)).isEqualTo(Errors.NONE);
  }

  /** ListOffsets runs on the core loop, whose view has no pins if there are client loops. */
  @Test
  void brokerWithoutTheReplicaAnswersListOffsets() {
    var topic =
        new ListOffsetsTopic()
            .setName("t")
            .setPartitions(
                List.of(new ListOffsetsPartition().setPartitionIndex(1).setTimestamp(-1)));
    ListOffsetsResponseData response =
        otherClient.exchange(new ListOffsetsRequestData().setTopics(List.of(topic)), 5);

    assertThat(response.topics().getFirst().partitions().getFirst().errorCode()).isZero();
  }

  /** {@code otherClient} learns of the substitute before any client has written. */
  private void degradeAndRecoverSecondBroker() {
    failSecondBroker(Reason.SLOW_DISK, PinUpdate.Mode.HANDING_OVER, Duration.ZERO);
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isOne();
    recoverSecondBroker();
  }

  /** From 2.10, librdkafka closes the bootstrap connection on which it has learned of it. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void producerThatFirstWritesAfterTheRecoveryStaysAtTheSubstitute(boolean closesConnection)
      throws Exception {
    degradeAndRecoverSecondBroker();
    if (closesConnection) {
      otherClient.close();
      broker.waitUntil(() -> broker.service.getListener().getStats().connectionCount() == 1);
    }
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    publishOwnKeys();

    assertThat(getSecondLeaderId(requestMetadata(producer))).isOne();
    assertThat(produceToSecondPartition(producer)).isEqualTo(Errors.NONE);
  }

  @Test
  void idleProducerStaysAtTheSubstituteAlthoughAnotherWithItsKeyUsesTheRecoveredBroker() {
    degradeAndRecoverSecondBroker();
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    publishOwnKeys();
    broker.runOnLoop(() -> {
      var update = PinUpdate.newBuilder().addAddedKeys(broker.pins.announcedKeys.getLast());
      broker.pins.getPinsByNodeId().get(2).applyUpdate(update.build(), System.nanoTime());
    });

    assertThat(getSecondLeaderId(requestMetadata(producer))).isEqualTo(2);
    assertThat(produceToSecondPartition(producer)).isEqualTo(Errors.NONE);
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isOne();
  }

  @Test
  void clientThatRefreshesAllItsTopicsBeforeItsFirstWriteReturnsToTheRecoveredBroker() {
    degradeAndRecoverSecondBroker();
    publishOwnKeys();
    otherClient.exchange(new MetadataRequestData(), 12);
    assertThat(broker.callOnLoop(broker.pins.announcedKeys::size)).isOne();

    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isEqualTo(2);
    broker.waitUntil(broker.pins.announcedKeys::isEmpty);
  }

  @Test
  void laterProducerWithTheSameKeyStaysAtTheSubstituteAfterTheFirstHasEnded() throws Exception {
    failSecondBroker(Reason.SLOW_DISK, PinUpdate.Mode.HANDING_OVER, LEASE);
    assertThat(produceToSecondPartition(producer)).isEqualTo(Errors.NONE);
    broker.waitUntil(() -> broker.pins.announcedKeys.size() == 2);
    publishOwnKeys();
    recoverSecondBroker();
    assertThat(produceToSecondPartition(otherClient)).isEqualTo(Errors.NONE);

    producer.close();
    broker.waitUntil(() -> broker.pins.announcedKeys.size() == 2);
    publishOwnKeys();
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isOne();

    otherClient.close();
    broker.waitUntil(broker.pins.announcedKeys::isEmpty);
    publishOwnKeys();
    try (RawClient successor = broker.connect()) {
      successor.identifyAs("librdkafka", "2.0.2");
      assertThat(getSecondLeaderId(requestMetadata(successor))).isEqualTo(2);
    }
  }

  @Test
  void idempotentProducerWithTheSameKeyReturnsToTheRecoveredBroker() {
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NONE);
    failSecondBroker(Reason.SLOW_DISK, PinUpdate.Mode.HANDING_OVER, LEASE);
    assertThat(produceToSecondPartition(producer)).isEqualTo(Errors.NONE);
    broker.waitUntil(() -> broker.pins.announcedKeys.size() == 2);
    publishOwnKeys();
    recoverSecondBroker();

    assertThat(getSecondLeaderId(requestMetadata(producer))).isOne();
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isEqualTo(2);
  }

  @Test
  void idempotentProducerWithTheSameKeyMovesAtOnce() throws Exception {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NONE);
    failSecondBroker(Reason.UNRESPONSIVE, PinUpdate.Mode.SERVING, Duration.ZERO);
    Thread.sleep(TRIGGER_DELAY);

    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    MetadataResponseData response = requestMetadata(otherClient);
    assertThat(response.brokers().find(2)).isNull();
    assertThat(getSecondLeaderId(response)).isOne();
  }

  @Test
  void producerStaysAtAResumedBrokerWhosePinsHaveNotArrived() {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NONE);
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.UNRESPONSIVE, 2));

    assertThat(getSecondLeaderId(requestMetadata(producer))).isEqualTo(2);
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isOne();
  }

  @Test
  void clientOfUnknownKindIsPinnedByItsKeyAndRefreshesAtTheExpiry() {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    failSecondBroker(Reason.UNRESPONSIVE, PinUpdate.Mode.SERVING, Duration.ZERO);
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isEqualTo(2);
    assertThat(produceIdempotentBatch()).isEqualTo(Errors.NONE);
    assertThat(getSecondLeaderId(requestMetadata(otherClient))).isOne();

    failSecondBroker(Reason.UNRESPONSIVE, PinUpdate.Mode.SERVING, LEASE);
    Awaitility.await().until(() -> produceIdempotentBatch() == Errors.NOT_LEADER_OR_FOLLOWER);
  }

  /** Runs {@code task} on the core loop, while {@code clientLoops} wait for it. */
  private void runWhileLoopsAreBlocked(List<? extends Executor> clientLoops, Runnable task) {
    if (clientLoops.isEmpty()) {
      broker.runOnLoop(task);
    } else {
      CompletableFuture.runAsync(
              () -> runWhileLoopsAreBlocked(clientLoops.subList(1, clientLoops.size()), task),
              clientLoops.getFirst())
          .join();
    }
  }

  @Test
  void resumedBrokerDiscardsTheWritesOfAPinnedProducerThatHasDisconnected() throws Exception {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    runWhileLoopsAreBlocked(
        broker.clientLoops,
        () -> {
          producer.sendBatch("t", 0, createBatch(1));
          assertThatCode(producer::close).doesNotThrowAnyException();
          broker.health.lastAbsenceNanos = System.nanoTime();
        });
    broker.waitUntil(broker.pins.announcedKeys::isEmpty);

    try (RawClient successor = broker.connect()) {
      successor.identifyAs("librdkafka", "2.0.2");
      assertThat(successor.produceBatch("t", 0, createBatch(1)).baseOffset()).isOne();
    }
  }

  @Test
  void resumedBrokerExecutesOnlyTheWritesOfPinnedProducers() throws Exception {
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    broker.runOnLoop(() -> {
      broker.health.lastAbsenceNanos = System.nanoTime();
      broker.health.setDegraded(Reason.UNRESPONSIVE, 1);
    });

    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    otherClient.sendBatch("t", 0, createBatch(1));
    assertThat(otherClient.isClosedByBroker()).isTrue();
    producer.sendRequest(new DeleteTopicsRequestData().setTopicNames(List.of("t")), 5);
    assertThat(producer.isClosedByBroker()).isTrue();
  }
}
