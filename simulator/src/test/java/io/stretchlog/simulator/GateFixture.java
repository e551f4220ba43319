package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.PermitInfo;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.Permit.State;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;

/** A simulated cluster under load, and the steps of a permit's requester. */
abstract class GateFixture {
  /** Far longer than an unblocked permit takes. */
  static final long BLOCKED_MILLIS = 12_000;

  SimulatedCluster cluster;
  SimulatedAdmin admin;
  SimulatedLoad load;

  void startCluster(int brokersPerRegion) {
    startCluster(new SimulatedCluster(2, brokersPerRegion), brokersPerRegion);
  }

  void startCluster(SimulatedCluster newCluster, int brokersPerRegion) {
    cluster = newCluster.startAll();
    admin = cluster.getAdmin("a");
    admin.createTopic("orders", 6 * brokersPerRegion);
    cluster.awaitInSync();
    load = new SimulatedLoad(cluster, "orders");
    cluster.scheduler.runForMillis(500);
  }

  /** At level 1, a process obeys SIGTERM without a permit, and grants do not expire. */
  void startClusterAtLevel1() {
    SimulatedCluster newCluster = new SimulatedCluster(2, 1);
    newCluster.network.setRelease(new Release("0.2.1", FeatureLevel.LEVEL_1));
    startCluster(newCluster, 1);
  }

  long grantAsHung(int brokerId) {
    cluster.getProcess(brokerId).node().pause();
    // Its sessions end first, so that no buffered message tells it of the permit.
    cluster.scheduler.runForMillis(4_000);
    long permitId = admin.requestPermit(brokerId);
    awaitState(permitId, State.GRANTED);
    return permitId;
  }

  void assertKeepsServing(int brokerId) {
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(cluster.isRunning(brokerId)).isTrue();
    load.awaitWritesToAllPartitions(15_000);
  }

  State getState(long permitId) {
    return cluster.getImage().findPermit(permitId).state();
  }

  /** Polls the permit as its requester does, until its state is {@code expected}. */
  void awaitState(long permitId, State expected) {
    cluster.waitUntil(
        "permit " + permitId + " is " + expected,
        () -> {
          admin.send("GET", "/v1/permits/" + permitId, null, _ -> {});
          return getState(permitId) == expected;
        },
        60_000);
  }

  /** Runs the cluster while the permit's requester renews its lease. */
  void pollPermit(long permitId, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20_000) {
      cluster.scheduler.runForMillis(20_000);
      admin.getPermit(permitId);
    }
  }

  void assertBlocked(long permitId, String expectedReason) {
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    PermitInfo permit = admin.getPermit(permitId);
    assertThat(permit.state()).isEqualTo(State.WAITING);
    assertThat(permit.describeBlockers()).contains(expectedReason);
  }

  void restartUnderPermit(long permitId, int nodeId) {
    assertThat(admin.confirmPermit(permitId).result()).isEqualTo(ControllerResult.SUCCESS);
    cluster.terminate(nodeId, () -> {});
    cluster.waitUntil("node " + nodeId + " stops", () -> !cluster.isRunning(nodeId), 5_000);
    cluster.start(nodeId);
  }

  /** Stops the load, so that the broker stays in sync, and leaves it no free byte. */
  void fillDisk(int brokerId) {
    load.stop();
    cluster.scheduler.runForMillis(3_000);
    cluster.getDisk(brokerId).setFreeBytes(0);
    cluster.scheduler.runForMillis(5_000);
    assertThat(admin.getStatus().collectImpairments().values())
        .anyMatch(impairment -> impairment.reason().equals("disk_full"));
  }
}
