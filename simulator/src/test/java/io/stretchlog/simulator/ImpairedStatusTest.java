package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.metadata.Node;
import org.junit.jupiter.api.Test;

/** What the status says about impaired brokers. */
class ImpairedStatusTest extends GateFixture {
  @Test
  void silentBrokerIsNotImpairedOnceItIsDecommissioned() {
    startCluster(2);
    cluster.powerOff(1);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(admin.getStatus().collectImpairments()).hasSize(1);

    admin.call("POST", "/v1/brokers/1/decommission", null);
    cluster.waitUntil(
        "broker 1 is decommissioned",
        () -> cluster.getImage().getNode(1).state() == Node.State.DECOMMISSIONED,
        60_000);

    assertThat(admin.getStatus().collectImpairments()).isEmpty();
  }

  @Test
  void regionCanBeLostWhileADegradedSurvivorIsInSync() {
    startCluster(1);
    cluster.maxIoNanos = nodeId -> nodeId == 3 ? 400_000_000 : 1_500_000;
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);

    assertThat(admin.getStatus().collectImpairments().values())
        .anyMatch(impairment -> impairment.state().equals("degraded"));
    cluster.waitUntil(
        "every region can be lost",
        () -> admin.getStatus().regions().stream().allMatch(RegionStatus::canBeLost),
        30_000);

    cluster.listNodeIds("b").forEach(cluster::powerOff);

    load.awaitWritesToAllPartitions(15_000);
  }
}
