package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TestBatches.createTransactionalBatch;
import static io.stretchlog.partition.TransactionFixture.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TransactionIndexLimitTest {
  private static final int MAX_ENTRY_COUNT = 100;
  private static final long NEW_PRODUCER_ID = 1_000;

  private final TransactionFixture fixture = new TransactionFixture();
  private final PartitionCluster partitions = fixture.partitions;

  @Test
  void fullBrokerRefusesOnlyNewProducersUntilIdleOnesHaveExpired() {
    partitions.maxProducerCount = MAX_ENTRY_COUNT * PartitionNode.PRODUCERS_PER_TRANSACTION_ENTRY;
    fixture.start(Map.of());
    for (int producerId = 0; producerId <= MAX_ENTRY_COUNT; producerId++) {
      fixture.runTransaction(producerId, "key", "value", true);
    }
    partitions.scheduler.runForMillis(120_000);

    assertThat(appendBatch(NEW_PRODUCER_ID)).isEqualTo(PartitionError.OVERLOADED);
    assertThat(appendBatch(0)).isEqualTo(PartitionError.NONE);

    partitions.scheduler.runForMillis(17 * 60_000);

    for (int index = 0; index < MAX_ENTRY_COUNT - 1; index++) {
      assertThat(appendBatch(NEW_PRODUCER_ID + index)).isEqualTo(PartitionError.NONE);
    }
  }

  private PartitionError appendBatch(long producerId) {
    byte[] batch = createTransactionalBatch(producerId, 1, 0, createRecord(0, "key", "value"));
    return partitions.append(1, GROUP_ID, batch).error();
  }
}
