package io.stretchlog.kafka;

import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.transport.FeatureLevel;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterClientQuotasOptions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Quotas that are changed on a running broker, through stock clients. */
class QuotaTest {
  private static final String PRODUCER_RATE = "producer_byte_rate";
  private static final String CLIENT_NAME = "a/b %*";
  private static final ClientQuotaEntity CLIENT = createEntity(CLIENT_ID, CLIENT_NAME);
  private static final ClientQuotaEntity USER_AND_CLIENT =
      new ClientQuotaEntity(Map.of(USER, "ANONYMOUS", CLIENT_ID, CLIENT_NAME));

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final Admin admin = broker.createAdmin(Map.of());

  private static ClientQuotaEntity createEntity(String type, String name) {
    return new ClientQuotaEntity(Collections.singletonMap(type, name));
  }

  private static List<ClientQuotaAlteration> createChange(
      ClientQuotaEntity entity, String key, Double rate) {
    return List.of(
        new ClientQuotaAlteration(entity, List.of(new ClientQuotaAlteration.Op(key, rate))));
  }

  private void setQuota(ClientQuotaEntity entity, String key, Double rate) throws Exception {
    admin.alterClientQuotas(createChange(entity, key, rate)).all().get();
  }

  private boolean isProducerThrottled(String clientId, int valueBytes) throws Exception {
    try (var producer = broker.createProducer(Map.of("client.id", clientId))) {
      producer.send(new ProducerRecord<>("t", "x".repeat(valueBytes))).get();
      return hasThrottleTime(producer.metrics());
    }
  }

  private static boolean hasThrottleTime(Map<MetricName, ? extends Metric> metrics) {
    return metrics.values().stream()
        .anyMatch(metric ->
            metric.metricName().name().endsWith("throttle-time-max")
                && (double) metric.metricValue() > 0);
  }

  @Test
  void theMostSpecificQuotaAppliesImmediately() throws Exception {
    broker.createTopic("t", 1);
    setQuota(CLIENT, PRODUCER_RATE, 1000.0);
    assertThat(isProducerThrottled(CLIENT_NAME, 500_000)).isTrue();
    assertThat(isProducerThrottled("other", 500_000)).isFalse();
    setQuota(CLIENT, PRODUCER_RATE, 1e6);
    assertThat(isProducerThrottled(CLIENT_NAME, 1)).as("after raising the quota").isFalse();

    setQuota(createEntity(CLIENT_ID, null), PRODUCER_RATE, 1000.0);
    assertThat(isProducerThrottled("other", 500_000)).isTrue();
    assertThat(isProducerThrottled("third", 1)).as("a default is not shared").isFalse();

    setQuota(createEntity(USER, "ANONYMOUS"), PRODUCER_RATE, 1000.0);
    assertThat(isProducerThrottled("other", 500_000)).isTrue();
    assertThat(isProducerThrottled(CLIENT_NAME, 1)).as("a user's quota is shared").isTrue();
    setQuota(USER_AND_CLIENT, PRODUCER_RATE, 1e6);
    assertThat(isProducerThrottled(CLIENT_NAME, 1)).isFalse();
    setQuota(USER_AND_CLIENT, PRODUCER_RATE, null);
    assertThat(isProducerThrottled(CLIENT_NAME, 1)).isTrue();
  }

  @Test
  void aLargeRequestPausesItsProducerForItsTimeAtAnEqualShare() throws Exception {
    broker.createTopic("t", 1);
    setQuota(CLIENT, PRODUCER_RATE, 10_000.0);
    try (RawClient first = broker.connect();
        RawClient second = broker.connect();
        RawClient light = broker.connect()) {
      assertThat(produceForThrottleMillis(first, 500_000)).isBetween(45_000, 51_000);
      assertThat(produceForThrottleMillis(second, 250_000)).isBetween(50_000, 51_000);
      assertThat(produceForThrottleMillis(light, 100)).isEqualTo(10_000);
    }
    broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() <= 1);
    try (RawClient only = broker.connect()) {
      assertThat(produceForThrottleMillis(only, 200_000)).isBetween(20_000, 21_000);
    }
  }

  private static int produceForThrottleMillis(RawClient client, int valueBytes) {
    client.clientId = CLIENT_NAME;
    ProduceResponseData response =
        client.exchange(
            RawClient.createProduce("t", 0, RawClient.createBatch(valueBytes)),
            RawClient.PRODUCE_VERSION);
    return response.throttleTimeMs();
  }

  @Test
  void requestsThatWouldTimeOutInAPauseAreNeitherKeptNorStored() throws Exception {
    long groupId = broker.createTopic("t", 1).getGroupId(0);
    setQuota(CLIENT, PRODUCER_RATE, 1000.0);
    try (RawClient client = broker.connect()) {
      client.clientId = CLIENT_NAME;
      client.identifyAs("librdkafka", "2.13.2");
      // More than the connection's buffer and the sockets' buffers hold.
      for (int index = 0; index < 100; index++) {
        client.sendBatch("t", 0, RawClient.createBatch(500_000));
      }

      assertThat(client.receiveProduceResult().baseOffset()).isZero();
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
      assertThat(broker.callOnLoop(() -> broker.partitions.getEndOffset(groupId))).isOne();
    }
  }

  @Test
  void javaRequestsInFlightAreStoredDuringALongThrottleTime() throws Exception {
    broker.createTopic("t", 1);
    setQuota(CLIENT, PRODUCER_RATE, 5_000.0);
    try (RawClient client = broker.connect()) {
      client.clientId = CLIENT_NAME;
      client.identifyAsJavaClient();
      client.sendBatch("t", 0, RawClient.createBatch(500_000));
      client.sendBatch("t", 0, RawClient.createBatch(1_000));

      assertThat(client.receiveProduceResult().baseOffset()).isZero();
      assertThat(client.receiveProduceResult().baseOffset()).isOne();
    }
  }

  @Test
  void aConsumerQuotaThrottlesOnlyFetches() throws Exception {
    broker.createTopic("t", 1);
    setQuota(CLIENT, "consumer_byte_rate", 100_000.0);
    assertThat(isProducerThrottled(CLIENT_NAME, 120_000)).isFalse();
    try (var consumer = broker.createConsumer(Map.of("client.id", CLIENT_NAME))) {
      consumer.assign(List.of(new TopicPartition("t", 0)));
      assertThat(consumer.poll(Duration.ofMinutes(1))).hasSize(1);
      assertThat(hasThrottleTime(consumer.metrics())).isTrue();
    }
  }

  @Test
  void aConsumerGetsNoRecordsWhileItsExcessOutlastsAPause() throws Exception {
    broker.createTopic("t", 1);
    setQuota(CLIENT, "consumer_byte_rate", 100.0);
    assertThat(isProducerThrottled(CLIENT_NAME, 120_000)).isFalse();
    for (int expectedCount : List.of(1, 0)) {
      try (var consumer = broker.createConsumer(Map.of("client.id", CLIENT_NAME))) {
        consumer.assign(List.of(new TopicPartition("t", 0)));
        int recordCount = 0;
        while (!hasThrottleTime(consumer.metrics())) {
          recordCount += consumer.poll(Duration.ofMillis(100)).count();
        }
        recordCount += consumer.poll(Duration.ofMillis(100)).count();
        assertThat(recordCount).isEqualTo(expectedCount);
        if (expectedCount == 0) {
          setQuota(CLIENT, "consumer_byte_rate", null);
          assertThat(consumer.poll(Duration.ofMinutes(1))).as("without the quota").hasSize(1);
        }
      }
    }
  }

  @Test
  void aConsumerKeepsItsTurnWhenAnotherExhaustsTheirQuota() throws Exception {
    broker.createTopic("t", 1);
    setQuota(CLIENT, "consumer_byte_rate", 100.0);
    try (RawClient first = broker.connect();
        RawClient second = broker.connect()) {
      first.clientId = CLIENT_NAME;
      second.clientId = CLIENT_NAME;
      assertThat(fetchBytes(second, 0)).isZero();
      first.produceBatch("t", 0, RawClient.createBatch(120_000));

      assertThat(fetchBytes(first, 0)).isPositive();
      // Another loop learns of the append asynchronously. An exhausted quota is answered at once.
      assertThat(fetchBytes(second, 10_000)).isPositive();
    }
  }

  private static int fetchBytes(RawClient consumer, int maxWaitMillis) {
    return FetchTest.sumSizes(
        FetchTest.listPartitions(consumer.exchange(FetchTest.createFetch(maxWaitMillis, 0), 12)));
  }

  @Test
  void describesTheEntitiesThatMatchAFilter() throws Exception {
    setQuota(CLIENT, PRODUCER_RATE, 1.0);
    setQuota(USER_AND_CLIENT, PRODUCER_RATE, 2.0);
    setQuota(createEntity(CLIENT_ID, null), PRODUCER_RATE, 3.0);
    var components = List.of(ClientQuotaFilterComponent.ofEntity(CLIENT_ID, CLIENT_NAME));
    assertThat(
            admin.describeClientQuotas(ClientQuotaFilter.containsOnly(components)).entities().get())
        .isEqualTo(Map.of(CLIENT, Map.of(PRODUCER_RATE, 1.0)));
    assertThat(admin.describeClientQuotas(ClientQuotaFilter.contains(components)).entities().get())
        .containsOnlyKeys(CLIENT, USER_AND_CLIENT);
  }

  @Test
  void storesNeitherInvalidNorOnlyValidatedQuotas() throws Exception {
    for (double rate : List.of(0.0, -1.0, 1.5, 1e30, Double.NaN)) {
      assertThatThrownBy(() -> setQuota(CLIENT, PRODUCER_RATE, rate))
          .hasMessageContaining("positive");
    }
    assertThatThrownBy(() -> setQuota(CLIENT, "request_percentage", 1.0))
        .hasMessageContaining("not supported");
    assertThatThrownBy(() -> setQuota(createEntity("ip", null), PRODUCER_RATE, 1.0))
        .hasMessageContaining("one user");
    admin
        .alterClientQuotas(
            createChange(CLIENT, PRODUCER_RATE, 1.0),
            new AlterClientQuotasOptions().validateOnly(true))
        .all()
        .get();
    broker.runOnLoop(
        () -> broker.controller.applyChange(delta -> delta.setFeatureLevel(FeatureLevel.INITIAL)));
    assertThatThrownBy(() -> setQuota(CLIENT, PRODUCER_RATE, 1.0))
        .hasMessageContaining("upgrade finalize");
    assertThat(admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainingOrStoppingBrokerStoresTheThrottledBatchesWithoutAcks(boolean isStopping)
      throws Exception {
    long groupId = broker.createTopic("t", 1).getGroupId(0);
    setQuota(CLIENT, PRODUCER_RATE, 1000.0);
    try (RawClient client = broker.connect()) {
      client.clientId = CLIENT_NAME;
      long requestCount = broker.callOnLoop(broker.service::getStats).listener().requestCount();
      for (int index = 0; index < 50; index++) {
        client.sendRequest(
            RawClient.createProduce("t", 0, RawClient.createBatch(10_000)).setAcks((short) 0),
            RawClient.PRODUCE_VERSION);
        client.sendRequest(new ApiVersionsRequestData(), 2);
      }
      broker.waitUntil(
          () -> broker.service.getStats().listener().requestCount() >= requestCount + 100);
      assertThat(broker.testAnyLoop(ConnectionSet::hasWaitingWritesWithoutAcks)).isTrue();

      broker.runOnLoop(
          isStopping
              ? broker.service.getListener()::stopStartingRequests
              : () -> broker.service.getView().setDraining(true));
      broker.waitUntil(() -> broker.partitions.getEndOffset(groupId) == 50);
      assertThat(broker.testAnyLoop(ConnectionSet::hasWaitingWritesWithoutAcks)).isFalse();
    }
  }

  @Test
  void drainingBrokerAnswersTheThrottledPipeline() throws Exception {
    broker.createTopic("t", 1);
    setQuota(CLIENT, PRODUCER_RATE, 1000.0);
    try (RawClient client = broker.connect()) {
      client.clientId = CLIENT_NAME;
      for (int index = 0; index < 50; index++) {
        client.sendBatch("t", 0, RawClient.createBatch(10_000));
      }
      assertThat(client.receiveProduceResult().baseOffset()).isZero();

      broker.runOnLoop(() -> broker.service.getView().setDraining(true));
      broker.waitUntil(() -> broker.service.getStats().produce().requestCount() == 50);
      for (int offset = 1; offset < 50; offset++) {
        assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(offset);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(bytes = {DescribeClientQuotasRequest.MATCH_TYPE_EXACT, 9})
  void malformedFilterIsAnswered(byte matchType) throws Exception {
    var component =
        new DescribeClientQuotasRequestData.ComponentData()
            .setEntityType("user")
            .setMatchType(matchType)
            .setMatch(null);
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      DescribeClientQuotasResponseData response =
          client.exchange(
              new DescribeClientQuotasRequestData().setComponents(List.of(component)), 1);
      assertThat(response.errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
    }
  }
}
