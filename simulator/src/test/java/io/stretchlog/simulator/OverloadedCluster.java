package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.storage.api.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * A cluster with two heavy producers and a light one in each region. Loads and goodputs are shares
 * of the capacity of the resource that a test limits.
 */
final class OverloadedCluster {
  static final double MIN_GOODPUT = 0.9;
  static final int RECORD_BYTES = 16_000;

  private static final String TOPIC = "events";
  private static final double BASE_LOAD = 0.6;
  private static final double DRAIN_LOAD = 0.3;

  final SimulatedCluster cluster;
  final List<Integer> brokerIds;
  private final double capacityBytesPerSecond;
  private final List<OpenLoopProducer> heavyProducers = new ArrayList<>();
  private final List<OpenLoopProducer> lightProducers = new ArrayList<>();

  OverloadedCluster(int brokersPerRegion, double capacityBytesPerSecond) {
    this(brokersPerRegion, capacityBytesPerSecond, _ -> {});
  }

  /** {@code configurer} changes the cluster before its nodes start. */
  OverloadedCluster(
      int brokersPerRegion, double capacityBytesPerSecond, Consumer<SimulatedCluster> configurer) {
    this.capacityBytesPerSecond = capacityBytesPerSecond;
    brokerIds = IntStream.rangeClosed(1, brokersPerRegion * REGIONS.size()).boxed().toList();
    cluster = new SimulatedCluster(Long.getLong("seed", 1), brokersPerRegion);
    cluster.hasKafkaLayer = true;
    // Like BBR, a connection queues about one round trip at the bottleneck.
    cluster.network.setWindowBytes(128 << 10);
    cluster.replicationOptions = ReplicationOptions.createForHeap(1L << 30);
    cluster.storageConfig =
        new StorageConfig(1 << 20, 4 << 20, 256 << 10, 64 << 10, 4 << 20, 32 << 20, 1 << 20);
    configurer.accept(cluster);
    var topic = new TopicInfo.CreateRequest(TOPIC, 54, Map.of("retention.bytes", "500000"));
    cluster.startAll().getAdmin("a").call("POST", "/v1/topics", topic).parse(TopicInfo.class);
    cluster.awaitInSync();
    cluster.scheduler.runForMillis(15_000);
  }

  /** Runs the producers for a few seconds at 0.6 times the capacity. */
  void startProducers() {
    for (int index = 0; index < REGIONS.size(); index++) {
      String region = REGIONS.get(index);
      heavyProducers.add(new OpenLoopProducer(cluster, region, 3 * index + 1, TOPIC, RECORD_BYTES));
      heavyProducers.add(new OpenLoopProducer(cluster, region, 3 * index + 2, TOPIC, RECORD_BYTES));
      lightProducers.add(new OpenLoopProducer(cluster, region, 3 * index + 3, TOPIC, 100));
      lightProducers.getLast().offeredBytesPerSecond = 1_000;
    }
    offerLoad(BASE_LOAD);
    measureGoodput(3);
  }

  void offerLoad(double load) {
    REGIONS.forEach(region -> offerLoad(region, load));
  }

  /** At a {@code load} of 1, the region offers a third of the capacity. */
  void offerLoad(String region, double load) {
    for (OpenLoopProducer producer : heavyProducers) {
      if (producer.getRegion().equals(region)) {
        producer.offeredBytesPerSecond = load * capacityBytesPerSecond / heavyProducers.size();
      }
    }
  }

  void limitPartitionCount(int partitionCount) {
    heavyProducers.forEach(producer -> producer.partitionCount = partitionCount);
  }

  double measureGoodput(int durationSeconds) {
    long startBytes = sumAcknowledgedBytes();
    cluster.scheduler.runForMillis(1000L * durationSeconds);
    return (double) (sumAcknowledgedBytes() - startBytes)
        / (durationSeconds * capacityBytesPerSecond);
  }

  /** Asserts the goodput under {@code load}, the drain of its backlog, and that nothing reacts. */
  void assertOverloadIsHarmless(double load, int overloadSeconds) {
    long electionCount = countElections();
    offerLoad(load);
    assertThat(measureGoodput(overloadSeconds)).isGreaterThan(MIN_GOODPUT);
    offerLoad(DRAIN_LOAD);
    measureGoodput(
        (int) Math.ceil((load - MIN_GOODPUT) * overloadSeconds / (MIN_GOODPUT - DRAIN_LOAD)));

    assertThat(getBacklogSeconds()).isLessThan(0.1);
    assertThat(countElections()).isEqualTo(electionCount);
    assertThat(countFailedProposals()).isZero();
    assertThat(countFailedRequests()).isZero();
    assertThat(lightProducers)
        .allSatisfy(producer -> assertThat(producer.longestWaitMillis).isBetween(1L, 2_000L));
  }

  /** Returns whether any broker of another region judges the node impaired or unreachable. */
  boolean isJudgedImpaired(int nodeId) {
    return brokerIds.stream()
        .filter(id -> !SimulatedCluster.getRegion(id).equals(SimulatedCluster.getRegion(nodeId)))
        .anyMatch(id ->
            cluster.getProcess(id).getReplication().getHealth().getStatus(nodeId).isImpaired());
  }

  /** Returns the longest wait of the producers outside {@code region} since the last call. */
  long pollLongestWaitMillis(String region) {
    long waitMillis = 0;
    for (OpenLoopProducer producer : heavyProducers) {
      if (!producer.getRegion().equals(region)) {
        waitMillis = Math.max(waitMillis, producer.longestWaitMillis);
        producer.longestWaitMillis = 0;
      }
    }
    return waitMillis;
  }

  double getBacklogSeconds() {
    return (double) heavyProducers.stream().mapToLong(OpenLoopProducer::getBacklogBytes).sum()
        / capacityBytesPerSecond;
  }

  long countFailedRequests() {
    return heavyProducers.stream().mapToLong(producer -> producer.failedRequestCount).sum();
  }

  long countFailedProposals() {
    return sumStats(ReplicationStats::getFailedProposalCount);
  }

  long countElections() {
    return sumStats(ReplicationStats::getElectionWinCount);
  }

  private long sumStats(ToLongFunction<ReplicationStats> counter) {
    return brokerIds.stream()
        .mapToLong(id -> counter.applyAsLong(cluster.getProcess(id).getReplication().getStats()))
        .sum();
  }

  private long sumAcknowledgedBytes() {
    return heavyProducers.stream().mapToLong(producer -> producer.acknowledgedBytes).sum();
  }
}
