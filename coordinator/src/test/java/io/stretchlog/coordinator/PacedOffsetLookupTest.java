package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.TestMember.Protocol;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twenty groups of one coordinator read a wide topic. */
class PacedOffsetLookupTest {
  private static final int PARTITION_COUNT = 2_000;

  private final GroupCluster cluster = new GroupCluster(1);

  @Test
  void simultaneousAssignmentsShareTheirLookupsAtALimitedRate() {
    cluster.putTopic(GroupCluster.TOPIC, PARTITION_COUNT);
    List<TestMember> members =
        IntStream.range(0, 20)
            .mapToObj(index -> GroupCluster.createGroupId(0, "wide-" + index + "-"))
            .map(groupId -> TestMember.start(cluster, Protocol.CONSUMER, 0, groupId))
            .toList();

    for (int count = 0; count < 20; count++) {
      int previousCount = cluster.offsetLookupCount;
      cluster.scheduler.runForMillis(100);
      assertThat(cluster.offsetLookupCount - previousCount).isLessThanOrEqualTo(1_500);
    }

    assertThat(members).allMatch(member -> member.partitions.size() == PARTITION_COUNT);
    assertThat(cluster.offsetLookupCount).isBetween(2 * PARTITION_COUNT, 3 * PARTITION_COUNT);
  }
}
