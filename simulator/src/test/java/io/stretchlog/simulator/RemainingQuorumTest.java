package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit.State;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import org.junit.jupiter.api.Test;

/** The gate, the status and the moves count only voters that can commit without the node. */
class RemainingQuorumTest extends GateFixture {
  @Test
  void lastCheckFailsOnceAPeersDiskIsFull() {
    startCluster(1);
    long permitId = admin.requestPermit(2);
    awaitState(permitId, State.GRANTED);
    fillDisk(1);
    assertThat(admin.confirmPermit(permitId).result().message())
        .contains("broker 1 (region a) cannot append");
    admin.withdrawPermit(permitId);
    awaitState(permitId, State.WITHDRAWN);
    assertThat(admin.getStatus().regions())
        .map(RegionStatus::canBeLost)
        .containsExactly(true, false, false);
  }

  @Test
  void replacementPermitOfAResumedBrokerWaitsForADegradedPeer() {
    startCluster(1);
    grantAsHung(1);
    long permitId = admin.requestPermit(new PermitRequest(1, true, false, "disk"));
    assertThat(getState(permitId)).isEqualTo(State.GRANTED);
    cluster.getProcess(1).node().resume();
    pollPermit(permitId, 60_000);
    cluster.maxIoNanos = nodeId -> nodeId == 3 ? 900_000_000 : 1_500_000;
    cluster.scheduler.runForMillis(5_000);

    assertThat(admin.confirmPermit(permitId).result().message())
        .contains("broker 3 (region c) is degraded");

    cluster.maxIoNanos = _ -> 1_500_000;
    pollPermit(permitId, 60_000);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
  }

  @Test
  void grantDoesNotWaitForADegradedPeerWhoseRestartWaitsForItAtLevel1() {
    startClusterAtLevel1();
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    cluster.maxIoNanos = nodeId -> nodeId == 3 ? 900_000_000 : 1_500_000;
    cluster.scheduler.runForMillis(5_000);
    assertThat(admin.confirmPermit(permitId).result().message()).contains("is degraded");

    long peerPermitId = admin.requestPermit(3);

    // The slow peer is in sync only at times, so the scheduler repeats its confirmation.
    for (int count = 0; count < 60 && getState(permitId) == State.GRANTED; count++) {
      admin.getPermit(peerPermitId);
      admin.confirmPermit(permitId);
      cluster.scheduler.runForMillis(500);
    }
    assertThat(getState(permitId)).isEqualTo(State.STOPPING);
    cluster.kill(1);
    cluster.start(1);
    awaitState(peerPermitId, State.GRANTED);
  }

  @Test
  void grantYieldsToADegradedPeerThatAwaitsItsOwnRestart() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    long peerPermitId = admin.requestPermit(3);
    cluster.maxIoNanos = nodeId -> nodeId == 3 ? 900_000_000 : 1_500_000;
    cluster.scheduler.runForMillis(5_000);

    for (int count = 0; count < 60 && getState(permitId) == State.GRANTED; count++) {
      admin.getPermit(peerPermitId);
      admin.confirmPermit(permitId);
      cluster.scheduler.runForMillis(500);
    }

    assertThat(getState(permitId)).isEqualTo(State.WAITING);
    awaitState(peerPermitId, State.GRANTED);
    cluster.maxIoNanos = _ -> 1_500_000;
    restartUnderPermit(peerPermitId, 3);
    awaitState(admin.requestPermit(1), State.GRANTED);
  }

  @Test
  void confirmedPermitDoesNotWaitForADegradedPeerWhoseRestartWaitsForIt() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    long peerPermitId = admin.requestPermit(3);
    cluster.maxIoNanos = nodeId -> nodeId == 3 ? 900_000_000 : 1_500_000;
    cluster.scheduler.runForMillis(5_000);

    cluster.terminate(1, () -> {});

    cluster.waitUntil(
        "broker 1 stops",
        () -> {
          admin.send("GET", "/v1/permits/" + peerPermitId, null, _ -> {});
          return !cluster.isRunning(1);
        },
        30_000);
  }

  @Test
  void confirmedPermitDoesNotWaitForADegradedNeighborWhoseRestartWaitsForIt() {
    startCluster(2);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.maxIoNanos = nodeId -> nodeId == 4 ? 900_000_000 : 1_500_000;
    cluster.scheduler.runForMillis(5_000);
    assertThat(admin.confirmPermit(permitId).result().message()).contains("no other broker");

    long neighborPermitId = admin.requestPermit(4);

    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(1);
    cluster.start(1);
    awaitState(neighborPermitId, State.GRANTED);
  }

  @Test
  void confirmedPermitDoesNotWaitForADegradedPeerWhoseDecommissionWaitsForIt() {
    startCluster(2);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.maxIoNanos = nodeId -> nodeId == 3 ? 900_000_000 : 1_500_000;
    cluster.scheduler.runForMillis(5_000);
    assertThat(admin.confirmPermit(permitId).result().message()).contains("is degraded");

    admin.call("POST", "/v1/brokers/3/decommission", null);

    // The slow peer is in sync only at times, which can still block the check.
    assertThat(admin.confirmPermit(permitId).result().message()).doesNotContain("is degraded");
  }

  @Test
  void drainEndsWithoutAGrantIfAPeerThatAwaitsItsOwnRestartBecomesDegraded() {
    SimulatedCluster newCluster = new SimulatedCluster(2, 1);
    newCluster.tuning = newCluster.tuning.with(Settings.CONTROLLER_CLIENT_DRAIN_MS, 3_000);
    startCluster(newCluster, 1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.DRAINING);
    long peerPermitId = admin.requestPermit(3);
    cluster.network.setRoundTripMillis("a", "c", 150);
    cluster.network.setRoundTripMillis("b", "c", 150);

    awaitState(permitId, State.WAITING);

    awaitState(peerPermitId, State.GRANTED);
    assertThat(cluster.getProcess(1).getReplication().getHealth().getStatus(1).isDraining())
        .isFalse();
  }

  @Test
  void lastRelayIsNotStopped() {
    startCluster(1);
    cluster.network.cut("b", "c");
    cluster.scheduler.runForMillis(15_000);
    long brokerPermitId = admin.requestPermit(1);
    awaitState(brokerPermitId, State.GRANTED);
    assertThat(admin.confirmPermit(brokerPermitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(1);
    long permitId = admin.requestPermit(1001);
    assertBlocked(permitId, "is the last relay");
    cluster.start(1);
    awaitState(permitId, State.GRANTED);
  }

  @Test
  void statusCountsAFailedTargetThatVotes() {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    int targetId = 1 + 4 - partition.replicas().getFirst().nodeId();
    admin.startMove("orders", 0, targetId);
    cluster.scheduler.runUntil(
        () -> {
          GroupStatus status =
              cluster
                  .getProcess(partition.replicas().getLast().nodeId())
                  .getGroups(partition.groupId())
                  .getStatus(partition.groupId());
          return status.outgoingVoters().isEmpty()
              && status.voters().stream().anyMatch(voter -> voter.nodeId() == targetId);
        },
        30_000);
    cluster.kill(targetId);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(admin.listMoves()).hasSize(1);
    assertThat(
            admin
                .call("GET", "/v1/topics/orders", null)
                .parse(TopicInfo.class)
                .partitions()
                .getFirst()
                .inSyncReplicaIds())
        .containsExactlyElementsOf(
            partition.replicas().stream().skip(1).map(ReplicaId::nodeId).toList());
  }

  @Test
  void noReplicaMovesToAFullBroker() {
    assertNoReplicaMovesToBroker1(() -> fillDisk(1));
  }

  @Test
  void noReplicaMovesToABrokerWithoutHeapForIt() {
    assertNoReplicaMovesToBroker1(() ->
        cluster
            .getProcess(1)
            .broker()
            .getAgent()
            .addCounterSource(counters -> counters.put(BrokerAgent.MAX_HEAP_BYTES, 1L)));
  }

  private void assertNoReplicaMovesToBroker1(Runnable exhaustCapacity) {
    startCluster(2);
    load.stop();
    for (int index = 0; index < 12; index++) {
      admin.startMove("orders", index, 4);
    }
    cluster.waitUntil(
        "the moves end", () -> cluster.getImage().getMovingGroups().isEmpty(), 30_000);
    exhaustCapacity.run();
    cluster.scheduler.runForMillis(90_000);
    assertThat(admin.listMoves()).as("rebalancing").isEmpty();
    admin.call("POST", "/v1/brokers/4/decommission", null);
    cluster.scheduler.runForMillis(5_000);
    assertThat(admin.listMoves()).as("decommission").isEmpty();
    for (int index = 0; index < 12; index++) {
      assertThat(cluster.getPartition("orders", index).hasMemberOn(1)).isFalse();
    }
  }
}
