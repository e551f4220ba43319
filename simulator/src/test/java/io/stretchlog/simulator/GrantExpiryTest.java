package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Permit.State;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A grant expires unless it is polled; a confirmation never does. */
class GrantExpiryTest extends GateFixture {
  private static final long AFTER_LEASE_MILLIS = 40_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedGrantNoLongerBlocksOtherRegions(boolean doesLeaderRestart) {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    pollPermit(permitId, AFTER_LEASE_MILLIS);
    assertThat(getState(permitId)).isEqualTo(State.GRANTED);
    long otherId = admin.requestPermit(2);
    if (doesLeaderRestart) {
      cluster.kill(1001);
      cluster.start(1001);
    }

    awaitState(otherId, State.GRANTED);

    assertThat(admin.getPermit(permitId).isExpired()).isTrue();
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.CONFLICT);
    // The first requester was only paused, and sends its signal after the second.
    admin.confirmPermit(otherId);
    cluster.kill(2);
    cluster.terminate(1, () -> {});
    assertKeepsServing(1);
  }

  @Test
  void abandonedGrantOfADeadNodeEnds() {
    startCluster(1);
    cluster.kill(1002);
    long permitId = admin.requestPermit(1002);
    awaitState(permitId, State.GRANTED);

    awaitState(admin.requestPermit(3), State.GRANTED);

    assertThat(getState(permitId)).isEqualTo(State.WITHDRAWN);
  }

  @Test
  void withdrawalEndsWithoutAHungProcessWhosePendingSignalStillPassesTheGate() {
    startCluster(1);
    long permitId = grantAsHung(2);
    cluster.terminate(2, () -> {});

    admin.withdrawPermit(permitId);
    awaitState(permitId, State.WITHDRAWN);

    cluster.kill(3);
    cluster.getProcess(2).node().resume();
    assertKeepsServing(2);
  }

  @Test
  void anotherRequesterDoesNotKeepAnAbandonedGrantAlive() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    PermitRequest request = new PermitRequest(1, false, false, "another requester");

    cluster.scheduler.runForMillis(AFTER_LEASE_MILLIS / 2);
    assertThat(admin.requestPermit(request)).isEqualTo(permitId);
    cluster.scheduler.runForMillis(AFTER_LEASE_MILLIS / 2);

    assertThat(admin.requestPermit(request)).isNotEqualTo(permitId);
  }

  @Test
  void replacementOfAConfirmedPermitNeverExpires() {
    startCluster(1);
    admin.confirmPermit(grantAsHung(1));
    long permitId = admin.requestPermit(new PermitRequest(1, true, false, "disk"));
    cluster.getProcess(1).node().resume();

    cluster.scheduler.runForMillis(AFTER_LEASE_MILLIS);

    assertThat(getState(permitId)).isEqualTo(State.GRANTED);
  }

  @Test
  void rollingRestartWithoutASupervisorYieldsAndSkipsNoNode() {
    startCluster(1);
    admin.call("POST", "/v1/rolling-restarts", Map.of("region", "b"));
    awaitState(1, State.GRANTED);

    long otherId = admin.requestPermit(3);
    awaitState(otherId, State.GRANTED);
    restartUnderPermit(otherId, 3);
    SimulatedSupervisor supervisor = new SimulatedSupervisor(cluster, "b");

    awaitState(1, State.RELEASED);
    awaitState(2, State.RELEASED);
    assertThat(supervisor.getRestartCount()).isEqualTo(2);
  }
}
