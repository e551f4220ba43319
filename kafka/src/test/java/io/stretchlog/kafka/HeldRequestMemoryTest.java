package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits are lowered below the size of a request that waits for an unavailable partition. */
class HeldRequestMemoryTest {
  private static final long BUFFER_BYTES = 2_400_000;
  private static final long LOWERED_BYTES = BUFFER_BYTES / 8;

  @AutoClose
  private final TestBroker broker =
      new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_REQUEST_BUFFER_BYTES, BUFFER_BYTES));

  @AutoClose private final RawClient heldClient = broker.connect();
  @AutoClose private final RawClient otherClient = broker.connect();
  private final FakePartitions partitions = broker.partitions;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldRequestLeavesMemoryForAvailablePartitions(boolean isConverted) {
    Compression compression = isConverted ? Compression.gzip().build() : Compression.NONE;
    broker.createTopic("unavailable", Map.of("compression.type", "uncompressed"));
    broker.createTopic("available", Map.of("compression.type", "uncompressed"));
    broker.runOnLoop(() -> partitions.holdsAppends = true);
    sendBatch(heldClient, "unavailable", compression, 500_000);
    broker.waitUntil(() -> partitions.heldAppends.size() == 1);
    broker.runOnLoop(() ->
        partitions
            .heldAppends
            .removeFirst()
            .callback()
            .onComplete(PartitionError.UNAVAILABLE, Partitions.UNKNOWN));
    broker.waitUntil(() -> partitions.heldAppends.size() == 1);
    broker.runOnLoop(() -> partitions.holdsAppends = false);

    listBudgets().forEach(budget -> budget.setLimitBytes(LOWERED_BYTES));
    sendBatch(otherClient, "available", compression, 100_000);

    assertThat(otherClient.receiveProduceResult().errorCode()).isZero();
    broker.runOnLoop(() -> partitions.commitAppend(partitions.heldAppends.removeFirst()));
    assertThat(heldClient.receiveProduceResult().errorCode()).isZero();
    broker.waitUntil(() -> broker.service.getProduceLimits().getHeldBytes() == 0);
    listBudgets().forEach(budget -> budget.setLimitBytes(LOWERED_BYTES));
    assertThat(listBudgets()).allMatch(budget -> budget.getLimitBytes() == LOWERED_BYTES);
  }

  private List<MemoryBudget> listBudgets() {
    return List.of(
        broker.service.getListener().getRequestBudget().getTotal(),
        broker.service.getProduceLimits().getConversionBudget());
  }

  private static void sendBatch(
      RawClient client, String topic, Compression compression, int recordBytes) {
    var batch = MemoryRecords.withRecords(compression, new SimpleRecord(new byte[recordBytes]));
    client.sendRequest(
        RawClient.createProduce(topic, 0, batch).setTimeoutMs(600_000), RawClient.PRODUCE_VERSION);
  }
}
