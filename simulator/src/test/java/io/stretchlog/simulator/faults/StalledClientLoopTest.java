package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One thread of a broker with two client loops stops, while its other threads run. */
final class StalledClientLoopTest {
  private static final int PARTITION_COUNT = 6;
  private static final int MEAN_MESSAGE_INTERVAL_MILLIS = 20;
  private static final long MAX_IDEMPOTENT_WAIT_MILLIS = 3_000;

  private final FaultCluster cluster =
      new FaultCluster(1, ClusterOptions.createProductionSized(new SplittableRandom(1)), false);
  private final LongSummaryStatistics pinnedWaitMillis = new LongSummaryStatistics();
  private final LongSummaryStatistics idempotentWaitMillis = new LongSummaryStatistics();

  /** A stall within the lease of 10 s duplicates nothing, and a longer one ends that lease. */
  @ParameterizedTest
  @CsvSource({
    "PAUSE_CLIENT_LOOP, 6000, 7000, false",
    "PAUSE_CORE_THREAD, 6000, 7000, false",
    "PAUSE_CLIENT_LOOP, 20000, 13000, true"
  })
  void producersMoveOrWaitAsAfterAPauseOfTheProcess(
      Kind kind, long faultMillis, long maxPinnedWaitMillis, boolean mayDuplicate) {
    cluster.setClientLoopCount(2);
    ClusterNode faultyNode = cluster.brokers.getFirst();
    CheckedCluster checked = new CheckedCluster(cluster, null);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      checked.createPartition("topic" + index, Map.of("retention.ms", "-1"), List.of());
    }
    cluster.scheduler.runForMillis(10_000);
    for (Library library : Library.values()) {
      addProducer(checked, library, faultyNode.region, false);
      addProducer(checked, library, faultyNode.region, true);
    }
    cluster.scheduler.runForMillis(2_000);

    checked.faults.injectFault(kind, faultyNode, faultMillis);
    cluster.scheduler.runForMillis(faultMillis + 5_000);
    checked.healAndVerify();

    assertThat(idempotentWaitMillis.getMax()).isBetween(0L, MAX_IDEMPOTENT_WAIT_MILLIS);
    assertThat(pinnedWaitMillis.getMax()).isBetween(1_000L, maxPinnedWaitMillis);
    if (!mayDuplicate) {
      assertThat(checked.registry.getBatches())
          .as("duplicated or reordered batches")
          .noneMatch(batch ->
              !batch.duplicateOffsets.isEmpty()
                  || (batch.predecessor != null
                      && batch.baseOffset < batch.predecessor.baseOffset));
    }
  }

  private void addProducer(
      CheckedCluster checked, Library library, String region, boolean isIdempotent) {
    var client = cluster.createClient(library, region, library.requestTimeoutMillis);
    var producer =
        new ProtocolProducer(checked, client, isIdempotent, MEAN_MESSAGE_INTERVAL_MILLIS);
    LongSummaryStatistics waitMillis = isIdempotent ? idempotentWaitMillis : pinnedWaitMillis;
    producer.setAcknowledgementListener(
        sendMillis -> waitMillis.accept(cluster.scheduler.getNowMillis() - sendMillis));
    checked.workload.addClient(producer);
  }
}
