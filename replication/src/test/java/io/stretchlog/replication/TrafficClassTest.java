package io.stretchlog.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.replication.congestion.CongestionMonitor;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which nodes have a backlog after a fault, and which measurements reach them. */
class TrafficClassTest {
  private final ListCluster lists = new ListCluster(1, 3);

  private CongestionMonitor getMonitor(int nodeId) {
    return lists.getHost(nodeId).getCongestionMonitor();
  }

  private List<Integer> healAndListNodesWithBacklog() {
    lists.runLoad(5_000, 1, 2, 3);
    lists.cluster.network.heal();
    lists.runLoad(2_000, 1, 2, 3);
    return Stream.of(1, 2, 3).filter(nodeId -> getMonitor(nodeId).hasBacklog()).toList();
  }

  @Test
  void onlyTheReturningRegionHasABacklog() {
    lists.cluster.network.isolateRegion("a");
    assertThat(healAndListNodesWithBacklog()).containsExactly(1);
  }

  @Test
  void theFailureOfAnotherRegionEndsABacklog() {
    lists.cluster.network.isolateRegion("a");
    assertThat(healAndListNodesWithBacklog()).containsExactly(1);

    lists.cluster.network.isolateRegion("b");
    lists.runLoad(2_000, 1, 3);
    assertThat(getMonitor(1).hasBacklog()).isFalse();
  }

  @Test
  void oneCutLinkLeavesNoBacklog() {
    lists.cluster.network.cut("a", "b");
    assertThat(healAndListNodesWithBacklog()).isEmpty();
  }

  @Test
  void latencyIsReportedOnlyFromLiveTrafficToTheBacklog() {
    lists.cluster.network.isolateRegion("a");
    healAndListNodesWithBacklog();
    getMonitor(1).recordLocalLatency(MILLISECONDS.toNanos(900), MILLISECONDS.toNanos(900));
    getMonitor(2).recordLocalLatency(0, MILLISECONDS.toNanos(80));
    lists.runLoad(200, 1, 2, 3);

    assertThat(getMonitor(1).getPeerLatencyRiseMillis()).isBetween(35, 40);
    assertThat(getMonitor(2).getQueueingDelayNanos()).isZero();
  }
}
