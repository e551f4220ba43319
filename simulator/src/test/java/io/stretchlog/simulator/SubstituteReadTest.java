package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.Partition;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Broker 4 serves the consumers of broker 1, which is in the same region and restarts. */
class SubstituteReadTest extends GateFixture {
  @Test
  void readsDoNotWaitForARestartedReplicaThatIsBehind() {
    startCluster(2);
    long groupId =
        IntStream.range(0, 12)
            .mapToObj(index -> cluster.getPartition("orders", index))
            .filter(partition -> partition.hasMemberOn(1))
            .mapToLong(Partition::groupId)
            .findFirst()
            .orElseThrow();
    cluster.kill(1);
    cluster.scheduler.runForMillis(30_000);
    // Broker 4 hears from it at once, but it is slow to catch up with its leaders.
    cluster.maxIoNanos = nodeId -> nodeId == 1 ? 200_000_000 : 1_500_000;
    cluster.start(1);

    int readCount = 0;
    while (!cluster.getProcess(1).broker().getAgent().isServing()) {
      long startMillis = cluster.scheduler.getNowMillis();
      long offset = load.getAcknowledgedEndOffset(groupId) - 1;
      assertThat(load.readBatches(4, groupId, offset).batches()).isNotEmpty();
      assertThat(cluster.scheduler.getNowMillis() - startMillis).isLessThan(200);
      readCount++;
    }
    assertThat(readCount).isGreaterThan(10);
  }
}
