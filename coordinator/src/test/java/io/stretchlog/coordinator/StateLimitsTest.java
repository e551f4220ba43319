package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Clients fill the state of the coordinators, whose limit is 1 MiB. */
class StateLimitsTest {
  private static final String METADATA = "m".repeat(4000);

  private final GroupCluster cluster =
      new GroupCluster(1, Tuning.DEFAULTS.with(Settings.GROUPS_MAX_STATE_MIB, 1));
  private final TestConnection connection = cluster.connect(1);

  @Test
  void offsetsAtTheLimitCanBeOverwrittenAndDeletedButNotAdded() {
    int groupCount = countAccepted(this::commit, Errors.INVALID_COMMIT_OFFSET_SIZE);
    assertThat(groupCount).isBetween(240, 262);
    cluster.moveCoordinator(0, 0, 2);

    assertThat(commit(groupCount)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
    assertThat(connection.fetchOffset(getGroupId(groupCount))).isEqualTo(-1);
    assertThat(commit(0)).isEqualTo(Errors.NONE);
    TestMember member = TestMember.start(cluster, TestMember.Protocol.CLASSIC, 1, getGroupId(0));
    cluster.scheduler.runUntil(() -> !member.partitions.isEmpty(), 5000);

    connection.call(
        new DeleteGroupsRequestData().setGroupsNames(List.of(getGroupId(1), getGroupId(2))), 2);
    assertThat(commit(groupCount)).isEqualTo(Errors.NONE);
  }

  @Test
  void joinsThatNeverSyncAreLimitedUntilTheirMembersExpire() {
    int memberCount = countAccepted(this::joinWithoutSync, Errors.GROUP_MAX_SIZE_REACHED);
    assertThat(memberCount).isEqualTo(3);

    cluster.scheduler.runForMillis(120_000);

    assertThat(joinWithoutSync(memberCount)).isEqualTo(Errors.NONE);
  }

  @Test
  void subscriptionsOfTheConsumerProtocolAreLimited() {
    IntFunction<Errors> join =
        index ->
            Errors.forCode(
                connection
                    .<ConsumerGroupHeartbeatResponseData>call(
                        new ConsumerGroupHeartbeatRequestData()
                            .setGroupId(getGroupId(0))
                            .setMemberId("member-" + index)
                            .setRebalanceTimeoutMs(TestMember.REBALANCE_TIMEOUT_MILLIS)
                            .setTopicPartitions(List.of())
                            .setSubscribedTopicNames(List.of("t".repeat(30_000))),
                        1)
                    .errorCode());

    assertThat(countAccepted(join, Errors.GROUP_MAX_SIZE_REACHED)).isBetween(30, 35);
  }

  private static int countAccepted(IntFunction<Errors> request, Errors expectedError) {
    for (int index = 0; index < 1000; index++) {
      Errors error = request.apply(index);
      if (error != Errors.NONE) {
        assertThat(error).isEqualTo(expectedError);
        return index;
      }
    }
    throw new AssertionError("1000 requests were accepted");
  }

  private Errors commit(int groupIndex) {
    return connection.await(connection.sendCommit(getGroupId(groupIndex), 7, METADATA, 9));
  }

  private Errors joinWithoutSync(int groupIndex) {
    JoinGroupRequestData request =
        ClassicTestMember.createJoinRequest(getGroupId(groupIndex), "", null);
    request.protocols().forEach(protocol -> protocol.setMetadata(new byte[300_000]));
    return Errors.forCode(connection.<JoinGroupResponseData>call(request, 3).errorCode());
  }

  private static String getGroupId(int index) {
    return GroupCluster.createGroupId(0, "group-" + index + "-");
  }
}
