package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionCluster.Appended;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.FeatureLevel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Below feature level 2, a partition has no archive. */
class ProducerEvictionTest {
  private static final long SETTLE_MILLIS = 25_000;

  private final PartitionCluster fixture = new PartitionCluster(1, 2);

  @Test
  void heapOfOneGibibyteHolds15000ProducersOf100PartitionsEach() {
    assertThat(ReplicationOptions.createForHeap(1L << 30).maxProducerCount())
        .isGreaterThan(15_000 * 100);
  }

  @Test
  void producersAreKeptUntilTwoRegionsAgreeThatADayHasPassed() {
    startCluster(1L << 30);
    appendFromNewProducers(1, 20_000);
    fixture.setClockOffset(Duration.ofDays(30), 1);
    fixture.setClockOffset(Duration.ofHours(23), 2, 3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertProducerCount(20_000);
    assertRetryIsRecognized(1, 0);

    fixture.setClockOffset(Duration.ofHours(25), 2, 3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertProducerCount(0);
  }

  @Test
  void brokerAboveItsLimitEvictsOnlyTheOldestProducersOfTheLargestPartition() {
    startCluster(12_000_000);
    assertThat(fixture.cluster.options.maxProducerCount()).isEqualTo(20_000);
    appendFromNewProducers(1, 3_000);
    appendFromNewProducers(2, 18_000);

    assertProducerCount(18_000);
    assertRetryIsRecognized(1, 0);
    assertRetryIsRecognized(2, 3_000);
    assertThat(fixture.append(2, 2, createIdempotentBatch(2_999, 0, 1, 1)).error())
        .isEqualTo(PartitionError.UNKNOWN_PRODUCER_ID);
    assertThat(fixture.append(2, 2, createIdempotentBatch(2_999, 1, 0, 1)).error())
        .isEqualTo(PartitionError.NONE);
  }

  private void startCluster(long heapBytes) {
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.cluster.options = ReplicationOptions.createForHeap(heapBytes);
    fixture.cluster.network.setFeatureLevel(FeatureLevel.LEVEL_1);
    fixture.start();
  }

  private void appendFromNewProducers(long groupId, int producerCount) {
    for (int producerId = 0; producerId < producerCount; producerId++) {
      fixture.getHost(1).append(groupId, createIdempotentBatch(producerId, 0, 0, 1), (_, _) -> {});
      if (producerId % 2_000 == 0) {
        fixture.scheduler.runForMillis(30);
      }
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
  }

  private void assertRetryIsRecognized(long groupId, int producerId) {
    assertThat(fixture.append(2, groupId, createIdempotentBatch(producerId, 0, 0, 1)))
        .isEqualTo(new Appended(PartitionError.NONE, producerId));
  }

  private void assertProducerCount(long expected) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(fixture.getHost(nodeId).getStats().producerCount()).isEqualTo(expected);
    }
  }
}
