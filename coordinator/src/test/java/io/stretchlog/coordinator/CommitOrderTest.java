package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.kafka.api.ClientSoftware;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A commit that its client has resent or abandoned does not replace a newer one. */
class CommitOrderTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);

  @Test
  void delayedCommitIsNotMergedWithThoseOfAnotherConnection() {
    TestConnection current = cluster.connect(1);
    TestConnection abandoned = cluster.connect(1);
    var first = current.sendCommit(GROUP_ID, 1);
    var second = current.sendCommit(GROUP_ID, 40);
    var delayed = abandoned.sendCommit(GROUP_ID, 20);
    cluster.scheduler.runForMillis(1);
    abandoned.close();

    assertThat(List.of(current.await(first), current.await(second))).containsOnly(Errors.NONE);
    assertThat(abandoned.await(delayed)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(current.fetchOffset(GROUP_ID)).isEqualTo(40);
  }

  @Test
  void commitThatArrivesWithItsConnectionsCloseDoesNotUndoASeek() {
    TestConnection abandoned = cluster.connect(1);
    cluster.connect(1).commit(GROUP_ID, 10);
    var delayed = abandoned.sendCommit(GROUP_ID, 100);
    cluster.scheduler.runForMillis(1);
    abandoned.close();

    assertThat(abandoned.await(delayed)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.connect(1).fetchOffset(GROUP_ID)).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, librdkafka", "CONSUMER, librdkafka", "CLASSIC, scan-service"})
  void librdkafkaResendOnANewConnectionIsRefusedAndALaterSeekIsNot(
      Protocol protocol, String softwareName) {
    TestMember member = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    TestConnection connection = cluster.connect(4).identifyAs(softwareName);
    var results =
        LongStream.of(13, 15, 14)
            .mapToObj(offset -> connection.sendCommit(member, offset))
            .toList();

    assertThat(results.stream().map(connection::await))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(15);
    cluster.scheduler.runForMillis(5_000);
    assertThat(connection.await(connection.sendCommit(member, 3))).isEqualTo(Errors.NONE);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, ''", "CONSUMER, ''", "CLASSIC, platformatic-kafka"})
  void platformaticResendOnANewConnectionIsRefusedAndALaterSeekIsNot(
      Protocol protocol, String softwareName) {
    TestMember member = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    TestConnection connection = cluster.connect(4).identifyAs(softwareName);
    // A pooled connection can be older than the resend period.
    cluster.scheduler.runForMillis(60_000);
    var results =
        LongStream.of(13, 15, 14)
            .mapToObj(offset -> connection.sendCommit(member, offset, null))
            .toList();

    assertThat(results.stream().map(connection::await))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.POLICY_VIOLATION);
    assertThat(commitAsPlatformatic(connection, member, 12)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(15);
    cluster.scheduler.runForMillis(5_000);
    assertThat(commitAsPlatformatic(connection, member, 3)).isEqualTo(Errors.NONE);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void platformaticCanSeekAtOnceOnTheConnectionOfItsFirstJoin(Protocol protocol) {
    cluster.connect(1).commit(GROUP_ID, 20);
    TestMember member = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    TestConnection connection = member.connection.identifyAs("platformatic-kafka");

    assertThat(commitAsPlatformatic(connection, member, 3)).isEqualTo(Errors.NONE);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(3);
  }

  @Test
  void platformaticResendWithALaterGenerationIsRefusedAfterAnyDelay() {
    TestMember member = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 1).getFirst();
    TestConnection connection = cluster.connect(4);
    member.epoch--;
    var failedCommit = connection.sendCommit(member, 14, null);
    member.epoch++;
    assertThat(connection.await(failedCommit)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(commitAsPlatformatic(connection, member, 15)).isEqualTo(Errors.NONE);
    cluster.scheduler.runForMillis(60_000);

    assertThat(commitAsPlatformatic(connection, member, 14)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(15);
    assertThat(commitAsPlatformatic(connection, member, 14)).isEqualTo(Errors.NONE);
  }

  @Test
  void platformaticCommitsReplayedRecordsAfterARebalanceError() {
    TestMember member = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 1).getFirst();
    TestConnection connection = member.connection.identifyAs("platformatic-kafka");
    member.epoch--;
    var failedCommit = connection.sendCommit(member, 14, null);
    member.epoch++;
    assertThat(connection.await(failedCommit)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(commitAsPlatformatic(connection, member, 20)).isEqualTo(Errors.NONE);

    assertThat(commitAsPlatformatic(connection, member, 15)).isEqualTo(Errors.NONE);
    assertThat(commitAsPlatformatic(connection, member, 14)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(15);
  }

  @Test
  void connectionOfOneMemberDoesNotSupersedeThatOfAnother() {
    TestMember first = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 1).getFirst();
    TestMember second = TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID);
    cluster.awaitBalance(List.of(first, second), 15_000);

    for (TestMember member : List.of(second, first, second, first)) {
      assertThat(member.connection.await(member.connection.sendCommit(member, 5)))
          .isEqualTo(Errors.NONE);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CLASSIC_STATIC", "CONSUMER", "CONSUMER_STATIC"})
  void delayedCommitOfAFormerOwnerDoesNotReplaceThatOfAnotherMember(Protocol protocol) {
    TestMember formerOwner = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    int formerEpoch = formerOwner.epoch;
    TestConnection abandoned = cluster.connect(1);
    TestMember owner = TestMember.start(cluster, protocol, 1, GROUP_ID);
    cluster.awaitBalance(List.of(formerOwner, owner), 15_000);
    abandoned.partitionIndex = owner.partitions.getFirst();
    owner.connection.partitionIndex = owner.partitions.getFirst();
    assertThat(owner.connection.await(owner.connection.sendCommit(owner, 20)))
        .isEqualTo(Errors.NONE);

    int currentEpoch = formerOwner.epoch;
    for (long offset : List.of(10L, 30L)) {
      formerOwner.epoch = formerEpoch;
      var delayed = abandoned.sendCommit(formerOwner, offset);
      formerOwner.epoch = currentEpoch;
      assertThat(abandoned.await(delayed))
          .isIn(Errors.ILLEGAL_GENERATION, Errors.STALE_MEMBER_EPOCH);
    }
    assertThat(owner.connection.fetchOffset(GROUP_ID)).isEqualTo(20);
  }

  @Test
  void lowerCommitSucceedsWhileAnotherMemberCommitsItsPartition() {
    List<TestMember> members = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 1, 0);
    TestMember remote = members.getFirst();
    TestMember local = members.getLast();
    TestConnection remoteConnection = cluster.connect(1);
    TestConnection localConnection = cluster.connect(0);
    long offset = 100;
    assertThat(localConnection.await(localConnection.sendCommit(local, offset)))
        .isEqualTo(Errors.NONE);

    var lowerCommit = remoteConnection.sendCommit(remote, 5);
    while (!lowerCommit.isDone()) {
      assertThat(localConnection.await(localConnection.sendCommit(local, ++offset)))
          .isEqualTo(Errors.NONE);
    }

    assertThat(lowerCommit).isCompletedWithValue(Errors.NONE);
  }

  private static Errors commitAsPlatformatic(
      TestConnection connection, TestMember member, long offset) {
    return connection.await(connection.sendCommit(member, offset, null));
  }

  @Test
  void commitsThatAreOutOfOrderBuildNoBacklog() {
    TestConnection connection = cluster.connect(1).identifyAs("librdkafka");
    List<CompletableFuture<Errors>> results = new ArrayList<>();
    for (long index = 0; index < 2_000; index++) {
      results.add(connection.sendCommit(GROUP_ID, index ^ 1));
      cluster.scheduler.runForMillis(2);
    }

    cluster.scheduler.runUntil(results.getLast()::isDone, 300);
    assertThat(results.stream().map(connection::await).distinct()).containsExactly(Errors.NONE);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(1_998);
  }

  @Test
  void librdkafkaResendAfterARetriableErrorIsRefused() {
    TestConnection connection = cluster.connect(1).identifyAs("librdkafka");
    cluster.network.isolateRegion("b");
    assertThat(connection.await(connection.sendCommit(GROUP_ID, 14)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    cluster.network.heal();
    connection.commit(GROUP_ID, 15);

    assertThat(connection.await(connection.sendCommit(GROUP_ID, 14)))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(15);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void librdkafkaCanSeekAtOnceOnTheConnectionOfItsJoinAndWithoutAMemberId(Protocol protocol) {
    TestConnection tool = cluster.connect(1).identifyAs("librdkafka");
    tool.commit(GROUP_ID, 20);
    tool.commit(GROUP_ID, 10);
    TestMember member = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    TestConnection connection = member.connection.identifyAs("librdkafka");

    assertThat(connection.await(connection.sendCommit(member, 3))).isEqualTo(Errors.NONE);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(3);
  }

  @Test
  void librdkafkaResendOfAFailedCommitIsRefusedAfterAnyDelay() {
    TestConnection connection = cluster.connect(1).identifyAs("librdkafka");
    cluster.network.isolateRegion("b");
    assertThat(connection.await(connection.sendCommit(GROUP_ID, 14)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    cluster.network.heal();
    connection.commit(GROUP_ID, 20);
    cluster.scheduler.runForMillis(60_000);
    connection.commit(GROUP_ID, 15);

    assertThat(connection.await(connection.sendCommit(GROUP_ID, 14)))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(15);
    connection.commit(GROUP_ID, 14);
  }

  @ParameterizedTest
  @CsvSource({"1, NONE, 14", "40, REBALANCE_IN_PROGRESS, 15"})
  void librdkafkaCommitWithoutAMemberIdIsAResendOnlyOnAReconnection(
      int firstCorrelationId, Errors expectedError, long expectedOffset) {
    cluster.connect(1).commit(GROUP_ID, 15);
    TestConnection connection = cluster.connect(4).identifyAs("librdkafka");
    ClientSoftware.of(connection).recordCorrelationId(firstCorrelationId);

    assertThat(connection.await(connection.sendCommit(GROUP_ID, 14))).isEqualTo(expectedError);
    assertThat(connection.fetchOffset(GROUP_ID)).isEqualTo(expectedOffset);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 100", "CONSUMER, 100", "CLASSIC, 1", "CONSUMER, 1"})
  void delayedCommitDoesNotUndoOneOfItsMembersNewerConnection(Protocol protocol, long newOffset) {
    TestMember member = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    TestConnection abandoned = cluster.connect(1);
    assertThat(abandoned.await(abandoned.sendCommit(member, 5))).isEqualTo(Errors.NONE);
    cluster.scheduler.runForMillis(2_000);
    TestConnection current = cluster.connect(4);
    assertThat(current.await(current.sendCommit(member, newOffset))).isEqualTo(Errors.NONE);

    assertThat(abandoned.await(abandoned.sendCommit(member, 10))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(current.fetchOffset(GROUP_ID)).isEqualTo(newOffset);
    assertThat(abandoned.isOpen()).isFalse();
    TestConnection reopened = cluster.connect(1);
    assertThat(reopened.await(reopened.sendCommit(member, 10))).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void delayedCommitDoesNotUndoASeekToTheStoredOffset(Protocol protocol) {
    TestMember member = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    TestConnection abandoned = cluster.connect(1);
    assertThat(abandoned.await(abandoned.sendCommit(member, 5))).isEqualTo(Errors.NONE);
    TestConnection current = cluster.connect(4);
    assertThat(current.await(current.sendCommit(member, 5))).isEqualTo(Errors.NONE);

    assertThat(abandoned.await(abandoned.sendCommit(member, 10))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(current.fetchOffset(GROUP_ID)).isEqualTo(5);
  }

  @Test
  void memberThatReturnsToItsOlderConnectionIsProtectedFromTheNewer() {
    TestMember member = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 1).getFirst();
    TestConnection older = cluster.connect(1);
    cluster.scheduler.runForMillis(2_000);
    TestConnection newer = cluster.connect(4);
    assertThat(newer.await(newer.sendCommit(member, 5))).isEqualTo(Errors.NONE);
    if (older.await(older.sendCommit(member, 100)) == Errors.NOT_COORDINATOR) {
      TestConnection reopened = cluster.connect(1);
      assertThat(reopened.await(reopened.sendCommit(member, 100))).isEqualTo(Errors.NONE);
    }

    assertThat(newer.await(newer.sendCommit(member, 10))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.connect(1).fetchOffset(GROUP_ID)).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"1, 100, false", "4, 100, false", "4, 1, false", "1, 1, true", "4, 100, true"})
  void delayedFirstCommitWithoutAMemberIdIsRefusedAndItsRetryIsNot(
      int brokerIndex, long newOffset, boolean movesCoordinator) {
    TestConnection abandoned = cluster.connect(1);
    cluster.scheduler.runForMillis(2_000);
    TestConnection current = cluster.connect(brokerIndex);
    current.commit(GROUP_ID, newOffset);
    if (movesCoordinator) {
      cluster.moveCoordinator(0, 0, 2);
    }

    assertThat(abandoned.await(abandoned.sendCommit(GROUP_ID, 10)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(abandoned.isOpen()).isFalse();
    assertThat(current.fetchOffset(GROUP_ID)).isEqualTo(newOffset);
    current.commit(GROUP_ID, newOffset + 1);
    cluster.connect(1).commit(GROUP_ID, 10);
  }

  @ParameterizedTest
  @CsvSource({"1, 100, false", "4, 100, false", "4, 1, false", "1, 1, true", "4, 100, true"})
  void delayedFirstCommitOfANewerConnectionIsRefused(
      int brokerIndex, long newOffset, boolean movesCoordinator) {
    TestConnection current = cluster.connect(brokerIndex);
    current.commit(GROUP_ID, 5);
    cluster.scheduler.runForMillis(2_000);
    TestConnection abandoned = cluster.connect(1);
    cluster.scheduler.runForMillis(100);
    current.commit(GROUP_ID, newOffset);
    if (movesCoordinator) {
      cluster.moveCoordinator(0, 0, 2);
    }

    assertThat(abandoned.await(abandoned.sendCommit(GROUP_ID, 10)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(current.fetchOffset(GROUP_ID)).isEqualTo(newOffset);
    var next = current.sendCommit(GROUP_ID, 200);
    cluster.scheduler.runUntil(next::isDone, 1_100);
    assertThat(next).isCompletedWithValue(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({"10", "200"})
  void forwardingDelayDoesNotMakeAnAbandonedConnectionLookNew(long delayedOffset) {
    cluster.network.setRoundTripMillis("a", "b", 150);
    TestConnection current = cluster.connect(0);
    current.commit(GROUP_ID, 5);
    TestConnection abandoned = cluster.connect(1);
    current.commit(GROUP_ID, 100);

    assertThat(abandoned.await(abandoned.sendCommit(GROUP_ID, delayedOffset)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(current.fetchOffset(GROUP_ID)).isEqualTo(100);
    TestConnection retry = cluster.connect(1);
    assertThat(retry.await(retry.sendCommit(GROUP_ID, delayedOffset))).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void delayedCommitWithoutAMemberIdDoesNotReplaceThoseOfLaterMembers(Protocol protocol) {
    TestConnection abandoned = cluster.connect(1);
    cluster.scheduler.runForMillis(100);
    commitAsFormerMember(protocol, 15);

    assertThat(abandoned.await(abandoned.sendCommit(GROUP_ID, 3)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.connect(1).fetchOffset(GROUP_ID)).isEqualTo(15);
  }

  private void commitAsFormerMember(Protocol protocol, long offset) {
    TestMember member = cluster.startMembers(protocol, GROUP_ID, 1).getFirst();
    assertThat(member.connection.await(member.connection.sendCommit(member, offset)))
        .isEqualTo(Errors.NONE);
    member.stop();
    cluster.scheduler.runForMillis(60_000);
  }

  @Test
  void clientThatCommitsContinuouslyDoesNotStarveAnother() {
    TestConnection incumbent = cluster.connect(0);
    commitUntilRefused(incumbent, 100);
    List<Errors> results = new ArrayList<>();

    for (int attempt = 0; attempt < 2; attempt++) {
      TestConnection connection = cluster.connect(1);
      cluster.scheduler.runForMillis(500);
      results.add(connection.await(connection.sendCommit(GROUP_ID, 7)));
    }

    assertThat(results).containsExactly(Errors.NOT_COORDINATOR, Errors.NONE);
    assertThat(incumbent.isOpen()).isFalse();
    assertThat(cluster.connect(1).fetchOffset(GROUP_ID)).isEqualTo(7);
  }

  private static void commitUntilRefused(TestConnection connection, long offset) {
    var _ =
        connection
            .sendCommit(GROUP_ID, offset)
            .thenAccept(error -> {
              if (error == Errors.NONE) {
                commitUntilRefused(connection, offset + 1);
              }
            });
  }

  @Test
  void replacedConnectionIsRefusedAlthoughBothOpenedTogether() {
    TestConnection abandoned = cluster.connect(1);
    cluster.scheduler.runForMillis(1);
    TestConnection sibling = cluster.connect(1);
    abandoned.commit(GROUP_ID, 5);
    assertThat(sibling.await(sibling.sendCommit(GROUP_ID, 99))).isEqualTo(Errors.NOT_COORDINATOR);
    TestConnection current = cluster.connect(1);
    current.commit(GROUP_ID, 99);
    current.commit(GROUP_ID, 100);

    assertThat(abandoned.await(abandoned.sendCommit(GROUP_ID, 10)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(current.fetchOffset(GROUP_ID)).isEqualTo(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void memberOfALaterGenerationCommitsOnAnOlderConnection(Protocol protocol) {
    TestConnection older = cluster.connect(1);
    TestMember first = cluster.startMembers(protocol, GROUP_ID, 2).getFirst();
    assertThat(first.connection.await(first.connection.sendCommit(first, 5)))
        .isEqualTo(Errors.NONE);
    TestMember second = TestMember.start(cluster, protocol, 1, GROUP_ID);
    cluster.awaitBalance(List.of(first, second), 15_000);

    assertThat(older.await(older.sendCommit(second, 6))).isEqualTo(Errors.NONE);
  }

  @Test
  void clockThatIsSetBackDoesNotBlockNewConnections() {
    IntStream.range(0, GroupCluster.BROKER_COUNT)
        .forEach(brokerIndex -> cluster.setClockOffset(brokerIndex, 3_600_000));
    cluster.scheduler.runForMillis(5_000);
    cluster.connect(1).commit(GROUP_ID, 5);
    IntStream.range(0, GroupCluster.BROKER_COUNT)
        .forEach(brokerIndex -> cluster.setClockOffset(brokerIndex, 0));
    cluster.scheduler.runForMillis(5_000);

    cluster.connect(2).commit(GROUP_ID, 6);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void librdkafkaAdminClientResetsTheOffsetOfFormerMembersOnAReconnection(Protocol protocol) {
    commitAsFormerMember(protocol, 15);
    TestConnection admin = cluster.connect(4).identifyAs("librdkafka");
    ClientSoftware.of(admin).recordCorrelationId(40);

    admin.commit(GROUP_ID, 3);
    assertThat(admin.fetchOffset(GROUP_ID)).isEqualTo(3);
  }

  @Test
  void successOfAnEqualCommitDoesNotHideTheResendOfAFailedOne() {
    TestConnection connection = cluster.connect(1).identifyAs("librdkafka");
    cluster.network.isolateRegion("b");
    assertThat(connection.await(connection.sendCommit(GROUP_ID, 14)))
        .isEqualTo(Errors.NOT_COORDINATOR);
    cluster.network.heal();
    connection.commit(GROUP_ID, 14);
    connection.commit(GROUP_ID, 15);
    cluster.scheduler.runForMillis(7_000);

    assertThat(connection.await(connection.sendCommit(GROUP_ID, 14)))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void librdkafkaKeepsItsCoordinatorWhenItsConnectionIsSuperseded() {
    TestConnection older = cluster.connect(1).identifyAs("librdkafka");
    cluster.scheduler.runForMillis(2_000);
    cluster.connect(4).commit(GROUP_ID, 5);

    assertThat(older.await(older.sendCommit(GROUP_ID, 6)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(older.isOpen()).isFalse();
  }
}
