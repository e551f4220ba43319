package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.coordinator.TestProducer.Version;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets in transactions. Broker 0 leads the group's shard, and broker 1 that of the id. */
class TransactionalOffsetsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);
  private static final String ID = GroupCluster.createGroupId(1, "producer-");

  private final GroupCluster cluster = new GroupCluster(1);
  private final TestConnection reader = cluster.connect(1);
  private final TestConnection stableReader = cluster.connect(1).requireStableOffsets();
  private String uncommittedTopic;

  @ParameterizedTest
  @CsvSource({"V1, true, 20", "V1, false, 10", "V2, true, 20", "V2, false, 10"})
  void offsetIsUnstableUntilItsTransactionEnds(
      Version version, boolean isCommit, long expectedOffset) {
    reader.commit(GROUP_ID, 10);
    TestProducer producer = TestProducer.start(cluster, version, 2, ID);
    producer.sendOffset(GROUP_ID, 20);
    reloadShard();

    assertThat(reader.fetchOffset(GROUP_ID)).isEqualTo(10);
    assertThat(fetchStableError()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);

    assertThat(producer.endTransaction(isCommit)).isEqualTo(Errors.NONE);
    assertThat(awaitStableOffset()).isEqualTo(expectedOffset);
    reloadShard();
    assertThat(awaitStableOffset()).isEqualTo(expectedOffset);
  }

  @Test
  void laterOffsetWinsIfTheMarkersArriveReversedAcrossALoad() {
    TestProducer earlier = TestProducer.start(cluster, Version.V2, 1, "earlier");
    TestProducer later = TestProducer.start(cluster, Version.V2, 2, "later");
    earlier.sendOffset(GROUP_ID, 10);
    later.sendOffset(GROUP_ID, 20);
    reloadShard();
    later.commit();
    cluster.scheduler.runForMillis(500);
    reloadShard();
    earlier.commit();
    cluster.scheduler.runForMillis(500);

    assertThat(awaitStableOffset()).isEqualTo(20);
  }

  @Test
  void earlierCommitLeavesALaterOffsetPending() {
    TestProducer earlier = TestProducer.start(cluster, Version.V2, 1, "earlier");
    TestProducer later = TestProducer.start(cluster, Version.V2, 2, "later");
    earlier.sendOffset(GROUP_ID, 10);
    later.sendOffset(GROUP_ID, 20);
    earlier.commit();
    cluster.scheduler.runForMillis(500);
    assertThat(reader.fetchOffset(GROUP_ID)).isEqualTo(10);
    assertThat(fetchStableError()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);

    later.commit();

    assertThat(awaitStableOffset()).isEqualTo(20);
  }

  @Test
  void commitWithoutATransactionSupersedesAnEarlierPendingOffset() {
    TestProducer producer = TestProducer.start(cluster, Version.V2, 2, ID);
    producer.sendOffset(GROUP_ID, 10);
    reader.commit(GROUP_ID, 20);
    reloadShard();
    producer.commit();
    cluster.scheduler.runForMillis(500);

    assertThat(awaitStableOffset()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markerDoesNotRestoreADeletedGroup(boolean hasCommittedOffset) {
    if (hasCommittedOffset) {
      reader.commit(GROUP_ID, 10);
    }
    assertDeletionRemovesPendingOffset(() -> {
      DeleteGroupsResponseData response =
          reader.call(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)), 2);
      assertThat(response.results().find(GROUP_ID).errorCode()).isZero();
    });
  }

  @Test
  void markerDoesNotRestoreADeletedOffset() {
    reader.commit(GROUP_ID, 10);
    var request = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
    request
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName(GroupCluster.TOPIC)
                .setPartitions(List.of(new OffsetDeleteRequestPartition())));
    assertDeletionRemovesPendingOffset(() -> reader.call(request, 0));
  }

  @Test
  void recreatedTopicHasNoPendingOffset() {
    assertDeletionRemovesPendingOffset(() -> {
      cluster.deleteTopic(GroupCluster.TOPIC);
      cluster.putTopic(GroupCluster.TOPIC, 1);
    });
  }

  private void assertDeletionRemovesPendingOffset(Runnable deletion) {
    TestProducer producer = TestProducer.start(cluster, Version.V2, 2, ID);
    producer.sendOffset(GROUP_ID, 20);
    reloadShard();
    // The preferred leader takes the shard back, which a deletion does not survive.
    cluster.scheduler.runUntil(() -> cluster.getStats(0).coordinatedShardCount() == 1, 5_000);

    deletion.run();

    assertThat(awaitStableOffset()).isEqualTo(-1);
    producer.commit();
    cluster.scheduler.runForMillis(500);
    assertThat(awaitStableOffset()).isEqualTo(-1);
  }

  @Test
  void delayedOffsetOfAnAbortedTransactionDoesNotJoinTheNext() {
    TestProducer delayed = TestProducer.start(cluster, Version.V1, 2, ID);
    assertThat(delayed.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    TestProducer producer = delayed.copyTo(1);
    producer.abort();
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);

    assertThat(delayed.commitOffset(GROUP_ID, 99)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    producer.commit();
    assertThat(awaitStableOffset()).isEqualTo(-1);
  }

  @Test
  void delayedOffsetOfACommittedTransactionDoesNotReplaceALaterOne() {
    TestProducer delayed = TestProducer.start(cluster, Version.V1, 2, ID);
    TestProducer producer = delayed.copyTo(2);
    producer.sendOffset(GROUP_ID, 10);
    producer.commit();
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    assertThat(producer.commitOffset(GROUP_ID, 20)).isEqualTo(Errors.NONE);

    assertThat(delayed.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    producer.commit();
    assertThat(awaitStableOffset()).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"V1, INVALID_TXN_STATE", "V2, INVALID_PRODUCER_EPOCH"})
  void offsetThatArrivesAfterItsMarkerIsRefused(Version version, Errors expectedError) {
    TestProducer delayed = TestProducer.start(cluster, version, 2, ID);
    assertThat(delayed.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    // Region c reaches the id's shard at once, and the group's after the marker.
    cluster.network.setRoundTripMillis("a", "c", 700);
    var error = delayed.sendCommit(new TxnOffsetCommitRequestData().setGroupId(GROUP_ID), 99);
    cluster.scheduler.runForMillis(60);
    delayed.copyTo(1).abort();

    assertThat(reader.await(error)).isEqualTo(expectedError);
    assertThat(awaitStableOffset()).isEqualTo(-1);
  }

  @ParameterizedTest
  @EnumSource
  void producerContinuesOnANewConnectionAndAfterAnAbort(Version version) {
    TestProducer first = TestProducer.start(cluster, version, 2, ID);
    first.sendOffset(GROUP_ID, 10);
    first.abort();
    first.sendOffset(GROUP_ID, 20);
    TestProducer moved = first.copyTo(4);
    moved.sendOffset(GROUP_ID, 30);
    moved.commit();

    assertThat(awaitStableOffset()).isEqualTo(30);
  }

  @Test
  void kafkaJsGetsTheErrorThatItRetriesAfterAnAbort() {
    TestProducer producer = TestProducer.start(cluster, Version.V1, 2, ID);
    producer.apiVersion = 1;
    producer.sendOffset(GROUP_ID, 10);
    producer.abort();
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);

    assertThat(producer.commitOffset(GROUP_ID, 20)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);

    assertThat(producer.commitOffset(GROUP_ID, 20)).isEqualTo(Errors.NONE);
  }

  @Test
  void kafkaPythonGetsNoErrorAndItsOlderConnectionIsClosed() {
    TestProducer delayed = TestProducer.start(cluster, Version.V1, 2, ID);
    delayed.apiVersion = 2;
    delayed.sendOffset(GROUP_ID, 10);
    delayed.abort();
    assertThat(delayed.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    assertThat(delayed.commitOffset(GROUP_ID, 20)).isEqualTo(Errors.NONE);
    TestProducer producer = delayed.copyTo(1);
    assertThat(producer.commitOffset(GROUP_ID, 30)).isEqualTo(Errors.NONE);

    var unused = delayed.sendCommit(new TxnOffsetCommitRequestData().setGroupId(GROUP_ID), 20);
    cluster.scheduler.runUntil(() -> !delayed.connection.isOpen(), 1_000);

    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    producer.commit();
    assertThat(awaitStableOffset()).isEqualTo(30);
  }

  @Test
  void offsetNeedsAListedGroupACurrentEpochAndACurrentGeneration() {
    TestMember member = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 2).getFirst();
    TestProducer producer = TestProducer.start(cluster, Version.V1, 2, ID);
    assertThat(producer.commitOffset(GROUP_ID, 1)).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    assertThat(
            producer.commitOffset(
                TestProducer.createRequest(member).setGenerationIdOrMemberEpoch(member.epoch + 1),
                1))
        .isEqualTo(Errors.ILLEGAL_GENERATION);
    TestProducer.start(cluster, Version.V1, 1, ID);
    assertThat(producer.commitOffset(GROUP_ID, 1)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);

    assertThat(awaitStableOffset()).isEqualTo(-1);
  }

  @Test
  void sweepKeepsTheOffsetsOfAnOpenTransaction() {
    TestProducer producer = new TestProducer(cluster, Version.V2, 2, ID);
    producer.timeoutMillis = 200_000;
    assertThat(producer.initProducer()).isEqualTo(Errors.NONE);
    producer.sendOffset(GROUP_ID, 10);
    cluster.scheduler.runForMillis(130_000);
    producer.commit();

    assertThat(awaitStableOffset()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamsInstanceIsFencedAndThenEvicted(boolean hasOpenTransaction) {
    List<TestMember> members = startMembers("stream");
    TestProducer producer = TestProducer.start(cluster, Version.V2, 2, ID);
    producer.sendOffset(members.getLast(), 10);
    producer.commit();
    if (hasOpenTransaction) {
      producer.sendOffset(members.getLast(), 20);
    }
    cluster.scheduler.runForMillis(4_000);
    cluster.moveCoordinator(0, 0, 1);

    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);

    assertThat(awaitStableOffset()).isEqualTo(10);
    assertThat(producer.copyTo(1).addGroup(GROUP_ID)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(producer.copyTo(1).initProducer()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void streamsGroupWithACommitOutsideATransactionIsNotEvicted() {
    List<TestMember> members = startMembers("stream");
    TestProducer producer = TestProducer.start(cluster, Version.V2, 0, ID);
    producer.sendOffset(members.getFirst(), 10);
    producer.commit();
    TestMember other = members.getLast();
    assertThat(reader.await(other.connection.sendCommit(other, 20))).isEqualTo(Errors.NONE);

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamsThreadIsFencedWithoutOffsetsOfItsCurrentProducer(boolean hasEarlierOffsets) {
    List<TestMember> members = startMembers("stream");
    TestProducer survivor = TestProducer.start(cluster, Version.V2, 0, createStreamsId(0));
    survivor.sendOffset(members.getFirst(), 10);
    survivor.commit();
    if (hasEarlierOffsets) {
      TestProducer.start(cluster, Version.V2, 2, createStreamsId(1))
          .sendOffset(members.getLast(), 20);
    }
    TestProducer producer = TestProducer.start(cluster, Version.V2, 2, createStreamsId(1));

    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);

    assertThat(producer.copyTo(1).addGroup(GROUP_ID)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void streamsThreadWithAnUnknownProducerIsNotEvicted() {
    List<TestMember> members = startMembers("stream");
    TestProducer producer = TestProducer.start(cluster, Version.V2, 0, ID);
    producer.sendOffset(members.getFirst(), 10);
    producer.commit();

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);
  }

  @Test
  void emptyRepartitionTopicDoesNotDelayTheEvictionOfAStreamsThread() {
    uncommittedTopic = GROUP_ID + "-counts-repartition";
    cluster.putTopic(uncommittedTopic, 1);
    cluster.logEndOffset = 0;
    List<TestMember> members = startMembers("stream");
    TestProducer.start(cluster, Version.V2, 2, ID).sendOffset(members.getLast(), 10);

    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);
  }

  private static String createStreamsId(int memberIndex) {
    return GROUP_ID + "-" + new UUID(7, memberIndex) + "-3";
  }

  @Test
  void evictionDoesNotFenceANewInstanceOfTheProducer() {
    List<TestMember> members = startMembers("range");
    TestProducer.start(cluster, Version.V2, 2, ID).sendOffset(members.getLast(), 10);
    TestProducer successor = TestProducer.start(cluster, Version.V2, 1, ID);
    successor.sendOffset("other", 1);

    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);

    successor.commit();
  }

  @ParameterizedTest
  @CsvSource({"true, PRODUCER_FENCED", "false, NONE"})
  void anotherMemberIsFencedOnlyWithAnOpenTransaction(boolean isOpen, Errors expectedError) {
    List<TestMember> members = startMembers("range");
    TestProducer producer = TestProducer.start(cluster, Version.V2, 2, ID);
    producer.sendOffset(members.getLast(), 10);
    if (!isOpen) {
      producer.abort();
    }

    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);

    assertThat(awaitStableOffset()).isZero();
    assertThat(producer.copyTo(1).addGroup(GROUP_ID)).isEqualTo(expectedError);
  }

  @ParameterizedTest
  @CsvSource({"false, OK", "true, CONCURRENT"})
  void orphanOfAnEvictedMemberIsAbortedBeforeItsTimeout(boolean hasResumed, Status expectedStatus) {
    List<TestMember> members = startMembers("range");
    TestProducer producer = TestProducer.start(cluster, Version.V2, 2, ID);
    producer.sendOffset(members.getLast(), 10);
    producer.commit();
    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);
    if (hasResumed) {
      producer.copyTo(1).beginWithPartitions(0);
    }
    var result = new CompletableFuture<CoordinatorResult>();
    GroupCluster.Broker broker = cluster.getBroker(0);

    broker
        .node()
        .getLoop()
        .execute(() ->
            broker
                .service()
                .getTransactionClient()
                .fenceOrphan(
                    producer.producerId, producer.epoch, Long.MAX_VALUE, 5_000, result::complete));

    assertThat(reader.await(result).status()).isEqualTo(expectedStatus);
  }

  @Test
  void evictionAbortsTheTransactionOfAnEarlierProducerOfTheMember() {
    List<TestMember> members = startMembers("range");
    TestProducer earlier = TestProducer.start(cluster, Version.V2, 2, "earlier");
    TestProducer later = TestProducer.start(cluster, Version.V2, 2, "later");
    for (TestProducer producer : List.of(earlier, later)) {
      producer.sendOffset(members.getLast(), 10);
      producer.commit();
    }
    earlier.beginWithPartitions(0);
    reloadShard();

    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);

    assertThat(earlier.copyTo(1).endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  /** A group that has not committed yet may be in its first transaction. */
  @ParameterizedTest
  @CsvSource({
    "CONSUMER, apache-kafka-java, true, true, false",
    "CONSUMER, apache-kafka-java, true, false, false",
    "CONSUMER, apache-kafka-java, false, false, false",
    "CLASSIC, librdkafka, true, true, false",
    "CLASSIC, librdkafka, false, false, false",
    "CLASSIC, librdkafka, false, true, true",
    "CLASSIC, confluent-kafka-python, true, false, true"
  })
  void groupThatJoinsInTheBackgroundIsEvictedOnlyWithoutTransactions(
      Protocol protocol,
      String softwareName,
      boolean hasTransaction,
      boolean hasPlainCommit,
      boolean isEvicted) {
    cluster.commitInitialOffsets(GROUP_ID);
    if (!hasPlainCommit) {
      cluster.committingGroupIds.clear();
    }
    List<TestMember> members = cluster.startMembers(protocol, GROUP_ID, 0, 2);
    members.getFirst().reconnectAs(softwareName, "2.13.0");
    cluster.scheduler.runForMillis(5_000);
    if (hasTransaction) {
      TestProducer producer = TestProducer.start(cluster, Version.V2, 0, ID);
      producer.sendOffset(members.getFirst(), 10);
      producer.commit();
    }
    reloadShard();

    assertThat(measureTakeoverMillis(members))
        .isBetween(isEvicted ? 0L : 42_000L, isEvicted ? 4_000L : 50_000L);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 4000", "true, 39000, 50000"})
  void idleGroupIsEvictedIfItsEarlierMembersCommittedOnlyWithoutTransactions(
      boolean hasTransaction, long minMillis, long maxMillis) {
    cluster.logEndOffset = 0;
    TestMember earlier = cluster.startMembers(Protocol.CONSUMER, GROUP_ID, 0).getFirst();
    TestConnection connection = cluster.connect(0);
    connection.partitionIndex = 1;
    assertThat(connection.await(connection.sendCommit(earlier, 0))).isEqualTo(Errors.NONE);
    if (hasTransaction) {
      TestProducer producer = TestProducer.start(cluster, Version.V2, 0, ID);
      producer.sendOffset(earlier, 0);
      producer.commit();
    }
    earlier.stop();
    cluster.scheduler.runForMillis(50_000);
    List<TestMember> members = cluster.startMembers(Protocol.CONSUMER, GROUP_ID, 0, 2);

    for (int count = 0; count < 2; count++) {
      cluster.scheduler.runForMillis(5_000);
      assertThat(measureTakeoverMillis(members)).isBetween(minMillis, maxMillis);
      cluster.network.heal();
      cluster.awaitBalance(members, 30_000);
    }
  }

  @Test
  void groupWhoseProducerNamesNoMemberIsNotEvicted() {
    List<TestMember> members = startMembers("range");
    TestProducer producer = TestProducer.start(cluster, Version.V1, 0, ID);
    producer.sendOffset(GROUP_ID, 10);
    producer.commit();
    reloadShard();

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);
  }

  @Test
  void firstOffsetWithoutAMemberIsRefusedUntilItsRegionsEvictedMemberHasRejoined() {
    List<TestMember> members = startMembers("range");
    TestProducer producer = TestProducer.start(cluster, Version.V1, 2, ID);
    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);
    members.getLast().pause();
    cluster.network.heal();
    cluster.scheduler.runForMillis(10_000);
    reloadShard();

    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    assertThat(producer.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    TestMember added = TestMember.start(cluster, Protocol.CLASSIC, 2, GROUP_ID);
    cluster.awaitBalance(List.of(members.getFirst(), added), 30_000);
    assertThat(producer.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    members.getLast().resume();
    cluster.scheduler.runForMillis(10_000);
    reloadShard();
    assertThat(producer.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.NONE);
  }

  @Test
  void offsetWithoutAMemberIsAcceptedAfterItsProducersRefusalAndAJoin() {
    List<TestMember> members = startMembers("range");
    TestProducer producer = TestProducer.start(cluster, Version.V1, 2, ID);
    TestProducer otherProducer = TestProducer.start(cluster, Version.V1, 2, "other");
    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);
    members.getLast().pause();
    cluster.network.heal();
    cluster.scheduler.runForMillis(10_000);
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    assertThat(producer.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    producer.abort();
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    // The first request after an abort must be repeated on a new connection.
    assertThat(producer.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(producer.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    producer.abort();

    TestMember rejoined = TestMember.start(cluster, Protocol.CLASSIC, 2, GROUP_ID);
    cluster.awaitBalance(List.of(members.getFirst(), rejoined), 30_000);

    producer.sendOffset(GROUP_ID, 10);
    assertThat(otherProducer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);
    assertThat(otherProducer.commitOffset(GROUP_ID, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void offsetWithoutAMemberIsAcceptedAtOnceAfterALongOutage() {
    List<TestMember> members = startMembers("range");
    assertThat(measureTakeoverMillis(members)).isLessThan(4_000);
    members.getLast().pause();
    cluster.scheduler.runForMillis(130_000);
    cluster.network.heal();
    cluster.scheduler.runForMillis(10_000);

    TestProducer.start(cluster, Version.V1, 2, ID).sendOffset(GROUP_ID, 10);
  }

  private void reloadShard() {
    cluster.scheduler.runForMillis(200);
    int leaderIndex = cluster.getBroker(0).groups().getLeaderNodeId(cluster.getRaftGroupId(0)) - 1;
    cluster.moveCoordinator(0, leaderIndex, (leaderIndex + 1) % 3);
  }

  /** Starts a member in region a, and one in region c. */
  private List<TestMember> startMembers(String protocolName) {
    cluster.commitInitialOffsets(GROUP_ID);
    cluster.committingGroupIds.clear();
    List<TestMember> members =
        List.of(
            TestMember.start(cluster, Protocol.CLASSIC, 0, GROUP_ID),
            TestMember.start(cluster, Protocol.CLASSIC, 2, GROUP_ID));
    for (int index = 0; index < members.size(); index++) {
      ClassicTestMember member = (ClassicTestMember) members.get(index);
      member.protocolName = protocolName;
      member.extraTopic = uncommittedTopic;
      member.connection.clientId = "application-StreamThread-3-consumer";
      member.subscriptionUserData =
          ByteBuffer.allocate(24).putInt(11).putInt(11).putLong(7).putLong(index).flip();
    }
    cluster.awaitBalance(members, 15_000);
    return members;
  }

  private long measureTakeoverMillis(List<TestMember> members) {
    cluster.network.isolateRegion("c");
    return cluster.scheduler.runUntil(
        () -> members.getFirst().partitions.size() == GroupCluster.PARTITION_COUNT, 50_000);
  }

  private Errors fetchStableError() {
    var response = stableReader.await(stableReader.sendFetch(GROUP_ID, 9));
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private long awaitStableOffset() {
    for (int count = 0; count < 20 && fetchStableError() != Errors.NONE; count++) {
      cluster.scheduler.runForMillis(50);
    }
    assertThat(fetchStableError()).isEqualTo(Errors.NONE);
    return stableReader.fetchOffset(GROUP_ID);
  }
}
