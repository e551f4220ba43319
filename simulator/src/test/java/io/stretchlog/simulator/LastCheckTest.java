package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Permit.State;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The last check evaluates every condition of the first, on fresh evidence. */
class LastCheckTest extends GateFixture {
  @Test
  void reservedRegionKeepsRelayingUntilTheLinkReturns() {
    startCluster(2);
    long permitId =
        admin.requestPermit(
            new PermitRequest(1001, false, false, Permit.formatRegionStopReason("a")));
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.network.cut("b", "c");
    cluster.scheduler.runForMillis(15_000);

    List<Integer> nodeIds = cluster.listNodeIds("a");
    nodeIds.forEach(nodeId -> cluster.terminate(nodeId, () -> {}));
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);

    assertThat(nodeIds).anyMatch(cluster::isRunning);
    load.awaitWritesToAllPartitions(15_000);
    cluster.network.heal();
    cluster.waitUntil(
        "region a has stopped", () -> nodeIds.stream().noneMatch(cluster::isRunning), 60_000);
  }

  @Test
  void crashDuringADelayedProbeFailsTheLastCheck() {
    startCluster(3);
    Partition partition = cluster.getPartition("orders", 0);
    int brokerId = partition.findReplicaInRegion("a").nodeId();
    int targetId = brokerId == 1 ? 4 : 1;
    long permitId = admin.requestPermit(brokerId);
    awaitState(permitId, State.GRANTED);
    cluster.getProcess(targetId).node().pause();
    admin.startMove("orders", 0, targetId);

    AtomicReference<SimulatedAdmin.Response> response = new AtomicReference<>();
    admin.send("POST", "/v1/permits/" + permitId + "/confirm", null, response::set);
    cluster.scheduler.runForMillis(1_000);
    assertThat(response.get()).as("the response while the target delays the probe").isNull();
    int peerId = partition.findReplicaInRegion("c").nodeId();
    cluster.kill(peerId);
    cluster.scheduler.runUntil(() -> response.get() != null, 30_000);

    assertThat(response.get().result().message())
        .contains("broker " + peerId + " (region c) did not answer the probe");
  }

  @Test
  void brokersThatWereGrantedDuringAPauseStopInTurn() {
    startCluster(3);
    cluster.terminate(1, () -> {});
    cluster.waitUntil("broker 1 stops", () -> !cluster.isRunning(1), 10_000);
    List<Integer> waitingIds = List.of(4, 7);
    waitingIds.forEach(brokerId -> cluster.terminate(brokerId, () -> {}));
    cluster.scheduler.runForMillis(2_000);

    waitingIds.forEach(brokerId -> cluster.getProcess(brokerId).node().pause());
    cluster.scheduler.runForMillis(10_000);
    waitingIds.forEach(brokerId -> cluster.getProcess(brokerId).node().resume());
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);

    assertThat(waitingIds)
        .allMatch(cluster::isRunning)
        .noneMatch(brokerId -> cluster.getProcess(brokerId).broker().getAgent().isDraining());
    cluster.start(1);
    cluster.waitUntil(
        "the next broker stops", () -> !waitingIds.stream().allMatch(cluster::isRunning), 60_000);
    assertKeepsServing(cluster.isRunning(4) ? 4 : 7);
  }

  @Test
  void lastBrokerOfARegionWaitsForItsNeighborUntilThatIsDecommissioned() {
    startCluster(2);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(4);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);

    assertThat(admin.confirmPermit(permitId).result().message())
        .contains("no other broker could serve the clients of region a");

    admin.call("POST", "/v1/brokers/4/decommission", null);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
  }
}
