package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.health.RegionStatus;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Members are evicted only if others can take over, and survive it. Test members fail on a fatal
 * error.
 */
class EvictionTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);

  @BeforeEach
  void commitInitialOffsets() {
    cluster.commitInitialOffsets(GROUP_ID);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void degradedRegionKeepsAndAddsTheOnlySubscribersOfATopic(Protocol protocol) {
    TestMember.start(cluster, protocol, 0, GROUP_ID).topics = List.of("other");
    TestMember first = TestMember.start(cluster, protocol, 2, GROUP_ID);
    cluster.scheduler.runForMillis(10_000);
    setRoundTripMillis("c", 400);
    cluster.scheduler.runForMillis(10_000);
    TestMember second = TestMember.start(cluster, protocol, 2, GROUP_ID);
    cluster.scheduler.runForMillis(10_000);

    assertThat(cluster.getStats(0).evictedMemberCount()).isZero();
    assertThat(List.of(first.partitions, second.partitions)).noneMatch(List::isEmpty);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void silentBrokerDoesNotEvictTheOnlySubscriberOfATopic(Protocol protocol) {
    watchBrokersFromRegionC();
    TestMember.start(cluster, protocol, 0, GROUP_ID).topics = List.of("other");
    TestMember member = TestMember.start(cluster, protocol, 2, GROUP_ID);
    cluster.scheduler.runForMillis(10_000);
    assertThat(member.partitions).isNotEmpty();

    cluster.powerOff(2);
    cluster.scheduler.runForMillis(10_000);

    assertThat(cluster.getStats(0).evictedMemberCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "2500, 0", "4000, 1"})
  void onlyAPauseOfThreeSecondsEvictsDespiteAFastSession(int pauseMillis, int expectedCount) {
    startMembersWithAFastSession();
    SimulatedNode broker = cluster.getBroker(2).node();
    cluster.silentIndexes.add(2);

    broker.pause();
    cluster.scheduler.runForMillis(pauseMillis);
    broker.resume();
    cluster.scheduler.runForMillis(3_000);

    assertThat(cluster.getStats(0).evictedMemberCount()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"4000, 0", "9000, 1"})
  void brokerThatResumesDuringTheLookupsKeepsItsMembers(int pauseMillis, int expectedCount) {
    List<TestMember> members = startMembersWithAFastSession();
    cluster.scheduler.runForMillis(1_000);
    TestConnection connection = cluster.connect(0);
    connection.await(connection.sendCommit(members.getFirst(), 1));
    cluster.offsetLookupMillis = 4_000;
    SimulatedNode broker = cluster.getBroker(2).node();
    cluster.silentIndexes.add(2);

    broker.pause();
    cluster.scheduler.runForMillis(pauseMillis);
    broker.resume();
    cluster.scheduler.runForMillis(8_000);

    assertThat(cluster.getStats(0).evictedMemberCount()).isEqualTo(expectedCount);
  }

  private List<TestMember> startMembersWithAFastSession() {
    watchBrokersFromRegionC();
    SimulatedNode neighbor = cluster.getBroker(5).node();
    neighbor
        .getLoop()
        .execute(() -> neighbor.getTransport().setInterest(Service.METADATA, 3, PeerInterest.FAST));
    return cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 0, 5);
  }

  @Test
  void onlyASilenceOfThreeSecondsEvictsDespiteAFastSession() {
    startMembersWithAFastSession();

    cluster.powerOff(2);

    assertThat(
            cluster.scheduler.runUntil(() -> cluster.getStats(0).evictedMemberCount() > 0, 3_500))
        .isGreaterThan(2_900);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void membersOfADegradedRegionTakeOverFromAnUnreachableOne(Protocol protocol) {
    List<TestMember> members = cluster.startMembers(protocol, GROUP_ID, 1, 2);
    SimulatedNode degraded = cluster.getBroker(1).node();
    for (int startMillis = 0; startMillis < 60_000; startMillis += 700) {
      cluster.scheduler.scheduleMillis(startMillis, degraded::pause);
      cluster.scheduler.scheduleMillis(startMillis + 300, degraded::resume);
    }
    cluster.awaitBalance(members.subList(1, 2), 30_000);

    cluster.network.isolateRegion("c");

    cluster.awaitBalance(members.subList(0, 1), 10_000);
    assertThat(cluster.getBroker(0).groups().getHealth().getRegionStatus("b"))
        .isEqualTo(RegionStatus.DEGRADED);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void memberBehindAnotherRegionsGatewayIsEvictedOnlyWhenItGoesSilent(Protocol protocol) {
    cluster.kill(1);
    cluster.kill(4);
    TestMember local = TestMember.start(cluster, protocol, 0, GROUP_ID);
    TestMember moved = TestMember.start(cluster, protocol, 2, GROUP_ID);
    moved.connection.clientRegion = "b";
    cluster.scheduler.runForMillis(60_000);
    cluster.awaitBalance(List.of(local, moved), 0);
    assertThat(cluster.getStats(0).evictedMemberCount()).isZero();

    moved.stop();

    cluster.awaitBalance(List.of(local), 10_000);
  }

  /** The long outage outlasts the record of the eviction. */
  @ParameterizedTest
  @ValueSource(ints = {0, 130_000})
  void evictedMemberRejoinsAMixedGroupWhoseClassicAssignorHasUserData(int outageMillis) {
    TestMember consumer = cluster.startMembers(Protocol.CONSUMER, GROUP_ID, 2).getFirst();
    TestMember classic = TestMember.start(cluster, Protocol.CLASSIC, 0, GROUP_ID);
    ((ClassicTestMember) classic).assignmentUserData = ByteBuffer.allocate(4);
    cluster.awaitBalance(List.of(consumer, classic), 15_000);
    cluster.network.isolateRegion("c");
    cluster.awaitBalance(List.of(classic), 10_000);
    cluster.scheduler.runForMillis(outageMillis);

    cluster.network.heal();

    cluster.awaitBalance(List.of(consumer, classic), 30_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void classicSurvivorOfAMixedGroupGetsAddedPartitions(boolean coordinatorFails) {
    TestMember consumer = cluster.startMembers(Protocol.CONSUMER, GROUP_ID, 2).getFirst();
    TestMember classic = TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID);
    cluster.awaitBalance(List.of(consumer, classic), 15_000);
    cluster.network.isolateRegion("c");
    cluster.awaitBalance(List.of(classic), 10_000);
    consumer.stop();
    cluster.network.heal();
    cluster.scheduler.runForMillis(10_000);

    if (coordinatorFails) {
      cluster.kill(0);
    }
    cluster.putTopic(GroupCluster.TOPIC, GroupCluster.PARTITION_COUNT + 1);

    cluster.scheduler.runUntil(
        () -> classic.partitions.size() > GroupCluster.PARTITION_COUNT, 10_000);
  }

  @Test
  void memberRejoinsAGroupThatWasDeletedDuringItsOutage() {
    TestMember member = cluster.startMembers(Protocol.CONSUMER, GROUP_ID, 2).getFirst();
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(130_000);
    TestConnection connection = cluster.connect(0);
    assertThat(connection.await(connection.sendCommit(member, 1)))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    cluster.network.heal();

    cluster.scheduler.runUntil(() -> member.partitions.isEmpty(), 10_000);
    cluster.awaitBalance(List.of(member), 10_000);
  }

  @Test
  void consumerProtocolMemberWaitsForAClassicGroupThatIsForming() {
    TestMember classic = TestMember.start(cluster, Protocol.CLASSIC, 0, GROUP_ID);
    cluster.scheduler.runForMillis(1_000);
    TestMember consumer = TestMember.start(cluster, Protocol.CONSUMER, 1, GROUP_ID);

    cluster.awaitBalance(List.of(classic, consumer), 15_000);
  }

  /** The long delay outlasts the two sweeps after which departures are forgotten. */
  @ParameterizedTest
  @ValueSource(ints = {0, 130_000})
  void staticMemberThatRestartedDuringARebalanceSurvivesAFailover(int delayMillis) {
    List<TestMember> members =
        new ArrayList<>(cluster.startMembers(Protocol.CLASSIC_STATIC, GROUP_ID, 1, 2));
    ClassicTestMember survivor = (ClassicTestMember) members.getFirst();
    survivor.withholdsSync = true;
    members.getLast().stop();
    ClassicTestMember added =
        (ClassicTestMember) TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID);
    added.withholdsSync = true;
    cluster.scheduler.runForMillis(500);
    ClassicTestMember restarted =
        new ClassicTestMember(cluster, 2, GROUP_ID, members.getLast().instanceId, 9);
    restarted.withholdsSync = true;
    restarted.join();
    cluster.scheduler.runUntil(() -> restarted.epoch > 0, 5_000);
    cluster.scheduler.runForMillis(delayMillis);

    cluster.kill(0);
    List.of(survivor, added, restarted).forEach(member -> member.withholdsSync = false);

    cluster.awaitBalance(List.of(survivor, added, restarted), 15_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void groupWithAnUncommittedPartitionWaitsForTheSessionTimeout(Protocol protocol) {
    String groupId = GroupCluster.createGroupId(1);
    cluster.connect(0).commit(groupId, 0);
    List<TestMember> members = cluster.startMembers(protocol, groupId, 0, 2);

    cluster.network.isolateRegion("c");

    assertThat(
            cluster.scheduler.runUntil(
                () -> members.getFirst().partitions.size() == GroupCluster.PARTITION_COUNT, 50_000))
        .isGreaterThan(42_000);
  }

  @ParameterizedTest
  @CsvSource({"consumer, stream", "connect, sessioned"})
  void streamsOrConnectMemberKeepsItsTasksUntilItsSessionTimeout(
      String protocolType, String protocolName) {
    List<TestMember> members =
        List.of(
            TestMember.start(cluster, Protocol.CLASSIC, 0, GROUP_ID),
            TestMember.start(cluster, Protocol.CLASSIC, 2, GROUP_ID));
    for (TestMember member : members) {
      ((ClassicTestMember) member).protocolType = protocolType;
      ((ClassicTestMember) member).protocolName = protocolName;
    }
    cluster.awaitBalance(members, 15_000);

    cluster.network.isolateRegion("c");

    assertThat(
            cluster.scheduler.runUntil(
                () -> members.getFirst().partitions.size() == GroupCluster.PARTITION_COUNT, 50_000))
        .isGreaterThan(42_000);
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.0.2, 0, 0, 42000, 50000",
    "librdkafka, 2.0.2, 1, 0, 42000, 50000",
    "confluent-kafka-python, 1.7.0-rdkafka-2.0.2, 1, 2, 42000, 50000",
    "scan-service, 1.9.2, 1, 2, 42000, 50000",
    "librdkafka, 2.1.0, 1, 0, 0, 3000",
    "confluent-kafka-python, 1.7.0-rdkafka-2.13.2, 0, 2, 0, 3000"
  })
  void groupWaitsForTheSessionTimeoutOnlyWithLibrdkafkaBeforeVersion21(
      String name,
      String version,
      int memberIndex,
      int shardIndex,
      long minMillis,
      long maxMillis) {
    String groupId = GroupCluster.createGroupId(shardIndex);
    cluster.commitInitialOffsets(groupId);
    TestMember survivor = TestMember.start(cluster, Protocol.CLASSIC, 0, groupId);
    List<TestMember> members =
        List.of(survivor, TestMember.start(cluster, Protocol.CLASSIC, 2, groupId));
    members.get(memberIndex).reconnectAs(name, version);
    cluster.awaitBalance(members, 15_000);
    cluster.scheduler.runForMillis(4_000);

    cluster.network.isolateRegion("c");

    assertThat(
            cluster.scheduler.runUntil(
                () -> survivor.partitions.size() == GroupCluster.PARTITION_COUNT, maxMillis))
        .isGreaterThan(minMillis);
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java, COORDINATOR_NOT_AVAILABLE", "'', NONE"})
  void isolatedRegionNamesNoCoordinatorToJavaClients(String softwareName, Errors expectedError) {
    TestConnection connection = cluster.connect(2).identifyAs(softwareName);
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(ShardRouter.HOLD_MILLIS);
    assertThat(findCoordinator(connection)).isEqualTo(expectedError);
    assertThat(findCoordinator(cluster.connect(0).identifyAs(softwareName))).isEqualTo(Errors.NONE);

    cluster.network.heal();
    cluster.scheduler.runForMillis(3_000);

    assertThat(findCoordinator(connection)).isEqualTo(Errors.NONE);
  }

  private static Errors findCoordinator(TestConnection connection) {
    FindCoordinatorResponseData response =
        connection.call(new FindCoordinatorRequestData().setKey(GROUP_ID), 3);
    return Errors.forCode(response.errorCode());
  }

  @Test
  void evictionResumesWhenTheLastOldLibrdkafkaMemberHasExpired() {
    List<TestMember> members = startWithOldLibrdkafkaMember();
    members.getFirst().stop();
    cluster.awaitBalance(members.subList(1, 3), 50_000);

    cluster.network.isolateRegion("c");

    cluster.awaitBalance(members.subList(1, 2), 4_000);
  }

  @Test
  void neitherASilentBrokerNorAnUnusedIdRebalancesAGroupWithOldLibrdkafka() {
    watchBrokersFromRegionC();
    List<TestMember> members = startWithOldLibrdkafkaMember();
    int generation = members.getFirst().epoch;

    cluster.connect(1).call(ClassicTestMember.createJoinRequest(GROUP_ID, "", null), 9);
    cluster.powerOff(2);
    cluster.scheduler.runForMillis(30_000);

    cluster.awaitBalance(members, 0);
    assertThat(members.getFirst().epoch).isEqualTo(generation);
  }

  /** Starts one member per region, of which the first uses librdkafka 2.0.2. */
  private List<TestMember> startWithOldLibrdkafkaMember() {
    List<TestMember> members =
        IntStream.range(0, 3)
            .mapToObj(index -> TestMember.start(cluster, Protocol.CLASSIC, index, GROUP_ID))
            .toList();
    members.getFirst().reconnectAs("librdkafka", "2.0.2");
    cluster.awaitBalance(members, 15_000);
    return members;
  }

  private void watchBrokersFromRegionC() {
    GroupCluster.Broker substitute = cluster.getBroker(5);
    substitute
        .node()
        .getLoop()
        .execute(() -> substitute.groups().getHealth().watchBrokers(List.of(1, 2, 3)));
  }

  @Test
  void successorDoesNotWaitForAStaticMemberThatWasRemovedByItsInstanceId() {
    List<TestMember> members = cluster.startMembers(Protocol.CLASSIC_STATIC, GROUP_ID, 1, 2);
    members.getLast().stop();
    var removed =
        new LeaveGroupRequestData.MemberIdentity().setGroupInstanceId(members.getLast().instanceId);
    cluster
        .connect(1)
        .call(new LeaveGroupRequestData().setGroupId(GROUP_ID).setMembers(List.of(removed)), 4);
    cluster.kill(0);

    cluster.awaitBalance(members.subList(0, 1), 10_000);
  }

  private void setRoundTripMillis(String region, int millis) {
    GroupCluster.REGIONS.stream()
        .filter(other -> !other.equals(region))
        .forEach(other -> cluster.network.setRoundTripMillis(region, other, millis));
  }
}
