package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.clients.SimulatedClient.Library;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The gateway of two librdkafka producers is degraded, and recovers. */
final class SubstitutePinTest {
  @Test
  void onlyIdempotentProducerReturnsToRecoveredBroker() {
    assertThat(SeedRunner.runTestSeeds(RecoveryScenario::new, LongStream.of(0)).failures())
        .isEmpty();
  }

  private static final class RecoveryScenario implements Scenario {
    private final FaultCluster cluster;

    RecoveryScenario(long seed, boolean isTracePrinted) {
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
      CheckedCluster checked = new CheckedCluster(cluster, null);
      checked.createPartition("topic", Map.of("retention.ms", "-1"), List.of());
      cluster.scheduler.runForMillis(10_000);
      TopicPartition partition =
          cluster.getTopicPartition(checked.logs.getLogs().iterator().next().groupId);
      SimulatedClient pinned = addProducer(checked, false);
      SimulatedClient idempotent = addProducer(checked, true);
      cluster.scheduler.runForMillis(3_000);
      int gatewayId = pinned.findLeader(partition).id();
      ClusterNode gateway =
          cluster.brokers.stream().filter(node -> node.id == gatewayId).findAny().orElseThrow();

      checked.faults.injectFault(FaultInjector.Kind.FLAP_PROCESS, gateway, 8_000);
      cluster.scheduler.runForMillis(8_000);
      int substituteId = pinned.findLeader(partition).id();
      assertThat(substituteId).isNotEqualTo(gatewayId);

      cluster.scheduler.runForMillis(60_000);
      pinned.requestMetadataUpdate();
      cluster.scheduler.runForMillis(2_000);
      assertThat(idempotent.findLeader(partition).id()).as("idempotent").isEqualTo(gatewayId);
      assertThat(pinned.findLeader(partition).id()).as("pinned").isEqualTo(substituteId);
      checked.healAndVerify();
    }

    private SimulatedClient addProducer(CheckedCluster checked, boolean isIdempotent) {
      SimulatedClient client =
          cluster.createClient(
              Library.LIBRDKAFKA,
              cluster.brokers.getFirst().region,
              Library.LIBRDKAFKA.requestTimeoutMillis);
      checked.workload.addClient(new ProtocolProducer(checked, client, isIdempotent, 100));
      return client;
    }
  }
}
