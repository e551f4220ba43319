package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.SessionOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No broker holds its read lease without an acknowledged change, and tolerated faults cost none.
 */
class ReadLeaseTest extends GateFixture {
  private static final String ACL_KEY = "acl/test";

  enum ClockFault {
    NONE,
    SLOW_MONOTONIC_CLOCK,
    WALL_CLOCK_SET_BACK
  }

  @Test
  void changeIsAcknowledgedAsSoonAsEveryBrokerHasIt() {
    startIdleCluster(2);

    assertThat(measureConfirmedChange()).isLessThan(500);
    assertLeasesStay(List.of(1, 2, 3, 4, 5, 6), 7_000);
  }

  @ParameterizedTest
  @EnumSource
  void changeWaitsUntilAnIsolatedBrokerHasLostItsLease(ClockFault fault) {
    startIdleCluster(1);
    cluster.network.isolateRegion("c");
    switch (fault) {
      case SLOW_MONOTONIC_CLOCK -> cluster.getProcess(3).getLoop().setClockRate(0.01);
      case WALL_CLOCK_SET_BACK ->
          cluster.getProcess(3).getLoop().setWallClockOffsetMillis(-3_600_000);
      case NONE -> {}
    }
    cluster.scheduler.runForMillis(2_000);
    assertThat(getMetadata(3).holdsLease()).isTrue();

    assertThat(measureConfirmedChange()).isLessThan(3_500);
    assertThat(getMetadata(3).holdsLease()).isFalse();

    cluster.getProcess(3).getLoop().setClockRate(1);
    cluster.network.heal();
    cluster.scheduler.runUntil(getMetadata(3)::holdsLease, 15_000);
    assertThat(getMetadata(3).getImage().getSettings()).containsKey(ACL_KEY);
  }

  @Test
  void changeDoesNotWaitForARegionThatHasLostItsLeasesAlready() {
    startIdleCluster(2);
    cluster.network.isolateRegion("c");
    assertLeasesStay(List.of(1, 2, 4, 5), 6_000);

    assertThat(measureConfirmedChange()).isLessThan(500);
  }

  @Test
  void connectedBrokerThatCannotFetchAChangeLosesItsLease() {
    startClusterWithoutStallTimeout();
    stallLiveChannels(3);
    assertLeasesStay(List.of(3), 10_000);

    assertThat(measureConfirmedChange()).isLessThan(5_500);
    assertThat(cluster.getProcess(3).node().getTransport().getPeers()).hasSize(5);
    assertThat(cluster.scheduler.tryRunUntil(getMetadata(3)::holdsLease, 5_000)).isFalse();
  }

  @Test
  void stalledDataConnectionsCostNoLeaseWhileOtherMetadataChanges() {
    startClusterWithoutStallTimeout();
    stallLiveChannels(3);
    admin.createTopic("events", 1);

    assertLeasesStay(List.of(1, 2, 3), 15_000);
    assertThat(getMetadata(3).getImage().findTopic("events")).isNull();
  }

  @Test
  void changeIsNotAcknowledgedWhileTwoAbsentBrokersCanRenewEachOthersLeases() {
    startIdleCluster(1);
    List.of(2, 3).forEach(id -> cluster.getProcess(id).node().pause());

    assertThat(changeAcl()).isEqualTo(ControllerError.UNAVAILABLE);
    assertThat(changeAcl()).isEqualTo(ControllerError.UNAVAILABLE);
    cluster.scheduler.runForMillis(42_000);
    measureConfirmedChange();

    CONTROLLER_IDS.forEach(cluster::powerOff);
    cluster.powerOff(1);
    List.of(2, 3).forEach(id -> cluster.getProcess(id).node().resume());
    assertThat(cluster.scheduler.tryRunUntil(getMetadata(2)::holdsLease, 10_000)).isFalse();
    assertThat(cluster.getProcess(2).node().getTransport().isUp(3)).isTrue();
  }

  @Test
  void regionOutageAndTheFailureOfAnotherControllerStopNoPartition() {
    startCluster(2);
    load.sendIntervalMillis = 200;
    cluster.listNodeIds("c").forEach(cluster::powerOff);
    cluster.kill(1002);
    assertLeasesStay(List.of(1, 2, 4, 5), 5_000);
    cluster.powerOff(1001);
    cluster.start(1001);

    assertLeasesStay(List.of(1, 2, 4, 5), 70_000);
    load.awaitWritesToAllPartitions(15_000);
  }

  @Test
  void threeReplicasNeedNoControllerEvenOverARestart() {
    startCluster(1);
    load.sendIntervalMillis = 200;
    CONTROLLER_IDS.forEach(cluster::kill);
    assertLeasesStay(List.of(1, 2, 3), 70_000);
    cluster.kill(1);
    assertLeasesStay(List.of(2, 3), 40_000);
    load.awaitWritesToAllPartitions(10_000);
    cluster.start(1);
    cluster.scheduler.runUntil(getMetadata(1)::holdsLease, 2_000);

    assertLeasesStay(List.of(1, 2, 3), 30_000);
    load.awaitWritesToAllPartitions(15_000);
  }

  @Test
  void nodesWithFullDisksConfirmAChangeAndKeepTheirLeases() {
    startCluster(1);
    cluster.getDisk(1003).setFreeBytes(0);
    fillDisk(3);

    measureConfirmedChange();
    assertLeasesStay(List.of(1, 2, 3), 7_000);
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @Test
  void jumpOfTheWallClockCostsOneRenewal() {
    startIdleCluster(1);
    cluster.getProcess(3).getLoop().setWallClockOffsetMillis(3_600_000);

    assertThat(getMetadata(3).holdsLease()).isFalse();
    cluster.scheduler.runUntil(getMetadata(3)::holdsLease, 200);
  }

  @Test
  void returningBrokerCopiesAPeersMetadataWithoutControllers() {
    startIdleCluster(1);
    cluster.kill(2);
    admin.createTopic("events", 1);
    measureConfirmedChange();
    CONTROLLER_IDS.forEach(cluster::kill);
    cluster.start(2);

    cluster.scheduler.runUntil(getMetadata(2)::holdsLease, 2_000);
    assertThat(getMetadata(2).getImage().getSettings()).containsKey(ACL_KEY);
    assertThat(getMetadata(2).getImage().findTopic("events")).isNotNull();
  }

  private void startIdleCluster(int brokersPerRegion) {
    startCluster(brokersPerRegion);
    load.stop();
  }

  private void startClusterWithoutStallTimeout() {
    SimulatedCluster newCluster = new SimulatedCluster(2, 1);
    newCluster.network.setOptions(new SessionOptions(100, 500, 600_000, 96 << 20, true));
    startCluster(newCluster, 1);
    load.stop();
  }

  private void stallLiveChannels(int brokerId) {
    cluster
        .getProcess(brokerId)
        .node()
        .getTransport()
        .getPeers()
        .forEach(peer -> cluster.network.stallChannel(brokerId, peer.nodeId(), Channel.LIVE));
  }

  private ControllerError changeAcl() {
    return cluster.callController(
        1, (client, callback) -> client.updateSettings(Map.of(ACL_KEY, ""), List.of(), callback));
  }

  /** Checks the invariant at the instant of the acknowledgement, and returns the wait for it. */
  private long measureConfirmedChange() {
    long startMillis = cluster.scheduler.getNowMillis();
    assertThat(changeAcl()).isEqualTo(ControllerError.NONE);
    assertThat(cluster.getImage().getBrokers())
        .filteredOn(broker -> getMetadata(broker.nodeId()).holdsLease())
        .isNotEmpty()
        .allMatch(
            broker -> getMetadata(broker.nodeId()).getImage().getSettings().containsKey(ACL_KEY));
    return cluster.scheduler.getNowMillis() - startMillis;
  }

  private void assertLeasesStay(List<Integer> brokerIds, long durationMillis) {
    List<MetadataSource> sources = brokerIds.stream().map(this::getMetadata).toList();
    cluster.scheduler.tryRunUntil(
        () -> !sources.stream().allMatch(MetadataSource::holdsLease), durationMillis);
    assertThat(brokerIds).allMatch(id -> getMetadata(id).holdsLease(), "holds its read lease");
  }

  private MetadataSource getMetadata(int brokerId) {
    return cluster.getProcess(brokerId).broker().getAgent().getMetadata();
  }
}
