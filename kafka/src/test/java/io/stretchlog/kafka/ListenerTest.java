package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.network.KafkaListener;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Framing, ordering and limits of client connections. */
class ListenerTest {
  private static final MetadataRequestData METADATA = new MetadataRequestData();

  private static Tuning withThreads(int loopCount) {
    return Tuning.DEFAULTS.with(Settings.BROKER_CLIENT_LOOPS, loopCount);
  }

  private static void assertServes(RawClient client) {
    assertThat(client.<MetadataResponseData>exchange(METADATA, 12).clusterId()).isEqualTo("test");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void answersPipelinedRequestsInOrderWhenTheyCompleteInReverse(int loopCount) throws Exception {
    try (var broker = new TestBroker(withThreads(loopCount));
        var client = broker.connect()) {
      broker.createTopic("t", 50);
      broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
      for (int index = 0; index < 50; index++) {
        client.sendBatch("t", index, createBatch(10));
        client.sendRequest(METADATA, 12);
      }
      broker.waitUntil(() -> broker.partitions.heldAppends.size() == 50);
      assertThat(client.hasResponse()).isFalse();
      broker.runOnLoop(
          () -> broker.partitions.heldAppends.reversed().forEach(broker.partitions::commitAppend));
      for (int index = 0; index < 50; index++) {
        assertThat(client.receiveProduceResult().index()).isEqualTo(index);
        assertThat(client.<MetadataResponseData>receiveResponse().brokers()).hasSize(1);
      }
    }
  }

  /** A busy loop makes few passes, and a restarted broker gets hundreds of clients at once. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void acceptsAllWaitingConnectionsInOnePassOfTheLoop(int loopCount) throws Exception {
    int clientCount = 100;
    List<RawClient> clients = new ArrayList<>();
    try (var broker = new TestBroker(withThreads(loopCount))) {
      IntSupplier connectionCount = () -> broker.service.getListener().getStats().connectionCount();
      CompletableFuture<Integer> countAfterFirstPass = new CompletableFuture<>();
      broker.runOnLoop(() -> {
        IntStream.range(0, clientCount).forEach(_ -> clients.add(broker.connect()));
        broker.loop.scheduleMillis(
            1,
            new Runnable() {
              @Override
              public void run() {
                if (connectionCount.getAsInt() == 0) {
                  broker.loop.scheduleNanos(1, this);
                  return;
                }
                // Client loops register the accepted sockets while this task blocks the next pass.
                try {
                  TestBroker.waitOutsideLoop(() -> connectionCount.getAsInt() == clientCount);
                } finally {
                  countAfterFirstPass.complete(connectionCount.getAsInt());
                }
              }
            });
      });
      assertThat(countAfterFirstPass.get()).isEqualTo(clientCount);
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  private static ListOffsetsRequestData createLookup(int firstIndex, int partitionCount) {
    var topic = new ListOffsetsTopic().setName("t");
    for (int index = firstIndex; index < firstIndex + partitionCount; index++) {
      topic.partitions().add(new ListOffsetsPartition().setPartitionIndex(index).setTimestamp(-1));
    }
    return new ListOffsetsRequestData().setTopics(List.of(topic));
  }

  private static ListOffsetsPartitionResponse receiveLookupResult(RawClient client) {
    ListOffsetsResponseData response = client.receiveResponse();
    return response.topics().getFirst().partitions().getFirst();
  }

  @ParameterizedTest
  @CsvSource({"1, 1024", "2, 2"})
  void overlapsABoundedNumberOfLookupsOfOnePartition(int partitionCount, int expectedCount)
      throws Exception {
    int requestCount = 1_100;
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      broker.createTopic("t", 50);
      broker.runOnLoop(() -> broker.partitions.holdsLookups = true);
      for (int index = 0; index < requestCount; index++) {
        client.sendRequest(createLookup(index % 49, partitionCount), 2);
      }
      broker.waitUntil(() -> broker.service.getStats().listener().requestCount() >= requestCount);
      // A request is counted when it is read, and can start in a later slice.
      broker.waitUntil(() -> broker.partitions.heldLookups.size() >= expectedCount);
      assertThat(broker.callOnLoop(broker.partitions.heldLookups::size)).isEqualTo(expectedCount);
      broker.runOnLoop(() -> {
        broker.partitions.holdsLookups = false;
        broker.partitions.heldLookups.reversed().forEach(Runnable::run);
      });
      for (int index = 0; index < requestCount; index++) {
        assertThat(receiveLookupResult(client).partitionIndex()).isEqualTo(index % 49);
      }
    }
  }

  @Test
  void lookupWaitsForAnEarlierWriteOfItsConnection() throws Exception {
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      broker.createTopic("t", 1);
      broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
      client.sendBatch("t", 0, createBatch(10));
      client.sendRequest(createLookup(0, 1), 2);
      broker.waitUntil(() -> broker.service.getStats().listener().requestCount() >= 2);
      broker.runOnLoop(
          () -> broker.partitions.heldAppends.forEach(broker.partitions::commitAppend));

      assertThat(client.receiveProduceResult().baseOffset()).isZero();
      assertThat(receiveLookupResult(client).offset()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafka.connection_buffer_bytes", "kafka.request_buffer_bytes"})
  void stopsReadingAtTheByteLimitAndLosesNothing(String setting) throws Exception {
    try (var broker = new TestBroker(Tuning.DEFAULTS.with(setting, "100000"));
        var client = broker.connect();
        var other = broker.connect()) {
      broker.createTopic("t", 1);
      broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
      var sending =
          CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 200; i++) {
              client.sendBatch("t", 0, createBatch(30_000));
            }
          });
      broker.waitUntil(() -> broker.partitions.heldAppends.size() >= 4);
      assertServes(other);
      assertThat(broker.callOnLoop(broker.partitions.heldAppends::size)).isEqualTo(4);
      broker.runOnLoop(() -> {
        broker.partitions.holdsAppends = false;
        broker.partitions.heldAppends.forEach(broker.partitions::commitAppend);
      });
      sending.join();
      for (int i = 0; i < 200; i++) {
        assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(i);
      }
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
    }
  }

  @Test
  void readsALightProducersPipelineWhileABacklogFillsTheRequestBuffer() throws Exception {
    try (var broker =
            new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_REQUEST_BUFFER_BYTES, 1_000_000L));
        var busy = broker.connect();
        var light = broker.connect()) {
      long groupId = broker.createTopic("t", 1).getGroupId(0);
      broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
      var sending =
          CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 12; i++) {
              busy.sendBatch("t", 0, createBatch(250_000));
            }
          });
      broker.waitUntil(() -> broker.partitions.heldAppends.size() >= 4);

      for (int i = 0; i < 3; i++) {
        light.sendBatch("t", 0, createBatch(12_000));
      }

      broker.waitUntil(() -> broker.partitions.heldAppends.size() == 7);
      assertThat(broker.callOnLoop(broker.service::getStats).listener().requestBufferBytes())
          .isBetween(1_036_000L, 1_050_000L);
      broker.runOnLoop(() -> {
        broker.partitions.holdsAppends = false;
        broker.partitions.heldAppends.forEach(broker.partitions::commitAppend);
      });
      sending.join();
      broker.waitUntil(() -> broker.partitions.getEndOffset(groupId) == 15);
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafka.produce_window_bytes", "kafka.request_buffer_bytes"})
  void aConnectionWithABacklogDoesNotStarveAnother(String setting) throws Exception {
    try (var broker = new TestBroker(Tuning.DEFAULTS.with(setting, "20000"));
        var busy = broker.connect();
        var other = broker.connect()) {
      broker.createTopic("t", 1);
      broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
      int batchCount = 300;
      var sending =
          CompletableFuture.runAsync(() -> {
            for (int i = 0; i < batchCount; i++) {
              busy.sendBatch("t", 0, createBatch(30_000));
            }
          });
      broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
      other.sendBatch("t", 0, createBatch(30_000));
      for (int i = 0; i <= batchCount; i++) {
        broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
        broker.runOnLoop(
            () -> broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst()));
      }
      sending.join();
      assertThat(other.receiveProduceResult().baseOffset()).isBetween(1L, batchCount / 2L);
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void badInputClosesOnlyItsOwnConnection(int loopCount) throws Exception {
    var manyTopics =
        new DeleteTopicsRequestData().setTopicNames(Collections.nCopies(1_100_000, ""));
    List<Consumer<RawClient>> badInputs =
        List.of(
            client -> client.sendBytes("GET / HTTP/1.1\r\n".getBytes(StandardCharsets.US_ASCII)),
            client -> client.sendBytes(new byte[] {-1, -1, -1, -1}),
            client -> client.sendFrame(new byte[0]),
            client -> client.sendFrame(new byte[] {0, 3, 0, 1, 0, 0, 0, 1, 0, 0, 127, -1, -1, -1}),
            client -> client.sendRequest(new EndTxnRequestData(), 1),
            client -> client.sendRequest(manyTopics, 4));
    try (var broker = new TestBroker(withThreads(loopCount));
        var other = broker.connect()) {
      for (Consumer<RawClient> badInput : badInputs) {
        try (var client = broker.connect()) {
          badInput.accept(client);
          assertThat(client.isClosedByBroker()).isTrue();
        }
        assertServes(other);
      }
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
    }
  }

  @Test
  void survivesMutatedRequestsOfEveryAdvertisedApi() throws Exception {
    Random random = new Random(1);
    try (var broker = new TestBroker()) {
      broker.createTopic("t", 1);
      for (ApiRegistry.Api api : broker.getServedApis().getApis()) {
        for (int round = 0; round < (api.key() == ApiKeys.PRODUCE ? 400 : 30); round++) {
          ApiMessage body =
              api.key() == ApiKeys.PRODUCE
                  ? RawClient.createProduce("t", 0, createBatch(5))
                  : api.key().messageType.newRequest();
          byte[] bytes =
              RawClient.serializeRequest(
                  new RequestHeader(api.key(), (short) Math.min(12, api.maxVersion()), "", 1),
                  withValidDefaults(body));
          bytes[random.nextInt(2, bytes.length)] =
              (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
          try (var client = broker.connect()) {
            client.sendFrame(bytes);
          }
        }
      }
      try (var client = broker.connect()) {
        assertThat(client.produceBatch("t", 0, createBatch(5)).errorCode()).isZero();
      }
      broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() == 0);
      assertThat(broker.callOnLoop(broker.service::getStats).listener().requestBufferBytes())
          .isZero();
    }
  }

  private static ApiMessage withValidDefaults(ApiMessage body) {
    return body instanceof ApiVersionsRequestData versions
        ? versions.setClientSoftwareName("a").setClientSoftwareVersion("1")
        : body;
  }

  @Test
  void readsARequestThatArrivesByteByByte() throws Exception {
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      byte[] request =
          RawClient.serializeRequest(
              new RequestHeader(ApiKeys.METADATA, (short) 1, "", 77), METADATA);
      for (byte next :
          ByteBuffer.allocate(4 + request.length).putInt(request.length).put(request).array()) {
        client.sendBytes(new byte[] {next});
      }
      assertThat(ByteBuffer.wrap(client.receiveFrame()).getInt()).isEqualTo(77);
    }
  }

  @Test
  void tellsANewerClientWhichApiVersionsVersionToUse() throws Exception {
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      client.sendFrame(new byte[] {0, 18, 0, 99, 0, 0, 0, 1, 0, 0, 0});
      ByteBuffer bytes = ByteBuffer.wrap(client.receiveFrame()).position(Integer.BYTES);
      var response = new ApiVersionsResponseData(new ByteBufferAccessor(bytes), (short) 0);
      assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
      assertThat(response.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion())
          .isEqualTo((short) 5);
      assertServes(client);
    }
  }

  @Test
  void refusesConnectionsPastTheLimitUntilOneCloses() throws Exception {
    try (var broker = new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_MAX_CONNECTIONS, 1))) {
      try (var first = broker.connect()) {
        assertServes(first);
        try (var second = broker.connect()) {
          assertThat(second.isClosedByBroker()).isTrue();
        }
        assertServes(first);
      }
      broker.waitUntil(() -> broker.service.getStats().listener().connectionCount() == 0);
      try (var third = broker.connect()) {
        assertServes(third);
      }
    }
  }

  @Test
  void closesAConnectionThatStallsInsideARequest() throws Exception {
    try (var broker = new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_STALL_TIMEOUT_MS, 100));
        var idle = broker.connect();
        var stalled = broker.connect()) {
      stalled.sendBytes(new byte[] {0, 16, 0, 0, 1});
      assertThat(stalled.isClosedByBroker()).isTrue();
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
      assertServes(idle);
    }
  }

  @Test
  void buffersOneResponseForAClientThatDoesNotRead() throws Exception {
    try (var broker = new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_STALL_TIMEOUT_MS, 500));
        var client = broker.connect()) {
      broker.createTopic("t", 5_000);
      byte[] request =
          RawClient.serializeRequest(
              new RequestHeader(ApiKeys.METADATA, (short) 12, "", 1),
              new MetadataRequestData().setTopics(null));
      ByteBuffer requests = ByteBuffer.allocate(500 * (Integer.BYTES + request.length));
      while (requests.hasRemaining()) {
        requests.putInt(request.length).put(request);
      }
      client.sendBytes(requests.array());
      broker.waitUntil(() -> {
        KafkaListener.Stats stats = broker.service.getStats().listener();
        assertThat(stats.responseBufferBytes()).isLessThan(1 << 20);
        return stats.rejectedConnectionCount() == 1 && stats.responseBufferBytes() == 0;
      });
    }
  }
}
