package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.coordinator.TestProducer.Version;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Region c fails in a group whose members commit only partition 0. */
class StartOffsetsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);
  private static final long LOG_START_OFFSET = 7;
  private static final long LOG_END_OFFSET = 1_000;
  private static final long COMMITTED_OFFSET = 20;

  private final GroupCluster cluster = new GroupCluster(1);

  @BeforeEach
  void advanceLogStart() {
    cluster.logStartOffset = LOG_START_OFFSET;
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 7", "CLASSIC, 1000", "CONSUMER, 7", "CONSUMER, 1000"})
  void partitionWithoutEarlierRecordsIsTakenOverAtItsStart(Protocol protocol, long endOffset) {
    cluster.logEndOffset = LOG_START_OFFSET;
    List<TestMember> members = startMembers(protocol, LOG_START_OFFSET);
    long committedOffset = Math.min(COMMITTED_OFFSET, endOffset);
    cluster.logEndOffset = endOffset;
    TestConnection connection = cluster.connect(0);
    connection.await(connection.sendCommit(members.getFirst(), committedOffset));
    cluster.moveCoordinator(0, 0, 2);
    assertThat(fetchOffset(5)).isEqualTo(-1);

    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    assertThat(fetchOffset(0)).isEqualTo(committedOffset);
    for (int index = 1; index < GroupCluster.PARTITION_COUNT; index++) {
      assertThat(fetchOffset(index)).isEqualTo(LOG_START_OFFSET);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void partitionWithAnEarlierRecordGetsNoOffset(Protocol protocol) {
    assertThat(measureTakeoverMillis(startMembers(protocol))).isGreaterThan(42_000);

    assertThat(fetchOffset(5)).isEqualTo(-1);
  }

  @Test
  void partitionWhoseEarlierRecordsHaveExpiredIsTakenOverAtItsStart() {
    List<TestMember> members = startMembers(Protocol.CLASSIC);
    cluster.scheduler.runForMillis(10_000);
    cluster.logStartOffset = LOG_END_OFFSET;
    cluster.logEndOffset = LOG_END_OFFSET + 5;

    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    assertThat(fetchOffset(5)).isEqualTo(LOG_END_OFFSET);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 6", "CLASSIC, 1001", "CONSUMER, 6", "CONSUMER, 1001"})
  void offsetOutsideAnEmptyLogIsReplacedByItsStart(Protocol protocol, long offset) {
    commitAllPartitions(offset);
    cluster.logEndOffset = LOG_START_OFFSET;
    List<TestMember> members = startMembers(protocol);
    cluster.logEndOffset = LOG_END_OFFSET;

    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    assertThat(fetchOffset(0)).isEqualTo(COMMITTED_OFFSET);
    assertThat(fetchOffset(5)).isEqualTo(LOG_START_OFFSET);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 6", "CLASSIC, 1001", "CONSUMER, 6", "CONSUMER, 1001"})
  void offsetOutsideALogWithAnEarlierRecordPreventsEviction(Protocol protocol, long offset) {
    commitAllPartitions(offset);
    List<TestMember> members = startMembers(protocol);
    TestConnection connection = cluster.connect(0);
    connection.partitionIndex = 5;
    connection.await(connection.sendCommit(members.getFirst(), offset));

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);

    assertThat(fetchOffset(5)).isEqualTo(offset);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void offsetAboveTheEndStaysInvalidWhenTheLogGrows(Protocol protocol) {
    commitAllPartitions(LOG_END_OFFSET + 1);
    List<TestMember> members = startMembers(protocol);
    cluster.logEndOffset = 2 * LOG_END_OFFSET;
    cluster.moveCoordinator(0, 0, 2);

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 7", "CLASSIC, 1000", "CONSUMER, 7", "CONSUMER, 1000"})
  void evictionWithValidOffsetsTakesThreeLookupsPerPartition(Protocol protocol, long offset) {
    commitAllPartitions(offset);
    List<TestMember> members = startMembers(protocol);
    cluster.offsetLookupCount = 0;

    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    assertThat(fetchOffset(5)).isEqualTo(offset);
    assertThat(cluster.offsetLookupCount).isEqualTo(3 * GroupCluster.PARTITION_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void offsetThatRetentionPassesDuringTheEvictionIsRaised(Protocol protocol) {
    commitAllPartitions(COMMITTED_OFFSET);
    List<TestMember> members = startMembers(protocol);
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(1_500);
    cluster.logStartOffset = COMMITTED_OFFSET + 1;

    cluster.awaitBalance(members.subList(0, 1), 3_000);

    assertThat(fetchOffset(5)).isEqualTo(COMMITTED_OFFSET + 1);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 1001", "CLASSIC, 1002", "CONSUMER, 1001"})
  void ownersOffsetAboveTheEndPreventsEviction(Protocol protocol, long offset) {
    commitAllPartitions(COMMITTED_OFFSET);
    List<TestMember> members = startMembers(protocol);
    TestConnection connection = cluster.connect(0);
    connection.await(connection.sendCommit(members.getFirst(), offset));

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);

    assertThat(fetchOffset(0)).isEqualTo(offset);
  }

  @Test
  void offsetIsRaisedAgainWhenTheEvictedMemberReturns() {
    commitAllPartitions(COMMITTED_OFFSET);
    List<TestMember> members = startMembers(Protocol.CLASSIC);
    measureTakeoverMillis(members);
    assertThat(fetchOffset(5)).isEqualTo(COMMITTED_OFFSET);
    cluster.moveCoordinator(0, 0, 1);
    cluster.logStartOffset = COMMITTED_OFFSET + 1;
    cluster.network.heal();

    cluster.awaitBalance(members, 30_000);

    assertThat(fetchOffset(5)).isEqualTo(COMMITTED_OFFSET + 1);
  }

  @Test
  void rebalanceWithoutAnEvictionChangesNoOffset() {
    commitAllPartitions(COMMITTED_OFFSET);
    List<TestMember> members = new ArrayList<>(startMembers(Protocol.CLASSIC));
    cluster.logStartOffset = COMMITTED_OFFSET + 1;
    members.add(TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID));

    cluster.awaitBalance(members, 15_000);

    cluster.scheduler.runForMillis(1_000);
    assertThat(fetchOffset(5)).isEqualTo(COMMITTED_OFFSET);
  }

  /** The library clears the assignments when a join interrupts a rebalance before its sync. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void unknownPositionPreventsEvictionDuringARebalance(int joinCount) {
    List<TestMember> members = startMembers(Protocol.CLASSIC);
    if (joinCount > 1) {
      int generation = members.getFirst().epoch;
      members.forEach(member -> ((ClassicTestMember) member).withholdsSync = true);
      TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID);
      cluster.scheduler.runUntil(
          () -> members.stream().allMatch(member -> member.epoch > generation), 5_000);
      members.forEach(member -> ((ClassicTestMember) member).withholdsSync = false);
    }
    cluster.network.isolateRegion("c");
    TestMember newMember = TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID);

    long takeoverMillis = cluster.scheduler.runUntil(() -> !newMember.partitions.isEmpty(), 50_000);

    assertThat(takeoverMillis).isGreaterThan(42_000);
  }

  @Test
  void groupThatNeverCommitsGetsNoOffset() {
    cluster.logEndOffset = LOG_START_OFFSET;
    List<TestMember> members = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 0, 2);

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);

    assertThat(fetchOffset(5)).isEqualTo(-1);
  }

  @Test
  void evictionWaitsForASuccessfulLookup() {
    commitAllPartitions(COMMITTED_OFFSET);
    cluster.failsOffsetLookups = true;
    List<TestMember> members = startMembers(Protocol.CLASSIC);
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitBalance(members, 0);

    cluster.failsOffsetLookups = false;

    cluster.awaitBalance(members.subList(0, 1), 1_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void regionThatRecoversDuringTheLookupsKeepsItsMembers(Protocol protocol) {
    commitAllPartitions(COMMITTED_OFFSET);
    List<TestMember> members = startMembers(protocol);
    int epoch = members.getFirst().epoch;
    cluster.offsetLookupMillis = 7_000;
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(3_000);
    var response = cluster.connect(1).sendFetch(GROUP_ID, 9);
    cluster.scheduler.runUntil(response::isDone, 200);
    cluster.network.heal();

    cluster.scheduler.runForMillis(20_000);

    assertThat(cluster.getStats(0).evictedMemberCount()).isZero();
    assertThat(members).allMatch(member -> member.epoch == epoch);
  }

  @Test
  void offsetFetchDoesNotWaitForAPartitionsQuorum() {
    commitAllPartitions(COMMITTED_OFFSET);
    List<TestMember> members = startMembers(Protocol.CLASSIC);
    startEviction();
    cluster.havePartitionsQuorums = false;
    cluster.logStartOffset = COMMITTED_OFFSET + 1;
    cluster.awaitBalance(members.subList(0, 1), 3_000);

    var response = cluster.connect(1).sendFetch(GROUP_ID, 9);

    cluster.scheduler.runUntil(response::isDone, 1_500);
    assertThat(TestConnection.getOffset(response.join())).isEqualTo(COMMITTED_OFFSET + 1);
  }

  @ParameterizedTest
  @CsvSource({"10000, 21", "46000, 20"})
  void offsetFetchWaitsForALookupUntilTheSessionTimeout(long failureMillis, long expectedOffset) {
    commitAllPartitions(COMMITTED_OFFSET);
    List<TestMember> members = startMembers(Protocol.CLASSIC);
    startEviction();
    cluster.failsOffsetLookups = true;
    cluster.logStartOffset = COMMITTED_OFFSET + 1;
    cluster.awaitBalance(members.subList(0, 1), 3_000);
    cluster.scheduler.runForMillis(failureMillis - 9_000);
    TestMember.start(cluster, Protocol.CLASSIC, 1, GROUP_ID);
    cluster.scheduler.runForMillis(4_000);
    TestConnection connection = cluster.connect(1);
    var response = connection.sendFetch(GROUP_ID, 9);

    cluster.scheduler.runForMillis(5_000);
    cluster.failsOffsetLookups = false;

    assertThat(TestConnection.getOffset(connection.await(response))).isEqualTo(expectedOffset);
  }

  @Test
  void startOffsetKeepsTheOffsetOfAnOpenTransaction() {
    cluster.logEndOffset = LOG_START_OFFSET;
    List<TestMember> members = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 0, 2);
    cluster.scheduler.runForMillis(1_000);
    cluster.logEndOffset = LOG_END_OFFSET;
    TestConnection connection = cluster.connect(0);
    connection.partitionIndex = 1;
    connection.await(connection.sendCommit(members.getFirst(), COMMITTED_OFFSET));
    TestProducer producer = TestProducer.start(cluster, Version.V2, 0, "survivor");
    producer.sendOffset(members.getFirst(), 30);
    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    producer.commit();

    cluster.scheduler.runForMillis(1_000);
    assertThat(fetchOffset(0)).isEqualTo(30);
  }

  private List<TestMember> startMembers(Protocol protocol) {
    return startMembers(protocol, COMMITTED_OFFSET);
  }

  private List<TestMember> startMembers(Protocol protocol, long offset) {
    List<TestMember> members = cluster.startMembers(protocol, GROUP_ID, 0, 2);
    cluster.scheduler.runForMillis(1_000);
    TestConnection connection = cluster.connect(0);
    connection.await(connection.sendCommit(members.getFirst(), offset));
    return members;
  }

  private void commitAllPartitions(long offset) {
    TestConnection connection = cluster.connect(0);
    for (int index = 0; index < GroupCluster.PARTITION_COUNT; index++) {
      connection.partitionIndex = index;
      connection.commit(GROUP_ID, offset);
    }
  }

  /** Returns when the log ends have been checked. */
  private void startEviction() {
    cluster.offsetLookupCount = 0;
    cluster.network.isolateRegion("c");
    cluster.scheduler.runUntil(
        () -> cluster.offsetLookupCount == GroupCluster.PARTITION_COUNT, 3_000);
  }

  /** Includes the successor's OffsetFetch. */
  private long measureTakeoverMillis(List<TestMember> members) {
    long startMillis = cluster.scheduler.getNowMillis();
    cluster.network.isolateRegion("c");
    cluster.scheduler.runUntil(
        () -> members.getFirst().partitions.size() == GroupCluster.PARTITION_COUNT, 50_000);
    fetchOffset(5);
    return cluster.scheduler.getNowMillis() - startMillis;
  }

  private long fetchOffset(int partitionIndex) {
    TestConnection connection = cluster.connect(1);
    connection.partitionIndex = partitionIndex;
    return connection.fetchOffset(GROUP_ID);
  }
}
