package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.Partitions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long polls, size limits and sessions of Fetch. */
class FetchTest {
  private static final int VERSION = 12;
  private static final int KAFKAJS_VERSION = 11;
  private static final int LONG_WAIT_MILLIS = 600_000;

  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient consumer = broker.connect();
  @AutoClose private final RawClient producer = broker.connect();
  private final Topic topic = broker.createTopic("t", 1_000);

  /** Returns a sessionless request for the first partitions, one for each of {@code offsets}. */
  static FetchRequestData createFetch(int maxWaitMillis, long... offsets) {
    FetchTopic fetchTopic = new FetchTopic().setTopic("t");
    for (int index = 0; index < offsets.length; index++) {
      fetchTopic
          .partitions()
          .add(
              new FetchPartition()
                  .setPartition(index)
                  .setFetchOffset(offsets[index])
                  .setPartitionMaxBytes(1 << 20));
    }
    return new FetchRequestData()
        .setMaxWaitMs(maxWaitMillis)
        .setMinBytes(1)
        .setTopics(offsets.length == 0 ? List.of() : List.of(fetchTopic));
  }

  static List<PartitionData> listPartitions(FetchResponseData response) {
    assertThat(response.errorCode()).isZero();
    return response.responses().stream().flatMap(result -> result.partitions().stream()).toList();
  }

  private List<PartitionData> fetchPartitions(FetchRequestData request) {
    return listPartitions(consumer.exchange(request, VERSION));
  }

  private void startWaitingFetch(FetchRequestData request) {
    long requestCount =
        broker.callOnLoop(() -> broker.service.getStats().listener().requestCount());
    consumer.sendRequest(request, VERSION);
    broker.waitUntil(() -> broker.service.getStats().listener().requestCount() > requestCount);
  }

  static int sumSizes(List<PartitionData> partitions) {
    return partitions.stream().mapToInt(FetchResponse::recordsSize).sum();
  }

  @Test
  void waitsForMinBytesAndWakesOnAppend() {
    startWaitingFetch(createFetch(LONG_WAIT_MILLIS, 0, 0).setMinBytes(1_500));
    producer.produceBatch("t", 0, createBatch(1_000));
    producer.produceBatch("t", 1, createBatch(1_000));
    assertThat(listPartitions(consumer.receiveResponse()))
        .hasSize(2)
        .allMatch(partition ->
            FetchResponse.recordsSize(partition) > 1_000 && partition.highWatermark() == 1);
  }

  @Test
  void answersWithoutRecordsAfterTheWait() {
    long startNanos = System.nanoTime();
    assertThat(sumSizes(fetchPartitions(createFetch(100, 0)))).isZero();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(100));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void honoursTheTotalLimitAndServesEveryPartition(boolean isRemote) {
    broker.runOnLoop(
        () -> broker.partitions.remoteGroupIds.addAll(isRemote ? topic.groupIds() : List.of()));
    long[] offsets = new long[64];
    for (int index = 0; index < offsets.length; index++) {
      producer.produceBatch("t", index, createBatch(100_000));
    }
    for (int round = 0; round < 200 && Arrays.stream(offsets).sum() < offsets.length; round++) {
      List<PartitionData> partitions =
          fetchPartitions(createFetch(LONG_WAIT_MILLIS, offsets).setMaxBytes(256 << 10));
      assertThat(partitions).hasSize(offsets.length);
      assertThat(sumSizes(partitions)).isBetween(1, 256 << 10);
      partitions.stream()
          .filter(partition -> FetchResponse.recordsSize(partition) > 0)
          .forEach(partition -> offsets[partition.partitionIndex()]++);
    }
    assertThat(offsets).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk", "remote"})
  void aFullResponseSignalsNoFalseEndOfPartition(String source) {
    broker.runOnLoop(() -> {
      broker.partitions.isOnDisk = source.equals("disk");
      broker.partitions.remoteGroupIds.addAll(
          source.equals("remote") ? topic.groupIds() : List.of());
    });
    long[] offsets = new long[16];
    for (int index = 0; index < offsets.length; index++) {
      producer.produceBatch("t", index, createBatch(1));
    }
    assertThat(fetchPartitions(createFetch(0, offsets)))
        .allMatch(partition -> partition.highWatermark() == 1);
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = producer.produceBatch("t", index, createBatch(100_000)).baseOffset();
    }

    // librdkafka reports the end of a partition when the high watermark equals its fetch offset.
    assertThat(fetchPartitions(createFetch(LONG_WAIT_MILLIS, offsets).setMaxBytes(256 << 10)))
        .extracting(PartitionData::highWatermark)
        .hasSize(offsets.length)
        .isSubsetOf(source.equals("remote") ? List.of(2L, Partitions.UNKNOWN) : List.of(2L));
  }

  /** Puts a record into the local partition 0 and into the forwarded partition 1. */
  private void produceLocalAndForwardedRecords() {
    broker.runOnLoop(() -> broker.partitions.remoteGroupIds.add(topic.getGroupId(1)));
    producer.produceBatch("t", 0, createBatch(1));
    producer.produceBatch("t", 1, createBatch(1));
  }

  @Test
  void kafkaJsGetsForwardedRecordsWithTheirHighWatermark() {
    produceLocalAndForwardedRecords();

    assertThat(listPartitions(consumer.exchange(createFetch(5_000, 0, 0), KAFKAJS_VERSION)))
        .extracting(PartitionData::highWatermark)
        .containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kafkaJsGetsTheCurrentEndWithRecordsThatArrivedBetweenItsRequests(boolean hasReplica)
      throws Exception {
    produceLocalAndForwardedRecords();
    if (hasReplica) {
      broker.runOnLoop(() -> {
        broker.partitions.forwardingGroupIds.addAll(broker.partitions.remoteGroupIds);
        broker.partitions.remoteGroupIds.clear();
      });
    }
    consumer.exchange(createFetch(0, 0, 0), KAFKAJS_VERSION);
    // Outlasts the read that this request has left behind.
    Thread.sleep(100);
    producer.produceBatch("t", 1, createBatch(1));

    assertThat(listPartitions(consumer.exchange(createFetch(5_000, 1, 0), KAFKAJS_VERSION)))
        .filteredOn(partition -> partition.partitionIndex() == 1)
        .extracting(PartitionData::highWatermark)
        .containsExactly(2L);
  }

  @Test
  void aReplicaBehindTheConsumerSignalsNoEndOfPartition() {
    broker.runOnLoop(() -> broker.partitions.isLagging = true);

    assertThat(fetchPartitions(createFetch(100, 5)).getFirst().highWatermark())
        .isEqualTo(Partitions.UNKNOWN);
  }

  @Test
  void aReplicaWithoutALeaderSignalsNoEndOfPartition() {
    producer.produceBatch("t", 0, createBatch(1));
    assertThat(fetchPartitions(createFetch(0, 1)).getFirst().highWatermark()).isEqualTo(1);

    broker.runOnLoop(() -> broker.partitions.isLeaderless = true);
    assertThat(fetchPartitions(createFetch(0, 1)).getFirst().highWatermark())
        .isEqualTo(Partitions.UNKNOWN);

    broker.runOnLoop(() -> broker.partitions.isLeaderless = false);
    assertThat(fetchPartitions(createFetch(0, 1)).getFirst().highWatermark()).isEqualTo(1);
  }

  @Test
  void recordsThatWereReadAheadCarryTheCurrentHighWatermark() {
    startReplay();
    producer.produceBatch("t", 0, createBatch(1));

    assertThat(fetchPartitions(createFetch(0, 1)).getFirst().highWatermark()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {500_000, Integer.MAX_VALUE})
  void aBacklogEndsTheWaitForMinBytes(int maxBytes) {
    for (int i = 0; i < 5; i++) {
      producer.produceBatch("t", 0, createBatch(300_000));
    }

    FetchRequestData request = createFetch(LONG_WAIT_MILLIS, 0).setMaxBytes(maxBytes);
    assertThat(sumSizes(fetchPartitions(request.setMinBytes(Math.min(maxBytes, 1 << 20)))))
        .isPositive();
  }

  @Test
  void aLargeResponseHasTheRecordsOfEachPartition() {
    int[] valueSizes = {900_000, 10, 70_000, 900_000, 10};
    for (int index = 0; index < valueSizes.length; index++) {
      producer.produceBatch("t", index, createBatch(valueSizes[index]));
    }
    List<PartitionData> partitions = fetchPartitions(createFetch(0, new long[valueSizes.length]));
    assertThat(partitions).hasSize(valueSizes.length);
    for (PartitionData partition : partitions) {
      var batch = FetchResponse.recordsOrFail(partition).batches().iterator().next();
      assertThat(batch.isValid()).isTrue();
      assertThat(batch.iterator().next().valueSize())
          .isEqualTo(valueSizes[partition.partitionIndex()]);
    }
  }

  @Test
  void returnsAnOversizedFirstBatch() {
    producer.produceBatch("t", 0, createBatch(5_000));
    producer.produceBatch("t", 1, createBatch(5_000));
    assertThat(sumSizes(fetchPartitions(createFetch(0, 0, 0).setMaxBytes(10))))
        .isBetween(5_000, 5_100);
  }

  @Test
  void incrementalFetchTouchesOnlyThePartitionsWithNewRecords() {
    FetchResponseData full =
        consumer.exchange(createFetch(0, new long[1_000]).setSessionEpoch(0), VERSION);
    assertThat(listPartitions(full)).hasSize(1_000);
    broker.runOnLoop(() -> broker.partitions.memoryReadCount = 0);
    startWaitingFetch(
        createFetch(LONG_WAIT_MILLIS).setSessionId(full.sessionId()).setSessionEpoch(1));
    producer.produceBatch("t", 777, createBatch(1));
    assertThat(listPartitions(consumer.receiveResponse()))
        .extracting(PartitionData::partitionIndex)
        .containsExactly(777);
    assertThat(broker.callOnLoop(() -> broker.partitions.memoryReadCount)).isEqualTo(1);

    var forgotten = new ForgottenTopic().setTopic("t").setPartitions(List.of(777));
    assertThat(
            fetchPartitions(
                createFetch(0)
                    .setSessionId(full.sessionId())
                    .setSessionEpoch(2)
                    .setForgottenTopicsData(List.of(forgotten))))
        .isEmpty();
  }

  @Test
  void rejectsASessionThatSwitchesFromTopicNamesToIds() {
    FetchResponseData full = consumer.exchange(createFetch(0, 0).setSessionEpoch(0), VERSION);
    FetchRequestData next = createFetch(0).setSessionId(full.sessionId()).setSessionEpoch(1);
    assertThat(consumer.<FetchResponseData>exchange(next, 13).errorCode())
        .isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
  }

  @Test
  void rejectsAWrongSessionIdOrEpoch() {
    int sessionId =
        consumer
            .<FetchResponseData>exchange(createFetch(0, 0).setSessionEpoch(0), VERSION)
            .sessionId();
    FetchRequestData next = createFetch(0).setSessionId(sessionId).setSessionEpoch(1);
    assertThat(producer.<FetchResponseData>exchange(next, VERSION).errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    assertThat(consumer.<FetchResponseData>exchange(next.setSessionEpoch(5), VERSION).errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
  }

  @Test
  void aBusyPartitionDoesNotStarveASlowOne() {
    broker.runOnLoop(() -> {
      broker.partitions.remoteGroupIds.add(topic.getGroupId(1));
      broker.partitions.readDelayMillis = 100;
    });
    producer.produceBatch("t", 0, createBatch(1));
    producer.produceBatch("t", 1, createBatch(1));
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(TestBroker.TIMEOUT)
        .until(() ->
            fetchPartitions(createFetch(LONG_WAIT_MILLIS, 0, 0)).stream()
                .allMatch(partition -> FetchResponse.recordsSize(partition) > 0));
    assertThat(broker.callOnLoop(() -> broker.partitions.slowReadCount)).isEqualTo(1);
  }

  /** Fetches the first of three batches on disk, and waits for the read-ahead of the second. */
  private FetchResponseData startReplay() {
    broker.runOnLoop(() -> broker.partitions.isOnDisk = true);
    for (int i = 0; i < 3; i++) {
      producer.produceBatch("t", 0, createBatch(600_000));
    }
    FetchResponseData response =
        consumer.exchange(createFetch(LONG_WAIT_MILLIS, 0).setSessionEpoch(0), VERSION);
    assertThat(getBaseOffset(listPartitions(response))).isZero();
    // A finished read is charged its size, and an outstanding one its limit of 1 MiB.
    broker.waitUntil(() ->
        broker.partitions.slowReadCount == 2
            && broker.service.getStats().listener().responseBufferBytes() < 700_000);
    return response;
  }

  private static long getBaseOffset(List<PartitionData> partitions) {
    return FetchResponse.recordsOrFail(partitions.getFirst())
        .batches()
        .iterator()
        .next()
        .baseOffset();
  }

  @Test
  void readsHistoryAheadOfTheRequest() {
    startReplay();
    broker.runOnLoop(() -> broker.partitions.isUnavailable = true);
    assertThat(getBaseOffset(fetchPartitions(createFetch(0, 1)))).isEqualTo(1);
  }

  @Test
  void repeatsHistoryForASessionThatKeepsItsOffset() {
    FetchRequestData unchanged =
        createFetch(LONG_WAIT_MILLIS).setSessionId(startReplay().sessionId()).setSessionEpoch(1);
    assertThat(getBaseOffset(fetchPartitions(unchanged))).isZero();
  }

  @Test
  void discardsAReadAheadOfDeletedRecords() {
    startReplay();
    broker.runOnLoop(() -> broker.partitions.deleteRecords(topic.getGroupId(0), 2, _ -> {}));
    assertThat(fetchPartitions(createFetch(LONG_WAIT_MILLIS, 1)).getFirst().errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  @Test
  void waitsOnAPartitionWithoutALocalReplica() {
    broker.runOnLoop(() -> broker.partitions.remoteGroupIds.add(topic.getGroupId(0)));
    startWaitingFetch(createFetch(LONG_WAIT_MILLIS, 0));
    producer.produceBatch("t", 0, createBatch(1));
    assertThat(sumSizes(listPartitions(consumer.receiveResponse()))).isPositive();
  }

  @Test
  void reportsOutOfRangeOnlyWhenItIsConfirmed() {
    broker.runOnLoop(() -> broker.partitions.isUnavailable = true);
    assertThat(fetchPartitions(createFetch(100, 5)).getFirst().errorCode()).isZero();
    assertThat(broker.callOnLoop(() -> broker.partitions.slowReadCount)).isLessThanOrEqualTo(2);
    broker.runOnLoop(() -> broker.partitions.isUnavailable = false);
    assertThat(fetchPartitions(createFetch(LONG_WAIT_MILLIS, 5)).getFirst().errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  @Test
  void drainingEndsAWaitingFetch() {
    broker.runOnLoop(() -> broker.health.setServing(2));
    startWaitingFetch(createFetch(LONG_WAIT_MILLIS, 0));
    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    assertThat(listPartitions(consumer.receiveResponse()).getFirst().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void deletingTheTopicEndsAWaitingFetch() {
    startWaitingFetch(createFetch(LONG_WAIT_MILLIS, 0));
    broker.runOnLoop(() -> broker.controller.deleteTopic(topic.id(), _ -> {}));
    assertThat(listPartitions(consumer.receiveResponse()).getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
  }

  @Test
  void closingTheConnectionFreesItsSession() throws Exception {
    producer.produceBatch("t", 0, createBatch(1));
    startWaitingFetch(createFetch(LONG_WAIT_MILLIS, 0, 0).setMinBytes(1_000));
    consumer.close();
    broker.waitUntil(() -> broker.service.getStats().fetch().sessionCount() == 0);
    assertThat(broker.callOnLoop(broker.partitions::getListenerCount)).isZero();
    assertThat(broker.callOnLoop(broker.service::getStats).listener().responseBufferBytes())
        .isZero();
  }

  @Test
  void stockConsumerWorksWhenNoSessionCanBeCached() {
    try (var small =
            new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_MAX_FETCH_SESSION_PARTITIONS, 0));
        var stockProducer = small.createProducer(Map.of())) {
      small.createTopic("t", 1);
      stockProducer.send(new ProducerRecord<>("t", "value"));
      assertThat(small.consumeRecords("t", 1, Map.of())).hasSize(1);
    }
  }
}
