package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.coordinator.TestProducer.Version;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member of region c rejoins after its successor has committed offset 50 of partition 0. */
class RejoinFenceTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);

  @BeforeEach
  void commitInitialOffsets() {
    cluster.commitInitialOffsets(GROUP_ID);
  }

  @ParameterizedTest
  @CsvSource({
    "CONSUMER, apache-kafka-java, 0, UNKNOWN_MEMBER_ID",
    "CLASSIC, '', 0, POLICY_VIOLATION",
    "CLASSIC, '', 300000, NONE",
    "CLASSIC, apache-kafka-java, 0, NONE"
  })
  void memberThatRejoinsInTheBackgroundCannotLowerItsSuccessorsOffset(
      Protocol protocol, String softwareName, int delayMillis, Errors expectedError) {
    TestMember member = evictAndRejoin(protocol, softwareName);
    cluster.scheduler.runForMillis(delayMillis);

    assertThat(commitOffset(member, 40)).isEqualTo(expectedError);

    assertThat(commitOffset(member, 60)).isEqualTo(Errors.NONE);
  }

  @Test
  void javaMemberCommitsNoTransactionUntilItHasFetchedItsOffsets() {
    TestMember member = evictAndRejoin(Protocol.CONSUMER, "apache-kafka-java");
    TestProducer producer = TestProducer.start(cluster, Version.V1, 2, "producer");
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);

    assertThat(producer.commitOffset(TestProducer.createRequest(member), 60))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    var fetch = new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setMemberId(member.memberId);
    member.connection.await(member.connection.sendFetch(fetch.setTopics(null), 9));
    producer.sendOffset(member, 60);
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 50})
  void otherMemberCommitsNoFirstTransactionOfItsSuccessorsInput(long offset) {
    TestMember member = evictAndRejoin(Protocol.CLASSIC, "librdkafka");
    TestProducer producer = TestProducer.start(cluster, Version.V1, 2, "producer");
    assertThat(producer.addGroup(GROUP_ID)).isEqualTo(Errors.NONE);

    assertThat(producer.commitOffset(TestProducer.createRequest(member), offset))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    producer.sendOffset(member, 51);
    producer.sendOffset(member, offset);
  }

  @ParameterizedTest
  @CsvSource({
    "CONSUMER, apache-kafka-java, UNKNOWN_MEMBER_ID",
    "CLASSIC, librdkafka, POLICY_VIOLATION",
    "CLASSIC_STATIC, librdkafka, POLICY_VIOLATION"
  })
  void memberIsFencedAlthoughANewMemberOfItsRegionHasJoinedFirst(
      Protocol protocol, String softwareName, Errors expectedError) {
    List<TestMember> members = evictPausedMember(protocol, softwareName);
    TestMember added = TestMember.start(cluster, protocol, 2, GROUP_ID);
    cluster.awaitBalance(List.of(members.getFirst(), added), 30_000);

    members.getLast().resume();
    cluster.scheduler.runForMillis(15_000);

    assertThat(commitOffset(members.getLast(), 40)).isEqualTo(expectedError);
    assertThat(commitOffset(members.getLast(), 60)).isEqualTo(Errors.NONE);
  }

  @Test
  void memberIsFencedAlthoughItHasLostTheResponseWithItsNewId() {
    List<TestMember> members = evictPausedMember(Protocol.CLASSIC, "librdkafka");
    cluster.scheduler.runForMillis(10_000);
    TestConnection connection = cluster.connect(2).identifyAs("librdkafka", "4.4.0");
    JoinGroupResponseData response =
        connection.await(
            connection.send(ClassicTestMember.createJoinRequest(GROUP_ID, "", null), 9));
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.MEMBER_ID_REQUIRED);

    members.getLast().resume();
    cluster.scheduler.runForMillis(15_000);

    assertThat(commitOffset(members.getLast(), 40)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(ints = {60_000, 100_000, 130_000, 250_000})
  void memberIsFencedAfterALongOutage(int outageMillis) {
    List<TestMember> members = evictPausedMember(Protocol.CLASSIC, "librdkafka");
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(outageMillis);
    cluster.network.heal();
    cluster.scheduler.runForMillis(30_000);

    members.getLast().resume();
    cluster.scheduler.runForMillis(15_000);

    assertThat(commitOffset(members.getLast(), 40)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(commitOffset(members.getLast(), 60)).isEqualTo(Errors.NONE);
  }

  private TestMember evictAndRejoin(Protocol protocol, String softwareName) {
    List<TestMember> members = evictPausedMember(protocol, softwareName);
    members.getLast().resume();
    cluster.awaitBalance(members, 30_000);
    cluster.scheduler.runForMillis(10_000);
    return members.getLast();
  }

  /** Returns the successor and the evicted member, whose region is reachable again. */
  private List<TestMember> evictPausedMember(Protocol protocol, String softwareName) {
    TestMember successor = TestMember.start(cluster, protocol, 0, GROUP_ID);
    TestMember member = TestMember.start(cluster, protocol, 2, GROUP_ID);
    member.reconnectAs(softwareName, "4.4.0");
    cluster.awaitBalance(List.of(successor, member), 15_000);
    cluster.network.isolateRegion("c");
    cluster.awaitBalance(List.of(successor), 10_000);
    assertThat(commitOffset(successor, 50)).isEqualTo(Errors.NONE);
    member.pause();
    cluster.network.heal();
    return List.of(successor, member);
  }

  /** On the member's own connection, the commit would fail its waiting heartbeat. */
  private Errors commitOffset(TestMember member, long offset) {
    TestConnection connection = cluster.connect(0);
    return connection.await(connection.sendCommit(member, offset));
  }
}
