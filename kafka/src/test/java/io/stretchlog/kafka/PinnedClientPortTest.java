package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.transport.FeatureLevel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 1 is configured with a pinned_client_port, and broker 2 reports one. */
class PinnedClientPortTest {
  @AutoClose private final TestBroker broker = new TestBroker(PinnedClientPortTest::addPinnedPort);

  private static ClusterConfig addPinnedPort(ClusterConfig config) {
    RegionConfig region = config.getRegion("a");
    List<BrokerConfig> brokers = new ArrayList<>(region.brokers());
    brokers.set(0, brokers.getFirst().withLoadBalancer("proxy.invalid", 101, null));
    return config.withRegion("a", region.withBrokers(brokers));
  }

  private void setFeatureLevel(int level) {
    broker.runOnLoop(() -> broker.controller.applyChange(delta -> delta.setFeatureLevel(level)));
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 3, true",
    "apache-kafka-java, 3, true",
    "sarama, 3, true",
    "librdkafka, 2, false"
  })
  void metadataNamesItToEveryLibraryFromLevel3(String name, int level, boolean isNamed)
      throws Exception {
    setFeatureLevel(level);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setBrokerReport(
          2,
          report ->
              report.setClientHost("proxy.invalid").setClientPort(2).setPinnedClientPort(102));
    });
    try (RawClient client = broker.connect()) {
      client.identifyAs(name, "3.9.0");
      MetadataResponseData response = client.exchange(new MetadataRequestData(), 12);

      assertThat(response.brokers())
          .map(node -> node.port())
          .isEqualTo(isNamed ? List.of(101, 102) : List.of(broker.address.getPort(), 2));
    }
  }

  @Test
  void brokerThatHasServedAtLevel2KeepsItsPort() throws Exception {
    for (int level : List.of(FeatureLevel.LEVEL_2, FeatureLevel.LEVEL_3)) {
      setFeatureLevel(level);
      broker.runOnLoop(() -> broker.health.setBrokerReport(1, report -> report));
    }
    try (RawClient client = broker.connect()) {
      client.identifyAs("librdkafka", "2.0.2");
      MetadataResponseData response = client.exchange(new MetadataRequestData(), 12);

      assertThat(response.brokers().find(1).port()).isEqualTo(broker.address.getPort());
    }
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, 3, true", "sarama, 3, true", "sarama, 2, false"})
  void resumedBrokerExecutesWritesOnlyIfThatPortIsInEffect(
      String name, int level, boolean isExecuted) throws Exception {
    setFeatureLevel(level);
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    broker.runOnLoop(() -> broker.pins.isEnabled = true);
    try (RawClient client = connectThroughProxy(name)) {
      assertThat(client.produceBatch("t", 0, createBatch(1)).baseOffset()).isZero();
      broker.runOnLoop(() -> broker.health.lastAbsenceNanos = System.nanoTime());

      if (isExecuted) {
        assertThat(client.produceBatch("t", 0, createBatch(1)).baseOffset()).isOne();
      } else {
        client.sendBatch("t", 0, createBatch(1));
        assertThat(client.isClosedByBroker()).isTrue();
      }
    }
  }

  private RawClient connectThroughProxy(String softwareName) {
    var anyPort = new InetSocketAddress(broker.address.getAddress(), 0);
    var client =
        new RawClient(
            broker
                .callOnLoop(() -> broker.service.getListener().bindForProxies(anyPort, _ -> true))
                .join(),
            SocketFactory.getDefault());
    client.sendBytes(ProxyListenerTest.createHeader("0a010001"));
    client.identifyAs(softwareName, "2.0.2");
    return client;
  }
}
