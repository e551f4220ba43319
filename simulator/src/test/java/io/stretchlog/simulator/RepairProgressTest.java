package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit.State;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No repair waits for something that waits for it. */
class RepairProgressTest extends GateFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signalledBrokerDoesNotBlockTheRepairThatItWaitsFor(boolean isConfirmed) {
    startCluster(1);
    load.stop();
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    if (isConfirmed) {
      assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    }
    fillDisk(2);
    cluster.terminate(1, () -> {});
    if (isConfirmed) {
      admin.revokePermit(permitId);
    }

    long repairId = admin.requestPermit(new PermitRequest(2, true, false, "disk"));
    awaitState(repairId, State.GRANTED);

    assertThat(cluster.isRunning(1)).isTrue();
    replaceDisk(repairId, 2);
    cluster.waitUntil("broker 1 stops", () -> !cluster.isRunning(1), 60_000);
  }

  @Test
  void decommissionOfADegradedBrokerPreemptsAnotherRegionsMove() {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    int slowId = partition.findReplicaInRegion("a").nodeId();
    // It keeps its sessions, but never runs for long enough to complete a write.
    throttleProcess(cluster.getProcess(slowId), 700, 100_000);
    cluster.scheduler.runForMillis(10_000);
    admin.startMove("orders", 0, partition.hasMemberOn(2) ? 5 : 2);

    startDecommission(slowId);

    awaitDecommission(slowId);
  }

  @Test
  void rebuildOfALostDiskPreemptsTheDecommissionOfADegradedBroker() {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    int slowId = partition.findReplicaInRegion("a").nodeId();
    int wipedId = partition.findReplicaInRegion("b").nodeId();
    throttleProcess(cluster.getProcess(slowId), 400, 100_000_000);
    cluster.scheduler.runForMillis(15_000);
    assertThat(admin.getStatus().collectImpairments().keySet())
        .anyMatch(node -> node.id() == slowId);
    cluster.kill(wipedId);
    cluster.wipeDisk(wipedId);
    startDecommission(slowId);
    awaitMove();

    cluster.start(wipedId);

    awaitDecommission(slowId);
  }

  @ParameterizedTest
  @CsvSource({"a, c", "c, a"})
  void decommissionWithoutATargetDoesNotBlockAnotherRegions(String waitingRegion, String region) {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    int waitingId = partition.findReplicaInRegion(waitingRegion).nodeId();
    int sourceId = partition.findReplicaInRegion(region).nodeId();
    cluster.kill(waitingId > 3 ? waitingId - 3 : waitingId + 3);
    cluster.scheduler.runForMillis(10_000);

    startDecommission(waitingId);
    startDecommission(sourceId);

    cluster.waitUntil(
        "the replica has moved",
        () -> !cluster.getPartition("orders", 0).hasMemberOn(sourceId),
        60_000);
    assertThat(cluster.getPartition("orders", 0).hasMemberOn(waitingId)).isTrue();
  }

  @Test
  void diskReplacementDoesNotWaitForAMoveThatWaitsForIt() {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    int sourceId = partition.findReplicaInRegion("a").nodeId();
    int deadId = partition.findReplicaInRegion("b").nodeId();
    cluster.kill(deadId);
    cluster.scheduler.runForMillis(10_000);
    startDecommission(sourceId);
    awaitMove();

    long permitId = admin.requestPermit(new PermitRequest(deadId, true, false, "disk"));

    awaitState(permitId, State.GRANTED);
    replaceDisk(permitId, deadId);
    awaitState(permitId, State.RELEASED);
    awaitDecommission(sourceId);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void fullDisksAreReplacedWhileProducersRetry(int fullCount) {
    startCluster(1);
    List<Integer> fullIds = List.of(2, 1, 3).subList(0, fullCount);
    load.stop();
    cluster.scheduler.runForMillis(3_000);
    fullIds.forEach(brokerId ->
        cluster.getDisk(brokerId).setFreeBytes(cluster.storageConfig.minFreeBytes() / 2));
    cluster.scheduler.runForMillis(5_000);
    load = new SimulatedLoad(cluster, "orders");

    for (int brokerId : fullIds.subList(0, fullCount - 1)) {
      long permitId = admin.requestPermit(new PermitRequest(brokerId, true, false, "disk"));
      awaitState(permitId, State.GRANTED);
      replaceDisk(permitId, brokerId);
      awaitState(permitId, State.RELEASED);
    }

    load.awaitWritesToAllPartitions(15_000);
  }

  private void startDecommission(int brokerId) {
    admin.call("POST", "/v1/brokers/" + brokerId + "/decommission", null);
  }

  private void awaitMove() {
    cluster.waitUntil(
        "the decommission has a move",
        () -> cluster.getPartition("orders", 0).move() != null,
        30_000);
  }

  private void awaitDecommission(int brokerId) {
    cluster.waitUntil(
        "the broker is decommissioned",
        () -> cluster.getImage().getNode(brokerId).state() == Node.State.DECOMMISSIONED,
        60_000);
  }

  private void throttleProcess(SimulatedProcess process, long pauseMillis, long runNanos) {
    process.node().pause();
    cluster.scheduler.scheduleMillis(
        pauseMillis,
        () -> {
          process.node().resume();
          process
              .getLoop()
              .scheduleNanos(runNanos, () -> throttleProcess(process, pauseMillis, runNanos));
        });
  }

  private void replaceDisk(long permitId, int brokerId) {
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(brokerId);
    cluster.wipeDisk(brokerId);
    cluster.start(brokerId);
  }
}
