package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestProducer.Version;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.SimulatedLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The transaction coordinator's APIs, markers and timers. Broker 0 leads the shard of the id. */
class TransactionsTest {
  private static final String ID = GroupCluster.createGroupId(0, "producer-");

  private final GroupCluster cluster =
      new GroupCluster(
          1,
          Tuning.DEFAULTS
              .with(Settings.GROUPS_MAX_STATE_MIB, 1)
              .with(Settings.TRANSACTIONS_MAX_TIMEOUT_MS, 60_000));
  private final MarkerRecorder first = cluster.openPartition(0);
  private final MarkerRecorder second = cluster.openPartition(1);

  @ParameterizedTest
  @CsvSource({
    "V1, 1, commit 1 0>0, abort 2 0>0",
    "V2, 1, commit 1 0>1, abort 2 1>2",
    "V2, 4, commit 1 0>1, abort 2 1>2"
  })
  void eachParticipantGetsTheMarkersOfItsTransactions(
      Version version, int brokerIndex, String commitMarker, String abortMarker) {
    TestProducer producer = TestProducer.start(cluster, version, brokerIndex, ID);
    producer.beginWithPartitions(0, 1);
    producer.commit();
    producer.beginWithPartitions(1);
    producer.abort();
    cluster.scheduler.runForMillis(300);

    assertThat(first.listMarkers()).containsExactly(commitMarker);
    assertThat(second.listMarkers()).containsExactly(commitMarker, abortMarker);
    assertThat(describeTransaction().transactionState()).isEqualTo("CompleteAbort");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4})
  void commandTakesOneRoundTripFromEveryBroker(int brokerIndex) {
    cluster.network.setRoundTripMillis("a", "b", 50);
    cluster.network.setRoundTripMillis("a", "c", 50);
    cluster.network.setRoundTripMillis("b", "c", 50);
    cluster.openRegionSessions();
    TestProducer producer = TestProducer.start(cluster, Version.V2, brokerIndex, ID);
    SimulatedLoop loop = cluster.getBroker(brokerIndex).node().getLoop();
    long startNanos = loop.nanoTime();

    producer.beginWithPartitions(0);
    producer.commit();

    assertThat(TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos)).isBetween(100L, 125L);
  }

  @Test
  void brokerWithoutAReplicaOutlivesTheOneOfItsRegion() {
    cluster.openRegionSessions();
    TestProducer producer = TestProducer.start(cluster, Version.V2, 4, ID);
    producer.beginWithPartitions(0);
    cluster.powerOff(1);
    cluster.scheduler.runForMillis(3_000);

    producer.commit();

    cluster.scheduler.runUntil(() -> !first.listMarkers().isEmpty(), 2_000);
  }

  @Test
  void recoveryOfAPartitionAbortsOnlyTheTransactionsThatHaveListedItBefore() {
    TestProducer affected = TestProducer.start(cluster, Version.V2, 1, ID);
    TestProducer unaffected = TestProducer.start(cluster, Version.V2, 1, "unaffected");
    affected.beginWithPartitions(0);
    unaffected.beginWithPartitions(1);

    cluster.recordRecovery(0);
    affected.beginWithPartitions(0);
    unaffected.beginWithPartitions(0);
    cluster.scheduler.runForMillis(1_000);

    assertThat(affected.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(unaffected.endTransaction(true)).isEqualTo(Errors.NONE);
  }

  @Test
  void newInstanceAbortsTheOpenTransactionAndFencesItsProducer() {
    TestProducer old = TestProducer.start(cluster, Version.V2, 1, ID);
    old.beginWithPartitions(0);

    TestProducer successor = TestProducer.start(cluster, Version.V2, 2, ID);

    assertThat(first.listMarkers()).containsExactly("abort 1 0>1");
    assertThat(successor.producerId).isEqualTo(old.producerId);
    assertThat(old.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(old.endTransaction(false)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(old.initProducer()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(old.addPartitions(0)).containsOnly(Errors.PRODUCER_FENCED);
  }

  @Test
  void abortOfLibrdkafkaEndsItsEpoch() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    producer.connection.identifyAs("librdkafka", "2.0.2");
    producer.beginWithPartitions(0);
    producer.commit();
    producer.beginWithPartitions(0);
    TestProducer delayed = producer.copyTo(2);

    assertThat(producer.endTransaction(false)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);

    assertThat(first.listMarkers()).containsExactly("commit 1 0>0", "abort 2 0>1");
    assertThat(producer.epoch).isEqualTo((short) 1);
    assertThat(delayed.addPartitions(0)).containsOnly(Errors.PRODUCER_FENCED);
    producer.beginWithPartitions(0);
    producer.commit();
  }

  @Test
  void abortOfLibrdkafkaBeforeVersion2KeepsItsEpoch() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    producer.connection.identifyAs("librdkafka", "1.9.2");
    producer.beginWithPartitions(0);
    producer.abort();
    producer.beginWithPartitions(0);

    assertThat(first.listMarkers()).containsExactly("abort 1 0>0");
  }

  @Test
  void delayedCommitOfVersion1HasNoEffectOnTheNextTransaction() {
    TestProducer delayed = TestProducer.start(cluster, Version.V1, 1, ID);
    delayed.beginWithPartitions(0);
    TestProducer producer = delayed.copyTo(2);
    producer.commit();
    producer.beginWithPartitions(0);

    assertThat(delayed.endTransaction(true)).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);

    TestProducer reconnected = producer.copyTo(0);
    assertThat(reconnected.endTransaction(false)).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    reconnected.abort();
    cluster.scheduler.runForMillis(300);
    assertThat(first.listMarkers()).containsExactly("commit 1 0>0", "abort 2 0>0");
  }

  @Test
  void kafkaJsCommitsOnANewConnectionWithoutARetry() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    producer.apiVersion = 1;
    producer.beginWithPartitions(0);
    producer.commit();
    producer.beginWithPartitions(0);

    producer.copyTo(2).commit();

    cluster.scheduler.runForMillis(300);
    assertThat(first.listMarkers()).containsExactly("commit 1 0>0", "commit 2 0>0");
  }

  @Test
  void drainingBrokerEndsTheTransactionOfKafkaJsOnly() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    producer.beginWithPartitions(0);
    cluster.areGatewaysDraining = true;
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NOT_COORDINATOR);

    producer.apiVersion = 1;

    producer.commit();
  }

  @Test
  void kafkaJsCommitsWhileItsRegionsReplicaExits() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 4, ID);
    producer.apiVersion = 1;
    producer.beginWithPartitions(0);
    cluster.scheduler.scheduleMillis(2, () -> cluster.kill(1));

    producer.commit();
  }

  @Test
  void delayedCommitOfKafkaPythonIsNotTakenForThatOfKafkaJs() {
    TestProducer delayed = TestProducer.start(cluster, Version.V1, 1, ID);
    delayed.apiVersion = 1;
    delayed.connection.clientId = "kafka-python-producer-1";
    delayed.beginWithPartitions(0);
    TestProducer producer = delayed.copyTo(2);
    producer.commit();
    producer.beginWithPartitions(0);

    assertThat(delayed.endTransaction(true)).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
  }

  /** An expected failure: the second transaction must stay open. */
  @Test
  void knownIssueDelayedCommitOfKafkaPythonWithAnotherClientIdEndsTheNextTransaction() {
    TestProducer delayed = TestProducer.start(cluster, Version.V1, 1, ID);
    delayed.apiVersion = 1;
    delayed.connection.clientId = "billing";
    delayed.beginWithPartitions(0);
    TestProducer producer = delayed.copyTo(2);
    producer.commit();
    producer.beginWithPartitions(0);

    delayed.endTransaction(true);

    cluster.scheduler.runForMillis(300);
    assertThat(first.listMarkers()).containsExactly("commit 1 0>0", "commit 2 0>0");
  }

  @Test
  void version1WaitsForThePreviousMarkersAndVersion2DoesNot() {
    first.refusesMarkers = true;
    TestProducer producer = TestProducer.start(cluster, Version.V2, 1, ID);
    producer.beginWithPartitions(0);
    producer.commit();
    producer.beginWithPartitions(0);
    producer.version = Version.V1;
    producer.commit();

    assertThat(producer.addPartitions(1)).containsOnly(Errors.CONCURRENT_TRANSACTIONS);
    assertThat(new TestProducer(cluster, Version.V1, 1, ID).initProducer())
        .isEqualTo(Errors.CONCURRENT_TRANSACTIONS);

    first.refusesMarkers = false;
    TestProducer.start(cluster, Version.V1, 1, ID);
    assertThat(first.listMarkers()).containsExactlyInAnyOrder("commit 1 0>1", "commit 2 1>1");
  }

  @ParameterizedTest
  @CsvSource({"0, 15000, NONE", "3, 15000, NONE", "0, 30000, NOT_COORDINATOR"})
  void registrationWaitsForTheEndOfAnIsolation(
      int brokerIndex, int isolationMillis, Errors expected) {
    cluster.openRegionSessions();
    TestProducer producer = TestProducer.start(cluster, Version.V1, brokerIndex, ID);
    cluster.network.isolateRegion("a");
    cluster.scheduler.scheduleMillis(isolationMillis, cluster.network::heal);

    assertThat(producer.addPartitions(0)).containsExactly(expected);
  }

  /** Flink resumes a transaction with a producer that has not negotiated version 2. */
  @Test
  void transactionOfALostRegionStaysOpenAndCanBeCommittedRepeatedlyElsewhere() {
    TestProducer lost = TestProducer.start(cluster, Version.V2, 0, ID);
    lost.beginWithPartitions(0);
    cluster.network.isolateRegion("a");
    cluster.scheduler.runForMillis(50_000);
    assertThat(first.listMarkers()).isEmpty();

    for (int brokerIndex = 1; brokerIndex <= 2; brokerIndex++) {
      TestProducer resumed = lost.copyTo(brokerIndex);
      resumed.version = Version.V1;
      resumed.commit();
    }

    cluster.scheduler.runForMillis(20_000);
    assertThat(first.listMarkers()).containsExactly("commit 1 0>0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void survivorsSendTheMarkersOfALostRegionsDecision(int brokerIndex) {
    TestProducer producer = TestProducer.start(cluster, Version.V2, brokerIndex, ID);
    producer.beginWithPartitions(0, 1);
    first.refusesMarkers = true;
    producer.commit();
    cluster.powerOff(brokerIndex);
    cluster.scheduler.runForMillis(200);
    first.refusesMarkers = false;

    cluster.scheduler.runForMillis(4_000);

    assertThat(first.listMarkers()).containsExactly("commit 1 0>1");
    assertThat(second.listMarkers()).containsExactly("commit 1 0>1");
  }

  @ParameterizedTest
  @EnumSource
  void timeoutAbortsAndOnlyVersion2ContinuesAfterItsOwnAbort(Version version) {
    TestProducer producer = new TestProducer(cluster, version, 1, ID);
    producer.timeoutMillis = 10_000;
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
    producer.beginWithPartitions(0);
    cluster.scheduler.runForMillis(6_000);
    cluster.moveCoordinator(0, 0, 2);

    long waitMillis = cluster.scheduler.runUntil(() -> !first.listMarkers().isEmpty(), 10_000);

    assertThat(waitMillis).isBetween(3_000L, 5_000L);
    assertThat(first.listMarkers()).containsExactly("abort 1 0>1");
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(producer.endTransaction(false))
        .isEqualTo(version == Version.V2 ? Errors.NONE : Errors.PRODUCER_FENCED);
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
    producer.beginWithPartitions(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {-4_500, -3_600_000})
  void earlyStartTimeDoesNotShortenTheTimeout(long offsetMillis) {
    IntStream.range(0, 3).forEach(index -> cluster.setClockOffset(index, offsetMillis));
    TestProducer producer = new TestProducer(cluster, Version.V2, 1, ID);
    producer.timeoutMillis = 10_000;
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
    producer.beginWithPartitions(0);
    IntStream.range(0, 3).forEach(index -> cluster.setClockOffset(index, 0));

    long waitMillis = cluster.scheduler.runUntil(() -> !first.listMarkers().isEmpty(), 20_000);

    assertThat(waitMillis).isBetween(9_900L, 11_000L);
  }

  @Test
  void timeoutContinuesAfterEveryReplicaHasRestarted() {
    TestProducer producer = new TestProducer(cluster, Version.V2, 1, ID);
    producer.timeoutMillis = 60_000;
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
    producer.beginWithPartitions(0);
    cluster.scheduler.runForMillis(45_000);
    IntStream.range(0, 3).forEach(cluster::kill);
    IntStream.range(0, 3).forEach(cluster::startBroker);
    cluster.scheduler.runForMillis(1_000);
    MarkerRecorder reopened = cluster.openPartition(0);

    long waitMillis = cluster.scheduler.runUntil(() -> !reopened.listMarkers().isEmpty(), 70_000);

    assertThat(waitMillis).isBetween(13_000L, 24_000L);
  }

  @Test
  void wrongClockOfTheLeaderAbortsNothing() {
    TestProducer producer = TestProducer.start(cluster, Version.V2, 1, ID);
    producer.beginWithPartitions(0);
    cluster.setClockOffset(0, 86_400_000);
    cluster.scheduler.runForMillis(10_000);

    producer.commit();
  }

  @Test
  void deletedPartitionNeedsNoMarker() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    producer.beginWithPartitions(5);
    producer.commit();
    cluster.scheduler.runForMillis(3_000);
    assertThat(describeTransaction().transactionState()).isEqualTo("PrepareCommit");

    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.scheduler.runForMillis(1_000);

    assertThat(describeTransaction().transactionState()).isEqualTo("CompleteCommit");
  }

  @Test
  void markerWaitsForAPartitionThatItsSenderDoesNotKnowYet() {
    cluster.freezeMetadata(0);
    cluster.freezeMetadata(2);
    cluster.putTopic(GroupCluster.TOPIC, 7);
    TestProducer producer = TestProducer.start(cluster, Version.V2, 1, ID);
    producer.beginWithPartitions(6);
    producer.copyTo(2).commit();
    cluster.scheduler.runForMillis(3_000);

    assertThat(describeTransaction().transactionState()).isEqualTo("PrepareCommit");
  }

  @Test
  void invalidRequestsAreRefusedAndRegisterNothing() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    assertThat(producer.addPartitions(0, 6))
        .containsExactly(Errors.OPERATION_NOT_ATTEMPTED, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.INVALID_TXN_STATE);
    TestProducer impostor = TestProducer.start(cluster, Version.V1, 1, "other");
    impostor.producerId = producer.producerId;
    assertThat(impostor.addPartitions(0)).containsOnly(Errors.INVALID_PRODUCER_ID_MAPPING);
    for (int timeoutMillis : new int[] {0, 60_001}) {
      producer.timeoutMillis = timeoutMillis;
      assertThat(producer.initProducer()).isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
    }
    for (String id : List.of("", "é".repeat(513))) {
      assertThat(new TestProducer(cluster, Version.V1, 1, id).initProducer())
          .isEqualTo(Errors.INVALID_REQUEST);
    }

    assertThat(describeTransaction().transactionState()).isEqualTo("Empty");
  }

  @Test
  void requestsNeedAccessToTheIdTheTopicAndTheGroup() {
    TestProducer producer = TestProducer.start(cluster, Version.V2, 1, ID);
    producer.connection.deny(GroupCluster.TOPIC).deny("private");
    assertThat(producer.addPartitions(0)).containsOnly(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(producer.commitOffset("public", 1)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(producer.addGroup("private")).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(producer.commitOffset("private", 1)).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);

    producer.connection = cluster.connect(1).deny(ID);
    assertThat(
            List.of(
                producer.initProducer(),
                producer.addPartitions(0).getFirst(),
                producer.addGroup("public"),
                producer.commitOffset("public", 1),
                producer.endTransaction(false),
                Errors.forCode(describeTransaction(producer.connection).errorCode())))
        .containsOnly(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    assertThat(describeTransaction().transactionState()).isEqualTo("Empty");
  }

  @Test
  void descriptionHasTheVisibleParticipants() {
    assertThat(Errors.forCode(describeTransaction().errorCode()))
        .isEqualTo(Errors.TRANSACTIONAL_ID_NOT_FOUND);
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    producer.beginWithPartitions(1, 0);

    var description = describeTransaction();

    assertThat(description.transactionState()).isEqualTo("Ongoing");
    assertThat(description.producerId()).isEqualTo(producer.producerId);
    assertThat(description.transactionTimeoutMs()).isEqualTo(60_000);
    assertThat(description.topics().find(GroupCluster.TOPIC).partitions()).containsExactly(0, 1);
    assertThat(describeTransaction(cluster.connect(2).deny(GroupCluster.TOPIC)).topics()).isEmpty();
  }

  @Test
  void leaderReportsTheAgeOfEachTopicsOldestTransactionUntilItsMarkersAreApplied() {
    GroupService leader = cluster.getBroker(0).service();
    TestProducer older = TestProducer.start(cluster, Version.V2, 1, ID);
    older.beginWithPartitions(0);
    cluster.scheduler.runForMillis(20_000);
    TestProducer.start(cluster, Version.V2, 1, GroupCluster.createGroupId(0))
        .beginWithPartitions(1);
    first.refusesMarkers = true;
    older.commit();
    assertThat(leader.measureTransactionAges().get(GroupCluster.TOPIC)).isBetween(20_000L, 21_000L);
    assertThat(cluster.getBroker(1).service().measureTransactionAges())
        .doesNotContainKey(GroupCluster.TOPIC);

    first.refusesMarkers = false;
    cluster.scheduler.runForMillis(2_000);

    assertThat(leader.measureTransactionAges().get(GroupCluster.TOPIC)).isBetween(2_000L, 3_000L);
  }

  @Test
  void brokersOfARegionTogetherListEachMatchingIdOnce() {
    cluster.openRegionSessions();
    TestProducer open = TestProducer.start(cluster, Version.V1, 1, "open");
    open.beginWithPartitions(0);
    TestProducer.start(cluster, Version.V1, 1, "idle");
    TestProducer.start(cluster, Version.V1, 1, "private");

    assertThat(listIds(new ListTransactionsRequestData()))
        .containsExactlyInAnyOrder("open", "idle");
    assertThat(listIds(new ListTransactionsRequestData().setStateFilters(List.of("Empty"))))
        .containsExactly("idle");
    assertThat(listIds(new ListTransactionsRequestData().setTransactionalIdPattern("i.*")))
        .containsExactly("idle");
    assertThat(listIds(new ListTransactionsRequestData().setDurationFilter(100)))
        .containsExactly("open");
    assertThat(listIds(new ListTransactionsRequestData().setDurationFilter(50_000))).isEmpty();
    assertThat(
            listIds(
                new ListTransactionsRequestData().setProducerIdFilters(List.of(open.producerId))))
        .containsExactly("open");
    List<Long> manyIds =
        LongStream.concat(LongStream.range(0, 50_000), LongStream.of(open.producerId))
            .boxed()
            .toList();
    assertThat(listIds(new ListTransactionsRequestData().setProducerIdFilters(manyIds)))
        .containsExactly("open");
    assertThat(listIds(new ListTransactionsRequestData().setProducerIdFilters(List.of(-1L))))
        .isEmpty();
    assertThat(
            cluster
                .connect(1)
                .<ListTransactionsResponseData>call(
                    new ListTransactionsRequestData().setTransactionalIdPattern("("), 2)
                .errorCode())
        .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
  }

  @Test
  void idsAtTheLimitMakeRoomOnlyAfterTheMaximumTimeout() {
    var responses =
        IntStream.range(0, 1_000).mapToObj(index -> createLargeProducer(index).sendInit()).toList();
    responses.forEach(cluster.connect(0)::await);
    TestProducer refused = createLargeProducer(1_000);
    assertThat(refused.initProducer()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    cluster.scheduler.runForMillis(1_000);
    assertThat(refused.initProducer()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(createLargeProducer(999).initProducer()).isEqualTo(Errors.NONE);

    cluster.scheduler.runForMillis(60_000);
    refused.initProducer();
    cluster.scheduler.runForMillis(2_000);

    assertThat(refused.initProducer()).isEqualTo(Errors.NONE);
  }

  @Test
  void transactionsAreRefusedUntilTheUpgradeIsFinalized() {
    GroupCluster upgraded = new GroupCluster(1, Tuning.DEFAULTS, FeatureLevel.LEVEL_1);
    TestProducer producer = new TestProducer(upgraded, Version.V2, 1, ID);
    var request =
        new FindCoordinatorRequestData()
            .setKeyType(CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(List.of(ID));
    FindCoordinatorResponseData refusal = producer.connection.call(request, 4);
    assertThat(refusal.coordinators().getFirst().errorMessage()).contains("upgrade finalize");
    assertThat(producer.initProducer()).isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);

    upgraded.setFeatureLevel(FeatureLevel.LEVEL_2);

    FindCoordinatorResponseData response = producer.connection.call(request, 4);
    assertThat(response.coordinators().getFirst().nodeId()).isEqualTo(2);
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
  }

  @Test
  void idleIdExpires() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 1, ID);
    for (int brokerIndex = 0; brokerIndex < GroupCluster.BROKER_COUNT; brokerIndex++) {
      cluster.setClockOffset(brokerIndex, TransactionSweeper.ID_RETENTION_MILLIS - 10_000);
    }
    cluster.scheduler.runForMillis(5_000);
    assertThat(describeTransaction().transactionState()).isEqualTo("Empty");

    cluster.scheduler.runForMillis(10_000);

    assertThat(producer.addPartitions(0)).containsOnly(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
  }

  private TestProducer createLargeProducer(int index) {
    return new TestProducer(
        cluster, Version.V2, 0, GroupCluster.createGroupId(0, "x".repeat(1_000) + index + "-"));
  }

  private List<String> listIds(ListTransactionsRequestData request) {
    var responses =
        IntStream.of(1, 4)
            .mapToObj(
                index -> cluster.connect(index).identifyAs("apache-kafka-java").deny("private"))
            .map(connection -> connection.<ListTransactionsResponseData>send(request, 2))
            .toList();
    return responses.stream()
        .map(cluster.connect(1)::await)
        .peek(response -> assertThat(response.errorCode()).isZero())
        .flatMap(response -> response.transactionStates().stream())
        .map(ListTransactionsResponseData.TransactionState::transactionalId)
        .toList();
  }

  private DescribeTransactionsResponseData.TransactionState describeTransaction() {
    return describeTransaction(cluster.connect(2));
  }

  private static DescribeTransactionsResponseData.TransactionState describeTransaction(
      TestConnection connection) {
    return connection
        .<DescribeTransactionsResponseData>call(
            new DescribeTransactionsRequestData().setTransactionalIds(List.of(ID)), 0)
        .transactionStates()
        .getFirst();
  }
}
