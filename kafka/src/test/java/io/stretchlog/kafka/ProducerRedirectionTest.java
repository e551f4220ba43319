package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former gateway loses no batch with acks=0, and stalls no client that caches its metadata. */
class ProducerRedirectionTest {
  private static final Tuning LONG_GRACE =
      Tuning.DEFAULTS.with(Settings.KAFKA_FORWARDING_GRACE_MS, 600_000);

  @AutoClose private TestBroker broker;
  @AutoClose private RawClient client;
  private long groupId;

  private void startBroker(Tuning tuning, int replicaNodeId) {
    broker = new TestBroker(tuning);
    client = broker.connect();
    var topic = new NewTopic("t", -1, -1, List.of(List.of(11, replicaNodeId, 21)), Map.of());
    groupId = broker.createTopic(topic).getGroupId(0);
    broker.runOnLoop(() -> broker.health.setServing(2));
  }

  /** Makes broker 2 the gateway, because broker 1 drains or because it was only a substitute. */
  private void startFormerGateway(Tuning tuning, boolean isDraining) {
    startBroker(tuning, isDraining ? 1 : 2);
    broker.runOnLoop(() -> broker.service.getView().setDraining(isDraining));
  }

  private void sendWithoutAcks(String topic, int valueBytes) {
    client.sendRequest(
        RawClient.createProduce(topic, 0, createBatch(valueBytes)).setAcks((short) 0),
        RawClient.PRODUCE_VERSION);
  }

  private void waitUntilStored(int recordCount) {
    broker.waitUntil(() -> broker.partitions.getEndOffset(groupId) == recordCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesBatchesWithoutAcksUntilTheRedirectedClientDisconnects(boolean isDraining)
      throws Exception {
    startFormerGateway(Tuning.DEFAULTS, isDraining);
    client.identifyAs("librdkafka", "2.13.2");
    sendWithoutAcks("t", 1);
    assertThat(client.isClosedByBroker()).isTrue();
    sendWithoutAcks("t", 1);
    client.close();
    waitUntilStored(2);
    broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() == 0);
  }

  /** The broker that answers its Metadata requests still names this substitute. */
  @Test
  void substituteAlternatelyRedirectsAndForwardsAJavaProducerThatKeepsReturning() {
    startFormerGateway(Tuning.DEFAULTS, false);
    client.identifyAs("apache-kafka-java", "4.4.0");
    SimpleRecord record = new SimpleRecord(System.currentTimeMillis(), new byte[1]);
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, 0, record);
    Supplier<Errors> produceBatch =
        () -> Errors.forCode(client.produceBatch("t", 0, batch).errorCode());

    assertThat(produceBatch.get()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    TestBroker.waitOutsideLoop(() -> produceBatch.get() == Errors.NONE);
    TestBroker.waitOutsideLoop(() -> produceBatch.get() == Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void failedBatchWithoutAcksDoesNotDropItsSuccessors() throws Exception {
    startBroker(Tuning.DEFAULTS, 1);
    broker.runOnLoop(() -> broker.partitions.refusesAppends = true);
    sendWithoutAcks("t", 1);
    assertThat(client.isClosedByBroker()).isTrue();
    broker.runOnLoop(() -> broker.partitions.refusesAppends = false);
    sendWithoutAcks("t", 2);
    waitUntilStored(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void storesTheQueuedBatchesWithoutAcksOfAClientThatHasDisconnected(int loopCount)
      throws Exception {
    startBroker(
        Tuning.DEFAULTS
            .with(Settings.BROKER_CLIENT_LOOPS, loopCount)
            .with(Settings.KAFKA_CONNECTION_BUFFER_BYTES, 64 << 10),
        1);
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    for (int index = 0; index < 200; index++) {
      sendWithoutAcks("t", 100);
    }
    client.close();
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    broker.runOnLoop(() -> {
      assertThat(broker.partitions.heldAppends).hasSizeLessThan(200);
      broker.partitions.holdsAppends = false;
      broker.partitions.heldAppends.forEach(broker.partitions::commitAppend);
    });
    waitUntilStored(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void stoppingBrokerStoresBatchesWithoutAcksUntilTheClientDisconnects(int loopCount)
      throws Exception {
    startBroker(Tuning.DEFAULTS.with(Settings.BROKER_CLIENT_LOOPS, loopCount), 1);
    sendWithoutAcks("t", 1);
    waitUntilStored(1);
    broker.runOnLoop(broker.service.getListener()::stopStartingRequests);
    assertThat(broker.testAnyLoop(ConnectionSet::mayReceiveWritesWithoutAcks)).isTrue();
    assertThat(client.isClosedByBroker()).isTrue();
    sendWithoutAcks("t", 1);
    client.close();
    waitUntilStored(2);
    TestBroker.waitOutsideLoop(
        () -> !broker.testAnyLoop(ConnectionSet::mayReceiveWritesWithoutAcks));
  }

  @Test
  void drainingBrokerKeepsTheConnectionOfALegacyProducerWithoutAcks() throws Exception {
    startFormerGateway(Tuning.DEFAULTS.with(Settings.KAFKA_FORWARDING_GRACE_MS, 0), true);
    client.sendRequest(RawClient.createProduce("t", 0, createBatch(1)).setAcks((short) 0), 7);
    waitUntilStored(1);
    ApiVersionsResponseData response = client.exchange(new ApiVersionsRequestData(), 2);
    assertThat(response.errorCode()).isZero();
  }

  @Test
  void stoppingBrokerFailsTheNextWriteOfAClientThatNeverReads() {
    startBroker(Tuning.DEFAULTS, 1);
    sendWithoutAcks("t", 1);
    waitUntilStored(1);
    broker.runOnLoop(broker.service.getListener()::stopStartingRequests);
    broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() == 0);
    assertThatThrownBy(() -> sendWithoutAcks("t", 1)).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(broker::connect).isInstanceOf(UncheckedIOException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forwardsDuringTheGracePeriodForAClientThatCachesMetadata(boolean isDraining)
      throws Exception {
    startFormerGateway(LONG_GRACE, isDraining);
    client.identifyAs("kgo", "1.22.3");
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();
    assertThat(broker.callOnLoop(broker.service::isDrained)).isEqualTo(!isDraining);
    client.close();
    broker.waitUntil(broker.service::isDrained);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAfterTheGracePeriod(boolean isDraining) throws Exception {
    startFormerGateway(Tuning.DEFAULTS.with(Settings.KAFKA_FORWARDING_GRACE_MS, 50), isDraining);
    client.produceBatch("t", 0, createBatch(1));
    Thread.sleep(50);
    assertThat(client.produceBatch("t", 0, createBatch(2)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    broker.waitUntil(broker.service::isDrained);
  }

  private Errors produceSequence(int sequence) {
    var batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(1, new byte[1]));
    return Errors.forCode(client.produceBatch("t", 0, batch).errorCode());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redirectsIdempotentLibrdkafkaOnlyAfterItsFirstBatchIsStored(boolean isDraining) {
    startFormerGateway(Tuning.DEFAULTS, isDraining);
    client.identifyAs("librdkafka", "2.13.2");

    assertThat(produceSequence(0)).isEqualTo(Errors.NONE);
    waitUntilStored(1);
    assertThat(produceSequence(1)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void redirectsAFirstBatchThatCannotBeForwarded() {
    startFormerGateway(Tuning.DEFAULTS, false);
    client.identifyAs("librdkafka", "2.13.2");
    broker.runOnLoop(() -> broker.partitions.refusesAppends = true);

    assertThat(produceSequence(0)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void librdkafkaWithoutIdempotenceGetsItsAcknowledgementsAndThenADisconnection() throws Exception {
    startBroker(Tuning.DEFAULTS, 1);
    client.identifyAs("librdkafka", "2.13.2");
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendBatch("t", 0, createBatch(1));
    broker.waitUntil(() -> broker.partitions.heldAppends.size() == 1);
    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    client.sendBatch("t", 0, createBatch(2));
    broker.waitUntil(() -> broker.service.getStats().produce().requestCount() == 2);
    broker.runOnLoop(() -> broker.partitions.heldAppends.forEach(broker.partitions::commitAppend));
    assertThat(client.receiveProduceResult().errorCode()).isZero();
    assertThat(client.isClosedByBroker()).isTrue();
    waitUntilStored(1);
  }

  @Test
  void unhealthyBrokerRefusesWithoutAGracePeriod() {
    startBroker(LONG_GRACE, 1);
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK, 1));
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }
}
