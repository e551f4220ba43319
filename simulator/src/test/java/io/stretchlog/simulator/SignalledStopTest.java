package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStopInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.agent.StopControl;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Permit.State;
import io.stretchlog.transport.PeerFlags;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every SIGTERM passes the gate, and only an explicit request bypasses it. */
class SignalledStopTest extends GateFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 1001})
  void processWithoutAPermitRequestsOne(int nodeId) {
    startCluster(1);
    cluster.network.isolateRegion("b");

    cluster.terminate(nodeId, () -> {});
    cluster.scheduler.runForMillis(PermitRequest.LEASE_DURATION.toMillis());
    assertKeepsServing(nodeId);
    assertThat(
            cluster.getProcess(3).node().getTransport().getPeerFlags(nodeId) & PeerFlags.DRAINING)
        .isZero();
    assertThat(cluster.getImage().getPermits())
        .map(Permit::reason)
        .containsExactly(Permit.SIGTERM_REASON);

    cluster.network.heal();
    awaitExit(nodeId, 30_000);
    awaitState(1, State.STOPPING);
    cluster.start(nodeId);
    awaitState(1, State.RELEASED);
  }

  @ParameterizedTest
  @EnumSource(names = {"STOPPING", "RECOVERING", "RELEASED"})
  void permitOfACrashedBrokerDoesNotStopItsSuccessor(State stateAtSignal) {
    startCluster(1);
    cluster.network.isolateRegion("b");
    cluster.kill(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    admin.confirmPermit(permitId);
    cluster.start(1);
    awaitState(permitId, stateAtSignal);

    cluster.terminate(1, () -> {});

    assertKeepsServing(1);
    cluster.network.heal();
    awaitExit(1, 30_000);
  }

  @Test
  void signalledBrokersOfTwoRegionsStopInTurn() {
    startCluster(1);
    cluster.terminate(1, () -> {});
    cluster.terminate(3, () -> {});

    awaitExit(1, 5_000);
    assertKeepsServing(3);

    cluster.start(1);
    awaitExit(3, 30_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void repeatedSignalsToAllNodesLeaveEveryGroupItsMajority(long seed) {
    startCluster(new SimulatedCluster(seed, 2), 2);
    new MajorityChecker(cluster, load);
    List<Integer> exitedNodeIds = new ArrayList<>();
    List<Integer> nodeIds = cluster.getImage().getNodes().stream().map(Node::nodeId).toList();

    nodeIds.forEach(nodeId -> terminateRepeatedly(nodeId, exitedNodeIds));

    cluster.waitUntil(
        "every node has exited twice",
        () ->
            nodeIds.stream().allMatch(nodeId -> Collections.frequency(exitedNodeIds, nodeId) >= 2),
        300_000);
  }

  @Test
  void brokerKeepsServingWhileNoControllerAnswers() {
    startCluster(1);
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::kill);

    cluster.terminate(2, () -> {});

    assertKeepsServing(2);
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::start);
    awaitExit(2, 30_000);
  }

  @Test
  void waitingBrokerKeepsServingAfterAPause() {
    startCluster(1);
    cluster.kill(3);
    cluster.terminate(2, () -> {});
    assertKeepsServing(2);

    cluster.getProcess(2).node().pause();
    cluster.scheduler.runForMillis(10_000);
    cluster.getProcess(2).node().resume();

    assertKeepsServing(2);
  }

  @Test
  void nodesOfAnIsolatedRegionStopWithoutAPermit() {
    startCluster(1);
    cluster.network.isolateRegion("b");
    cluster.scheduler.runForMillis(3_000);

    for (int nodeId : cluster.listNodeIds("b")) {
      cluster.terminate(nodeId, () -> {});
      awaitExit(nodeId, 4_000);
    }
  }

  @Test
  void brokerThatReconnectsDuringItsDrainNeedsTheLastCheck() {
    startCluster(1);
    AtomicBoolean areClientsDrained = new AtomicBoolean();
    cluster.getProcess(1).broker().getAgent().setClientDrainCondition(areClientsDrained::get);
    cluster.kill(3);
    cluster.network.isolateRegion("a");
    cluster.scheduler.runForMillis(3_000);
    cluster.terminate(1, () -> {});
    cluster.scheduler.runForMillis(5_000);

    cluster.network.heal();
    cluster.scheduler.runForMillis(5_000);
    areClientsDrained.set(true);

    assertKeepsServing(1);
    cluster.start(3);
    awaitExit(1, 60_000);
  }

  @Test
  void bypassEndsTheWaitForTheGate() {
    startCluster(1);
    cluster.kill(3);
    cluster.terminate(1, () -> {});
    assertKeepsServing(1);

    cluster.getProcess(1).getStopControl().bypassGate();

    awaitExit(1, 4_000);
  }

  @Test
  void reservationStopsAWholeRegionOnceTheLastChecksPass() {
    startCluster(2);
    long permitId =
        admin.requestPermit(
            new PermitRequest(1002, false, false, Permit.formatRegionStopReason("b")));
    awaitState(permitId, State.GRANTED);
    admin.confirmPermit(permitId);
    cluster.network.isolateRegion("c");

    cluster.listNodeIds("b").forEach(nodeId -> cluster.terminate(nodeId, () -> {}));
    assertKeepsServing(2);
    assertThat(cluster.listNodeIds("b")).allMatch(cluster::isRunning);

    cluster.network.heal();
    cluster.listNodeIds("b").forEach(nodeId -> awaitExit(nodeId, 30_000));
    assertThat(cluster.getImage().getPermits()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void brokerThatPassedItsLastCheckCountsAsDownAfterTheReservation(boolean isRevoked) {
    startCluster(1);
    long permitId =
        admin.requestPermit(
            new PermitRequest(1002, false, false, Permit.formatRegionStopReason("b")));
    awaitState(permitId, State.GRANTED);
    admin.confirmPermit(permitId);
    cluster.getProcess(2).broker().getAgent().setClientDrainCondition(() -> false);
    cluster.terminate(2, () -> {});
    cluster.scheduler.runForMillis(1_000);
    if (isRevoked) {
      admin.revokePermit(permitId);
    } else {
      cluster.kill(1002);
      cluster.start(1002);
    }
    awaitState(permitId, isRevoked ? State.WITHDRAWN : State.RELEASED);
    assertThat(cluster.isRunning(2)).isTrue();

    cluster.terminate(3, () -> {});

    awaitExit(2, 30_000);
    assertKeepsServing(3);
    cluster.start(2);
    awaitExit(3, 60_000);
  }

  @Test
  void onlyTheOperatorStopsTheClusterAndNeedsNoLeader() {
    startCluster(1);
    List.of(1002, 1003).forEach(cluster::kill);
    List<Integer> nodeIds = List.of(1, 2, 3, 1001);
    List<StopControl> controls =
        nodeIds.stream().map(nodeId -> cluster.getProcess(nodeId).getStopControl()).toList();

    assertThat(admin.asScheduler().call("POST", ClusterStopInfo.PATH, null).error())
        .isEqualTo(ControllerError.FORBIDDEN);
    cluster.scheduler.runForMillis(3_000);
    assertThat(controls).noneMatch(StopControl::isClusterStopRequested);

    assertThat(admin.call("POST", ClusterStopInfo.PATH, null).parse(ClusterStopInfo.class))
        .isEqualTo(new ClusterStopInfo(nodeIds, List.of(1002, 1003), true));
    assertThat(List.of(1, 2, 3)).noneMatch(cluster::isRunning);
    cluster.scheduler.runForMillis(1_000);
    assertThat(controls).allMatch(StopControl::isClusterStopRequested);
  }

  @Test
  void signalledControllerFirstAnswersTheClusterStop() {
    startCluster(1);
    cluster.getProcess(3).node().pause();
    cluster.scheduler.scheduleMillis(
        600,
        () -> {
          cluster.getProcess(1001).getStopControl().bypassGate();
          cluster.terminate(1001, () -> {});
        });

    assertThat(admin.call("POST", ClusterStopInfo.PATH, null).parse(ClusterStopInfo.class))
        .isEqualTo(new ClusterStopInfo(List.of(1, 2, 1001, 1002, 1003), List.of(3), true));
    awaitExit(1001, 10_000);
  }

  @Test
  void nodeThatPausesAfterAcceptingTheClusterStopIsReported() {
    startCluster(1);
    cluster.scheduler.scheduleMillis(300, () -> cluster.getProcess(3).node().pause());

    assertThat(admin.call("POST", ClusterStopInfo.PATH, null).parse(ClusterStopInfo.class))
        .isEqualTo(new ClusterStopInfo(List.of(1, 2, 1001, 1002, 1003), List.of(3), true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerWithStaleMetadataStopsOrReportsANewBroker(boolean isBrokerPaused) {
    startCluster(1);
    cluster.kill(1001);
    cluster.start(5);
    cluster.scheduler.runForMillis(10_000);
    List.of(1002, 1003).forEach(cluster::kill);
    if (isBrokerPaused) {
      cluster.getProcess(5).node().pause();
    }
    cluster.start(1001);
    cluster.scheduler.runForMillis(5_000);

    ClusterStopInfo stop =
        admin.call("POST", ClusterStopInfo.PATH, null).parse(ClusterStopInfo.class);

    assertThat(isBrokerPaused ? stop.unreachableNodeIds() : stop.stoppingNodeIds()).contains(5);
  }

  @Test
  void controllerWithoutMetadataRefersTheClusterStopToAnother() {
    startCluster(1);
    for (int controllerId : List.of(1001, 1002)) {
      cluster.kill(controllerId);
      cluster.wipeDisk(controllerId);
    }
    List.of(1001, 1002).forEach(cluster::start);
    cluster.scheduler.runForMillis(5_000);

    assertThat(admin.call("POST", ClusterStopInfo.PATH, null).result().message())
        .contains("has no metadata", "--via");
    assertThat(
            cluster
                .getAdmin("c")
                .call("POST", ClusterStopInfo.PATH, null)
                .parse(ClusterStopInfo.class))
        .isEqualTo(new ClusterStopInfo(List.of(1, 2, 3, 1001, 1002, 1003), List.of(), true));
  }

  private void terminateRepeatedly(int nodeId, List<Integer> exitedNodeIds) {
    RandomGenerator random = cluster.scheduler.getRandom();
    Runnable restart =
        () -> {
          cluster.start(nodeId);
          terminateRepeatedly(nodeId, exitedNodeIds);
        };
    Runnable onExit =
        () -> {
          exitedNodeIds.add(nodeId);
          cluster.scheduler.scheduleMillis(random.nextInt(2_000), restart);
        };
    cluster.scheduler.scheduleMillis(
        random.nextInt(3_000), () -> cluster.terminate(nodeId, onExit));
  }

  private void awaitExit(int nodeId, long timeoutMillis) {
    cluster.waitUntil("node " + nodeId + " stops", () -> !cluster.isRunning(nodeId), timeoutMillis);
  }
}
