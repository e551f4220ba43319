package io.stretchlog.coordinator;

import static io.stretchlog.coordinator.TestMember.describeMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rebalances under coordinator changes and region outages, in simulated time. */
class MembershipTest {
  /** Leaves 2 s of the 10 s delivery target for fetching offsets and records. */
  private static final long TAKEOVER_LIMIT_MILLIS = 8_000;

  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);

  @BeforeEach
  void commitInitialOffsets() {
    cluster.commitInitialOffsets(GROUP_ID);
  }

  static Stream<Object[]> listOutages() {
    return Stream.of(Protocol.values())
        .flatMap(
            protocol -> IntStream.range(0, 3).mapToObj(region -> new Object[] {protocol, region}));
  }

  /** Region 0 also holds the coordinator, so its successor must know the members' regions. */
  @ParameterizedTest
  @MethodSource("listOutages")
  void survivorsTakeOverFromASilentRegionAndShareAgainWhenItReturns(
      Protocol protocol, int darkRegion) {
    List<TestMember> members = startMembers(protocol, 0, 1, 2, 3, 4, 5);
    List<TestMember> survivors =
        IntStream.range(0, 6)
            .filter(brokerIndex -> brokerIndex % 3 != darkRegion)
            .mapToObj(members::get)
            .toList();
    cluster.network.isolateRegion(GroupCluster.REGIONS.get(darkRegion));
    cluster.awaitBalance(survivors, TAKEOVER_LIMIT_MILLIS);
    cluster.scheduler.runForMillis(5_000);
    cluster.network.heal();
    cluster.awaitBalance(members, TAKEOVER_LIMIT_MILLIS);
  }

  @ParameterizedTest
  @EnumSource(Protocol.class)
  void rebalanceInProgressDoesNotWaitForMembersOfASilentRegion(Protocol protocol) {
    List<TestMember> members = new ArrayList<>(startMembers(protocol, 1, 2));
    TestMember.start(cluster, protocol, 4, GROUP_ID);
    cluster.scheduler.runForMillis(150);
    cluster.network.isolateRegion("b");
    cluster.awaitBalance(List.of(members.get(1)), TAKEOVER_LIMIT_MILLIS);
  }

  /** A sarama client, which joins in version 1, can share its connection among consumers. */
  @ParameterizedTest
  @CsvSource({"5, 0, 4000", "1, 42000, 50000"})
  void rebalanceDoesNotWaitForAnIdThatKafkaJsHasDiscarded(
      int joinVersion, long minMillis, long maxMillis) {
    TestMember other = startMembers(Protocol.CLASSIC, 0).getFirst();
    var discarding = new ClassicTestMember(cluster, 1, GROUP_ID, null, joinVersion);
    discarding.reconnectAs("", "");
    discarding.join();
    cluster.awaitBalance(List.of(other, discarding), 5_000);
    var rejoining = new ClassicTestMember(cluster, 1, GROUP_ID, null, joinVersion);
    rejoining.connection = discarding.connection;
    discarding.reconnectAs("", "");
    discarding.stop();

    rejoining.join();

    assertThat(cluster.scheduler.runUntil(() -> !rejoining.partitions.isEmpty(), 50_000))
        .isBetween(minMillis, maxMillis);
    cluster.awaitBalance(List.of(other, rejoining), 1_000);
  }

  @Test
  void memberThatOnlyReceivedItsIdIsEvictedWithItsRegion() {
    List<TestMember> members = startMembers(Protocol.CLASSIC, 0, 1);
    TestMember pending = TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID);
    cluster.scheduler.runUntil(() -> !pending.memberId.isEmpty(), 1_000);
    pending.stop();
    cluster.network.isolateRegion("b");
    cluster.awaitBalance(List.of(members.getFirst()), TAKEOVER_LIMIT_MILLIS);
  }

  @Test
  void lostMemberIdResponseDoesNotBlockTheRebalance() {
    List<TestMember> members = new ArrayList<>(startMembers(Protocol.CLASSIC, 0, 2));
    members.add(TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID));
    cluster.scheduler.runForMillis(15);
    cluster.resetConnections(0, 1);
    cluster.awaitBalance(members, TAKEOVER_LIMIT_MILLIS);
  }

  @Test
  void staticMemberMayRepeatItsJoinButAnotherMayNotTakeItsInstanceId() {
    List<TestMember> members = startMembers(Protocol.CONSUMER_STATIC, 0, 1);
    var join =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId("first")
            .setInstanceId("instance")
            .setRebalanceTimeoutMs(TestMember.REBALANCE_TIMEOUT_MILLIS)
            .setSubscribedTopicNames(List.of("other"))
            .setTopicPartitions(List.of());

    assertThat(
            Stream.of("first", "first", "second")
                .map(memberId ->
                    cluster
                        .connect(2)
                        .<ConsumerGroupHeartbeatResponseData>call(join.setMemberId(memberId), 1))
                .map(response -> Errors.forCode(response.errorCode())))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.UNRELEASED_INSTANCE_ID);
    cluster.awaitBalance(members, TAKEOVER_LIMIT_MILLIS);
  }

  @Test
  void memberThatUsesItsIdLateJoinsAtOnce() {
    startMembers(Protocol.CLASSIC, 0);
    TestConnection connection = cluster.connect(1);
    JoinGroupRequestData request = ClassicTestMember.createJoinRequest(GROUP_ID, "", null);
    JoinGroupResponseData response = connection.call(request, 5);
    assertThat(response.errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
    cluster.scheduler.runForMillis(20_000);
    response = connection.call(request.setMemberId(response.memberId()), 5);
    assertThat(response.errorCode()).isZero();
    assertThat(response.generationId()).isGreaterThan(1);
  }

  @Test
  void successorDoesNotWaitForAMemberThatLeftJustBeforeTheChange() {
    List<TestMember> members = startMembers(Protocol.CLASSIC, 1, 2);
    TestMember leaver = members.getFirst();
    leaver.stop();
    LeaveGroupResponseData response =
        cluster
            .connect(1)
            .call(new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(leaver.memberId), 1);
    assertThat(response.errorCode()).isZero();
    cluster.kill(0);
    cluster.awaitBalance(List.of(members.getLast()), TAKEOVER_LIMIT_MILLIS);
  }

  @ParameterizedTest
  @EnumSource(Protocol.class)
  void membersKeepGenerationAndAssignmentWhenTheCoordinatorDies(Protocol protocol) {
    List<TestMember> members = startMembers(protocol, 1, 2, 5);
    cluster.scheduler.runForMillis(4_000);
    List<String> before = describeMembers(members);
    cluster.powerOff(0);
    cluster.scheduler.runForMillis(50_000);
    assertThat(describeMembers(members)).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource(Protocol.class)
  void predecessorWhoseClockWasAheadDelaysNoRebalance(Protocol protocol) {
    cluster.setClockOffset(0, 3_600_000);
    List<TestMember> members = startMembers(protocol, 0, 1, 2);
    cluster.network.isolateRegion("a");
    cluster.awaitBalance(members.subList(1, 3), TAKEOVER_LIMIT_MILLIS);
  }

  @Test
  void shortOutageEvictsNobody() {
    List<TestMember> members = startMembers(Protocol.CLASSIC, 0, 1, 2);
    List<String> before = describeMembers(members);
    cluster.network.isolateRegion("a");
    cluster.scheduler.runForMillis(1_500);
    cluster.network.heal();
    cluster.scheduler.runForMillis(10_000);
    assertThat(describeMembers(members)).isEqualTo(before);
  }

  @Test
  void cutOfOneLinkEvictsNobody() {
    List<TestMember> members = startMembers(Protocol.CLASSIC, 0, 1, 2);
    List<String> before = describeMembers(members);
    cluster.network.cut("a", "b");
    cluster.scheduler.runForMillis(50_000);
    assertThat(describeMembers(members)).isEqualTo(before);
  }

  @Test
  void memberThatMovedToAnotherRegionOutlivesItsFirstRegion() {
    List<TestMember> members = startMembers(Protocol.CLASSIC, 0, 1);
    members.getLast().connection = cluster.connect(2);
    cluster.scheduler.runForMillis(4_000);
    List<String> before = describeMembers(members);
    cluster.network.isolateRegion("b");
    cluster.scheduler.runForMillis(10_000);
    assertThat(describeMembers(members)).isEqualTo(before);
  }

  @Test
  void waitingJoinMovesToTheNextCoordinator() {
    List<TestMember> members = new ArrayList<>(startMembers(Protocol.CLASSIC, 1, 2));
    members.add(TestMember.start(cluster, Protocol.CLASSIC, 3, GROUP_ID));
    cluster.scheduler.runForMillis(300);
    cluster.moveCoordinator(0, 0, 1);
    cluster.awaitBalance(members, TAKEOVER_LIMIT_MILLIS);
  }

  @Test
  void memberThatWithholdsSyncIsRemovedAtTheRebalanceTimeout() {
    ClassicTestMember member =
        (ClassicTestMember) TestMember.start(cluster, Protocol.CLASSIC_OLDEST, 1, GROUP_ID);
    member.withholdsSync = true;
    cluster.scheduler.runUntil(() -> member.epoch == 1, 5_000);
    String firstMemberId = member.memberId;
    // Version 0 has no rebalance timeout of its own and uses the session timeout of 45 s.
    assertThat(cluster.scheduler.runUntil(() -> !member.memberId.equals(firstMemberId), 50_000))
        .isGreaterThan(44_000);
  }

  @Test
  void consumerProtocolFollowsNewPartitionsAndTopics() {
    ConsumerTestMember member =
        (ConsumerTestMember) TestMember.start(cluster, Protocol.CONSUMER, 4, GROUP_ID);
    member.topicRegex = ".*s";
    cluster.awaitBalance(List.of(member), 5_000);
    cluster.putTopic(GroupCluster.TOPIC, 8);
    cluster.scheduler.runUntil(() -> member.partitions.size() == 8, 5_000);
    cluster.putTopic("orders", 2);
    cluster.scheduler.runUntil(() -> member.partitions.size() == 10, 15_000);
    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.scheduler.runUntil(() -> member.partitions.size() == 2, 5_000);
    assertThat(member.partitions).containsExactly(0, 1);
  }

  private List<TestMember> startMembers(Protocol protocol, int... brokerIndexes) {
    return cluster.startMembers(protocol, GROUP_ID, brokerIndexes);
  }
}
