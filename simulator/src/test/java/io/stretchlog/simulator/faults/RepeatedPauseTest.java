package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A gateway pauses twice for 6 s, and runs too briefly in between to renew its lease. Its producers
 * without idempotence are idle at the start, so it has stored nothing that they could resend.
 */
final class RepeatedPauseTest {
  private static final long PAUSE_MILLIS = 6_000;
  private static final int PARTITION_COUNT = 6;

  /** A failure's number is the time between the pauses, in milliseconds. */
  @Test
  void gatewayStoresNoWriteAfterItsLeaseHasExpired() {
    assertThat(SeedRunner.runTestSeeds(PauseScenario::new, LongStream.of(1, 30)).failures())
        .isEmpty();
  }

  private static final class PauseScenario implements Scenario {
    private final long runningMillis;
    private final FaultCluster cluster;

    PauseScenario(long runningMillis, boolean isTracePrinted) {
      this.runningMillis = runningMillis;
      cluster =
          new FaultCluster(
              0, ClusterOptions.createProductionSized(new SplittableRandom(~0)), isTracePrinted);
    }

    @Override
    public FaultCluster getCluster() {
      return cluster;
    }

    @Override
    public void run() {
      ClusterNode gateway = cluster.chooseRandom(cluster.brokers);
      CheckedCluster checked = new CheckedCluster(cluster, null);
      for (int i = 0; i < PARTITION_COUNT; i++) {
        checked.createPartition("topic" + i, Map.of("retention.ms", "-1"), List.of());
      }
      cluster.scheduler.runForMillis(10_000);
      Library library = Library.LIBRDKAFKA;
      ProtocolProducer producer =
          new ProtocolProducer(
              checked,
              cluster.createClient(library, gateway.region, library.requestTimeoutMillis),
              false,
              10);
      checked.workload.addClient(producer);
      cluster.scheduler.runForMillis(2_000);
      producer.stop();
      cluster.scheduler.runUntil(producer::isCaughtUp, 5_000);

      checked.faults.injectFault(Kind.PAUSE_PROCESS, gateway, PAUSE_MILLIS);
      producer.resume();
      cluster.scheduler.runForMillis(PAUSE_MILLIS + runningMillis);
      checked.faults.injectFault(Kind.PAUSE_PROCESS, gateway, PAUSE_MILLIS);
      cluster.scheduler.runForMillis(PAUSE_MILLIS + 8_000);
      checked.healAndVerify();

      assertThat(checked.registry.getBatches())
          .filteredOn(batch -> !batch.duplicateOffsets.isEmpty())
          .as("duplicated batches")
          .isEmpty();
    }
  }
}
