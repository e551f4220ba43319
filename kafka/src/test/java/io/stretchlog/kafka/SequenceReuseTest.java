package io.stretchlog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.Partitions;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * KafkaJS gives the sequence of a failed send to its next one, also if the failed batch is stored.
 * Each character of a batch's text is one record.
 */
class SequenceReuseTest {
  private static final int PRODUCE_VERSION = 7;
  private static final long REFUSED = Partitions.UNKNOWN;

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private long groupId;
  private long timestamp;

  @BeforeEach
  void createTopic() {
    groupId = broker.createTopic("t", 1).getGroupId(0);
    broker.runOnLoop(() -> broker.partitions.checksSequences = true);
  }

  /** Like KafkaJS, it gives each attempt a new timestamp. */
  private MemoryRecords createBatch(int sequence, String values) {
    timestamp++;
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        7,
        (short) 0,
        sequence,
        values
            .chars()
            .mapToObj(
                value -> new SimpleRecord(timestamp, Character.toString(value).getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  /** Returns the base offset, or {@link #REFUSED} for a sequence error. */
  private long produceBatch(int sequence, String values) {
    client.sendRequest(
        RawClient.createProduce("t", 0, createBatch(sequence, values)), PRODUCE_VERSION);
    var result = client.receiveProduceResult();
    assertThat(Errors.forCode(result.errorCode()))
        .isEqualTo(
            result.baseOffset() == REFUSED ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER : Errors.NONE);
    return result.baseOffset();
  }

  private long getEndOffset() {
    return broker.callOnLoop(() -> broker.partitions.getEndOffset(groupId));
  }

  /** Sends each batch twice, and expects it at the end of the log once. */
  private void produceWithRetries(int firstSequence, String... batches) {
    int sequence = firstSequence;
    for (String values : batches) {
      long expectedOffset = getEndOffset();
      assertThat(produceBatch(sequence, values)).isEqualTo(expectedOffset);
      assertThat(produceBatch(sequence, values)).isEqualTo(expectedOffset);
      assertThat(getEndOffset()).isEqualTo(expectedOffset + values.length());
      sequence += values.length();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"d", "de", "def", "defg"})
  void producerContinuesWithAnyRecordCount(String values) {
    produceWithRetries(0, "abc");
    produceWithRetries(0, values, "h", "ij", "k");
  }

  @Test
  void producerContinuesAfterSeveralFailedSends() {
    produceWithRetries(0, "a", "b");
    produceWithRetries(1, "cd");
    produceWithRetries(1, "efg", "h");
    produceWithRetries(4, "i", "j");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "bc"})
  void producerContinuesAfterTheFailedBatchIsDeleted(String values) {
    produceWithRetries(0, "a");
    broker.runOnLoop(() -> broker.partitions.deleteRecords(groupId, 1, _ -> {}));
    produceWithRetries(0, values, "d");
  }

  @Test
  void gapRemainsAnError() {
    produceWithRetries(0, "a");
    assertThat(produceBatch(2, "x")).isEqualTo(REFUSED);
    produceWithRetries(0, "bc");
    assertThat(produceBatch(3, "x")).isEqualTo(REFUSED);
    assertThat(getEndOffset()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "abc"})
  void retryWithOtherBatchBoundariesIsNotStoredAgain(String values) {
    produceWithRetries(0, "ab");
    assertThat(produceBatch(0, values)).isEqualTo(REFUSED);
    assertThat(getEndOffset()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "abc", "abcd"})
  void resendAfterASequenceErrorIsStored(String values) {
    produceWithRetries(0, "ab");
    assertThat(produceBatch(0, "abc")).isEqualTo(REFUSED);
    produceWithRetries(0, values, "e", "fg");
    produceWithRetries(values.length() + 1, "fgh", "i");
  }

  @Test
  void regroupedRetryOnAnotherConnectionIsNotStoredAgain() throws Exception {
    produceWithRetries(0, "ab");
    assertThat(produceBatch(0, "abc")).isEqualTo(REFUSED);
    try (RawClient other = broker.connect()) {
      other.sendRequest(RawClient.createProduce("t", 0, createBatch(0, "abc")), PRODUCE_VERSION);
      assertThat(other.receiveProduceResult().baseOffset()).isEqualTo(REFUSED);
    }
    assertThat(getEndOffset()).isEqualTo(2);
  }

  @Test
  void retryOfTheDisplacedBatchWithALaterSequenceFails() {
    produceWithRetries(0, "a");
    produceWithRetries(0, "b", "c");
    assertThat(produceBatch(2, "a")).isEqualTo(REFUSED);
    produceWithRetries(2, "b", "a");
  }

  @Test
  void retryOfTheDisplacedBatchFailsAgainIfItsRefusalWasLost() throws Exception {
    produceWithRetries(0, "a");
    produceWithRetries(0, "b");
    try (RawClient other = broker.connect()) {
      other.exchange(RawClient.createProduce("t", 0, createBatch(1, "a")), PRODUCE_VERSION);
    }
    assertThat(produceBatch(1, "a")).isEqualTo(REFUSED);
    assertThat(getEndOffset()).isEqualTo(2);
  }

  @Test
  void displacedBatchCanTakeItsSequenceBack() {
    produceWithRetries(0, "a");
    produceWithRetries(0, "b");
    assertThat(produceBatch(0, "a")).isZero();
    assertThat(produceBatch(1, "b")).isEqualTo(REFUSED);
    assertThat(getEndOffset()).isEqualTo(2);
  }

  @Test
  void requestWithARenumberedRetryHasNoRetriableError() {
    produceWithRetries(0, "a");
    produceWithRetries(0, "b");
    ProduceRequestData request = RawClient.createProduce("t", 0, createBatch(1, "a"));
    var topic = request.topicData().iterator().next();
    var unknownPartition = new PartitionProduceData().setIndex(1).setRecords(createBatch(0, "c"));
    topic.setPartitionData(List.of(unknownPartition, topic.partitionData().getFirst()));

    ProduceResponseData response = client.exchange(request, PRODUCE_VERSION);

    assertThat(new ProduceResponse(response).errorCounts())
        .containsOnlyKeys(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }
}
