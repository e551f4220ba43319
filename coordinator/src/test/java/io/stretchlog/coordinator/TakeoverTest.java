package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** How soon, and when not, the members of an impaired region are replaced; in simulated time. */
class TakeoverTest {
  /** Leaves 0.5 s of the 3 s delivery target for fetching offsets and records. */
  private static final long TAKEOVER_LIMIT_MILLIS = 2_500;

  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);

  @BeforeEach
  void commitInitialOffsets() {
    cluster.commitInitialOffsets(GROUP_ID);
  }

  /** Region a also holds the coordinator. The delay varies the phase of the heartbeats. */
  static Stream<Arguments> listOutages() {
    return Stream.of(Protocol.CLASSIC, Protocol.CONSUMER)
        .flatMap(protocol ->
            Stream.of("a", "c")
                .flatMap(region ->
                    Stream.of(5_000, 5_770, 6_540, 7_310)
                        .map(delayMillis -> Arguments.of(protocol, region, delayMillis))));
  }

  @ParameterizedTest
  @MethodSource("listOutages")
  void survivorsTakeOverInAnyPhaseOfTheirHeartbeats(
      Protocol protocol, String region, int delayMillis) {
    List<TestMember> members = new ArrayList<>(startMembers(protocol, delayMillis));
    members.remove(GroupCluster.REGIONS.indexOf(region));

    cluster.network.isolateRegion(region);
    cluster.awaitBalance(members, TAKEOVER_LIMIT_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("listOutages")
  void interruptionOfOneSecondEvictsNobody(Protocol protocol, String region, int delayMillis) {
    List<TestMember> members = startMembers(protocol, delayMillis);
    List<String> before = TestMember.describeMembers(members);

    cluster.network.isolateRegion(region);
    cluster.scheduler.runForMillis(1_000);
    cluster.network.heal();
    cluster.scheduler.runForMillis(10_000);

    assertThat(TestMember.describeMembers(members)).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, a", "CLASSIC, c", "CLASSIC_STATIC, c", "CONSUMER, a", "CONSUMER_STATIC, c"})
  void membersOfADegradedRegionStayOutUntilItRecovers(Protocol protocol, String region) {
    List<TestMember> members = startMembers(protocol, 5_000);
    List<TestMember> survivors = new ArrayList<>(members);
    survivors.remove(GroupCluster.REGIONS.indexOf(region));

    setRoundTripMillis(region, 400);
    cluster.awaitBalance(survivors, 4_500);
    cluster.scheduler.runForMillis(2_000);
    List<String> before = TestMember.describeMembers(survivors);
    cluster.scheduler.runForMillis(60_000);
    assertThat(TestMember.describeMembers(survivors)).isEqualTo(before);

    setRoundTripMillis(region, 30);
    cluster.awaitBalance(members, 15_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void degradedRegionKeepsAGroupsLastMembers(Protocol protocol) {
    setRoundTripMillis("c", 400);
    cluster.scheduler.runForMillis(10_000);
    List<TestMember> members = cluster.startMembers(protocol, GROUP_ID, 2);
    List<String> before = TestMember.describeMembers(members);
    cluster.scheduler.runForMillis(20_000);
    assertThat(TestMember.describeMembers(members)).isEqualTo(before);

    cluster.startMembers(protocol, GROUP_ID, 1);
  }

  /** Broker 2 has all of region c's replicas, and broker 5 keeps the region healthy. */
  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void memberWhosePartitionsAreAllOnASilentBrokerIsEvicted(Protocol protocol) {
    connectSubstituteGateway();
    List<TestMember> members = startMembers(protocol, 5_000);

    cluster.powerOff(2);
    cluster.awaitBalance(members.subList(0, 2), 4_500);

    TestMember rejoining = TestMember.start(cluster, protocol, 5, GROUP_ID);
    assertThat(cluster.scheduler.runUntil(() -> !rejoining.partitions.isEmpty(), 70_000))
        .isGreaterThan(60_000);
  }

  @Test
  void commitEndsAWaitingHeartbeatWithAtMostOneErrorInARow() {
    HeartbeatRequestData heartbeat = joinAndCreateHeartbeat();
    TestConnection connection = cluster.connect(1).identifyAs("apache-kafka-java");

    for (Errors expected : List.of(Errors.REQUEST_TIMED_OUT, Errors.NONE)) {
      CompletableFuture<HeartbeatResponseData> response = connection.send(heartbeat, 4);
      cluster.scheduler.runForMillis(1_000);
      assertThat(response).isNotDone();
      connection.commit("other", 1);
      assertThat(response)
          .isCompletedWithValue(new HeartbeatResponseData().setErrorCode(expected.code()));
    }
  }

  @Test
  void heartbeatOfAnUnknownLibraryDoesNotWait() {
    CompletableFuture<HeartbeatResponseData> response =
        cluster.connect(1).send(joinAndCreateHeartbeat(), 4);
    cluster.scheduler.runForMillis(100);

    assertThat(response).isCompletedWithValue(new HeartbeatResponseData());
  }

  /** The second member has no partitions on the silent broker, so it is not evicted at once. */
  @Test
  void rebalanceDoesNotWaitForAMemberWhoseGatewayIsSilent() {
    connectSubstituteGateway();
    List<TestMember> members =
        new ArrayList<>(cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 0, 2));
    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.powerOff(2);
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitBalance(members, 0);

    members.set(1, TestMember.start(cluster, Protocol.CLASSIC, 5, GROUP_ID));
    cluster.awaitBalance(members, TAKEOVER_LIMIT_MILLIS);
  }

  /** HAProxy closes its connection after 9.9 s. A dead member is still removed. */
  @ParameterizedTest
  @CsvSource({"CLASSIC, 12500, NONE", "CONSUMER, 12500, NONE", "CLASSIC, 14000, UNKNOWN_MEMBER_ID"})
  void shortSessionOutlastsTheSilenceOfAGateway(
      Protocol groupProtocol, int silenceMillis, Errors expected) {
    connectSubstituteGateway();
    TestMember.start(cluster, groupProtocol, 5, GROUP_ID).topics = List.of("other");
    cluster.scheduler.runForMillis(5_000);
    var member = (ClassicTestMember) TestMember.start(cluster, Protocol.CLASSIC, 2, GROUP_ID);
    member.sessionTimeoutMillis = 10_000;
    cluster.scheduler.runForMillis(15_000);
    assertThat(member.partitions).isNotEmpty();

    cluster.powerOff(2);
    cluster.scheduler.runForMillis(silenceMillis);

    HeartbeatResponseData response = cluster.connect(5).call(member.createHeartbeat(), 4);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(expected);
  }

  private void connectSubstituteGateway() {
    GroupCluster.Broker broker = cluster.getBroker(5);
    broker
        .node()
        .getLoop()
        .execute(() -> broker.groups().getHealth().watchBrokers(List.of(1, 2, 3)));
  }

  private HeartbeatRequestData joinAndCreateHeartbeat() {
    return ((ClassicTestMember) cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 1).getFirst())
        .createHeartbeat();
  }

  private List<TestMember> startMembers(Protocol protocol, int delayMillis) {
    List<TestMember> members = cluster.startMembers(protocol, GROUP_ID, 0, 1, 2);
    cluster.scheduler.runForMillis(delayMillis);
    return members;
  }

  private void setRoundTripMillis(String region, int millis) {
    GroupCluster.REGIONS.stream()
        .filter(other -> !other.equals(region))
        .forEach(other -> cluster.network.setRoundTripMillis(region, other, millis));
  }
}
