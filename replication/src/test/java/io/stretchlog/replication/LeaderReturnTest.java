package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderReturnTest {
  private static final int GROUP_COUNT = 300;

  @Test
  void leadershipsReturnWithoutPausingManyWritesAtOnce() {
    ListCluster lists = new ListCluster(1, GROUP_COUNT);
    lists.cluster.network.isolateRegion("a");
    lists.runLoad(2_000, 2, 3);
    lists.cluster.network.heal();
    lists.loadIntervalMillis = 2;
    List<List<ListCluster.Write>> periods = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      periods.add(lists.runLoad(100, 2, 3));
    }

    assertThat(LongStream.rangeClosed(1, GROUP_COUNT))
        .filteredOn(groupId -> lists.getHost(2).getLeaderNodeId(groupId) == 1)
        .hasSize(GROUP_COUNT / 3);
    for (List<ListCluster.Write> writes : periods) {
      assertThat(writes.stream().filter(write -> write.waitMillis > 50).count())
          .isLessThan(writes.size() / 15);
    }
  }
}
