package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A gateway pauses for 8 s, and meanwhile another broker of its region starts without its pins. */
final class NeighborRestartTest {
  private static final long PAUSE_MILLIS = 8_000;
  private static final long REFRESH_INTERVAL_MILLIS = 10;
  private static final int PARTITION_COUNT = 6;

  /** An even seed has two brokers per region, so that none can relay the pins. */
  @Test
  void producerKeepsTheOrderOfThePausedGatewaysPartitions() {
    assertThat(SeedRunner.runTestSeeds(RestartScenario::new, LongStream.range(0, 4)).failures())
        .isEmpty();
  }

  private static final class RestartScenario implements Scenario {
    private final FaultCluster cluster;

    RestartScenario(long seed, boolean isTracePrinted) {
      ClusterOptions options = ClusterOptions.createProductionSized(new SplittableRandom(~seed));
      cluster =
          new FaultCluster(
              seed, options.withBrokersPerRegion(2 + (int) (seed % 2)), isTracePrinted);
    }

    @Override
    public FaultCluster getCluster() {
      return cluster;
    }

    @Override
    public void run() {
      ClusterNode gateway = cluster.chooseRandom(cluster.brokers);
      ClusterNode neighbor =
          cluster.brokers.stream()
              .filter(node -> node != gateway && node.region.equals(gateway.region))
              .findFirst()
              .orElseThrow();
      CheckedCluster checked = new CheckedCluster(cluster, null);
      for (int i = 0; i < PARTITION_COUNT; i++) {
        checked.createPartition("topic" + i, Map.of("retention.ms", "-1"), List.of());
      }
      cluster.scheduler.runForMillis(10_000);
      Library library = Library.LIBRDKAFKA;
      SimulatedClient client =
          cluster.createClient(library, gateway.region, library.requestTimeoutMillis);
      checked.workload.addClient(new ProtocolProducer(checked, client, false, 10));
      cluster.scheduler.runForMillis(2_000);

      checked.faults.injectFault(Kind.PAUSE_PROCESS, gateway, PAUSE_MILLIS);
      checked.faults.injectFault(Kind.KILL, neighbor, cluster.random.nextInt(500, 6_000));
      for (long millis = 0; millis < PAUSE_MILLIS + 3_000; millis += REFRESH_INTERVAL_MILLIS) {
        client.requestMetadataUpdate();
        cluster.scheduler.runForMillis(REFRESH_INTERVAL_MILLIS);
      }
      checked.healAndVerify();

      assertThat(checked.registry.getBatches())
          .filteredOn(batch -> cluster.getReplicaNode(batch.groupId, gateway.region) == gateway)
          .as("duplicated or reordered batches")
          .isNotEmpty()
          .filteredOn(batch -> !batch.duplicateOffsets.isEmpty() || batch.precedesPredecessor())
          .isEmpty();
    }
  }
}
