package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static io.stretchlog.kafka.RawClient.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a broker without its read lease tells clients. */
class LeaseBarrierTest {
  private static final String PASSWORD = "root-secret";
  private static final SaslHandshakeRequestData HANDSHAKE =
      new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256");

  @TempDir private Path directory;
  @AutoClose private TestBroker broker;
  @AutoClose private RawClient client;

  @Test
  void servesNoRecordsUntilTheLeaseReturns() {
    connectTo(new TestBroker());
    client.produceBatch("t", 0, createBatch(1));
    setHoldsLease(false);

    FetchResponseData.PartitionData refused = fetchPartition();
    assertThat(refused.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(FetchResponse.recordsSize(refused)).isZero();
    assertThat(requestMetadata().topics().find("t").partitions()).hasSize(1);

    setHoldsLease(true);
    assertThat(FetchResponse.recordsSize(fetchPartition())).isPositive();
  }

  @Test
  void holdsWritesInOrderUntilTheLeaseReturns() throws Exception {
    connectTo(new TestBroker());
    setHoldsLease(false);
    for (int index = 0; index < 3; index++) {
      client.sendRequest(createProduce("t", 0, createBatch(1)).setTimeoutMs(60_000), 9);
    }
    try (RawClient other = broker.connect()) {
      other.identifyAsJavaClient();
      assertThat(other.produceBatch("t", 0, createBatch(1)).errorCode())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
    }
    assertThat(client.hasResponse()).isFalse();

    setHoldsLease(true);
    for (int index = 0; index < 3; index++) {
      assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(index);
    }
  }

  /** Java would take the Metadata response for the write's, and never complete its batch. */
  @Test
  void javaClientGetsNoResponseBehindADiscardedWrite() throws Exception {
    connectTo(new TestBroker());
    client.identifyAsJavaClient();
    setHoldsLease(false);
    sendWriteWithLongTimeout();
    client.sendRequest(new MetadataRequestData(), 12);
    try (RawClient other = broker.connect()) {
      other.produceBatch("t", 0, createBatch(1));
    }

    broker.runOnLoop(() -> broker.health.lastAbsenceNanos = System.nanoTime());
    setHoldsLease(true);

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void releasedWriteDoesNotOvertakeOneThatWaitsForMetadata() throws Exception {
    connectTo(new TestBroker());
    client.identifyAsJavaClient();
    setHoldsLease(false);
    broker.runOnLoop(() -> broker.controller.holdsRefreshes = true);
    var request = createProduce("t", 0, createBatch(1)).setTimeoutMs(60_000);
    request
        .topicData()
        .add(createProduce("deleted", 0, createBatch(1)).topicData().iterator().next().duplicate());
    client.sendRequest(request, 9);
    sendWriteWithLongTimeout();
    try (RawClient other = broker.connect()) {
      other.produceBatch("t", 0, createBatch(1));
    }

    setHoldsLease(true);
    broker.waitUntil(() -> !broker.controller.heldRefreshes.isEmpty());
    broker.runOnLoop(
        () -> broker.controller.heldRefreshes.removeFirst().accept(ControllerResult.SUCCESS));

    assertThat(client.receiveProduceResult().baseOffset()).isZero();
    assertThat(client.receiveProduceResult().baseOffset()).isOne();
  }

  @Test
  void releasedWriteDoesNotOvertakeAFailedOne() throws Exception {
    connectWithAcls();
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    sendWriteWithLongTimeout();
    broker.waitUntil(() -> broker.partitions.heldAppends.size() == 1);
    setHoldsLease(false);
    sendWriteWithLongTimeout();
    waitForOneHold();
    LongConsumer outcome =
        broker.callOnLoop(() -> {
          broker.partitions.holdsAppends = false;
          AppendCallback callback = broker.partitions.heldAppends.removeFirst().callback();
          LongConsumer listener = callback.createOutcomeListener();
          callback.onComplete(PartitionError.OUTCOME_UNKNOWN, PartitionClient.UNKNOWN);
          return listener;
        });

    setHoldsLease(true);
    try (RawClient other = broker.connect()) {
      other.identifyAsJavaClient();
    }
    broker.runOnLoop(() -> outcome.accept(PartitionClient.UNKNOWN));

    assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(0);
    assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(1);
  }

  @Test
  void writeBehindAMetadataRequestKeepsItsOwnTimeout() throws Exception {
    connectWithAcls();
    setHoldsLease(false);
    client.sendRequest(
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("t"))), 12);
    sendWriteWithLongTimeout();
    client.receiveResponse();

    setHoldsLease(true);

    assertThat(client.receiveProduceResult().errorCode()).isEqualTo(Errors.NONE.code());
  }

  @Test
  void commitOutlastsTheHoldOfOtherRequests() throws Exception {
    connectWithAcls();
    broker.runOnLoop(() ->
        broker
            .service
            .getRegistry()
            .register(
                ApiKeys.OFFSET_COMMIT, request -> request.respond(new OffsetCommitResponseData())));
    setHoldsLease(false);
    client.sendRequest(new OffsetCommitRequestData().setGroupId("g"), 8);
    waitForOneHold();
    waitForOneHold();

    assertThat(client.hasResponse()).isFalse();
    setHoldsLease(true);
    assertThat(client.<OffsetCommitResponseData>receiveResponse().topics()).isEmpty();
  }

  private void sendWriteWithLongTimeout() {
    client.sendRequest(createProduce("t", 0, createBatch(1)).setTimeoutMs(60_000), 9);
  }

  /** Returns once another connection's request has been held, and refused by a disconnection. */
  private void waitForOneHold() throws IOException {
    try (RawClient other = broker.connect()) {
      other.sendRequest(HANDSHAKE, 1);
      assertThat(other.isClosedByBroker()).isTrue();
    }
  }

  private void connectWithAcls() throws IOException, GeneralSecurityException {
    Path passwordFile = Files.writeString(directory.resolve("password"), PASSWORD);
    var user = new ClientSecurityConfig.BootstrapUser("root", passwordFile);
    connectTo(
        new TestBroker(config ->
            config.withClientSecurity(new ClientSecurityConfig(null, true, user, List.of()))));
    client.loginWithScram("root", PASSWORD);
  }

  @Test
  void appliesNoAclAndChecksNoPassword() throws Exception {
    connectWithAcls();
    setHoldsLease(false);

    MetadataResponseData metadata = requestMetadata();
    assertThat(metadata.brokers()).isNotEmpty();
    assertThat(metadata.topics().find("t").errorCode())
        .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    try (RawClient other = broker.connect()) {
      other.sendRequest(HANDSHAKE, 1);
      client.sendRequest(new MetadataRequestData().setTopics(null), 12);
      client.sendBatch("t", 0, createBatch(1));
      assertThat(other.isClosedByBroker()).isTrue();
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  private void connectTo(TestBroker newBroker) {
    broker = newBroker;
    broker.createTopic("t", 1);
    client = broker.connect();
  }

  private void setHoldsLease(boolean isHeld) {
    broker.runOnLoop(() -> broker.controller.setHoldsLease(isHeld));
  }

  private MetadataResponseData requestMetadata() {
    return client.exchange(
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("t"))), 12);
  }

  private FetchResponseData.PartitionData fetchPartition() {
    var partition = new FetchRequestData.FetchPartition().setPartitionMaxBytes(1 << 20);
    var topic = new FetchRequestData.FetchTopic().setTopic("t").setPartitions(List.of(partition));
    FetchResponseData response =
        client.exchange(
            new FetchRequestData().setMaxWaitMs(10_000).setMinBytes(1).setTopics(List.of(topic)),
            12);
    return response.responses().getFirst().partitions().getFirst();
  }
}
