package io.stretchlog.simulator;

import static io.stretchlog.simulator.OverloadedCluster.MIN_GOODPUT;
import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.transport.SimulatedNetwork;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers offer more than the links between regions carry. */
class LinkOverloadTest {
  private static final long LINK_BYTES_PER_SECOND = Long.getLong("link", 3_000_000);

  private OverloadedCluster load;
  private SimulatedNetwork network;

  @ParameterizedTest
  @CsvSource({"1, 1.5, 8", "2, 3, 8", "3, 3, 8"})
  void anOverloadKeepsTheGoodputAndItsBacklogDrains(
      int brokersPerRegion, double loadFactor, int overloadSeconds) {
    startCluster(brokersPerRegion);
    load.assertOverloadIsHarmless(loadFactor, overloadSeconds);
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void oneRegionsOverloadMovesNoLeader(int brokersPerRegion) {
    startCluster(brokersPerRegion);
    long electionCount = load.countElections();
    load.offerLoad("c", 3);
    load.measureGoodput(12);
    assertThat(load.getBacklogSeconds()).isGreaterThan(4);
    assertThat(load.countElections()).isEqualTo(electionCount);
  }

  @ParameterizedTest
  @CsvSource({"1, SLOW_REGION", "1, ISOLATION", "2, PAUSE", "3, PAUSE", "3, ISOLATION"})
  void theGoodputRecoversFromAFaultWhileTheOverloadLasts(int brokersPerRegion, Fault fault) {
    startCluster(brokersPerRegion);
    load.offerLoad(1.5);
    load.measureGoodput(3);
    long electionCount = load.countElections();
    injectFault(fault);
    load.measureGoodput(25);
    assertThat(load.countElections()).isGreaterThan(electionCount);
    // With two regions as leaders it is 0.67.
    assertThat(load.measureGoodput(15)).isGreaterThan(MIN_GOODPUT);
  }

  @ParameterizedTest
  @CsvSource({"power-off, 600", "hang, 1500", "bandwidth, 600"})
  void aFaultIsDetectedDuringAnOverload(String fault, long timeoutMillis) {
    startCluster(2);
    load.offerLoad(1.5);
    load.measureGoodput(4);
    switch (fault) {
      case "power-off" -> load.cluster.powerOff(3);
      case "hang" -> load.cluster.getProcess(3).getLoop().pauseThread();
      default ->
          List.of("a", "b")
              .forEach(
                  region -> network.setBytesPerSecond(region, "c", LINK_BYTES_PER_SECOND / 10));
    }
    load.cluster.scheduler.runUntil(() -> load.isJudgedImpaired(3), timeoutMillis);
  }

  @Test
  void rebalancingByBytesWaitsForTheEndOfAnOverload() {
    startClusterWithRebalancing();
    load.limitPartitionCount(40);
    load.offerLoad(1.3);
    long electionCount = load.countElections();

    for (int second = 0; second < 20; second++) {
      load.measureGoodput(1);
      assertThat(load.cluster.getImage().getMovingGroups()).isEmpty();
    }

    assertThat(load.countElections()).isEqualTo(electionCount);
    load.offerLoad(0.3);
    load.cluster.waitUntil(
        "a move starts", () -> !load.cluster.getImage().getMovingGroups().isEmpty(), 60_000);
  }

  @Test
  void anAddedBrokerGetsReplicasDuringAnOverload() {
    startClusterWithRebalancing();
    load.offerLoad(1.3);
    load.measureGoodput(3);

    load.cluster.start(10);

    load.cluster.waitUntil(
        "a move starts", () -> !load.cluster.getImage().getMovingGroups().isEmpty(), 20_000);
  }

  enum Fault {
    PAUSE,
    SLOW_REGION,
    ISOLATION
  }

  /** Returns when the fault has ended. */
  private void injectFault(Fault fault) {
    switch (fault) {
      case PAUSE -> {
        load.cluster.getProcess(3).node().pause();
        load.measureGoodput(2);
        load.cluster.getProcess(3).node().resume();
      }
      case SLOW_REGION -> {
        List.of("a", "b").forEach(region -> network.setRoundTripMillis(region, "c", 700));
        load.measureGoodput(5);
        List.of("a", "b").forEach(region -> network.setRoundTripMillis(region, "c", 30));
      }
      case ISOLATION -> {
        network.isolateRegion("c");
        load.measureGoodput(5);
        network.heal();
      }
    }
  }

  private void startClusterWithRebalancing() {
    startCluster(
        3,
        cluster ->
            cluster.tuning = cluster.tuning.with(Settings.CONTROLLER_REBALANCE_DELAY_MS, 6_000));
  }

  private void startCluster(int brokersPerRegion) {
    startCluster(brokersPerRegion, _ -> {});
  }

  private void startCluster(int brokersPerRegion, Consumer<SimulatedCluster> configurer) {
    // Each produced byte crosses two of the six directed links.
    load = new OverloadedCluster(brokersPerRegion, 3.0 * LINK_BYTES_PER_SECOND, configurer);
    network = load.cluster.network;
    for (int index = 0; index < REGIONS.size(); index++) {
      network.setBytesPerSecond(
          REGIONS.get(index), REGIONS.get((index + 1) % REGIONS.size()), LINK_BYTES_PER_SECOND);
    }
    load.startProducers();
  }
}
