package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Permit.State;
import io.stretchlog.metadata.config.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Permits whose requester repeats itself, acts late or vanishes. */
class PermitLifecycleTest extends GateFixture {
  private static final long AFTER_LEASE_MILLIS = 35_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedRequestIsCheckedAgainWhileAnotherRegionIsDown(boolean wipesDisk) {
    startCluster(1);
    PermitRequest request = new PermitRequest(1, wipesDisk, false, "maintenance");
    long permitId = acquirePermit(request);
    cluster.listNodeIds("b").forEach(cluster::powerOff);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);

    assertThat(admin.confirmPermit(admin.requestPermit(request)).error())
        .isEqualTo(ControllerError.BLOCKED);
    assertThat(admin.call("POST", "/v1/permits", request).parse(PermitInfo.class).state())
        .as("a client that stops the node on STOPPING must confirm first")
        .isEqualTo(State.GRANTED);
    assertThat(getState(permitId)).isEqualTo(State.STOPPING);

    cluster.listNodeIds("b").forEach(cluster::start);
    cluster.awaitInSync();
    restartUnderPermit(permitId, 1);
    awaitState(permitId, State.RELEASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateSignalUnderAConfirmedPermitWaitsForTheGate(boolean areControllersDown) {
    startCluster(1);
    acquirePermit(1);
    List<Integer> downNodeIds = areControllersDown ? List.of(2, 1002, 1003) : List.of(2);
    downNodeIds.forEach(cluster::powerOff);

    cluster.terminate(1, () -> {});

    assertKeepsServing(1);
    downNodeIds.forEach(cluster::start);
    cluster.waitUntil("broker 1 stops", () -> !cluster.isRunning(1), 30_000);
  }

  @Test
  void withdrawalDoesNotReleaseAProcessThatWaitsForTheGate() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    cluster.powerOff(3);
    cluster.terminate(1, () -> {});

    assertThat(admin.withdrawPermit(permitId).error()).isEqualTo(ControllerError.NONE);

    assertKeepsServing(1);
    cluster.start(3);
    cluster.waitUntil("broker 1 stops", () -> !cluster.isRunning(1), 30_000);
    assertThat(cluster.getImage().findOpenPermit(1).state()).isEqualTo(State.STOPPING);
  }

  @Test
  void exemptionEndsBeforeAnyReportShowsTheResumedProcess() {
    startCluster(1);
    int leaderId = cluster.findLeader(Partition.CONTROLLER_GROUP_ID);
    assertThat(leaderId).isEqualTo(1001);
    cluster.kill(1);
    long permitId = grantAsHung(2);
    // Broker 2 rejoins broker 3, the only other one, but not the controller leader.
    cluster.scheduler.setAfterStep(() -> cluster.network.resetConnections(2, leaderId));
    cluster.getProcess(2).node().resume();
    cluster.scheduler.runUntil(() -> cluster.getProcess(3).node().getTransport().isUp(2), 5_000);

    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.BLOCKED);
  }

  @Test
  void brokerThatHungWithOnlyNewSessionsKeepsServingWithoutControllers() {
    startCluster(1);
    cluster.kill(2);
    cluster.start(2);
    SimulatedProcess process = cluster.getProcess(2);
    cluster.waitUntil("broker 2 serves", () -> process.broker().getAgent().isServing(), 4_000);
    // The clock of a suspended machine hardly advances.
    process.getLoop().setClockRate(0.1);
    admin.confirmPermit(grantAsHung(2));
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::kill);
    cluster.network.isolateRegion("c");
    process.getLoop().setClockRate(1);

    cluster.terminate(2, () -> {});
    process.node().resume();

    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(cluster.isRunning(2)).isTrue();
  }

  @Test
  void resumedBrokerAsksTheControllerEvenWithoutADrainTimeout() {
    SimulatedCluster newCluster = new SimulatedCluster(2, 1);
    newCluster.tuning = newCluster.tuning.with(Settings.CONTROLLER_SHUTDOWN_DRAIN_TIMEOUT_MS, 0);
    startCluster(newCluster, 1);
    cluster.kill(3);
    admin.confirmPermit(grantAsHung(2));

    cluster.terminate(2, () -> {});
    cluster.getProcess(2).node().resume();

    assertKeepsServing(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestWithoutARequesterDoesNotDrainTheNextProcess(boolean doAllNodesRestart) {
    startCluster(1);
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(3_000);
    long permitId = admin.requestPermit(1);
    List<Integer> nodeIds = doAllNodesRestart ? List.of(1, 2, 3, 1001, 1002, 1003) : List.of(1);
    nodeIds.forEach(cluster::powerOff);
    cluster.network.heal();
    nodeIds.forEach(cluster::start);

    cluster.scheduler.setAfterStep(
        () -> assertThat(cluster.getProcess(1).broker().getAgent().isDraining()).isFalse());
    cluster.scheduler.runForMillis(AFTER_LEASE_MILLIS);

    assertExpired(permitId);
    awaitState(admin.requestPermit(3), State.GRANTED);
  }

  @Test
  void grantThatNobodyHasReadIsWithdrawn() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(getState(permitId)).isEqualTo(State.GRANTED);

    cluster.scheduler.runForMillis(AFTER_LEASE_MILLIS - BLOCKED_MILLIS);

    assertExpired(permitId);
    assertThat(cluster.getProcess(1).broker().getAgent().isDraining()).isFalse();
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.CONFLICT);
  }

  @Test
  void requestsOfARollingRestartNeedNoRequester() {
    startCluster(1);
    cluster.network.isolateRegion("c");
    admin.call("POST", "/v1/rolling-restarts", Map.of("region", "a"));

    cluster.scheduler.runForMillis(AFTER_LEASE_MILLIS);

    assertThat(cluster.getImage().getPermits())
        .map(Permit::state)
        .containsExactly(State.WAITING, State.WAITING);
  }

  @Test
  void onlyTheOperatorRevokesAnUnusedConfirmation() {
    startCluster(1);
    long permitId = acquirePermit(1);
    assertThat(admin.withdrawPermit(permitId).error()).isEqualTo(ControllerError.CONFLICT);
    assertThat(admin.asScheduler().revokePermit(permitId).error())
        .isEqualTo(ControllerError.FORBIDDEN);

    assertThat(admin.revokePermit(permitId).error()).isEqualTo(ControllerError.NONE);

    awaitState(permitId, State.WITHDRAWN);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.CONFLICT);
    awaitState(admin.requestPermit(2), State.GRANTED);
    assertThat(cluster.getProcess(1).broker().getAgent().isDraining()).isFalse();
  }

  @Test
  void revocationNeedsAProcessThatRunsAndIsNotStopping() {
    startCluster(1);
    long permitId = acquirePermit(1);
    cluster.powerOff(3);
    cluster.terminate(1, () -> {});
    admin.revokePermit(permitId);
    assertKeepsServing(1);
    long ownPermitId = cluster.getImage().findOpenPermit(1).permitId();
    assertThat(List.of(permitId, ownPermitId))
        .map(this::getState)
        .containsExactly(State.WITHDRAWN, State.WAITING);

    cluster.start(3);
    cluster.waitUntil("broker 1 stops", () -> !cluster.isRunning(1), 30_000);
    cluster.scheduler.runForMillis(1_000);

    assertThat(admin.revokePermit(ownPermitId).error()).isEqualTo(ControllerError.CONFLICT);
    assertThat(getState(ownPermitId)).isEqualTo(State.STOPPING);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1002})
  void statusCountsAPermittedNodeAsDown(int nodeId) {
    startCluster(1);
    long permitId = admin.requestPermit(nodeId);
    awaitState(permitId, State.GRANTED);
    cluster.scheduler.runForMillis(3_000);

    // The metrics come from each controller's local status.
    for (ClusterStatus status :
        List.of(admin.getStatus(), cluster.getProcess(1003).controller().getLocalStatus())) {
      int groupCount = nodeId == 2 ? status.partitionCount() : 1;
      assertThat(status.underReplicatedCount()).isZero();
      assertThat(status.regions()).map(RegionStatus::canBeLost).containsExactly(false, true, false);
      assertThat(status.regions())
          .map(RegionStatus::dependentGroupCount)
          .containsExactly(groupCount, 0, groupCount);
    }
    admin.withdrawPermit(permitId);
    awaitState(permitId, State.WITHDRAWN);
    assertThat(admin.getStatus().regions()).allMatch(RegionStatus::canBeLost);
  }

  private long acquirePermit(int nodeId) {
    return acquirePermit(new PermitRequest(nodeId, false, false, "maintenance"));
  }

  private long acquirePermit(PermitRequest request) {
    long permitId = admin.requestPermit(request);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    return permitId;
  }

  private void assertExpired(long permitId) {
    PermitInfo permit = admin.getPermit(permitId);
    assertThat(permit.state()).isEqualTo(State.WITHDRAWN);
    assertThat(permit.isExpired()).isTrue();
  }
}
