package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.api.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers offer more than the links between regions carry. Rates are shares of that capacity. */
class LinkOverloadTest {
  private static final String TOPIC = "events";
  private static final long LINK_BYTES_PER_SECOND = Long.getLong("link", 3_000_000);

  /** Each produced byte crosses two of the six directed links. */
  private static final double CAPACITY_BYTES_PER_SECOND = 3.0 * LINK_BYTES_PER_SECOND;

  private static final double BASE_LOAD = 0.6;
  private static final double MIN_GOODPUT = 0.9;

  private final List<OpenLoopProducer> heavyProducers = new ArrayList<>();
  private final List<OpenLoopProducer> lightProducers = new ArrayList<>();
  private SimulatedCluster cluster;
  private int brokerCount;

  @ParameterizedTest
  @CsvSource({"1, 1.5, 8", "2, 3, 8"})
  void anOverloadKeepsTheGoodputAndItsBacklogDrains(
      int brokersPerRegion, double load, int overloadSeconds) {
    startCluster(brokersPerRegion);
    long electionCount = countElections();
    offerLoad(load);
    assertThat(measureGoodput(overloadSeconds)).isGreaterThan(MIN_GOODPUT);
    offerLoad(0.3);
    measureGoodput((int) Math.ceil((load - MIN_GOODPUT) * overloadSeconds / (MIN_GOODPUT - 0.3)));

    assertThat(getBacklogSeconds()).isLessThan(0.1);
    assertThat(countElections()).isEqualTo(electionCount);
    assertThat(heavyProducers).allMatch(producer -> producer.failedRequestCount == 0);
    assertThat(lightProducers)
        .allSatisfy(producer -> assertThat(producer.longestWaitMillis).isBetween(1L, 2_000L));
  }

  @Test
  void oneRegionsOverloadMovesNoLeader() {
    startCluster(1);
    long electionCount = countElections();
    heavyProducers.stream()
        .filter(producer -> producer.getRegion().equals("c"))
        .forEach(producer -> producer.offeredBytesPerSecond *= 5);
    measureGoodput(12);
    assertThat(getBacklogSeconds()).isGreaterThan(4);
    assertThat(countElections()).isEqualTo(electionCount);
  }

  @ParameterizedTest
  @CsvSource({"1, SLOW_REGION", "1, ISOLATION", "2, PAUSE"})
  void theGoodputRecoversFromAFaultWhileTheOverloadLasts(int brokersPerRegion, Fault fault) {
    startCluster(brokersPerRegion);
    offerLoad(1.5);
    measureGoodput(3);
    long electionCount = countElections();
    injectFault(fault);
    measureGoodput(35);
    assertThat(countElections()).isGreaterThan(electionCount);
    // With two regions as leaders it is 0.67. A backlog yields, so its region uses less than a
    // share.
    assertThat(measureGoodput(5)).isGreaterThan(0.8);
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
        cluster.getProcess(3).node().pause();
        measureGoodput(2);
        cluster.getProcess(3).node().resume();
      }
      case SLOW_REGION -> {
        List.of("a", "b").forEach(region -> cluster.network.setRoundTripMillis(region, "c", 700));
        measureGoodput(5);
        List.of("a", "b").forEach(region -> cluster.network.setRoundTripMillis(region, "c", 30));
      }
      case ISOLATION -> {
        cluster.network.isolateRegion("c");
        measureGoodput(5);
        cluster.network.heal();
      }
    }
  }

  private void startCluster(int brokersPerRegion) {
    brokerCount = brokersPerRegion * REGIONS.size();
    cluster = new SimulatedCluster(Long.getLong("seed", 1), brokersPerRegion);
    cluster.hasKafkaLayer = true;
    // Like BBR, a connection queues about one round trip at the bottleneck.
    cluster.network.setWindowBytes(128 << 10);
    cluster.replicationOptions = ReplicationOptions.createForHeap(1L << 30);
    cluster.storageConfig =
        new StorageConfig(1 << 20, 4 << 20, 256 << 10, 64 << 10, 4 << 20, 32 << 20, 1 << 20);
    var topic = new TopicInfo.CreateRequest(TOPIC, 54, Map.of("retention.bytes", "500000"));
    cluster.startAll().getAdmin("a").call("POST", "/v1/topics", topic).parse(TopicInfo.class);
    cluster.awaitInSync();
    cluster.scheduler.runForMillis(15_000);
    for (int index = 0; index < REGIONS.size(); index++) {
      String region = REGIONS.get(index);
      cluster.network.setBytesPerSecond(
          region, REGIONS.get((index + 1) % REGIONS.size()), LINK_BYTES_PER_SECOND);
      heavyProducers.add(new OpenLoopProducer(cluster, region, 3 * index + 1, TOPIC, 16_000));
      heavyProducers.add(new OpenLoopProducer(cluster, region, 3 * index + 2, TOPIC, 16_000));
      lightProducers.add(new OpenLoopProducer(cluster, region, 3 * index + 3, TOPIC, 100));
      lightProducers.getLast().offeredBytesPerSecond = 1_000;
    }
    offerLoad(BASE_LOAD);
    measureGoodput(3);
  }

  private void offerLoad(double load) {
    for (OpenLoopProducer producer : heavyProducers) {
      producer.offeredBytesPerSecond = load * CAPACITY_BYTES_PER_SECOND / heavyProducers.size();
    }
  }

  private double measureGoodput(int durationSeconds) {
    long startBytes = sumAcknowledgedBytes();
    cluster.scheduler.runForMillis(1000L * durationSeconds);
    return (double) (sumAcknowledgedBytes() - startBytes)
        / (durationSeconds * CAPACITY_BYTES_PER_SECOND);
  }

  private long sumAcknowledgedBytes() {
    return heavyProducers.stream().mapToLong(producer -> producer.acknowledgedBytes).sum();
  }

  private double getBacklogSeconds() {
    return (double) heavyProducers.stream().mapToLong(OpenLoopProducer::getBacklogBytes).sum()
        / CAPACITY_BYTES_PER_SECOND;
  }

  private long countElections() {
    return IntStream.rangeClosed(1, brokerCount)
        .mapToLong(id -> cluster.getProcess(id).getReplication().getStats().getElectionWinCount())
        .sum();
  }
}
