package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.Impairment;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit.State;
import io.stretchlog.transport.SimulatedLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failure detection in a whole cluster, and what the controllers make of it. */
class HealthTest extends GateFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDeadRegionCostsHalfASecond(int brokersPerRegion) {
    startCluster(brokersPerRegion);
    load.sendIntervalMillis = 5;
    cluster.scheduler.runForMillis(1_000);
    cluster.network.isolateRegion("a");
    cluster.scheduler.runForMillis(1_000);
    load.awaitWritesToAllPartitions(1_000);
    assertThat(load.getLongestWaitMillis()).isBetween(250L, 500L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shortInterruptionsEndNoSession(int brokersPerRegion) {
    startCluster(brokersPerRegion);
    for (int round = 0; round < 40; round++) {
      if (round == 20) {
        load.stop();
      }
      cluster.network.isolateRegion("c");
      cluster.scheduler.runForMillis(150);
      cluster.network.heal();
      cluster.scheduler.runForMillis(1_005);
    }
    assertThat(cluster.getProcess(1).node().getTransport().getStats().endedSessionCount()).isZero();
  }

  @Test
  void aBusyControllerKeepsItsLeadershipAndOneWithSlowLinksLosesIt() {
    startCluster(1);
    int leaderId = cluster.findLeader(Partition.CONTROLLER_GROUP_ID);
    SimulatedLoop loop = cluster.getProcess(leaderId).node().getLoop();
    for (int round = 0; round < 20; round++) {
      loop.pauseThread();
      cluster.scheduler.runForMillis(250);
      loop.resume();
      cluster.scheduler.runForMillis(20);
    }
    assertThat(cluster.findLeader(Partition.CONTROLLER_GROUP_ID)).isEqualTo(leaderId);

    String slowRegion = SimulatedCluster.getRegion(leaderId);
    SimulatedCluster.REGIONS.stream()
        .filter(region -> !region.equals(slowRegion))
        .forEach(region -> cluster.network.setRoundTripMillis(slowRegion, region, 700));
    cluster.scheduler.runForMillis(4_000);
    assertThat(cluster.findLeader(Partition.CONTROLLER_GROUP_ID))
        .isPositive()
        .isNotEqualTo(leaderId);
  }

  @Test
  void theStatusNamesADegradedBrokerAndTheGateKeepsItsPeersRunning() {
    startCluster(1);
    assertThat(admin.getStatus().collectImpairments()).isEmpty();
    cluster.maxIoNanos = nodeId -> nodeId == 3 ? 2_000_000_000L : 1_500_000;
    cluster.scheduler.runForMillis(5_000);
    var impairments = admin.getStatus().collectImpairments();
    assertThat(impairments.keySet()).extracting(NodeStatus::id).containsExactly(3);
    assertThat(impairments.values()).extracting(Impairment::reason).containsExactly("slow_disk");

    long permitId = admin.requestPermit(1);
    assertBlocked(permitId, "is degraded (its disk writes take much longer");
    cluster.maxIoNanos = _ -> 1_500_000;
    awaitState(permitId, State.GRANTED);
  }
}
