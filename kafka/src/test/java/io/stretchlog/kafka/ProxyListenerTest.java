package io.stretchlog.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.config.Cidr;
import io.stretchlog.metadata.config.ProxyListenerConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's address shows in its region: 10.2.0.0/16 is sent to broker 11 of region b. */
class ProxyListenerTest {
  private static final String SIGNATURE = "0d0a0d0a000d0a515549540a";

  private final TestBroker broker =
      new TestBroker(config ->
          config
              .withTuning(Tuning.DEFAULTS.with(Settings.KAFKA_STALL_TIMEOUT_MS, 2_000))
              .withRegion(
                  "b",
                  new RegionConfig(
                      List.of(Cidr.parse("10.2.0.0/16")),
                      null,
                      config.getRegion("b").controller(),
                      null,
                      List.of(),
                      Tuning.DEFAULTS)));

  @AfterEach
  void closeBroker() throws Exception {
    broker.close();
  }

  @ParameterizedTest
  @CsvSource({"0a010001,1", "0a020001,11"})
  void headerNamesTheClientsAddress(String sourceHex, int expectedBrokerId) throws Exception {
    broker.runOnLoop(() -> broker.health.setServing(11));
    try (RawClient client = connectToProxyListener("127.0.0.0/8")) {
      client.sendBytes(createHeader(sourceHex));
      MetadataResponseData response = client.exchange(new MetadataRequestData(), 12);
      assertThat(response.brokers()).map(node -> node.nodeId()).containsExactly(expectedBrokerId);
    }
  }

  @Test
  void resumedBrokerDiscardsTheWritesOfAProducerBehindAProxy() throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    broker.runOnLoop(() -> broker.pins.isEnabled = true);
    try (RawClient client = connectToProxyListener("127.0.0.0/8")) {
      client.sendBytes(createHeader("0a010001"));
      assertThat(client.produceBatch("t", 0, RawClient.createBatch(1)).errorCode()).isZero();
      broker.runOnLoop(() -> broker.health.lastAbsenceNanos = System.nanoTime());

      client.sendBatch("t", 0, RawClient.createBatch(1));
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fallbackConnectionIsClosedWhenTheRegionGainsAGateway(boolean usesClientPort)
      throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    try (RawClient fallback =
            usesClientPort ? broker.connect() : connectToProxyListener("127.0.0.0/8");
        RawClient regular = connectToProxyListener("127.0.0.0/8")) {
      fallback.sendBytes(createFallbackHeader("0a010001"));
      regular.sendBytes(createHeader("0a010001"));
      assertThat(fallback.produceBatch("t", 0, RawClient.createBatch(1)).baseOffset()).isZero();
      assertThat(regular.produceBatch("t", 0, RawClient.createBatch(1)).baseOffset()).isOne();

      broker.runOnLoop(() -> broker.health.setServing(2));

      assertThat(fallback.isClosedByBroker()).isTrue();
      assertThat(regular.produceBatch("t", 0, RawClient.createBatch(1)).baseOffset()).isEqualTo(2);
    }
  }

  /** The proxy can notice a broker's return later than the backup does. */
  @Test
  void fallbackConnectionIsClosedAfterItsWriteToAnotherGatewayIsAnswered() throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 2, 21)), Map.of()));
    broker.runOnLoop(() -> broker.health.setServing(2));
    try (RawClient fallback = connectToProxyListener("127.0.0.0/8")) {
      fallback.sendBytes(createFallbackHeader("0a010001"));
      long startNanos = System.nanoTime();

      assertThat(fallback.produceBatch("t", 0, RawClient.createBatch(1)).errorCode()).isZero();
      assertThat(fallback.isClosedByBroker()).isTrue();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time to read the response without the end of the stream")
          .isGreaterThanOrEqualTo(Duration.ofMillis(500));
    }
  }

  /** HAProxy closes an unmarked connection at the failback, so the producer must leave before. */
  @ParameterizedTest
  @CsvSource({"true, -1, true", "false, 2, true", "false, 1, false", "false, -1, false"})
  void javaProducerWithoutIdempotenceIsHandedOverIfItHasAddressedAnotherBroker(
      boolean isMarked, int addressedNodeId, boolean isHandedOver) throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 2, 21)), Map.of()));
    try (RawClient client = broker.connect()) {
      if (isMarked) {
        client.sendBytes(createFallbackHeader("0a010001"));
      }
      var handshake =
          new ApiVersionsRequestData()
              .setClientSoftwareName("apache-kafka-java")
              .setClientSoftwareVersion("4.4.0")
              .setClusterId(addressedNodeId < 0 ? null : requestClusterId())
              .setNodeId(addressedNodeId);
      assertThat(client.<ApiVersionsResponseData>exchange(handshake, 5).errorCode()).isZero();

      client.sendBatch("t", 0, RawClient.createBatch(1));

      ProduceResponseData response = client.receiveResponse();
      assertThat(new ProduceResponse(response).errorCounts()).containsOnlyKeys(Errors.NONE);
      assertThat(response.throttleTimeMs() > 0).isEqualTo(isHandedOver);
      if (isHandedOver) {
        assertThat(client.isClosedByBroker()).isTrue();
      }
    }
  }

  private String requestClusterId() throws Exception {
    try (RawClient client = broker.connect()) {
      return client.<MetadataResponseData>exchange(new MetadataRequestData(), 12).clusterId();
    }
  }

  /** An open connection would lead to this broker even after it has lost its clients. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failbackClosesTheConnectionOfAnIdempotentJavaProducer(boolean writesFirst) throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) 0, 0, new SimpleRecord(new byte[1]));
    try (RawClient fallback = broker.connect()) {
      fallback.sendBytes(createFallbackHeader("0a010001"));
      fallback.identifyAsJavaClient();
      if (writesFirst) {
        assertThat(fallback.produceBatch("t", 0, batch).baseOffset()).isZero();
      }

      broker.runOnLoop(() -> broker.health.setServing(2));

      if (!writesFirst) {
        assertThat(fallback.produceBatch("t", 0, batch).baseOffset()).isZero();
      }
      assertThat(fallback.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void failbackStoresTheBatchesWithoutAcksThatAreInTransit() throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    ProduceRequestData produce =
        RawClient.createProduce("t", 0, RawClient.createBatch(1)).setAcks((short) 0);
    try (RawClient fallback = broker.connect()) {
      fallback.sendBytes(createFallbackHeader("0a010001"));
      fallback.identifyAsJavaClient();
      broker.runOnLoop(() -> broker.health.setServing(2));

      fallback.sendRequest(produce, RawClient.PRODUCE_VERSION);
      assertThat(fallback.isClosedByBroker()).isTrue();
      fallback.sendRequest(produce, RawClient.PRODUCE_VERSION);
    }
    broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() == 0);

    try (RawClient client = broker.connect()) {
      assertThat(client.produceBatch("t", 0, RawClient.createBatch(1)).baseOffset()).isEqualTo(2);
    }
  }

  @Test
  void failbackAnswersTheWholePipelineOfAJavaProducerWithoutIdempotence() throws Exception {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 2, 21)), Map.of()));
    try (RawClient fallback = broker.connect()) {
      fallback.sendBytes(createFallbackHeader("0a010001"));
      fallback.identifyAsJavaClient();
      broker.runOnLoop(() -> broker.health.setServing(2));

      ProduceRequestData produce = RawClient.createProduce("t", 0, RawClient.createBatch(1));
      fallback.sendTogether(RawClient.PRODUCE_VERSION, produce, produce, produce);

      for (int expectedOffset = 0; expectedOffset < 3; expectedOffset++) {
        assertThat(fallback.receiveProduceResult().baseOffset()).isEqualTo(expectedOffset);
      }
      assertThat(fallback.isClosedByBroker()).isTrue();
    }
  }

  /** With the delay, no attempt can take under 500 ms. A busy machine only needs more attempts. */
  @Test
  void fallbackConnectionOfAJavaProducerIsClosedWithoutADelay() {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 2, 21)), Map.of()));
    broker.runOnLoop(() -> broker.health.setServing(2));

    await()
        .atMost(TestBroker.TIMEOUT)
        .until(this::measureJavaFailback, duration -> duration.toMillis() < 500);
  }

  private Duration measureJavaFailback() throws Exception {
    try (RawClient fallback = broker.connect()) {
      fallback.sendBytes(createFallbackHeader("0a010001"));
      fallback.identifyAsJavaClient();
      long startNanos = System.nanoTime();

      assertThat(fallback.produceBatch("t", 0, RawClient.createBatch(1)).errorCode()).isZero();
      assertThat(fallback.isClosedByBroker()).isTrue();
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "stretchlog-pinned-fallback, apache-kafka-java, false",
    "stretchlog-pinned-fallback, librdkafka, false",
    "stretchlog-pinned-fallback, sarama, true",
    "stretchlog-fallback, apache-kafka-java, true"
  })
  void backupOfAPinnedPortServesNoLibraryThatPipelinesItsWrites(
      String mark, String name, boolean isServed) throws Exception {
    try (RawClient client = broker.connect()) {
      client.sendBytes(createMarkedHeader("0a010001", mark));
      var handshake =
          new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion("2.0");
      if (isServed) {
        ApiVersionsResponseData response = client.exchange(handshake, 3);
        assertThat(response.errorCode()).isZero();
      } else {
        client.sendRequest(handshake, 3);
        assertThat(client.isClosedByBroker()).isTrue();
      }
    }
  }

  @Test
  void sourceThatIsNoProxyIsRefused() throws Exception {
    try (RawClient client = connectToProxyListener("10.9.0.0/16")) {
      client.sendBytes(createHeader("0a010001"));
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void clientPortRefusesAHeader() throws Exception {
    try (RawClient client = broker.connect()) {
      client.sendBytes(createHeader("0a010001"));
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void clientPortIgnoresTheAddressBesideAFallbackMark() throws Exception {
    broker.runOnLoop(() -> broker.health.setServing(11));
    try (RawClient client = broker.connect()) {
      for (byte headerByte : createFallbackHeader("0a020001")) {
        client.sendBytes(new byte[] {headerByte});
      }
      MetadataResponseData response = client.exchange(new MetadataRequestData(), 12);
      assertThat(response.brokers()).map(node -> node.nodeId()).containsExactly(1);
    }
  }

  /** No bytes, an ApiVersions request, a truncated header, and an unknown command. */
  @ParameterizedTest
  @ValueSource(strings = {"", "0000000a0012000000000001ffff", SIGNATURE, SIGNATURE + "2f110000"})
  void connectionWithoutAValidHeaderIsClosed(String hex) throws Exception {
    try (RawClient client = connectToProxyListener("127.0.0.0/8")) {
      client.sendBytes(HexFormat.of().parseHex(hex));
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  static byte[] createHeader(String sourceHex) {
    return HexFormat.of().parseHex(SIGNATURE + "2111000c" + sourceHex + "7f000001" + "c0002384");
  }

  private static byte[] createFallbackHeader(String sourceHex) {
    return createMarkedHeader(sourceHex, "stretchlog-fallback");
  }

  private static byte[] createMarkedHeader(String sourceHex, String mark) {
    HexFormat hex = HexFormat.of();
    String field = "05%04x%s".formatted(mark.length(), hex.formatHex(mark.getBytes(US_ASCII)));
    String body = sourceHex + "7f000001c0002384" + field;
    return hex.parseHex("%s2111%04x%s".formatted(SIGNATURE, body.length() / 2, body));
  }

  private RawClient connectToProxyListener(String sourceCidr) {
    var config = new ProxyListenerConfig(1, List.of(Cidr.parse(sourceCidr)));
    var anyPort = new InetSocketAddress(broker.address.getAddress(), 0);
    return new RawClient(
        broker
            .callOnLoop(() -> broker.service.getListener().bindForProxies(anyPort, config::isProxy))
            .join(),
        SocketFactory.getDefault());
  }
}
