package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.replication.ListCluster.Write;
import io.stretchlog.replication.api.ReplicationOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLinkTest {
  private static final long HEAP_BYTES = 32 << 20;

  @Test
  void entriesForASlowRegionStayWithinTheHeapBudgetAndItsSessionStaysUp() {
    ListCluster list = new ListCluster(1, 60, ReplicationOptions.createForHeap(HEAP_BYTES));
    list.cluster.network.setBytesPerSecond("a", "c", 1_000_000);
    list.cluster.network.setBytesPerSecond("b", "c", 1_000_000);
    list.loadIntervalMillis = 1;
    List<Write> writes = List.of();

    for (int second = 0; second < 20; second++) {
      writes = list.runLoad(1000, 1, 1, 2, 2);
      assertThat(list.getHost(1).getNode().getQueuedMessageBytes()).isLessThan(HEAP_BYTES / 8);
      assertThat(list.cluster.getNode(1).transport().isUp(3)).isTrue();
    }

    list.assertAcknowledgedWithin(writes, 500);
  }
}
