package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.List;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Offsets are deleted when they are unused for the retention or their topic is gone, and only then.
 */
class OffsetRetentionTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster =
      new GroupCluster(1, Tuning.DEFAULTS.with(Settings.GROUPS_OFFSETS_RETENTION_MINUTES, 4));
  private final TestConnection client = cluster.connect(1);

  /** With a second member, which reads another topic, the group never becomes empty. */
  @ParameterizedTest
  @CsvSource({"CONSUMER,,false", "CONSUMER,ev.*,false", "CONSUMER,,true", "CLASSIC,,true"})
  void retentionCountsFromTheDepartureOfTheLastSubscriber(
      Protocol protocol, String regex, boolean hasSecondMember) {
    client.commit(GROUP_ID, 42);
    TestMember member = TestMember.start(cluster, protocol, 1, GROUP_ID);
    if (member instanceof ConsumerTestMember consumer) {
      consumer.topicRegex = regex;
    }
    if (hasSecondMember) {
      TestMember.start(cluster, protocol, 2, GROUP_ID).topics = List.of("other");
    }
    cluster.scheduler.runForMillis(300_000);
    member.stop();
    client.call(new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(member.memberId), 1);
    cluster.kill(0);

    cluster.scheduler.runForMillis(235_000);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(42);
    cluster.scheduler.runForMillis(70_000);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(-1);
  }

  @Test
  void renewalKeepsACommitThatIsInFlight() {
    client.commit(GROUP_ID, 42);
    TestMember member = cluster.startMembers(Protocol.CONSUMER, GROUP_ID, 0).getFirst();
    cluster.scheduler.runForMillis(5_000);
    var commit = member.connection.sendCommit(member, 43);
    cluster.scheduler.runForMillis(15);
    assertThat(commit).isNotDone();

    member.connection.call(
        new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(member.memberId), 1);
    member.stop();

    assertThat(commit).isCompletedWithValue(Errors.NONE);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(43);
  }

  @Test
  void successorDeletesTheOffsetsOfADeletedTopicOnceAControllerConfirmsIt() {
    client.commit(GROUP_ID, 42);
    cluster.hasControllerLeader = false;
    cluster.powerOff(0);
    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.scheduler.runForMillis(5_000);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(42);

    cluster.hasControllerLeader = true;
    cluster.scheduler.runForMillis(61_000);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(-1);
  }

  @Test
  void successorWithStaleMetadataKeepsTheOffsetsOfANewTopic() {
    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.freezeMetadata(1);
    cluster.freezeMetadata(2);
    cluster.putTopic(GroupCluster.TOPIC, 1);
    cluster.connect(0).commit(GROUP_ID, 42);
    cluster.powerOff(0);
    cluster.scheduler.runForMillis(65_000);
    assertThat(cluster.connect(4).fetchOffset(GROUP_ID)).isEqualTo(42);
  }
}
