package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.coordinator.TestProducer.Version;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Region c fails in a group in which only partition 0 has a valid committed offset. */
class StartOffsetsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);
  private static final long LOG_START_OFFSET = 7;
  private static final long COMMITTED_OFFSET = 20;

  private final GroupCluster cluster = new GroupCluster(1);

  @BeforeEach
  void advanceLogStart() {
    cluster.logStartOffset = LOG_START_OFFSET;
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, true", "CLASSIC, false", "CONSUMER, true", "CONSUMER, false"})
  void partitionWithoutEarlierRecordsIsTakenOverAtItsStart(Protocol protocol, boolean isEmpty) {
    List<TestMember> members = startMembers(protocol);
    cluster.firstRecordTimestamp = isEmpty ? null : getTimeMillis();
    cluster.moveCoordinator(0, 0, 2);
    assertThat(fetchOffset(5)).isEqualTo(-1);

    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    assertThat(fetchOffset(0)).isEqualTo(COMMITTED_OFFSET);
    for (int index = 1; index < GroupCluster.PARTITION_COUNT; index++) {
      assertThat(fetchOffset(index)).isEqualTo(LOG_START_OFFSET);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC", "CONSUMER"})
  void partitionWithAnEarlierRecordGetsNoOffset(Protocol protocol) {
    cluster.firstRecordTimestamp = getTimeMillis();

    assertThat(measureTakeoverMillis(startMembers(protocol))).isGreaterThan(42_000);

    assertThat(fetchOffset(5)).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 6", "CLASSIC, 1001", "CONSUMER, 6", "CONSUMER, 1001"})
  void offsetOutsideTheLogIsReplacedByItsStart(Protocol protocol, long offset) {
    List<TestMember> members = startMembers(protocol);
    commitOtherPartitions(members.getFirst(), offset);
    cluster.firstRecordTimestamp = getTimeMillis();

    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    assertThat(fetchOffset(0)).isEqualTo(COMMITTED_OFFSET);
    assertThat(fetchOffset(5)).isEqualTo(LOG_START_OFFSET);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 6", "CLASSIC, 1001", "CONSUMER, 6", "CONSUMER, 1001"})
  void offsetOutsideALogWithAnEarlierRecordPreventsEviction(Protocol protocol, long offset) {
    List<TestMember> members = startMembers(protocol);
    commitOtherPartitions(members.getFirst(), offset);

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);

    assertThat(fetchOffset(5)).isEqualTo(offset);
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC, 7", "CLASSIC, 1000", "CONSUMER, 7", "CONSUMER, 1000"})
  void validOffsetsAreCheckedDuringTheEvictionTimeout(Protocol protocol, long offset) {
    List<TestMember> members = startMembers(protocol);
    commitOtherPartitions(members.getFirst(), offset);
    cluster.offsetLookupMillis = 900;

    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    assertThat(cluster.recordLookupCount).isZero();
    assertThat(fetchOffset(5)).isEqualTo(offset);
  }

  @Test
  void partitionWithAFutureTimestampGetsNoOffset() {
    cluster.firstRecordTimestamp = getTimeMillis() + 600_000;

    assertThat(measureTakeoverMillis(startMembers(Protocol.CLASSIC))).isGreaterThan(42_000);

    assertThat(fetchOffset(5)).isEqualTo(-1);
  }

  @Test
  void groupThatNeverCommitsGetsNoOffset() {
    cluster.firstRecordTimestamp = null;
    List<TestMember> members = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 0, 2);

    assertThat(measureTakeoverMillis(members)).isGreaterThan(42_000);

    assertThat(fetchOffset(5)).isEqualTo(-1);
  }

  @Test
  void evictionWaitsForASuccessfulLookup() {
    List<TestMember> members = startMembers(Protocol.CLASSIC);
    cluster.firstRecordTimestamp = null;
    cluster.failsOffsetLookups = true;
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitBalance(members, 0);

    cluster.failsOffsetLookups = false;

    cluster.awaitBalance(members.subList(0, 1), 1_000);
  }

  @Test
  void startOffsetKeepsTheOffsetOfAnOpenTransaction() {
    List<TestMember> members = cluster.startMembers(Protocol.CLASSIC, GROUP_ID, 0, 2);
    TestConnection connection = cluster.connect(0);
    connection.partitionIndex = 1;
    connection.await(connection.sendCommit(members.getFirst(), COMMITTED_OFFSET));
    cluster.firstRecordTimestamp = getTimeMillis();
    TestProducer producer = TestProducer.start(cluster, Version.V2, 0, "survivor");
    producer.sendOffset(members.getFirst(), 30);
    assertThat(measureTakeoverMillis(members)).isLessThan(3_000);

    producer.commit();

    cluster.scheduler.runForMillis(1_000);
    assertThat(fetchOffset(0)).isEqualTo(30);
  }

  private List<TestMember> startMembers(Protocol protocol) {
    cluster.scheduler.runForMillis(100);
    List<TestMember> members = cluster.startMembers(protocol, GROUP_ID, 0, 2);
    TestConnection connection = cluster.connect(0);
    connection.await(connection.sendCommit(members.getFirst(), COMMITTED_OFFSET));
    return members;
  }

  private void commitOtherPartitions(TestMember member, long offset) {
    TestConnection connection = cluster.connect(0);
    for (int index = 1; index < GroupCluster.PARTITION_COUNT; index++) {
      connection.partitionIndex = index;
      connection.await(connection.sendCommit(member, offset));
    }
  }

  private long measureTakeoverMillis(List<TestMember> members) {
    cluster.network.isolateRegion("c");
    return cluster.scheduler.runUntil(
        () -> members.getFirst().partitions.size() == GroupCluster.PARTITION_COUNT, 50_000);
  }

  private long fetchOffset(int partitionIndex) {
    TestConnection connection = cluster.connect(1);
    connection.partitionIndex = partitionIndex;
    return connection.fetchOffset(GROUP_ID);
  }

  private long getTimeMillis() {
    return cluster.getBroker(0).node().getLoop().currentTimeMillis();
  }
}
