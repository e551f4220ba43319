package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Validation, acknowledgement and error codes of Produce. */
class ProduceTest {
  @AutoClose
  private final TestBroker broker =
      new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_MAX_DECOMPRESSED_BYTES, 1 << 20));

  @AutoClose private final RawClient client = broker.connect();
  private final long groupId = broker.createTopic("t", 2).getGroupId(0);

  private static void assertFailure(PartitionProduceResponse result, Errors error) {
    assertThat(Errors.forCode(result.errorCode())).isEqualTo(error);
    assertThat(result.baseOffset()).isEqualTo(-1);
  }

  /** Returns a copy of {@code records} after {@code change}, with a matching checksum. */
  private static MemoryRecords alterBatch(MemoryRecords records, Consumer<ByteBuffer> change) {
    ByteBuffer bytes = ByteBuffer.wrap(Utils.toArray(records.buffer()));
    change.accept(bytes);
    int start = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    bytes.putInt(
        DefaultRecordBatch.CRC_OFFSET, (int) Crc32C.compute(bytes, start, bytes.limit() - start));
    return MemoryRecords.readableRecords(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void stockClientsRoundTripEveryCodec(String codec) {
    List<String> values =
        IntStream.range(0, 500).mapToObj(i -> "value-" + i + "x".repeat(i)).toList();
    try (var producer =
        broker.createProducer(Map.of("compression.type", codec, "batch.size", 100_000))) {
      values.forEach(value -> producer.send(new ProducerRecord<>("t", 0, "key", value)));
    }
    var records = broker.consumeRecords("t", values.size(), Map.of());
    assertThat(records).extracting(ConsumerRecord::value).isEqualTo(values);
    assertThat(records.getLast().offset()).isEqualTo(values.size() - 1);
  }

  @Test
  void acksOneWaitsForTheCommit() throws Exception {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendRequest(RawClient.createProduce("t", 0, createBatch(1)).setAcks((short) 1), 9);
    broker.waitUntil(() -> broker.partitions.heldAppends.size() == 1);
    broker.runOnLoop(() -> {});
    assertThat(client.hasResponse()).isFalse();
    broker.runOnLoop(() -> broker.partitions.heldAppends.forEach(broker.partitions::commitAppend));
    assertThat(client.receiveProduceResult().errorCode()).isZero();
  }

  @Test
  void acksZeroHasNoResponseAndClosesOnAnError() throws Exception {
    client.sendRequest(RawClient.createProduce("t", 0, createBatch(1)).setAcks((short) 0), 9);
    assertThat(client.produceBatch("t", 0, createBatch(1)).baseOffset()).isEqualTo(1);
    client.sendRequest(RawClient.createProduce("missing", 0, createBatch(1)).setAcks((short) 0), 9);
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void refusesInvalidBatchesWithoutAppending() {
    MemoryRecords corrupt = createBatch(10);
    corrupt.buffer().put(70, (byte) 1);
    assertFailure(client.produceBatch("t", 0, corrupt), Errors.CORRUPT_MESSAGE);
    assertFailure(client.produceBatch("t", 0, createBatch(1_100_000)), Errors.MESSAGE_TOO_LARGE);
    assertFailure(client.produceBatch("t", 0, MemoryRecords.EMPTY), Errors.INVALID_RECORD);
    assertFailure(client.produceBatch("t", 0, null), Errors.INVALID_RECORD);
    assertFailure(client.produceBatch("t", 2, createBatch(1)), Errors.UNKNOWN_TOPIC_OR_PARTITION);
    for (int position :
        List.of(
            DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET, DefaultRecordBatch.RECORDS_COUNT_OFFSET)) {
      for (int value : List.of(-1, 7, Integer.MAX_VALUE)) {
        assertFailure(
            client.produceBatch(
                "t", 0, alterBatch(createBatch(1), bytes -> bytes.putInt(position, value))),
            Errors.INVALID_RECORD);
      }
    }
    MemoryRecords legacy =
        MemoryRecords.withRecords(
            RecordBatch.MAGIC_VALUE_V1, Compression.NONE, new SimpleRecord(new byte[1]));
    assertFailure(client.produceBatch("t", 0, legacy), Errors.INVALID_RECORD);
    MemoryRecords transactional =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, 1, (short) 0, 0, new SimpleRecord(new byte[1]));
    assertFailure(
        client.produceBatch("t", 0, transactional), Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    assertThat(client.produceBatch("t", 0, createBatch(1)).baseOffset()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void refusesARequestThatDecompressesPastTheLimit(String codec) {
    SimpleRecord[] records = new SimpleRecord[20];
    Arrays.fill(records, new SimpleRecord(new byte[100_000]));
    assertFailure(
        client.produceBatch(
            "t", 0, MemoryRecords.withRecords(Compression.of(codec).build(), records)),
        Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void refusesASnappyBlockThatDeclaresGigabytes() {
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.snappy().build(), new SimpleRecord(new byte[100]));
    int blockPosition = DefaultRecordBatch.RECORD_BATCH_OVERHEAD + 16 + Integer.BYTES;
    MemoryRecords altered =
        alterBatch(records, bytes -> bytes.put(blockPosition, new byte[] {-1, -1, -1, -1, 7}));
    assertFailure(client.produceBatch("t", 0, altered), Errors.MESSAGE_TOO_LARGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void everyAcceptedMutationOfABatchCanBeConsumed(String codec) {
    Random random = new Random(1);
    MemoryRecords original =
        MemoryRecords.withRecords(
            Compression.of(codec).build(),
            new SimpleRecord(5, new byte[3], new byte[9]),
            new SimpleRecord(6, null, new byte[2]));
    int acceptedCount = 0;
    for (int round = 0; round < 300; round++) {
      MemoryRecords mutated =
          alterBatch(
              original,
              bytes -> bytes.put(random.nextInt(21, bytes.limit()), (byte) random.nextInt()));
      acceptedCount += client.produceBatch("t", 0, mutated).errorCode() == 0 ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(1, 299);
    assertThat(broker.consumeRecords("t", 2 * acceptedCount, Map.of())).hasSize(2 * acceptedCount);
  }

  @Test
  void timestampThatWouldStopRetentionIsRefusedUnlessTheTopicAllowsIt() throws Exception {
    long nowMillis = System.currentTimeMillis();
    MemoryRecords inMicroseconds = createTimestampedBatch(nowMillis, nowMillis * 1000, nowMillis);
    PartitionProduceResponse refusal = client.produceBatch("t", 0, inMicroseconds);
    assertFailure(refusal, Errors.INVALID_TIMESTAMP);
    assertThat(refusal.errorMessage()).contains("message.timestamp.after.max.ms (86400000)");

    long timeZoneErrorMillis = 14 * 3_600_000;
    MemoryRecords inLocalTime = createTimestampedBatch(nowMillis + timeZoneErrorMillis);
    assertThat(client.produceBatch("t", 0, inLocalTime).baseOffset()).isZero();

    broker.createTopic("unlimited", Map.of("message.timestamp.after.max.ms", "" + Long.MAX_VALUE));
    assertThat(client.produceBatch("unlimited", 0, inMicroseconds).errorCode()).isZero();
    broker.createTopic("stamped", Map.of("message.timestamp.type", "LogAppendTime"));
    assertThat(client.produceBatch("stamped", 0, inMicroseconds).errorCode()).isZero();
  }

  @Test
  void brokerWithoutAnAgreedTimeRefusesATimestampRetriablyAndStoresNoLaterBatch() throws Exception {
    client.identifyAs("librdkafka", "2.13.2");
    broker.runOnLoop(() -> broker.partitions.clockErrorMillis = -2 * 86_400_000);
    MemoryRecords records = createTimestampedBatch(System.currentTimeMillis());

    assertFailure(client.produceBatch("t", 0, records), Errors.NOT_ENOUGH_REPLICAS);
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void batchWithoutTimestampsGetsTheBrokersTimeSoThatItExpires() throws Exception {
    long startMillis = System.currentTimeMillis();
    broker.createTopic("untimed", Map.of());
    client.produceBatch("untimed", 0, createTimestampedBatch(RecordBatch.NO_TIMESTAMP));
    var record = broker.consumeRecords("untimed", 1, Map.of()).getFirst();
    assertThat(record.timestampType()).isEqualTo(TimestampType.LOG_APPEND_TIME);
    assertThat(record.timestamp()).isBetween(startMillis, System.currentTimeMillis());
  }

  @Test
  void topicLimitsTheAgeAndTheDecompressedSizeOfEachRecord() {
    broker.createTopic(
        "limited",
        Map.of(
            "message.timestamp.before.max.ms", "3600000", "max.decompressed.message.bytes", "100"));
    long nowMillis = System.currentTimeMillis();
    assertFailure(
        client.produceBatch("limited", 0, createTimestampedBatch(nowMillis, 1, nowMillis)),
        Errors.INVALID_TIMESTAMP);
    MemoryRecords large =
        MemoryRecords.withRecords(Compression.lz4().build(), new SimpleRecord(new byte[101]));
    assertFailure(client.produceBatch("limited", 0, large), Errors.INVALID_RECORD);
    assertThat(client.produceBatch("limited", 0, createTimestampedBatch(nowMillis)).baseOffset())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void batchesAreStoredInTheTopicsCompression(String codec) {
    long storedGroupId =
        broker
            .createTopic(
                "converted", Map.of("compression.type", codec.replace("none", "uncompressed")))
            .getGroupId(0);
    String value = "value".repeat(20_000);
    for (CompressionType type : CompressionType.values()) {
      client.produceBatch(
          "converted",
          0,
          MemoryRecords.withRecords(
              Compression.of(type).build(), new SimpleRecord(Utils.utf8(value))));
    }

    assertThat(broker.consumeRecords("converted", 5, Map.of()))
        .hasSize(5)
        .allMatch(record -> record.value().equals(value));
    assertThat(
            broker
                .callOnLoop(() -> broker.partitions.readFromMemory(storedGroupId, 0, 1 << 20))
                .batches())
        .map(batch ->
            MemoryRecords.readableRecords(ByteBuffer.wrap(batch.bytes()))
                .firstBatch()
                .compressionType()
                .name)
        .containsOnly(codec);
  }

  @Test
  void batchThatIsConvertedToZstdStatesItsContentSize() {
    long storedGroupId =
        broker.createTopic("converted", Map.of("compression.type", "zstd")).getGroupId(0);
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[500_000]));
    client.produceBatch("converted", 0, records);

    byte[] stored =
        broker
            .callOnLoop(() -> broker.partitions.readFromMemory(storedGroupId, 0, 1 << 20))
            .batches()
            .getFirst()
            .bytes();
    assertThat(
            Zstd.getFrameContentSize(
                Arrays.copyOfRange(stored, StoredBatch.HEADER_BYTES, stored.length)))
        .isEqualTo(records.sizeInBytes() - StoredBatch.HEADER_BYTES);
  }

  @Test
  void batchThatExceedsTheSizeLimitInTheTopicsCompressionIsRefused() {
    broker.createTopic(
        "plain", Map.of("compression.type", "uncompressed", "max.message.bytes", "1000"));
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[50_000]));
    assertFailure(client.produceBatch("plain", 0, records), Errors.MESSAGE_TOO_LARGE);
  }

  private static MemoryRecords createTimestampedBatch(long... timestamps) {
    return MemoryRecords.withRecords(
        Compression.NONE,
        Arrays.stream(timestamps)
            .mapToObj(timestamp -> new SimpleRecord(timestamp, new byte[1]))
            .toArray(SimpleRecord[]::new));
  }

  @Test
  void retryReturnsTheStoredLogAppendTime() {
    broker.createTopic("stamped", Map.of("message.timestamp.type", "LogAppendTime"));
    long storedMillis =
        client.produceBatch("stamped", 0, createIdempotentBatch(0, 0)).logAppendTimeMs();
    broker.waitUntil(() -> System.currentTimeMillis() > storedMillis);
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendBatch("stamped", 0, createIdempotentBatch(0, 0));
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    broker.runOnLoop(() ->
        broker.partitions.heldAppends.getFirst().callback().onComplete(PartitionError.NONE, 0));

    assertThat(client.receiveProduceResult().logAppendTimeMs()).isEqualTo(storedMillis);
  }

  @Test
  void logAppendTimeReplacesTheClientsTimestamp() throws Exception {
    broker.createTopic("stamped", Map.of("message.timestamp.type", "LogAppendTime"));
    long timestamp = client.produceBatch("stamped", 0, createBatch(1)).logAppendTimeMs();
    var record = broker.consumeRecords("stamped", 1, Map.of()).getFirst();
    assertThat(record.timestampType()).isEqualTo(TimestampType.LOG_APPEND_TIME);
    assertThat(record.timestamp()).isEqualTo(timestamp).isGreaterThan(1);
  }

  /** Sends batches that all reach replication, completes them, and returns the client's errors. */
  private List<Errors> completeBatches(PartitionError... results) {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    for (int index = 0; index < results.length; index++) {
      client.sendBatch("t", 0, createIdempotentBatch(0, index));
    }
    broker.waitUntil(() -> broker.partitions.heldAppends.size() == results.length);
    List<Errors> errors = new ArrayList<>();
    for (PartitionError result : results) {
      broker.runOnLoop(
          () -> broker.partitions.heldAppends.removeFirst().callback().onComplete(result, 0));
      errors.add(Errors.forCode(client.receiveProduceResult().errorCode()));
    }
    return errors;
  }

  @Test
  void sequenceErrorsOfTheFiveSuccessorsOfAFailedBatchAreRetriable() {
    PartitionError[] results = new PartitionError[7];
    Arrays.fill(results, PartitionError.OUT_OF_ORDER_SEQUENCE);
    results[0] = PartitionError.OUTCOME_UNKNOWN;
    results[2] = PartitionError.UNKNOWN_PRODUCER_ID;
    List<Errors> errors = completeBatches(results);
    assertThat(errors.subList(1, 6)).containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(errors.getLast()).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void sequenceErrorAfterAStoredBatchIsReported() {
    assertThat(
            completeBatches(
                PartitionError.OUTCOME_UNKNOWN,
                PartitionError.NONE,
                PartitionError.OUT_OF_ORDER_SEQUENCE))
        .endsWith(Errors.NONE, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** Returns whether the gateway lets a partition without producer state accept the batch. */
  private boolean isResumable(RawClient producer, String topic, int epoch, int sequence) {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    producer.sendBatch(topic, 0, createIdempotentBatch(epoch, sequence));
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    FakePartitions.HeldAppend append =
        broker.callOnLoop(broker.partitions.heldAppends::removeFirst);
    broker.runOnLoop(() -> append.callback().onComplete(PartitionError.UNKNOWN_PRODUCER_ID, -1));
    producer.receiveProduceResult();
    return BatchHeader.isResumable(append.batch());
  }

  /** The base offset imitates the gateway's flag. */
  private static MemoryRecords createIdempotentBatch(int epoch, int sequence) {
    return MemoryRecords.withIdempotentRecords(
        1L << 56, Compression.NONE, 7, (short) epoch, sequence, -1, new SimpleRecord(new byte[1]));
  }

  @Test
  void producerResumesOnlyFromABatchThatFollowsNoFailure() throws Exception {
    assertFailure(
        client.produceBatch("late", 0, createIdempotentBatch(0, 5)),
        Errors.UNKNOWN_TOPIC_OR_PARTITION);
    broker.createTopic("late", 1);

    assertThat(isResumable(client, "late", 0, 6)).isFalse();
    assertThat(isResumable(client, "t", 0, 6)).isTrue();
    assertThat(isResumable(client, "t", 0, 7)).isFalse();
    assertThat(isResumable(client, "late", 0, 5)).isTrue();
    assertThat(isResumable(client, "late", 1, 9)).isTrue();
    try (RawClient javaClient = broker.connect()) {
      javaClient.identifyAsJavaClient();
      assertThat(isResumable(javaClient, "t", 0, 6)).isFalse();
    }
  }

  @Test
  void successOfAnEarlierBatchDoesNotLetAProducerResumePastAFailure() {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendBatch("t", 0, createIdempotentBatch(0, 0));
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    broker.runOnLoop(() -> broker.partitions.refusesAppends = true);
    client.sendBatch("t", 0, createIdempotentBatch(0, 1));
    broker.waitUntil(() -> broker.service.getStats().produce().failedBatchCount() == 1);
    broker.runOnLoop(() -> {
      broker.partitions.refusesAppends = false;
      broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst());
    });
    assertThat(client.receiveProduceResult().errorCode()).isZero();
    assertFailure(client.receiveProduceResult(), Errors.NOT_ENOUGH_REPLICAS);

    assertThat(isResumable(client, "t", 0, 2)).isFalse();
  }

  /** Five batches fail with an unknown outcome, and the first two were stored. */
  @Test
  void javaProducerWithoutIdempotenceNeitherDuplicatesNorReordersAcrossAnOutage() throws Exception {
    List<String> values = List.of("0", "1", "2", "3", "4", "5");
    List<LongConsumer> outcomeListeners = new ArrayList<>();
    FakePartitions partitions = broker.partitions;
    broker.runOnLoop(() -> partitions.holdsAppends = true);
    try (var producer = broker.createProducer(Map.of("enable.idempotence", false))) {
      for (int index = 0; index < values.size(); index++) {
        var unused = producer.send(new ProducerRecord<>("t", 0, null, values.get(index)));
        int inFlightCount = Math.min(index + 1, 5);
        broker.waitUntil(() -> partitions.heldAppends.size() == inFlightCount);
      }
      broker.runOnLoop(() -> {
        partitions.holdsAppends = false;
        partitions
            .heldAppends
            .subList(0, 2)
            .forEach(append -> partitions.append(groupId, append.batch(), (_, _) -> {}));
        partitions.refusesAppends = true;
        for (FakePartitions.HeldAppend append : partitions.heldAppends) {
          outcomeListeners.add(append.callback().createOutcomeListener());
          append.callback().onComplete(PartitionError.OUTCOME_UNKNOWN, -1);
        }
      });
      broker.runOnLoop(() -> {
        partitions.refusesAppends = false;
        for (int index = 0; index < outcomeListeners.size(); index++) {
          outcomeListeners.get(index).accept(index < 2 ? index : -1);
        }
      });
    }
    assertThat(broker.consumeRecords("t", values.size(), Map.of()))
        .map(record -> record.value())
        .isEqualTo(values);
  }

  @Test
  void issuesDistinctProducerIdsAndRefusesTransactionalOnes() throws Exception {
    Set<Long> producerIds = new HashSet<>();
    // The second broker has the first one's node id and none of its state, as after a wipe.
    try (TestBroker wipedBroker = new TestBroker(Tuning.DEFAULTS);
        RawClient wipedBrokerClient = wipedBroker.connect()) {
      for (int i = 0; i < 100; i++) {
        producerIds.add(
            (i < 50 ? client : wipedBrokerClient)
                .<InitProducerIdResponseData>exchange(
                    new InitProducerIdRequestData().setTransactionalId(null), 4)
                .producerId());
      }
    }
    assertThat(producerIds).hasSize(100).allMatch(id -> id >= 0);
    InitProducerIdResponseData refusal =
        client.exchange(new InitProducerIdRequestData().setTransactionalId("x"), 4);
    assertThat(refusal.errorCode()).isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void namesEachInvalidRecordOfABatch(String codec) {
    broker.createTopic("compacted", Map.of("cleanup.policy", "compact"));
    Compression compression = Compression.of(codec).build();
    var valid = new SimpleRecord(1, new byte[1], new byte[1]);
    var withoutKey = new SimpleRecord(1, new byte[1]);
    var inTheFuture = new SimpleRecord(Long.MAX_VALUE / 2, new byte[1], new byte[1]);

    PartitionProduceResponse result =
        client.produceBatch(
            "compacted",
            0,
            MemoryRecords.withRecords(compression, valid, withoutKey, valid, withoutKey));
    assertFailure(result, Errors.INVALID_RECORD);
    assertThat(result.recordErrors()).extracting(error -> error.batchIndex()).containsExactly(1, 3);

    result =
        client.produceBatch(
            "compacted", 0, MemoryRecords.withRecords(compression, withoutKey, valid, inTheFuture));
    assertFailure(result, Errors.INVALID_TIMESTAMP);
    assertThat(result.recordErrors()).extracting(error -> error.batchIndex()).containsExactly(0, 2);

    SimpleRecord[] records = Collections.nCopies(5_000, withoutKey).toArray(SimpleRecord[]::new);
    result = client.produceBatch("compacted", 0, MemoryRecords.withRecords(compression, records));
    assertThat(result.recordErrors()).hasSize(1_000);
  }
}
