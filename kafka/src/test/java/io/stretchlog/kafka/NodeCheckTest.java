package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.NewTopic;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Connections for which a Java client expects another broker than this one, or any broker. */
class NodeCheckTest {
  private static final int PROBE_ID = Integer.MAX_VALUE;

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private String clusterId;

  @BeforeEach
  void createTopic() throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    try (RawClient observer = broker.connect()) {
      clusterId = requestMetadata(observer).clusterId();
    }
  }

  private static MetadataResponseData requestMetadata(RawClient connection) {
    return connection.exchange(new MetadataRequestData().setTopics(null), 13);
  }

  private static Errors checkNode(RawClient connection, @Nullable String clusterId, int nodeId) {
    ApiVersionsResponseData response =
        connection.exchange(
            new ApiVersionsRequestData()
                .setClientSoftwareName("apache-kafka-java")
                .setClientSoftwareVersion("4.4.0")
                .setClusterId(clusterId)
                .setNodeId(nodeId),
            5);
    return Errors.forCode(response.errorCode());
  }

  /** Opens a bootstrap connection with a correlation id as after a slow TLS handshake. */
  private void bootstrapLate() {
    for (int i = 0; i < 10; i++) {
      client.identifyAsJavaClient();
    }
    assertThat(checkNode(client, null, -1)).isEqualTo(Errors.NONE);
  }

  @Test
  void connectionForAnotherBrokerIsServedUntilThatBrokerIsAGateway() throws Exception {
    assertThat(checkNode(client, clusterId, 2)).isEqualTo(Errors.NONE);
    requestMetadata(client);
    assertThat(client.produceBatch("t", 0, createBatch(1)).baseOffset()).isZero();

    broker.runOnLoop(() -> broker.health.setServing(2));

    assertThat(requestMetadata(client).brokers()).hasSize(2);
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void connectionForAnotherClusterIsRefused() {
    assertThat(checkNode(client, "other", 1)).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
  }

  @Test
  void unusedBootstrapConnectionOfAProducerIsClosedWhateverItsCorrelationId() throws Exception {
    bootstrapLate();
    try (RawClient producer = broker.connect()) {
      checkNode(producer, clusterId, 1);
      producer.produceBatch("t", 0, createBatch(1));

      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  private static List<Integer> listBrokerIds(RawClient connection) {
    return requestMetadata(connection).brokers().stream().map(listed -> listed.nodeId()).toList();
  }

  @Test
  void rebootstrapContinuesOnABootstrapConnectionThatPrecedesItsSecondStep() throws Exception {
    broker.runOnLoop(() -> broker.health.setServing(2));
    try (RawClient gateway = broker.connect();
        RawClient temporary = broker.connect()) {
      checkNode(gateway, clusterId, 1);
      gateway.produceBatch("t", 0, createBatch(1));
      broker.runOnLoop(() -> broker.health.setDegraded(Reason.UNRESPONSIVE, 2));
      int temporaryId = listBrokerIds(gateway).getFirst();
      bootstrapLate();
      // Exceeds the lifetime of a bootstrap connection that is not reserved.
      Thread.sleep(1_200);
      checkNode(temporary, clusterId, temporaryId);

      assertThat(listBrokerIds(temporary)).containsExactly(-1);
      assertThat(listBrokerIds(client)).contains(2, temporaryId);
      assertThat(requestMetadata(temporary).errorCode())
          .isEqualTo(Errors.REBOOTSTRAP_REQUIRED.code());
      assertThat(listBrokerIds(client)).containsExactly(1);
      assertClosedWhileOtherProducersRebootstrap(temporaryId);
    }
  }

  private void assertClosedWhileOtherProducersRebootstrap(int temporaryId) throws Exception {
    var isClosed = new FutureTask<>(client::isClosedByBroker);
    Thread.startVirtualThread(isClosed);
    await()
        .atMost(TestBroker.TIMEOUT)
        .until(() -> {
          try (RawClient other = broker.connect()) {
            checkNode(other, clusterId, temporaryId);
            requestMetadata(other);
          }
          return isClosed.isDone();
        });
    assertThat(isClosed.get()).isTrue();
  }

  @Test
  void secondProbeRebootstrapsAProducerWhoseMetadataRequestWentToTheSilentBroker()
      throws Exception {
    try (RawClient probe = connectProbeAfterMisroutedMetadata(2)) {
      assertThat(checkNode(probe, clusterId, PROBE_ID)).isEqualTo(Errors.UNSUPPORTED_VERSION);
      assertThat(checkNode(probe, clusterId, PROBE_ID)).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
    }
  }

  /**
   * An expected failure: see k13-metadata-to-idle-connection in the README. The second probe should
   * get REBOOTSTRAP_REQUIRED, but the broker attributes the probes to the other producer.
   */
  @Test
  void knownIssueAdjacentCorrelationIdsOfOneClientIdPreventTheRebootstrap() throws Exception {
    try (RawClient probe = connectProbeAfterMisroutedMetadata(1)) {
      for (int i = 0; i < 4; i++) {
        assertThat(checkNode(probe, clusterId, PROBE_ID)).isEqualTo(Errors.UNSUPPORTED_VERSION);
      }
    }
  }

  /**
   * Two producers of one client id send their third steps, the second with a correlation id that is
   * higher by {@code correlationIdDifference}. Returns the probe connection of the first, whose
   * fourth step has gone to the silent broker.
   */
  private RawClient connectProbeAfterMisroutedMetadata(int correlationIdDifference)
      throws Exception {
    int correlationId = 100;
    broker.runOnLoop(() -> broker.health.setServing(2));
    try (RawClient otherClient = broker.connect()) {
      for (RawClient gateway : List.of(client, otherClient)) {
        checkNode(gateway, clusterId, 1);
        gateway.produceBatch("t", 0, createBatch(1));
      }
      broker.runOnLoop(() -> broker.health.setDegraded(Reason.UNRESPONSIVE, 2));
      sendFirstThreeSteps(client, correlationId);
      sendFirstThreeSteps(otherClient, correlationId + correlationIdDifference);
    }
    RawClient probe = broker.connect();
    probe.setNextCorrelationId(correlationId + 2);
    return probe;
  }

  /** Numbers the requests of all three connections in one sequence, as the Java client does. */
  private void sendFirstThreeSteps(RawClient gateway, int lastCorrelationId) throws Exception {
    try (RawClient temporary = broker.connect();
        RawClient bootstrap = broker.connect()) {
      gateway.setNextCorrelationId(lastCorrelationId - 4);
      int temporaryId = listBrokerIds(gateway).getFirst();
      temporary.setNextCorrelationId(lastCorrelationId - 3);
      checkNode(temporary, clusterId, temporaryId);
      assertThat(listBrokerIds(temporary)).containsExactly(-1);
      bootstrap.setNextCorrelationId(lastCorrelationId - 1);
      checkNode(bootstrap, null, -1);
      assertThat(listBrokerIds(bootstrap)).contains(2, temporaryId, PROBE_ID);
    }
  }

  @Test
  void consumerThatPollsRarelyGetsItsMetadataBeforeTheClose() throws Exception {
    bootstrapLate();
    Thread.sleep(2_500);

    assertThat(requestMetadata(client).brokers()).hasSize(1);
    assertThat(client.isClosedByBroker()).isTrue();
  }
}
