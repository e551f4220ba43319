package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus;
import io.stretchlog.health.NodeStatus.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 has restarted, and has judged its process slow before it serves clients. */
class StartupPauseTest extends GateFixture {
  private static final long SLOW_TASK_NANOS = 10_000_000;

  @BeforeEach
  void restartBrokerWithPauses() {
    startCluster(2);
    cluster.kill(1);
    cluster.scheduler.runForMillis(30_000);
    cluster.start(1);
    setTaskDuration(SLOW_TASK_NANOS);
    cluster.waitUntil("it judges itself", this::hasSlowProcess, 5_000);
    assertThat(getStatus().isServingClients()).isFalse();
    setTaskDuration(0);
    cluster.waitUntil("it serves", () -> getStatus().isServingClients(), 4_000);
  }

  @Test
  void pausesBeforeTheEndOfTheCatchUpDoNotImpairTheBroker() {
    assertThat(getStatus().isImpaired()).isFalse();
  }

  @Test
  void laterPausesImpairItAgain() {
    setTaskDuration(SLOW_TASK_NANOS);
    cluster.waitUntil("it judges itself again", this::hasSlowProcess, 5_000);
  }

  private boolean hasSlowProcess() {
    return getStatus().isDegraded() && getStatus().reason() == Reason.SLOW_PROCESS;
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
}
