package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a batch gains in its conversion to the topic's codec counts in the broker's bounds. */
class ConversionMemoryTest {
  private static final int RECORD_BYTES = 100_000;
  private static final int REQUEST_COUNT = 20;

  /** Four converted batches exhaust the buffer, and two the bound of refused ones that are held. */
  @AutoClose
  private final TestBroker broker =
      new TestBroker(
          Tuning.DEFAULTS.with(Settings.KAFKA_REQUEST_BUFFER_BYTES, 7L * RECORD_BYTES / 2));

  @AutoClose private final RawClient client = broker.connect();
  private final FakePartitions partitions = broker.partitions;

  ConversionMemoryTest() {
    broker.createTopic("converted", Map.of("compression.type", "uncompressed"));
    broker.createTopic("plain", 1);
    broker.runOnLoop(() -> partitions.holdsAppends = true);
  }

  private void sendBatches(String topic, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      var batch =
          MemoryRecords.withRecords(
              Compression.gzip().build(), new SimpleRecord(new byte[RECORD_BYTES]));
      client.sendRequest(
          RawClient.createProduce(topic, 0, batch).setTimeoutMs(600_000),
          RawClient.PRODUCE_VERSION);
    }
  }

  @Test
  void conversionsWaitForMemoryAndKeepTheirConnectionsOrder() throws Exception {
    sendBatches("converted", REQUEST_COUNT);
    sendBatches("plain", 1);
    broker.waitUntil(
        () -> broker.service.getStats().listener().requestCount() == REQUEST_COUNT + 1);
    try (RawClient other = broker.connect()) {
      other.sendBatch("plain", 0, RawClient.createBatch(1));
      broker.waitUntil(() -> partitions.heldAppends.size() > 4);
      assertThat(broker.callOnLoop(partitions.heldAppends::size)).isEqualTo(5);

      broker.runOnLoop(() -> {
        partitions.holdsAppends = false;
        partitions.heldAppends.forEach(partitions::commitAppend);
      });
      assertThat(other.receiveProduceResult().baseOffset()).isZero();
    }
    for (int index = 0; index < REQUEST_COUNT; index++) {
      assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(index);
    }
    assertThat(client.receiveProduceResult().baseOffset()).isOne();
  }

  @Test
  void heldRequestsCountWithTheirConvertedSize() {
    sendBatches("converted", 2);
    broker.waitUntil(() -> partitions.heldAppends.size() == 2);
    broker.runOnLoop(() -> {
      partitions.holdsAppends = false;
      partitions.heldAppends.forEach(
          append -> append.callback().onComplete(PartitionError.UNAVAILABLE, Partitions.UNKNOWN));
    });
    assertThat(client.receiveProduceResult().errorCode()).isZero();
    assertThat(client.receiveProduceResult().errorCode())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
  }
}
