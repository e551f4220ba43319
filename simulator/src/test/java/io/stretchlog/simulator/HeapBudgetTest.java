package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.broker.HeapBudget;
import io.stretchlog.kafka.KafkaService;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.api.AdjustableLimit;
import io.stretchlog.storage.api.StorageConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The sum of the buffers and caches of a broker whose state leaves little of its heap. */
class HeapBudgetTest {
  private static final long MIB = 1 << 20;
  private static final long HEAP_BYTES = 72 * MIB;

  /** Two thirds of the heap, without an empty broker and its read caches. */
  private static final long AVAILABLE_BYTES = 48 * MIB - 32 * MIB - HEAP_BYTES / 16;

  private final OverloadedCluster load =
      new OverloadedCluster(
          1,
          3_000_000,
          cluster -> {
            cluster.replicationOptions = ReplicationOptions.createForHeap(HEAP_BYTES);
            cluster.storageConfig =
                new StorageConfig(1 << 20, 4 * MIB, 256 << 10, 64 << 10, HEAP_BYTES / 8, MIB, MIB);
          });

  @Test
  void cachesGetOnlyWhatStateAndBuffersLeaveDuringAnOutageAndReturn() {
    load.brokerIds.forEach(brokerId -> startBudget(brokerId, HEAP_BYTES));
    load.startProducers();
    load.offerLoad(1);
    load.measureGoodput(5);
    assertThat(sumUsedBytes(2)).isBetween(AVAILABLE_BYTES * 3 / 4, AVAILABLE_BYTES);

    load.cluster.network.isolateRegion("a");
    load.measureGoodput(5);
    assertThat(sumUsedBytes(2)).isLessThan(AVAILABLE_BYTES);
    load.cluster.network.heal();
    load.measureGoodput(15);

    assertThat(load.getBacklogSeconds()).isLessThan(0.2);
    assertThat(load.brokerIds).allMatch(brokerId -> sumUsedBytes(brokerId) < AVAILABLE_BYTES);
  }

  @Test
  void brokerWhoseStateExceedsItsHeapServesWithMinimalLimits() {
    load.brokerIds.forEach(brokerId -> startBudget(brokerId, 32 * MIB));
    load.startProducers();
    load.offerLoad(1);

    assertThat(load.measureGoodput(8)).isGreaterThan(OverloadedCluster.MIN_GOODPUT);
    SimulatedProcess process = load.cluster.getProcess(1);
    assertThat(process.storage().getTailCacheLimit().getUsedBytes())
        .isLessThanOrEqualTo(process.storage().getTailCacheLimit().getMaxBytes() / 8);
    assertThat(
            process
                .clientServices()
                .getKafka()
                .getListener()
                .getRequestBudget()
                .getTotal()
                .getLimitBytes())
        .isEqualTo(16 * MIB);
  }

  @Test
  void segmentsOfADeletedTopicAreNoLongerCounted() {
    var storage = load.cluster.getProcess(1).storage();
    long initialCount = storage.getSegmentCount();
    load.startProducers();
    load.offerLoad(0);
    assertThat(storage.getSegmentCount()).isGreaterThan(initialCount + 40);

    load.cluster.getAdmin("a").call("DELETE", "/v1/topics/events", null);

    load.cluster.scheduler.runUntil(() -> storage.getSegmentCount() == initialCount, 30_000);
  }

  private void startBudget(int brokerId, long heapBytes) {
    SimulatedProcess process = load.cluster.getProcess(brokerId);
    process.execute(() ->
        HeapBudget.startAdjusting(
            process.getLoop(),
            heapBytes,
            process.storage(),
            process.broker(),
            process.clientServices()));
  }

  private long sumUsedBytes(int brokerId) {
    SimulatedProcess process = load.cluster.getProcess(brokerId);
    KafkaService kafka = process.clientServices().getKafka();
    List<AdjustableLimit> limits =
        List.of(
            kafka.getListener().getRequestBudget().getTotal(),
            process.getReplication().getLimits().uncommittedEntries(),
            process.getReplication().getLimits().retainedEntries(),
            process.storage().getTailCacheLimit());
    return limits.stream().mapToLong(AdjustableLimit::getUsedBytes).sum();
  }
}
