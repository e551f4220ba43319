package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.PartitionError;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 has partition 0, and moves clients away from broker 2, which has partition 1. */
class ClientFailoverTest {
  private static final NewTopic TOPIC =
      new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21), List.of(11, 2, 21)), Map.of());

  /** Longer than the delay between a failure and the first refusal. */
  private static final Duration TRIGGER_DELAY = Duration.ofMillis(750);

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private final Topic topic = broker.createTopic(TOPIC);

  @BeforeEach
  void startSecondBroker() {
    broker.runOnLoop(() -> broker.health.setServing(2));
  }

  private void failSecondBroker(Reason reason) throws InterruptedException {
    broker.runOnLoop(() -> broker.health.setDegraded(reason, 2));
    Thread.sleep(TRIGGER_DELAY);
  }

  private MetadataResponseData requestMetadata() {
    return client.exchange(new MetadataRequestData().setTopics(null), 12);
  }

  private Errors produceBatch() {
    return Errors.forCode(client.produceBatch("t", 0, createBatch(1)).errorCode());
  }

  @Test
  void transactionOfLibrdkafkaThatStallsAfterAFailoverIsDisconnected() throws Exception {
    broker.runOnLoop(() -> {
      broker
          .service
          .getRegistry()
          .register(
              ApiKeys.ADD_OFFSETS_TO_TXN,
              request -> request.respond(new AddOffsetsToTxnResponseData()));
      broker
          .service
          .getRegistry()
          .register(
              ApiKeys.ADD_PARTITIONS_TO_TXN,
              request -> request.respond(new AddPartitionsToTxnResponseData()));
      broker.health.setDegraded(Reason.UNRESPONSIVE, 2);
    });
    var addOffsets = new AddOffsetsToTxnRequestData().setTransactionalId("job").setGroupId("g");
    client.identifyAs("librdkafka", "2.13.2");
    client.exchange(addOffsets, 0);
    client.exchange(new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId("job"), 0);
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.0.2, 2",
    "confluent-kafka-python, 2.12.0-rdkafka-2.9.0, 2",
    "confluent-kafka-python, 1.7.0-rdkafka-2.10.0, 1",
    "librdkafka, 2.13.2, 1"
  })
  void librdkafkaIsRefusedUntilItRefreshesAndOldReleasesSeeTheSilentBrokerMove(
      String name, String version, int expectedBrokerCount) throws Exception {
    client.identifyAs(name, version);
    failSecondBroker(Reason.UNRESPONSIVE);
    assertThat(produceBatch()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(requestMetadata().brokers())
        .hasSize(expectedBrokerCount)
        .allMatch(listed -> listed.port() == broker.address.getPort())
        .extracting(listed -> listed.host())
        .doesNotHaveDuplicates();
    Thread.sleep(400);
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.13.2, 1, 2",
    "librdkafka, 2.13.2, 2, 2",
    "librdkafka, 2.0.2, 2, 1",
    "apache-kafka-java, 4.4.0, 2, 1"
  })
  void drainingBrokerStaysListedForAClientThatWouldDropItsRequests(
      String name, String version, int drainingNodeId, int expectedBrokerCount) {
    client.identifyAs(name, version);
    broker.runOnLoop(() -> {
      broker.health.setDraining(drainingNodeId);
      broker.service.getView().setDraining(drainingNodeId == 1);
    });

    MetadataResponseData response = requestMetadata();
    assertThat(response.brokers()).hasSize(expectedBrokerCount);
    assertThat(response.topics().find("t").partitions())
        .hasSize(2)
        .noneMatch(partition -> partition.leaderId() == drainingNodeId);
  }

  @ParameterizedTest
  @CsvSource({"2.0.2, false, 1", "2.0.2, true, 1", "2.13.2, true, 2"})
  void impairedBrokerThatDrainsKeepsItsConnections(
      String version, boolean isDegraded, int expectedBrokerCount) {
    client.identifyAs("librdkafka", version);
    broker.runOnLoop(() -> {
      if (isDegraded) {
        // A broker with this reason remains a gateway until it drains.
        broker.health.setDegraded(Reason.SLOW_LINK, 2);
      } else {
        broker.health.setSlow(2);
      }
      broker.health.setDraining(2);
    });

    assertThat(requestMetadata().brokers())
        .hasSize(expectedBrokerCount)
        .noneMatch(listed -> listed.nodeId() == 2 && listed.port() == broker.address.getPort());
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.0.2", "2.13.2"})
  void brokerThatHasBegunToDrainTakesNoClientsOfADegradedOne(String version) {
    client.identifyAs("librdkafka", version);
    var expectedBrokers = List.copyOf(requestMetadata().brokers());
    broker.runOnLoop(() -> {
      broker.health.setDraining(1);
      broker.health.setDegraded(Reason.SLOW_DISK, 2);
    });

    MetadataResponseData response = requestMetadata();
    assertThat(List.copyOf(response.brokers())).isEqualTo(expectedBrokers);
    assertThat(response.topics().find("t").partitions())
        .extracting(partition -> partition.leaderId())
        .containsExactly(1, 2);
  }

  @Test
  void drainingBrokerIsListedWithoutTopicsUntilItIsSilent() {
    client.identifyAs("librdkafka", "2.13.2");
    broker.runOnLoop(() -> broker.health.setDraining(2));
    MetadataResponseData withoutTopics = client.exchange(new MetadataRequestData(), 12);
    assertThat(withoutTopics.brokers()).hasSize(2);

    broker.runOnLoop(() -> broker.health.setDegraded(Reason.UNRESPONSIVE, 2));
    assertThat(requestMetadata().brokers()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"kgo, UNRESPONSIVE", "librdkafka, NO_SESSION"})
  void producerIsNotRefusedIfARefreshCannotHelp(String name, Reason reason) throws Exception {
    client.identifyAs(name, "2.13.2");
    failSecondBroker(reason);
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
  }

  @Test
  void successorOfARefusedBatchWithoutIdempotenceCannotOvertakeItsRetry() throws Exception {
    client.identifyAs("librdkafka", "2.13.2");
    failSecondBroker(Reason.SLOW_PROCESS);
    MemoryRecords successor =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(2, new byte[1]));
    client.sendBatch("t", 0, createBatch(1));
    client.sendBatch("t", 0, successor);
    assertThat(client.receiveProduceResult().errorCode()).isNotZero();
    assertThat(client.receiveProduceResult().errorCode()).isNotZero();
    requestMetadata();
    Thread.sleep(100);
    assertThat(produceBatch()).isEqualTo(Errors.NONE);
    assertThat(client.produceBatch("t", 0, successor).baseOffset()).isOne();
  }

  @Test
  void producerIsRefusedOnATopicThatHasNoReplicaOnTheSilentBroker() throws Exception {
    broker.createTopic(new NewTopic("other", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    client.identifyAs("librdkafka", "2.13.2");
    failSecondBroker(Reason.UNRESPONSIVE);

    assertThat(client.produceBatch("other", 0, createBatch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void successorOfARedirectedBatchIsRefusedAfterThisBrokerHasBecomeTheGateway() throws Exception {
    client.identifyAs("librdkafka", "2.13.2");
    assertThat(client.produceBatch("t", 1, createBatch(1)).errorCode()).isNotZero();
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.NO_SESSION, 2));

    assertThat(client.produceBatch("t", 1, createBatch(1)).errorCode()).isNotZero();

    assertThat(client.isClosedByBroker()).isTrue();
    try (RawClient newClient = broker.connect()) {
      newClient.identifyAs("librdkafka", "2.13.2");
      assertThat(newClient.produceBatch("t", 1, createBatch(1)).baseOffset()).isZero();
    }
  }

  @Test
  void javaProducerThatStillWaitsForASilentBrokerIsRefusedAgain() throws Exception {
    client.identifyAs("apache-kafka-java", "4.4.0");
    failSecondBroker(Reason.UNRESPONSIVE);
    assertThat(produceIdempotentBatch(0)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    Thread.sleep(TRIGGER_DELAY);
    assertThat(produceIdempotentBatch(0)).isEqualTo(Errors.NONE);

    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendBatch("t", 1, createIdempotentBatch(5));
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    broker.runOnLoop(() -> {
      broker.partitions.holdsAppends = false;
      broker.partitions.heldAppends.forEach(
          append -> append.callback().onComplete(PartitionError.OUT_OF_ORDER_SEQUENCE, -1));
    });
    assertThat(client.receiveProduceResult().errorCode())
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
    Thread.sleep(TRIGGER_DELAY);
    assertThat(produceIdempotentBatch(1)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private Errors produceIdempotentBatch(int sequence) {
    return Errors.forCode(client.produceBatch("t", 0, createIdempotentBatch(sequence)).errorCode());
  }

  private static MemoryRecords createIdempotentBatch(int sequence) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        1,
        (short) 0,
        sequence,
        new SimpleRecord(System.currentTimeMillis(), new byte[1]));
  }

  private void resumeAfterAbsence() {
    requestMetadata();
    broker.runOnLoop(() -> broker.health.lastAbsenceNanos = System.nanoTime());
  }

  @Test
  void resumedBrokerExecutesOnlyTheQueuedWritesThatNoClientRepeats() throws Exception {
    resumeAfterAbsence();
    client.sendRequest(
        RawClient.createProduce("t", 0, createBatch(1)).setAcks((short) 0),
        RawClient.PRODUCE_VERSION);
    client.sendBatch("t", 0, createBatch(1));
    assertThat(client.isClosedByBroker()).isTrue();
    Thread.sleep(150);
    try (RawClient newClient = broker.connect()) {
      assertThat(newClient.produceBatch("t", 0, createBatch(1)).baseOffset()).isOne();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void resumedBrokerDiscardsTheRequestOfAConnectionThatItAcceptsLate() throws Exception {
    try (RawClient queued =
        broker.callOnLoop(() -> {
          RawClient connection = broker.connect();
          connection.sendBatch("t", 0, createBatch(1));
          broker.health.lastAbsenceNanos = System.nanoTime();
          Utils.sleep(300);
          return connection;
        })) {
      assertThat(queued.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void resumedBrokerDisconnectsAJavaProducerBeforeItsNextWrite() throws Exception {
    client.identifyAsJavaClient();
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendBatch("t", 0, createBatch(1));
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    try (RawClient idleClient = broker.connect()) {
      idleClient.identifyAsJavaClient();
      broker.runOnLoop(() -> {
        broker.health.lastAbsenceNanos = System.nanoTime();
        broker.health.setServing(2);
      });

      assertThat(idleClient.isClosedByBroker()).isTrue();
    }
    broker.runOnLoop(
        () -> broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst()));
    assertThat(client.receiveProduceResult().errorCode()).isZero();
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "librdkafka"})
  void connectionThatCompletesItsHandshakeAfterTheAbsenceIsServed(String name) {
    resumeAfterAbsence();
    client.identifyAs(name, "2.13.2");

    assertThat(produceBatch()).isEqualTo(Errors.NONE);
  }

  @Test
  void handshakeOfAnotherLibraryDoesNotDateItsRequests() throws Exception {
    resumeAfterAbsence();
    client.identifyAs("pipelining-library", "1.0.0");
    client.sendBatch("t", 0, createBatch(1));

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void resumedBrokerDiscardsAQueuedAdminRequest() throws Exception {
    resumeAfterAbsence();
    client.sendRequest(new DeleteTopicsRequestData().setTopicNames(List.of("t")), 5);
    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(broker.callOnLoop(() -> broker.controller.getImage().findTopic("t"))).isNotNull();
  }
}
