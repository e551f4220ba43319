package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client with the request versions of KafkaJS uses one broker for all partitions. */
class SingleGatewayTest {
  private static final int METADATA_VERSION = 6;
  private static final int PRODUCE_VERSION = 7;
  private static final int FETCH_VERSION = 11;

  @AutoClose
  private final TestBroker broker =
      new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_FORWARDING_GRACE_MS, 0));

  @AutoClose private final RawClient client = broker.connect();

  @BeforeEach
  void createTopicOnEachBroker() {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      broker.createTopic(
          new NewTopic("on-" + nodeId, -1, -1, List.of(List.of(11, nodeId, 21)), Map.of()));
    }
    broker.runOnLoop(() -> broker.health.setServing(2, 3));
  }

  private Set<Integer> requestLeaderIds(int version) {
    MetadataResponseData response =
        client.exchange(new MetadataRequestData().setTopics(null), version);
    return response.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .map(MetadataResponsePartition::leaderId)
        .collect(Collectors.toSet());
  }

  private Set<Integer> requestGatewaysOfManyClients() {
    Set<Integer> gatewayIds = new HashSet<>();
    for (int index = 0; index < 100; index++) {
      client.clientId = "client-" + index;
      Set<Integer> leaderIds = requestLeaderIds(METADATA_VERSION);
      assertThat(leaderIds).hasSize(1).isEqualTo(requestLeaderIds(METADATA_VERSION));
      gatewayIds.addAll(leaderIds);
    }
    return gatewayIds;
  }

  private short produceToOtherReplica() {
    client.sendRequest(
        RawClient.createProduce("on-2", 0, RawClient.createBatch(1)), PRODUCE_VERSION);
    return client.receiveProduceResult().errorCode();
  }

  @Test
  void eachClientGetsOneLeaderAmongTheUsableBrokers() {
    assertThat(requestGatewaysOfManyClients()).containsOnly(1, 2, 3);
    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    assertThat(requestGatewaysOfManyClients()).containsOnly(2, 3);
    broker.runOnLoop(() -> broker.health.setWithholding(2));
    assertThat(requestGatewaysOfManyClients()).containsOnly(3);
  }

  @Test
  void otherClientsStillGetTheReplicas() {
    assertThat(requestLeaderIds(METADATA_VERSION)).hasSize(1);
    assertThat(requestLeaderIds(METADATA_VERSION + 1)).containsOnly(1, 2, 3);
    client.identifyAs("librdkafka", "2.0.2");
    assertThat(requestLeaderIds(METADATA_VERSION)).containsOnly(1, 2, 3);
  }

  /** Without a refusal, kafka-python would not learn of a broker's return for five minutes. */
  @Test
  void connectionThatUsesAnotherMetadataVersionIsRedirected() {
    requestLeaderIds(METADATA_VERSION);
    assertThat(produceToOtherReplica()).isZero();

    requestLeaderIds(1);
    assertThat(produceToOtherReplica()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void gatewayServesThePartitionsOfOtherBrokersUntilItDrains() {
    assertThat(produceToOtherReplica()).isZero();
    var partition = new FetchPartition().setPartitionMaxBytes(1_000);
    var topic = new FetchTopic().setTopic("on-2").setPartitions(List.of(partition));
    FetchResponseData response =
        client.exchange(new FetchRequestData().setTopics(List.of(topic)), FETCH_VERSION);
    assertThat(response.responses().getFirst().partitions().getFirst().records().sizeInBytes())
        .isPositive();

    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    assertThat(produceToOtherReplica()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }
}
