package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit.State;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every permit has an exit, even if its node is dead, hung, full or removed. */
class PermitExitTest extends GateFixture {
  private static final long UNTIL_DEAD_MILLIS = 12_000;

  @ParameterizedTest
  @EnumSource(names = {"GRANTED", "STOPPING", "WITHDRAWING"})
  void diskOfADeadBrokerIsReplacedThroughTheGateDespiteItsPermit(State state) {
    startCluster(1);
    long firstId = grantAsHung(1);
    if (state == State.STOPPING) {
      admin.confirmPermit(firstId);
    } else if (state == State.WITHDRAWING) {
      admin.withdrawPermit(firstId);
    }
    cluster.kill(1);
    cluster.kill(3);
    assertThat(getState(firstId)).isEqualTo(state);

    long permitId = admin.requestPermit(new PermitRequest(1, true, false, "disk"));
    assertThat(getState(permitId)).isEqualTo(State.GRANTED);
    assertThat(admin.confirmPermit(firstId).error()).isEqualTo(ControllerError.CONFLICT);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.BLOCKED);

    cluster.start(3);
    cluster.scheduler.runForMillis(10_000);
    assertThat(admin.confirmPermit(permitId).parse(PermitInfo.class).isExempt()).isFalse();
    cluster.wipeDisk(1);
    cluster.start(1);
    awaitState(permitId, State.RELEASED);
  }

  @Test
  void brokerThatHangsWhileRecoveringIsRestarted() {
    startCluster(1);
    long firstId = admin.requestPermit(1);
    awaitState(firstId, State.GRANTED);
    restartUnderPermit(firstId, 1);
    awaitState(firstId, State.RECOVERING);
    cluster.getProcess(1).node().pause();
    cluster.scheduler.runForMillis(UNTIL_DEAD_MILLIS);
    assertThat(getState(firstId)).isEqualTo(State.RECOVERING);

    long permitId = admin.requestPermit(1);
    assertThat(admin.confirmPermit(permitId).parse(PermitInfo.class).isExempt()).isTrue();
    cluster.kill(1);
    cluster.start(1);
    awaitState(permitId, State.RELEASED);
    assertThat(getState(firstId)).isEqualTo(State.WITHDRAWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawalEndsWithoutADeadProcessAtLevel1(boolean isRestart) {
    startClusterAtLevel1();
    cluster.kill(1002);
    long permitId = admin.requestPermit(new PermitRequest(1002, false, isRestart, "test"));
    awaitState(permitId, State.GRANTED);
    admin.withdrawPermit(permitId);
    if (!isRestart) {
      cluster.scheduler.runForMillis(BLOCKED_MILLIS);
      assertThat(getState(permitId)).as("a signal may be pending").isEqualTo(State.WITHDRAWING);
      admin.revokePermit(permitId);
    }
    awaitState(permitId, State.WITHDRAWN);
    awaitState(admin.requestPermit(3), State.GRANTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void processThatNoSchedulerHasConfirmedDoesNotCountAsARestart(boolean isWithdrawn) {
    startCluster(1);
    long permitId = admin.requestPermit(new PermitRequest(1, false, true, "restart"));
    awaitState(permitId, State.GRANTED);
    cluster.kill(1);
    if (isWithdrawn) {
      admin.withdrawPermit(permitId);
    }
    cluster.start(1);
    cluster.scheduler.runForMillis(10_000);
    awaitState(permitId, isWithdrawn ? State.WITHDRAWN : State.GRANTED);
    if (!isWithdrawn) {
      restartUnderPermit(permitId, 1);
      awaitState(permitId, State.RELEASED);
    }
  }

  @Test
  void restartDoesNotJoinAnEarlierOneThatIsConfirmed() {
    startCluster(1);
    PermitRequest request = new PermitRequest(1, false, true, "restart");
    long firstId = admin.requestPermit(request);
    awaitState(firstId, State.GRANTED);
    admin.confirmPermit(firstId);
    assertThat(admin.call("POST", "/v1/permits", request).error())
        .isEqualTo(ControllerError.BLOCKED);

    cluster.kill(1);
    cluster.scheduler.runForMillis(UNTIL_DEAD_MILLIS);
    assertThat(admin.requestPermit(request)).isNotEqualTo(firstId);
  }

  @Test
  void brokerThatCannotStoreItsPermitIsGranted() throws IOException {
    startCluster(1);
    fillDisk(1);
    // Another process has taken the space of the reserve too.
    cluster.getDisk(1).delete("reserve");
    cluster.getDisk(1).setFreeBytes(0);
    awaitState(admin.requestPermit(new PermitRequest(1, true, false, "disk")), State.GRANTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantOfARemovedBrokerLastsUntilItIsConfirmedOrAbandoned(boolean isConfirmed) {
    startWithDecommissionedBroker1();
    cluster.kill(1);
    long permitId = admin.requestPermit(new PermitRequest(1, true, false, "removal"));
    awaitState(permitId, State.GRANTED);
    cluster.scheduler.runForMillis(2_000);
    assertThat(getState(permitId)).isEqualTo(State.GRANTED);
    if (isConfirmed) {
      assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    }
    cluster.scheduler.runForMillis(35_000);
    assertThat(getState(permitId)).isEqualTo(isConfirmed ? State.RELEASED : State.WITHDRAWN);
  }

  @Test
  void removedBrokerIsNeverReportedAsRestarted() {
    startWithDecommissionedBroker1();
    cluster.kill(1);
    PermitRequest request = new PermitRequest(1, false, true, "restart");
    awaitState(admin.requestPermit(request), State.WITHDRAWN);
    assertThat(admin.call("POST", "/v1/permits", request).error())
        .isEqualTo(ControllerError.CONFLICT);
  }

  @Test
  void brokerIsNotRecommissionedUnderThePermitOfItsRemoval() {
    startWithDecommissionedBroker1();
    long permitId = admin.requestPermit(new PermitRequest(1, true, false, "removal"));
    assertThat(admin.call("DELETE", "/v1/brokers/1/decommission", null).error())
        .isEqualTo(ControllerError.CONFLICT);
    admin.withdrawPermit(permitId);
    awaitState(permitId, State.WITHDRAWN);
    assertThat(admin.call("DELETE", "/v1/brokers/1/decommission", null).error())
        .isEqualTo(ControllerError.NONE);
  }

  @Test
  void decommissionedBrokerIsRecommissionedOnlyWhileItRuns() {
    startWithDecommissionedBroker1();
    cluster.kill(1);
    cluster.scheduler.runForMillis(UNTIL_DEAD_MILLIS);
    assertThat(admin.call("DELETE", "/v1/brokers/1/decommission", null).result().message())
        .contains("is decommissioned and down");
    cluster.start(1);
    cluster.scheduler.runForMillis(10_000);
    assertThat(admin.call("DELETE", "/v1/brokers/1/decommission", null).error())
        .isEqualTo(ControllerError.NONE);
  }

  @Test
  void processThatHasNotSeenItsGrantDoesNotStopWithoutTheLastCheck() {
    startCluster(1);
    long permitId = admin.requestPermit(2);
    cluster.scheduler.runUntil(() -> getState(permitId) == State.GRANTED, 30_000);
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::powerOff);
    cluster.powerOff(3);
    assertThat(cluster.getProcess(2).getImage().findPermit(permitId).state())
        .isEqualTo(State.DRAINING);
    cluster.terminate(2, () -> {});
    assertKeepsServing(2);
  }

  @Test
  void rollingRestartDoesNotSkipANodeWithAPermit() {
    startCluster(1);
    admin.requestPermit(1);
    assertThat(admin.call("POST", "/v1/rolling-restarts", Map.of("region", "a")).result().message())
        .contains("broker 1 (region a) still has permit 1");
    assertThat(cluster.getImage().getPermits()).hasSize(1);
  }

  @Test
  void schedulerOfAnotherRegionDoesNotRenewALease() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(cluster.getAdmin("b").asScheduler().getPermit(permitId).state())
        .isEqualTo(State.GRANTED);
    cluster.scheduler.runForMillis(25_000);
    assertThat(getState(permitId)).isEqualTo(State.WITHDRAWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadBrokerIsDecommissionedWhileAnotherRegionWaitsForIt(boolean isPermit) {
    startCluster(2);
    if (isPermit) {
      awaitState(admin.requestPermit(2), State.GRANTED);
    }
    cluster.kill(1);
    if (!isPermit) {
      admin.call("POST", "/v1/brokers/2/decommission", null);
    }
    cluster.scheduler.runForMillis(UNTIL_DEAD_MILLIS);
    decommissionBroker(1);
    if (!isPermit) {
      decommissionBroker(2);
    }
  }

  private void startWithDecommissionedBroker1() {
    startCluster(2);
    decommissionBroker(1);
  }

  private void decommissionBroker(int brokerId) {
    admin.call("POST", "/v1/brokers/" + brokerId + "/decommission", null);
    cluster.waitUntil(
        "broker " + brokerId + " is decommissioned",
        () -> cluster.getImage().getNode(brokerId).state() == Node.State.DECOMMISSIONED,
        60_000);
  }
}
