package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.config.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 has restarted, and is short of CPU time from its second share of clients on. */
class ClientRampTest extends GateFixture {
  /** At the fixture's write rate, a step then takes 0.2 s, and 9 s may be postponed. */
  private static final int MAX_RAMP_MILLIS = 600_000;

  private static final long SLOW_TASK_NANOS = 10_000_000;

  @BeforeEach
  void restartBrokerAndSlowItDown() {
    SimulatedCluster newCluster = new SimulatedCluster(2, 2);
    newCluster.tuning =
        newCluster.tuning.with(Settings.CONTROLLER_MAX_CLIENT_RAMP_MS, MAX_RAMP_MILLIS);
    startCluster(newCluster, 2);
    cluster.kill(1);
    cluster.scheduler.runForMillis(30_000);
    cluster.start(1);
    cluster.waitUntil("broker 1 serves", () -> getStatus().isServingClients(), 30_000);
    cluster.waitUntil(
        "it takes a second share", () -> getStatus().withheldShareCount() == 6, 5_000);
    setTaskDuration(SLOW_TASK_NANOS);
  }

  private NodeStatus getStatus() {
    return cluster.getProcess(1).broker().getReplication().getHealth().getStatus(1);
  }

  private void setTaskDuration(long durationNanos) {
    cluster
        .getProcess(1)
        .listOwnerLoops()
        .forEach(loop -> loop.setTaskDurationNanos(durationNanos));
  }

  private void setRoundTrips(double millis) {
    cluster.network.setRoundTripMillis("a", "b", millis);
    cluster.network.setRoundTripMillis("a", "c", millis);
    cluster.network.setRoundTripMillis("b", "c", millis);
  }

  @Test
  void overloadedBrokerTakesItsNextShareOnceItHasRecovered() {
    cluster.scheduler.setAfterStep(
        () -> assertThat(getStatus().withheldShareCount()).isGreaterThanOrEqualTo(6));
    cluster.scheduler.runForMillis(5_000);
    cluster.scheduler.setAfterStep(() -> {});

    setTaskDuration(0);
    cluster.waitUntil("the verdict ends", () -> !getStatus().isDegraded(), 8_000);
    cluster.waitUntil("it takes all shares", () -> getStatus().withheldShareCount() == 0, 3_000);
  }

  @Test
  void brokerWithSlowReadsTakesNoShareAlthoughItIsNotDegraded() {
    setTaskDuration(0);
    // No verdict blames one broker if all links are equally slow.
    setRoundTrips(350);
    cluster.scheduler.setAfterStep(() -> {
      assertThat(getStatus().isDegraded()).isFalse();
      assertThat(getStatus().withheldShareCount()).isEqualTo(6);
    });
    cluster.scheduler.runForMillis(3_000);
    cluster.scheduler.setAfterStep(() -> {});

    setRoundTrips(30);
    cluster.waitUntil("it takes all shares", () -> getStatus().withheldShareCount() == 0, 3_000);
  }

  @Test
  void brokerThatIsJudgedDegradedStartsOverAfterTheVerdict() {
    setTaskDuration(0);
    cluster.getProcess(1).node().pause();
    cluster.scheduler.runForMillis(1_000);
    cluster.getProcess(1).node().resume();
    cluster.waitUntil("it is degraded", () -> getStatus().isDegraded(), 1_000);
    cluster.waitUntil("the verdict ends", () -> !getStatus().isDegraded(), 8_000);

    for (int expectedCount = 7; expectedCount > 0; expectedCount--) {
      int shareCount = getStatus().withheldShareCount();
      assertThat(shareCount).isEqualTo(expectedCount);
      cluster.waitUntil(
          "it takes a share", () -> getStatus().withheldShareCount() != shareCount, 1_000);
    }
    assertThat(getStatus().servesAllClients()).isTrue();
  }

  @Test
  void brokerThatStaysOverloadedEndsItsRampSoThatOtherRestartsCanFollow() {
    cluster.waitUntil("it takes all shares", () -> getStatus().withheldShareCount() == 0, 30_000);
  }
}
