package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Producers with and without idempotence write through a broker that has one fault. */
final class PinnedProducerTest {
  private static final int PARTITION_COUNT = 6;
  private static final int MEAN_MESSAGE_INTERVAL_MILLIS = 10;
  private static final long MAX_IDEMPOTENT_WAIT_MILLIS = 3_000;
  private static final long MILLIS_BETWEEN_FAULTS = 200;

  /** {@code mayResend} is set if the broker exits or answers no write for the whole lease. */
  private record Case(
      Kind kind, long faultMillis, long maxPinnedWaitMillis, boolean mayResend, int faultCount) {
    Case(Kind kind, long faultMillis, long maxPinnedWaitMillis, boolean mayResend) {
      this(kind, faultMillis, maxPinnedWaitMillis, mayResend, 1);
    }
  }

  private static final List<Case> CASES =
      List.of(
          new Case(Kind.SLOW_LOOP, 20_000, 15_000, true),
          new Case(Kind.PAUSE_PROCESS, 15_000, 12_000, true),
          new Case(Kind.KILL, 5_000, 3_000, true),
          new Case(Kind.PAUSE_PROCESS, 8_900, 10_000, false),
          new Case(Kind.PAUSE_CORE_THREAD, 3_000, 5_000, false),
          new Case(Kind.ISOLATE_NODE, 4_000, 9_000, false),
          new Case(Kind.FLAP_PROCESS, 8_000, 5_000, false),
          new Case(Kind.DROP_PACKETS, 8_000, 10_000, false),
          new Case(Kind.PAUSE_PROCESS, 6_000, 15_000, false, 2));

  /** The cases run in parallel with seed 0. A failure's number is the index of its case. */
  @Test
  void producerWithoutIdempotenceOnlyWaits() {
    Scenario.Factory factory =
        (index, isTracePrinted) -> new FaultScenario(CASES.get((int) index), 0, isTracePrinted);
    assertThat(SeedRunner.runTestSeeds(factory, LongStream.range(0, CASES.size())).failures())
        .isEmpty();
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
      for (int i = 1; i < testCase.faultCount(); i++) {
        checked.faults.injectFault(testCase.kind(), faultyNode, testCase.faultMillis());
        cluster.scheduler.runForMillis(testCase.faultMillis() + MILLIS_BETWEEN_FAULTS);
      }
      checked.faults.injectFault(testCase.kind(), faultyNode, testCase.faultMillis());
      cluster.scheduler.runForMillis(testCase.faultMillis() + 8_000);
      checked.healAndVerify();

      if (!testCase.mayResend()) {
        assertThat(checked.registry.getBatches())
            .filteredOn(batch -> !batch.duplicateOffsets.isEmpty() || batch.precedesPredecessor())
            .as("duplicated or reordered batches")
            .isEmpty();
      }
      assertThat(pinnedWaitMillis.getMax()).isBetween(0L, testCase.maxPinnedWaitMillis());
      assertThat(idempotentWaitMillis.getMax()).isBetween(0L, MAX_IDEMPOTENT_WAIT_MILLIS);
    }

    private void addProducer(
        CheckedCluster checked, Library library, String region, boolean isIdempotent) {
      ProtocolProducer producer =
          new ProtocolProducer(
                  checked,
                  cluster.createClient(library, region, library.requestTimeoutMillis),
                  isIdempotent,
                  MEAN_MESSAGE_INTERVAL_MILLIS)
              .pipelineRetries();
      LongSummaryStatistics waitMillis = isIdempotent ? idempotentWaitMillis : pinnedWaitMillis;
      producer.setAcknowledgementListener(
          sendMillis -> waitMillis.accept(cluster.scheduler.getNowMillis() - sendMillis));
      checked.workload.addClient(producer);
    }
  }
}
