package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.NewTopic;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka without idempotence at broker 1, which has partition 0. Broker 2 has partition 1. */
class RefusalFenceTest {
  /** The default of {@code retry.backoff.ms}. */
  private static final int BACKOFF_MILLIS = 100;

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private Compression compression = Compression.NONE;

  @BeforeEach
  void createTopic() {
    broker.createTopic(
        new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21), List.of(11, 2, 21)), Map.of()));
    broker.runOnLoop(() -> broker.health.setServing(2));
    client.identifyAs("librdkafka", "2.13.2");
  }

  /** All records have the same timestamp. */
  private MemoryRecords createBatch(int... values) {
    return MemoryRecords.withRecords(
        compression,
        IntStream.of(values)
            .mapToObj(value -> new SimpleRecord(1, new byte[] {(byte) value}))
            .toArray(SimpleRecord[]::new));
  }

  private long produceAfterBackoff(int... values) throws InterruptedException {
    Thread.sleep(BACKOFF_MILLIS);
    return client.produceBatch("t", 0, createBatch(values)).baseOffset();
  }

  /** Gets the batch with the record 0 refused for a refresh, and refreshes. */
  private void refuseFirstRecord() throws InterruptedException {
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.UNRESPONSIVE, 2));
    Thread.sleep(750);
    assertThat(produceAfterBackoff(0)).isNegative();
    client.exchange(new MetadataRequestData().setTopics(null), 12);
  }

  @Test
  void lateSuccessorWithTheSameTimestampDoesNotPassForTheRetry() throws Exception {
    refuseFirstRecord();

    assertThat(produceAfterBackoff(1)).isNegative();
    assertThat(produceAfterBackoff(0, 1, 2)).isZero();
    assertThat(produceAfterBackoff(3)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void retryDoesNotSkipARefusedSuccessor(String codec) throws Exception {
    compression = Compression.of(codec).build();
    refuseFirstRecord();
    assertThat(client.produceBatch("t", 0, createBatch(1)).baseOffset()).isNegative();

    assertThat(produceAfterBackoff(0, 2)).isNegative();
    assertThat(produceAfterBackoff(0)).isZero();
    assertThat(produceAfterBackoff(1, 2, 3)).isOne();
  }

  /** kcat exits if its only connection closes. */
  @Test
  void partitionThatTheClientHasMovedCanReturnToItsConnection() throws Exception {
    assertThat(client.produceBatch("t", 1, createBatch(0)).baseOffset()).isNegative();
    Thread.sleep(3_000);
    broker.runOnLoop(() -> broker.health.setServing());

    assertThat(client.produceBatch("t", 1, createBatch(1)).baseOffset()).isZero();
  }

  /** Otherwise the client could move partition 1 while the refusal of a batch for it is delayed. */
  @Test
  void noCommitDelaysTheRefusalsOfARedirectedPartition() throws Exception {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendBatch("t", 0, createBatch(0));
    client.sendBatch("t", 1, createBatch(1));
    client.sendBatch("t", 0, createBatch(2));
    client.sendBatch("t", 1, createBatch(3));
    broker.waitUntil(() -> broker.service.getStats().produce().requestCount() == 4);

    broker.runOnLoop(() -> {
      assertThat(broker.partitions.heldAppends).hasSize(1);
      broker.partitions.holdsAppends = false;
      broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst());
    });

    assertThat(IntStream.range(0, 4).mapToLong(_ -> client.receiveProduceResult().baseOffset()))
        .containsExactly(0L, -1L, -1L, -1L);
    Thread.sleep(2 * BACKOFF_MILLIS);
    assertThat(produceAfterBackoff(2)).isOne();
  }
}
