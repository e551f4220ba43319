package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.kafka.routing.TopicAutoCreator;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Cidr;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** The region-local view: which brokers and gateways clients see, and when they are moved. */
class RoutingTest {
  /** ProducerRedirectionTest covers the grace period. */
  private static final Tuning TUNING = Tuning.DEFAULTS.with(Settings.KAFKA_FORWARDING_GRACE_MS, 0);

  @AutoClose private final TestBroker broker = new TestBroker(TUNING);
  @AutoClose private final RawClient client = broker.connect();

  private static MetadataResponseData requestMetadata(RawClient client) {
    return client.exchange(new MetadataRequestData().setTopics(null), 12);
  }

  private static List<Integer> listGateways(RawClient client) {
    return requestMetadata(client).topics().find("t").partitions().stream()
        .map(MetadataResponsePartition::leaderId)
        .toList();
  }

  /** Returns the throttle time of the next response, which must have {@code expectedError}. */
  private int receiveThrottleMillis(Errors expectedError) {
    ProduceResponseData response = client.receiveResponse();
    assertThat(new ProduceResponse(response).errorCounts()).containsOnlyKeys(expectedError);
    return response.throttleTimeMs();
  }

  /** The source may know that the move is complete, while no controller can tell the target. */
  @Test
  void targetOfAMoveDoesNotRedirectToItsSource() {
    broker.runOnLoop(() -> broker.health.setServing(2));
    createTopicOn(2, 1);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isNotZero();
    broker.runOnLoop(() -> {
      var image = broker.controller.getImage();
      var partition = image.getPartition(image.findTopic("t").getGroupId(0));
      Move move =
          new Move(
              partition.findReplicaInRegion("a"),
              image.getNode(1).toReplicaId(1),
              Move.Phase.COPYING);
      broker.controller.applyChange(delta -> delta.putPartition(partition.withMove(move)));
    });

    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();
  }

  private void createTopicOn(int localNodeId, int partitionCount) {
    broker.createTopic(
        new NewTopic(
            "t",
            -1,
            -1,
            Collections.nCopies(partitionCount, List.of(11, localNodeId, 21)),
            Map.of()));
  }

  @Test
  void namesOnlyLocalBrokersAndTheLocalReplicaAsLeader() {
    createTopicOn(2, 1);
    broker.createTopic(Topic.CONSUMER_OFFSETS, 1);
    broker.runOnLoop(() -> broker.health.setServing(2, 3, 11, 21));
    MetadataResponseData response = requestMetadata(client);
    assertThat(response.brokers())
        .extracting(MetadataResponseBroker::nodeId)
        .containsExactly(1, 2, 3);
    assertThat(response.topics()).extracting(MetadataResponseTopic::name).containsExactly("t");
    MetadataResponsePartition partition = response.topics().find("t").partitions().getFirst();
    assertThat(partition.leaderId()).isEqualTo(2);
    assertThat(partition.leaderEpoch()).isEqualTo(-1);
    assertThat(partition.replicaNodes()).containsExactly(2, 11, 21);
  }

  @Test
  void otherBrokersShareTheGatewayRoleUntilTheReplicaReturns() {
    createTopicOn(2, 40);
    broker.runOnLoop(() -> broker.health.setServing(3));
    assertThat(listGateways(client)).containsOnly(1, 3);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();

    broker.runOnLoop(() -> broker.health.setServing(2, 3));
    assertThat(listGateways(client)).containsOnly(2);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void drainingBrokerAnswersWritesInFlightAndThenRedirects() {
    createTopicOn(1, 1);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.partitions.holdsAppends = true;
    });
    client.sendBatch("t", 0, createBatch(1));
    broker.waitUntil(() -> broker.partitions.heldAppends.size() == 1);
    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    client.sendBatch("t", 0, createBatch(1));
    broker.runOnLoop(() -> broker.partitions.heldAppends.forEach(broker.partitions::commitAppend));
    assertThat(client.receiveProduceResult().errorCode()).isZero();
    assertThat(client.receiveProduceResult().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(listGateways(client)).containsOnly(2);
  }

  @Test
  void aSubstituteKeepsAJavaProducerWithoutIdempotence() {
    createTopicOn(2, 1);
    broker.runOnLoop(() -> broker.health.setServing(2));
    client.identifyAsJavaClient();
    client.sendBatch("t", 0, createBatch(1));
    assertThat(receiveThrottleMillis(Errors.NONE)).isZero();
    client.sendBatch(
        "t",
        0,
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 1, (short) 0, 0, new SimpleRecord(new byte[1])));
    assertThat(receiveThrottleMillis(Errors.NOT_LEADER_OR_FOLLOWER)).isZero();
  }

  @Test
  void aDrainingBrokerEmptiesTheJavaProducersPipelineBeforeItDisconnects() throws Exception {
    createTopicOn(1, 1);
    client.identifyAsJavaClient();
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.partitions.holdsAppends = true;
      broker.service.getView().setDraining(true);
    });
    client.sendBatch("t", 0, createBatch(1));
    client.sendBatch("t", 0, createBatch(2));
    broker.waitUntil(() -> broker.partitions.heldAppends.size() == 2);
    for (int index = 0; index < 2; index++) {
      broker.runOnLoop(
          () -> broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst()));
      assertThat(receiveThrottleMillis(Errors.NONE)).isPositive();
      Thread.sleep(200);
    }
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void aJavaProducerIsHandedOverOnlyAfterItsFailedBatchIsStored() throws Exception {
    createTopicOn(1, 1);
    client.identifyAsJavaClient();
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.service.getView().setDraining(true);
      broker.partitions.refusesAppends = true;
    });
    client.sendRequest(
        RawClient.createProduce("t", 0, createBatch(1)).setTimeoutMs(600_000),
        RawClient.PRODUCE_VERSION);
    broker.waitUntil(() -> broker.service.getStats().produce().pendingRequestCount() == 1);
    broker.runOnLoop(() -> broker.partitions.refusesAppends = false);
    assertThat(receiveThrottleMillis(Errors.NONE)).isPositive();
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void anIsolatedBrokerIsAvoidedUnlessItsWholeRegionIsIsolated() {
    createTopicOn(1, 1);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setDegraded(Reason.ISOLATED, 1);
    });
    assertThat(listGateways(client)).containsOnly(2);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.ISOLATED, 1, 2));
    assertThat(listGateways(client)).containsOnly(1);
  }

  @Test
  void aBrokerWithASlowDiskIsAvoidedUnlessItsWholeRegionIsSlow() {
    createTopicOn(1, 1);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setDegraded(Reason.SLOW_DISK, 1);
    });
    assertThat(listGateways(client)).containsOnly(2);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.SLOW_DISK, 1, 2));
    assertThat(listGateways(client)).containsOnly(1);
  }

  @Test
  void aBusyBrokerKeepsItsClientsWhileAnotherOfThreeRestarts() {
    createTopicOn(1, 1);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setDegraded(Reason.SLOW_PROCESS, 1);
    });
    assertThat(listGateways(client)).containsOnly(2);

    Permit permit =
        new Permit(1, 3, "a", 1, Permit.State.STOPPING, false, true, 0, "", 0, false, false, false);
    broker.runOnLoop(() -> broker.controller.applyChange(delta -> delta.putPermit(permit)));

    assertThat(listGateways(client)).containsOnly(1);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();
  }

  @Test
  void forwardsForAStartingReplicaUntilItTakesTheGroup() {
    createTopicOn(2, 20);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setWithholding(2);
    });
    assertThat(listGateways(client)).containsOnly(1);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();

    broker.runOnLoop(() -> broker.health.setWithholding());
    assertThat(listGateways(client)).containsOnly(2);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void forwardsForAReplicaThatIsIsolated() {
    createTopicOn(2, 1);
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setDegraded(Reason.ISOLATED, 2);
    });
    assertThat(listGateways(client)).containsOnly(1);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();
  }

  @Test
  void aBrokerWithoutAnySessionSendsClientsToTheOthersButStaysListed() {
    createTopicOn(1, 20);
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.ISOLATED, 1));
    assertThat(listGateways(client)).containsOnly(2, 3);
    assertThat(requestMetadata(client).brokers()).hasSize(3);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void unreachableBrokerIsNotListedAtAnAddressThatOnlyTheMetadataNames() {
    createTopicOn(1, 20);
    broker.runOnLoop(() -> {
      broker.controller.putBroker(2, "a", "original.invalid", 9092);
      broker.health.setDegraded(Reason.ISOLATED, 1);
    });
    assertThat(listGateways(client)).containsOnly(3);
    assertThat(requestMetadata(client).brokers().find(2)).isNull();

    broker.runOnLoop(() ->
        broker.health.setBrokerReport(
            2, report -> report.setClientHost("original.invalid").setClientPort(9092)));
    assertThat(listGateways(client)).containsOnly(2, 3);
  }

  @Test
  void theOnlyBrokerOfARegionServesWhileItDrains() {
    createTopicOn(1, 1);
    broker.runOnLoop(() -> {
      broker.health.setServing(11, 21);
      broker.service.getView().setDraining(true);
    });
    assertThat(listGateways(client)).containsOnly(1);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();
  }

  @Test
  void clientCidrsSendAClientToItsRegionWhileThatRegionServes() throws Exception {
    UnaryOperator<ClusterConfig> addCidr =
        config ->
            config
                .withTuning(TUNING)
                .withRegion(
                    "b",
                    new RegionConfig(
                        List.of(Cidr.parse("127.0.0.0/8")),
                        null,
                        config.getRegion("b").controller(),
                        null,
                        List.of(),
                        Tuning.DEFAULTS));
    try (var foreign = new TestBroker(addCidr);
        var foreignClient = foreign.connect()) {
      foreign.createTopic("t", 1);
      foreign.runOnLoop(() -> foreign.health.setServing(11));
      assertThat(requestMetadata(foreignClient).brokers())
          .extracting(MetadataResponseBroker::nodeId)
          .containsExactly(11);
      assertThat(foreignClient.produceBatch("t", 0, createBatch(1)).errorCode())
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      foreign.runOnLoop(foreign.health::setServing);
      assertThat(listGateways(foreignClient)).containsOnly(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void createsUnknownTopicsOnlyIfEnabled(boolean isEnabled) throws Exception {
    try (var other =
            new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_AUTO_CREATE_TOPICS, isEnabled));
        var otherClient = other.connect()) {
      var request =
          new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("new")));
      otherClient.exchange(request, 12);
      // A client loop learns of the topic later than the core loop.
      assertThat(
              Awaitility.await()
                  .until(
                      () ->
                          Errors.forCode(
                              otherClient
                                  .<MetadataResponseData>exchange(request, 12)
                                  .topics()
                                  .find("new")
                                  .errorCode()),
                      error -> error != Errors.LEADER_NOT_AVAILABLE))
          .isEqualTo(isEnabled ? Errors.NONE : Errors.UNKNOWN_TOPIC_OR_PARTITION);
      if (isEnabled) {
        // A mirror may write old records before it copies the topic's settings.
        assertThat(
                other
                    .callOnLoop(() -> other.controller.getImage().findTopic("new"))
                    .config()
                    .overrides())
            .isEqualTo(Map.of("retention.ms", "-1"));
      }
    }
  }

  @Test
  void countsEveryRefusedAutoCreationAndLogsTenTopicsOnce() {
    var logger = (Logger) LoggerFactory.getLogger(TopicAutoCreator.class);
    var appender = new ListAppender<ILoggingEvent>();
    appender.start();
    logger.addAppender(appender);
    try {
      for (int index = 0; index < 60; index++) {
        var topic = new MetadataRequestTopic().setName("absent-" + index / 3);
        client.exchange(
            new MetadataRequestData()
                .setTopics(List.of(topic))
                .setAllowAutoTopicCreation(index % 3 != 0),
            12);
      }
      assertThat(broker.callOnLoop(broker.service::getStats).refusedAutoCreationCount())
          .isEqualTo(40);
      assertThat(appender.list)
          .map(ILoggingEvent::getFormattedMessage)
          .filteredOn(message -> message.contains("absent-"))
          .hasSize(10)
          .doesNotHaveDuplicates()
          .allMatch(message -> message.contains("auto_create_topics"));
    } finally {
      logger.detachAppender(appender);
    }
  }

  @Test
  void encodesEveryMetadataVersion() {
    createTopicOn(2, 2);
    var request =
        new MetadataRequestData()
            .setTopics(
                List.of(
                    new MetadataRequestTopic().setName("t"),
                    new MetadataRequestTopic().setName("bad name")));
    for (short version : ApiKeys.METADATA.allVersions()) {
      MetadataResponseData response = client.exchange(request, version);
      assertThat(response.topics().find("t").partitions()).hasSize(2);
      assertThat(response.topics().find("bad name").errorCode())
          .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
    }
  }
}
