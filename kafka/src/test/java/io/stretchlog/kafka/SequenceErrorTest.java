package io.stretchlog.kafka;

import static io.stretchlog.partition.PartitionError.NONE;
import static io.stretchlog.partition.PartitionError.OUT_OF_ORDER_SEQUENCE;
import static io.stretchlog.partition.PartitionError.UNKNOWN_PRODUCER_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionError;
import io.stretchlog.records.BatchHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an idempotent producer is told about a batch that is not known to be its oldest. */
class SequenceErrorTest {
  private static final Errors MASKED = Errors.NOT_ENOUGH_REPLICAS;

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();

  @BeforeEach
  void createTopic() {
    broker.createTopic("t", 1);
    setFeatureLevel(1);
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.identifyAs("librdkafka", "2.13.2");
  }

  private void setFeatureLevel(int level) {
    broker.runOnLoop(() -> broker.controller.applyChange(delta -> delta.setFeatureLevel(level)));
  }

  private static MemoryRecords createBatch(int sequence, String value) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(1, value.getBytes(UTF_8)));
  }

  private FakePartitions.HeldAppend sendBatch(RawClient producer, String topic, int sequence) {
    producer.sendBatch(topic, 0, createBatch(sequence, "value"));
    return takeAppend();
  }

  private FakePartitions.HeldAppend takeAppend() {
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    return broker.callOnLoop(broker.partitions.heldAppends::removeFirst);
  }

  private Errors completeAppend(
      RawClient producer, FakePartitions.HeldAppend append, PartitionError error) {
    broker.runOnLoop(() -> append.callback().onComplete(error, 0));
    return Errors.forCode(producer.receiveProduceResult().errorCode());
  }

  private Errors produceWithResult(int sequence, PartitionError error) {
    return completeAppend(client, sendBatch(client, "t", sequence), error);
  }

  /** Answers like a partition that has no state of the producer. */
  private Errors produceWithoutState(RawClient producer, String topic, int sequence) {
    var append = sendBatch(producer, topic, sequence);
    boolean isAccepted = sequence == 0 || BatchHeader.isResumable(append.batch());
    return completeAppend(producer, append, isAccepted ? NONE : UNKNOWN_PRODUCER_ID);
  }

  private Errors produceWithoutState(int sequence) {
    return produceWithoutState(client, "t", sequence);
  }

  @Test
  void batchThatHasOvertakenTheFirstOneOnAnotherConnectionDoesNotResume() {
    assertThat(produceWithoutState(1)).isEqualTo(MASKED);
    assertThat(produceWithoutState(2)).isEqualTo(MASKED);
    assertThat(produceWithoutState(0)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({"ClickHouse, v24.3.1.1-lts, 3", "billing-service, 2.0.2, 3", "'', '', 0"})
  void unknownClientResumesOnlyAtItsOldestBatch(String name, String version, int requestVersion)
      throws Exception {
    try (RawClient producer = broker.connect()) {
      producer.exchange(
          new ApiVersionsRequestData()
              .setClientSoftwareName(name)
              .setClientSoftwareVersion(version),
          requestVersion);

      assertThat(produceWithoutState(producer, "t", 8)).isEqualTo(MASKED);
      assertThat(produceWithoutState(producer, "t", 7)).isEqualTo(MASKED);
      assertThat(produceWithoutState(producer, "t", 7)).isEqualTo(Errors.NONE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafka-python", "kgo", "platformatic-kafka", "sarama"})
  void independentLibraryResumesAtOnce(String name) throws Exception {
    try (RawClient producer = broker.connect()) {
      producer.identifyAs(name, "1.0.0");

      assertThat(produceWithoutState(producer, "t", 8)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void expiredProducerResumesAtTheBatchThatStartsTwoRounds() {
    assertThat(produceWithoutState(8)).isEqualTo(MASKED);
    assertThat(produceWithoutState(7)).isEqualTo(MASKED);
    assertThat(produceWithoutState(8)).isEqualTo(MASKED);
    assertThat(produceWithoutState(7)).isEqualTo(Errors.NONE);
  }

  @Test
  void expiredProducerResumesAlthoughAnEarlierBatchWasRetriedElsewhere() {
    produceWithResult(3, PartitionError.UNKNOWN_PARTITION);

    assertThat(produceWithoutState(9)).isEqualTo(MASKED);
    assertThat(produceWithoutState(9)).isEqualTo(MASKED);
    assertThat(produceWithoutState(9)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, DUPLICATE_SEQUENCE_NUMBER",
    "billing-service, DUPLICATE_SEQUENCE_NUMBER",
    "kafka-python, NONE"
  })
  void successInAResumedEpochAcknowledgesNoEarlierBatch(String name, Errors expected)
      throws Exception {
    var first = sendBatch(client, "t", 8);
    broker.runOnLoop(() -> broker.partitions.commitAppend(first));
    try (RawClient producer = broker.connect()) {
      producer.identifyAs(name, "2.13.2");
      var retry = sendBatch(producer, "t", 8);
      broker.runOnLoop(() -> retry.callback().onStoredInResumedEpoch(0));

      var result = producer.receiveProduceResult();
      assertThat(Errors.forCode(result.errorCode())).isEqualTo(expected);
      assertThat(result.baseOffset()).isZero();
    }
  }

  @Test
  void noRecordOfAnOldRetryGetsAnOffsetInLibrdkafka() {
    var retry = sendBatch(client, "t", 0);
    broker.runOnLoop(() -> retry.callback().onComplete(PartitionError.DUPLICATE_SEQUENCE, -1));

    var result = client.receiveProduceResult();
    assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(result.baseOffset() + Integer.MAX_VALUE).isNegative();
  }

  @Test
  void lateOutcomeInAResumedEpochAcknowledgesNoEarlierBatch() {
    client.sendRequest(
        RawClient.createProduce("t", 0, createBatch(8, "value")).setTimeoutMs(600_000),
        RawClient.PRODUCE_VERSION);
    var callback = takeAppend().callback();
    long resumedEpochFlag = 1L << 62;
    broker.runOnLoop(() -> {
      var listener = callback.createOutcomeListener();
      callback.onComplete(PartitionError.OUTCOME_UNKNOWN, -1);
      listener.accept(resumedEpochFlag | 41);
    });

    var result = client.receiveProduceResult();
    assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(result.baseOffset()).isEqualTo(41);
  }

  @Test
  void refusedBatchIsNotKnownToBeTheOldest() {
    produceWithResult(1, PartitionError.UNKNOWN_PARTITION);

    assertThat(produceWithoutState(1)).isEqualTo(MASKED);
  }

  @Test
  void sequenceErrorIsReportedOnlyForTheOldestBatch() {
    assertThat(produceWithResult(5, OUT_OF_ORDER_SEQUENCE)).isEqualTo(MASKED);
    assertThat(produceWithResult(4, OUT_OF_ORDER_SEQUENCE)).isEqualTo(MASKED);
    assertThat(produceWithResult(4, OUT_OF_ORDER_SEQUENCE))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"librdkafka", "kgo"})
  void lateSuccessOfAPredecessorDoesNotUnmaskTheSuccessorOfARefusedBatch(String name)
      throws Exception {
    try (RawClient producer = broker.connect()) {
      producer.identifyAs(name, "2.13.2");
      var predecessor = sendBatch(producer, "t", 0);
      var refused = sendBatch(producer, "t", 1);
      broker.runOnLoop(() -> refused.callback().onComplete(PartitionError.OVERLOADED, -1));
      assertThat(completeAppend(producer, predecessor, NONE)).isEqualTo(Errors.NONE);
      producer.receiveProduceResult();

      assertThat(completeAppend(producer, sendBatch(producer, "t", 2), OUT_OF_ORDER_SEQUENCE))
          .isEqualTo(MASKED);
    }
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, 1", "librdkafka, 0", "kgo, 1"})
  void successorOfABatchForADeletedTopicIsRetriedInTheNewTopic(String name, int featureLevel)
      throws Exception {
    setFeatureLevel(featureLevel);
    try (RawClient producer = broker.connect()) {
      producer.identifyAs(name, "2.13.2");
      assertThat(producer.produceBatch("new", 0, createBatch(5, "value")).errorCode()).isNotZero();
      broker.createTopic("new", 1);

      assertThat(produceWithoutState(producer, "new", 6)).isEqualTo(MASKED);
    }
  }

  @Test
  void librdkafkaLearnsOfItsLostStateAtTheInitialLevel() {
    setFeatureLevel(0);

    assertThat(produceWithResult(5, UNKNOWN_PRODUCER_ID)).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @ParameterizedTest
  @CsvSource({"4.4.0, OUT_OF_ORDER_SEQUENCE_NUMBER", "2.4.1, UNKNOWN_PRODUCER_ID"})
  void javaClientDecidesItselfWhetherItsBatchIsTheOldest(String version, Errors expected) {
    client.identifyAs("apache-kafka-java", version);

    assertThat(produceWithoutState(1)).isEqualTo(expected);
    assertThat(produceWithoutState(1)).isEqualTo(expected);
  }

  /** The batches are applied in an order that two changes of the gateway can cause. */
  @Test
  void javaClientResendsABatchThatItsNewEpochHasOvertaken() throws Exception {
    broker.runOnLoop(() -> broker.partitions.checksSequences = true);
    try (var producer = broker.createProducer(Map.of())) {
      List<Future<RecordMetadata>> sends = new ArrayList<>();
      List<FakePartitions.HeldAppend> appends = new ArrayList<>();
      for (String value : List.of("first", "second", "third")) {
        sends.add(producer.send(new ProducerRecord<>("t", value)));
        appends.add(takeAppend());
      }
      broker.runOnLoop(() -> {
        broker.partitions.commitAppend(appends.get(1));
        broker.partitions.commitAppend(appends.get(0));
      });
      var renumbered = takeAppend();
      assertThat(BatchHeader.getProducerEpoch(renumbered.batch())).isOne();
      broker.runOnLoop(() -> {
        broker.partitions.holdsAppends = false;
        broker.partitions.commitAppend(renumbered);
        broker.partitions.commitAppend(appends.get(2));
      });

      for (int index = 0; index < sends.size(); index++) {
        assertThat(sends.get(index).get().offset()).isEqualTo(index);
      }
    }
  }

  private Errors produceInvalidBatch(int sequence) {
    MemoryRecords records = createBatch(sequence, "value");
    records.batches().iterator().next().setMaxTimestamp(TimestampType.LOG_APPEND_TIME, 1);
    return Errors.forCode(client.produceBatch("t", 0, records).errorCode());
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, NONE, INVALID_TIMESTAMP",
    "NONE, OUTCOME_UNKNOWN, NOT_ENOUGH_REPLICAS",
    "OUTCOME_UNKNOWN, NONE, NOT_ENOUGH_REPLICAS"
  })
  void javaClientGetsAPermanentErrorOnlyForItsOldestBatch(
      PartitionError firstResult, PartitionError secondResult, Errors expected) {
    client.identifyAsJavaClient();
    assertThat(produceInvalidBatch(0)).isEqualTo(Errors.INVALID_TIMESTAMP);
    produceWithResult(0, firstResult);
    produceWithResult(1, secondResult);

    assertThat(produceInvalidBatch(2)).isEqualTo(expected);
    assertThat(produceInvalidBatch(2)).isEqualTo(Errors.INVALID_TIMESTAMP);
  }

  @Test
  void javaClientsStoredBatchIsAcknowledgedAlthoughItsRetryIsInvalid() {
    client.identifyAsJavaClient();
    broker.runOnLoop(() -> {
      broker.partitions.holdsAppends = false;
      broker.partitions.checksSequences = true;
    });
    client.produceBatch("t", 0, createBatch(0, "value"));

    assertThat(produceInvalidBatch(0)).isEqualTo(Errors.NONE);
    assertThat(produceInvalidBatch(1)).isEqualTo(Errors.INVALID_TIMESTAMP);
    assertThat(broker.partitions.cancelledBatchCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1, NOT_ENOUGH_REPLICAS", "2, MESSAGE_TOO_LARGE"})
  void javaClientSplitsABatchThatIsNotItsOldest(int recordCount, Errors expected) {
    client.identifyAsJavaClient();
    SimpleRecord[] records = new SimpleRecord[recordCount];
    Arrays.fill(records, new SimpleRecord(1, new byte[1_200_000 / recordCount]));
    var batch = MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 5, records);

    assertThat(Errors.forCode(client.produceBatch("t", 0, batch).errorCode())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"first, NONE", "second, OUT_OF_ORDER_SEQUENCE_NUMBER"})
  void reusedSequenceIsAcknowledgedOnlyForTheStoredRecords(String value, Errors expected)
      throws Exception {
    client.sendBatch("t", 0, createBatch(0, "first"));
    var first = takeAppend();
    broker.runOnLoop(() -> broker.partitions.commitAppend(first));
    try (RawClient producer = broker.connect()) {
      producer.sendBatch("t", 0, createBatch(0, value));

      assertThat(completeAppend(producer, takeAppend(), NONE)).isEqualTo(expected);
    }
  }
}
