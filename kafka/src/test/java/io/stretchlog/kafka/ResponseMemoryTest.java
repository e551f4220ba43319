package io.stretchlog.kafka;

import static io.stretchlog.kafka.FetchTest.createFetch;
import static io.stretchlog.kafka.FetchTest.listPartitions;
import static io.stretchlog.kafka.FetchTest.sumSizes;
import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.stretchlog.kafka.network.KafkaListener;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code kafka.response_buffer_bytes} under clients that read slowly or not at all. */
class ResponseMemoryTest {
  private static final long LIMIT_BYTES = 32 << 20;
  private static final int PARTITION_COUNT = 16;
  private static final int VERSION = 12;
  private static final Tuning TUNING =
      Tuning.DEFAULTS
          .with(Settings.KAFKA_RESPONSE_BUFFER_BYTES, LIMIT_BYTES)
          .with(Settings.KAFKA_STALL_TIMEOUT_MS, 600_000);

  private final List<RawClient> clients = new ArrayList<>();
  @AutoClose private TestBroker broker;

  @AfterEach
  void closeClients() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
  }

  private RawClient connect() {
    clients.add(broker.connect());
    return clients.getLast();
  }

  /** Starts a broker with a batch of 1 MB in each partition but the last, which is empty. */
  private void startBroker(Tuning tuning, boolean isOnDisk) {
    broker = new TestBroker(tuning);
    broker.createTopic("t", PARTITION_COUNT + 1);
    broker.runOnLoop(() -> broker.partitions.isOnDisk = isOnDisk);
    RawClient producer = connect();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      producer.produceBatch("t", index, createBatch(1_000_000));
    }
  }

  private KafkaListener.Stats getStats() {
    return broker.callOnLoop(broker.service::getStats).listener();
  }

  /** Sends more requests than the socket buffers hold responses. */
  private RawClient startStalledConsumer() {
    RawClient client = connect();
    for (int i = 0; i < 8; i++) {
      client.sendRequest(createFetch(600_000, new long[PARTITION_COUNT]), VERSION);
    }
    return client;
  }

  private static int fetchBytes(RawClient client, long... offsets) {
    return sumSizes(listPartitions(client.exchange(createFetch(600_000, offsets), VERSION)));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 2"})
  void slowConsumersStayWithinTheLimitAndAreAllServed(boolean isOnDisk, int loopCount) {
    startBroker(TUNING.with(Settings.BROKER_CLIENT_LOOPS, loopCount), isOnDisk);
    List<RawClient> consumers = Stream.generate(this::startStalledConsumer).limit(60).toList();
    broker.waitUntil(
        () -> broker.service.getStats().listener().responseBufferBytes() > LIMIT_BYTES / 4);

    await()
        .during(Duration.ofMillis(300))
        .pollInterval(Duration.ofMillis(5))
        .atMost(TestBroker.TIMEOUT)
        .failFast(() -> assertThat(getStats().responseBufferBytes()).isLessThan(LIMIT_BYTES))
        .until(() -> getStats().rejectedConnectionCount() == 0);

    try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
      consumers.stream()
          .map(client -> CompletableFuture.runAsync(() -> readOneResponseAndClose(client), readers))
          .toList()
          .forEach(CompletableFuture::join);
    }
    broker.waitUntil(() -> broker.service.getStats().listener().responseBufferBytes() == 0);
  }

  private static void readOneResponseAndClose(RawClient client) {
    try (client) {
      assertThat(sumSizes(listPartitions(client.receiveResponse()))).isPositive();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void stalledConsumersDoNotBlockOneThatHasCaughtUp() {
    startBroker(TUNING, false);
    IntStream.range(0, 60).forEach(_ -> startStalledConsumer());
    broker.waitUntil(
        () -> broker.service.getStats().listener().responseBufferBytes() >= LIMIT_BYTES / 2);
    connect().produceBatch("t", PARTITION_COUNT, createBatch(1_000));

    long[] offsets = new long[PARTITION_COUNT + 1];
    Arrays.fill(offsets, 0, PARTITION_COUNT, 1);
    assertThat(fetchBytes(connect(), offsets)).isBetween(1_000, 1_100);
  }

  @Test
  void batchesLargerThanTheirReadsStayWithinTheLimit() {
    startBroker(TUNING, true);
    FetchRequestData request = createFetch(600_000, new long[PARTITION_COUNT]).setMaxBytes(20_000);
    request
        .topics()
        .getFirst()
        .partitions()
        .forEach(partition -> partition.setPartitionMaxBytes(1_000));

    // Each consumer reads 16 batches, receives one, and never asks for the others.
    for (int i = 0; i < 20; i++) {
      assertThat(sumSizes(listPartitions(connect().exchange(request, VERSION)))).isPositive();
      assertThat(getStats().responseBufferBytes()).isLessThan(LIMIT_BYTES);
    }
  }

  @Test
  void closesAConnectionThatKeepsSendingAndReadsNothing() {
    startBroker(TUNING.with(Settings.KAFKA_STALL_TIMEOUT_MS, 1_000), false);
    RawClient client = startStalledConsumer();

    await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(TestBroker.TIMEOUT)
        .untilAsserted(() ->
            assertThatThrownBy(() -> client.sendRequest(new MetadataRequestData(), VERSION))
                .isInstanceOf(UncheckedIOException.class));
    broker.waitUntil(() -> broker.service.getStats().listener().responseBufferBytes() == 0);
  }

  @Test
  void aResponseMayOutlastTheStallTimeoutWhileItsClientReads() throws Exception {
    startBroker(
        TUNING
            .with(Settings.KAFKA_STALL_TIMEOUT_MS, 2_000)
            .with(Settings.KAFKA_RESPONSE_BUFFER_BYTES, 8 * LIMIT_BYTES),
        false);
    RawClient client = connect();
    client.sendRequest(createFetch(600_000, new long[PARTITION_COUNT]), VERSION);
    for (int i = 0; i < 160; i++) {
      client.skipBytes(100_000);
      Thread.sleep(30);
    }
    assertThat(getStats().rejectedConnectionCount()).isZero();
  }

  @Test
  void aResponseHoldsAtMostOneSecondOfTheQuota() {
    startBroker(TUNING.with(Settings.KAFKA_FETCH_QUOTA_BYTES_PER_SECOND, 2_500_000L), false);
    assertThat(fetchBytes(connect(), new long[PARTITION_COUNT])).isBetween(1_000_000, 2_500_000);
  }

  @Test
  void unreadResponsesOfOtherApisCloseTheOldestConnections() {
    broker = new TestBroker(TUNING.with(Settings.KAFKA_RESPONSE_BUFFER_BYTES, 1L << 20));
    broker.createTopic("t", 5_000);
    for (int i = 0; i < 20; i++) {
      RawClient client = connect();
      IntStream.range(0, 40)
          .forEach(_ -> client.sendRequest(new MetadataRequestData().setTopics(null), VERSION));
    }

    broker.waitUntil(() -> {
      KafkaListener.Stats stats = broker.service.getStats().listener();
      return stats.rejectedConnectionCount() >= 10 && stats.responseBufferBytes() <= 1 << 20;
    });
    assertThat(connect().produceBatch("t", 0, createBatch(1)).errorCode()).isZero();
  }
}
