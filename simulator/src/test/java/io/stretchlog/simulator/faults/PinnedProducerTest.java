package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers with and without idempotence write through a broker that has one fault. */
final class PinnedProducerTest {
  private static final int PARTITION_COUNT = 6;
  private static final int MEAN_MESSAGE_INTERVAL_MILLIS = 10;
  private static final long MAX_IDEMPOTENT_WAIT_MILLIS = 3_000;

  /**
   * Apache Kafka replaces a broker that is silent for less than this, and its clients resend too.
   */
  private static final long LEASE_MILLIS = 10_000;

  private record Case(Kind kind, long faultMillis, long maxPinnedWaitMillis) {}

  @ParameterizedTest
  @CsvSource({
    "PAUSE_PROCESS, 8900, 10000",
    "PAUSE_CORE_THREAD, 3000, 5000",
    "ISOLATE_NODE, 4000, 9000",
    "FLAP_PROCESS, 8000, 5000",
    "SLOW_LOOP, 20000, 15000",
    "DROP_PACKETS, 8000, 10000",
    "PAUSE_PROCESS, 15000, 12000",
    "KILL, 5000, 3000"
  })
  void producerWithoutIdempotenceOnlyWaits(Kind kind, long faultMillis, long maxPinnedWaitMillis) {
    Case testCase = new Case(kind, faultMillis, maxPinnedWaitMillis);
    Scenario.Factory factory =
        (seed, isTracePrinted) -> new FaultScenario(testCase, seed, isTracePrinted);
    assertThat(SeedRunner.runTestSeeds(factory, LongStream.of(0)).failures()).isEmpty();
  }

  private static final class FaultScenario implements Scenario {
    private final Case testCase;
    private final FaultCluster cluster;
    private final LongSummaryStatistics pinnedWaitMillis = new LongSummaryStatistics();
    private final LongSummaryStatistics idempotentWaitMillis = new LongSummaryStatistics();

    FaultScenario(Case testCase, long seed, boolean isTracePrinted) {
      this.testCase = testCase;
      cluster =
          new FaultCluster(
              seed,
              ClusterOptions.createProductionSized(new SplittableRandom(~seed)),
              isTracePrinted);
    }

    @Override
    public FaultCluster getCluster() {
      return cluster;
    }

    @Override
    public void run() {
      ClusterNode faultyNode = cluster.chooseRandom(cluster.brokers);
      CheckedCluster checked = new CheckedCluster(cluster, null);
      for (int i = 0; i < PARTITION_COUNT; i++) {
        checked.createPartition("topic" + i, Map.of("retention.ms", "-1"), List.of());
      }
      cluster.scheduler.runForMillis(10_000);
      for (Library library : Library.values()) {
        addProducer(checked, library, faultyNode.region, false);
        addProducer(checked, library, faultyNode.region, true);
      }
      cluster.scheduler.runForMillis(cluster.random.nextInt(2_000, 3_000));
      checked.faults.injectFault(testCase.kind(), faultyNode, testCase.faultMillis());
      cluster.scheduler.runForMillis(testCase.faultMillis() + 8_000);
      checked.healAndVerify();

      if (testCase.kind() != Kind.KILL && pinnedWaitMillis.getMax() <= LEASE_MILLIS) {
        assertThat(checked.registry.getBatches())
            .filteredOn(batch -> !batch.duplicateOffsets.isEmpty() || precedesPredecessor(batch))
            .as("duplicated or reordered batches")
            .isEmpty();
      }
      assertThat(pinnedWaitMillis.getMax()).isBetween(0L, testCase.maxPinnedWaitMillis());
      assertThat(idempotentWaitMillis.getMax()).isBetween(0L, MAX_IDEMPOTENT_WAIT_MILLIS);
    }

    private static boolean precedesPredecessor(ModelBatch batch) {
      return batch.predecessor != null && batch.baseOffset < batch.predecessor.baseOffset;
    }

    private void addProducer(
        CheckedCluster checked, Library library, String region, boolean isIdempotent) {
      ProtocolProducer producer =
          new ProtocolProducer(
              checked,
              cluster.createClient(library, region, library.requestTimeoutMillis),
              isIdempotent,
              MEAN_MESSAGE_INTERVAL_MILLIS);
      LongSummaryStatistics waitMillis = isIdempotent ? idempotentWaitMillis : pinnedWaitMillis;
      producer.setAcknowledgementListener(
          sendMillis -> waitMillis.accept(cluster.scheduler.getNowMillis() - sendMillis));
      checked.workload.addClient(producer);
    }
  }
}
