package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.RollingRestartInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Permit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three schedulers that act on their own, with the majority of every group checked throughout. */
class RollingRestartTest {
  private SimulatedCluster cluster;
  private SimulatedLoad load;
  private List<SimulatedSupervisor> supervisors;

  private void startCluster(long seed, int brokersPerRegion) {
    cluster = new SimulatedCluster(seed, brokersPerRegion).startAll();
    cluster.getAdmin("a").createTopic("orders", 6 * brokersPerRegion);
    cluster.awaitInSync();
    load = new SimulatedLoad(cluster, "orders");
    supervisors =
        SimulatedCluster.REGIONS.stream()
            .map(region -> new SimulatedSupervisor(cluster, region))
            .toList();
  }

  @Test
  void simultaneousRollingRestartsOfAllRegionsCompleteWithoutAFailedSend() {
    startCluster(3, 3);
    new MajorityChecker(cluster, load);
    for (String region : SimulatedCluster.REGIONS) {
      cluster
          .getAdmin(region)
          .asScheduler()
          .send(
              "POST",
              "/v1/rolling-restarts",
              new RollingRestartInfo.Request(region),
              response -> {});
    }
    cluster.waitUntil(
        "all 12 nodes have restarted", () -> countPermits(Permit.State.RELEASED) == 12, 180_000);
    assertThat(supervisors).extracting(SimulatedSupervisor::getRestartCount).containsOnly(4);
    load.verifyAllReplicas();
    assertThat(load.getUnacknowledgedCount()).isZero();
    assertThat(load.getLongestWaitMillis()).isLessThan(1_000);
  }

  @Test
  void rollingRestartPausesDuringARegionOutageAndResumesUnaided() {
    startCluster(4, 2);
    SimulatedAdmin admin = cluster.getAdmin("b");
    long id =
        admin
            .call("POST", "/v1/rolling-restarts", Map.of())
            .parse(RollingRestartInfo.class)
            .rollingRestartId();
    cluster.waitUntil(
        "a node has restarted", () -> countPermits(Permit.State.RECOVERING) > 0, 30_000);
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(3_000);
    int restartCount = countRestarts();
    cluster.scheduler.runForMillis(30_000);
    assertThat(countRestarts()).isEqualTo(restartCount).isLessThan(9);
    load.awaitWritesToAllPartitions(15_000);
    cluster.network.heal();
    cluster.waitUntil(
        "all nodes have restarted", () -> countPermits(Permit.State.RELEASED) == 9, 180_000);
    assertThat(countRestarts()).isEqualTo(9);
    cluster.awaitInSync();
    assertThat(
            admin
                .call("GET", "/v1/rolling-restarts/" + id, null)
                .parse(RollingRestartInfo.class)
                .isFinished())
        .isTrue();
    load.verifyAllReplicas();
  }

  @Test
  void cancelledRollingRestartStopsNoFurtherNode() {
    startCluster(5, 2);
    SimulatedAdmin admin = cluster.getAdmin("c");
    long id =
        admin
            .call("POST", "/v1/rolling-restarts", Map.of())
            .parse(RollingRestartInfo.class)
            .rollingRestartId();
    cluster.waitUntil(
        "a node has restarted", () -> countPermits(Permit.State.RECOVERING) > 0, 30_000);
    assertThat(admin.call("DELETE", "/v1/rolling-restarts/" + id, null).error())
        .isEqualTo(ControllerError.NONE);
    cluster.scheduler.runForMillis(15_000);
    RollingRestartInfo info =
        admin.call("GET", "/v1/rolling-restarts/" + id, null).parse(RollingRestartInfo.class);
    assertThat(info.isFinished()).isTrue();
    assertThat(info.restartedCount()).isEqualTo(countRestarts()).isBetween(1, 2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void independentChurnInAllRegionsLosesNothing(long seed) {
    startCluster(seed, 2);
    new MajorityChecker(cluster, load);
    supervisors.forEach(supervisor -> supervisor.setChurning(true));
    cluster.scheduler.runForMillis(TimeUnit.SECONDS.toMillis(Long.getLong("churn.seconds", 90)));
    supervisors.forEach(supervisor -> supervisor.setChurning(false));
    cluster.waitUntil(
        "all permits have ended",
        () -> cluster.getImage().getPermits().stream().allMatch(permit -> permit.state().isFinal()),
        120_000);
    assertThat(supervisors).allMatch(supervisor -> supervisor.getRestartCount() >= 3);
    load.verifyAllReplicas();
    assertThat(load.getUnacknowledgedCount()).isZero();
    assertThat(cluster.fatalErrors).isEmpty();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("churn.seeds", 2));
  }

  private long countPermits(Permit.State state) {
    return cluster.getImage().getPermits().stream()
        .filter(permit -> permit.state() == state)
        .count();
  }

  private int countRestarts() {
    return supervisors.stream().mapToInt(SimulatedSupervisor::getRestartCount).sum();
  }
}
