package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both sides of the query that precedes a connection's first write to a partition. */
class WriteOrderBarrierTest {
  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private final FakeGateways gateways = broker.otherGateways;

  @BeforeEach
  void createTopic() {
    broker.createTopic("t", 2);
    client.identifyAsJavaClient();
  }

  /** Leaves a write to partition 0 unfinished, and returns the query of its successor. */
  private EarlierWriteQuery startWrite() {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    client.sendBatch("t", 0, createBatch(1));
    broker.waitUntil(() -> !gateways.queries.isEmpty());
    EarlierWriteQuery query = broker.callOnLoop(gateways.queries::getFirst);
    return query.toBuilder().setCorrelationId(query.getCorrelationId() + 1).build();
  }

  private boolean hasPendingWrite(EarlierWriteQuery query) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    broker.runOnLoop(() -> gateways.queryHandler.accept(query, answer::complete));
    return answer.orTimeout(TestBroker.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 0"})
  void onlyAJavaProducerWithoutIdempotenceCausesAQueryPerPartition(
      boolean isIdempotent, int expectedQueryCount) throws Exception {
    try (var producer = broker.createProducer(Map.of("enable.idempotence", isIdempotent))) {
      for (int index = 0; index < 6; index++) {
        producer.send(new ProducerRecord<>("t", index % 2, null, "value")).get();
      }
    }
    assertThat(broker.callOnLoop(gateways.queries::size)).isEqualTo(expectedQueryCount);
  }

  @Test
  void aWriteAndItsSuccessorStartOnlyAfterTheAnswer() {
    broker.runOnLoop(() -> gateways.holdsTasks = true);
    EarlierWriteQuery query = startWrite();
    client.sendBatch("t", 0, createBatch(2));
    broker.waitUntil(() -> broker.service.getStats().listener().requestCount() == 3);
    assertThat(broker.callOnLoop(broker.partitions.heldAppends::size)).isZero();
    assertThat(hasPendingWrite(query)).isTrue();

    broker.runOnLoop(() -> gateways.heldTasks.removeFirst().run());
    broker.waitUntil(() -> broker.partitions.heldAppends.size() == 2);
  }

  @Test
  void aPartitionThatReturnsToAConnectionCausesAnotherQuery() {
    client.produceBatch("t", 0, createBatch(1));
    broker.runOnLoop(() -> {
      broker.health.setServing(2);
      broker.health.setServing();
    });
    client.produceBatch("t", 0, createBatch(1));
    client.produceBatch("t", 0, createBatch(1));

    assertThat(broker.callOnLoop(gateways.queries::size)).isEqualTo(2);
  }

  @Test
  void aWriteIsPendingUntilItIsStored() {
    EarlierWriteQuery query = startWrite();
    broker.waitUntil(() -> !broker.partitions.heldAppends.isEmpty());
    assertThat(hasPendingWrite(query)).isTrue();
    broker.runOnLoop(
        () -> broker.partitions.commitAppend(broker.partitions.heldAppends.getFirst()));
    assertThat(hasPendingWrite(query)).isFalse();
  }

  @Test
  void aQueryMatchesOnlyAnEarlierWriteOfTheSameClientToTheSamePartition() {
    EarlierWriteQuery query = startWrite();
    assertThat(
            Stream.of(
                query.toBuilder().setCorrelationId(query.getCorrelationId() - 1),
                query.toBuilder().setClientId("other"),
                query.toBuilder().setClientAddress(ByteString.copyFrom(new byte[4])),
                query.toBuilder().setPartitionKeys(0, query.getPartitionKeys(0) + 1)))
        .noneMatch(other -> hasPendingWrite(other.build()));
  }

  @Test
  void aPartlyReceivedRequestIsPending() {
    EarlierWriteQuery query = startWrite().toBuilder().clearPartitionKeys().build();
    assertThat(hasPendingWrite(query)).isFalse();
    client.sendBytes(new byte[] {0, 0, 1, 0, 0});
    TestBroker.waitOutsideLoop(() -> hasPendingWrite(query));
  }
}
