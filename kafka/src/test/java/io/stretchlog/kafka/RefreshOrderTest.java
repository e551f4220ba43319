package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.NewTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The failure of broker 2 must not reorder what producers without idempotence send to broker 1. */
class RefreshOrderTest {
  @AutoClose private final TestBroker broker = new TestBroker();

  @BeforeEach
  void createTopic() {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    broker.runOnLoop(() -> broker.health.setServing(2));
  }

  @Test
  @Timeout(120)
  void pipelinedJavaProducerIsStoredOnceAndInOrder() throws Exception {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    List<Future<RecordMetadata>> results = new ArrayList<>();
    try (var producer = broker.createProducer(Map.of("enable.idempotence", false))) {
      do {
        do {
          results.add(producer.send(new ProducerRecord<>("t", 0, null, "" + results.size())));
          Thread.sleep(2);
        } while (broker.callOnLoop(() -> broker.partitions.heldAppends.size() < 2)
            && !isThrottled(producer));
        // Later batches join the pipeline while the first ones are unanswered.
        for (int i = 0; i < 10; i++) {
          results.add(producer.send(new ProducerRecord<>("t", 0, null, "" + results.size())));
          Thread.sleep(2);
        }
        broker.runOnLoop(() -> {
          commitHeldAppends();
          broker.health.setDegraded(Reason.UNRESPONSIVE, 2);
        });
      } while (!isThrottled(producer));
      broker.runOnLoop(() -> {
        broker.partitions.holdsAppends = false;
        commitHeldAppends();
      });
      results.add(producer.send(new ProducerRecord<>("t", 0, null, "last")));
      producer.flush();
      results.add(producer.send(new ProducerRecord<>("t", 0, null, "after all retries")));
    }

    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index).get().offset()).isEqualTo(index);
    }
  }

  @Test
  void equalBatchesOfAJavaProducerAreEachStoredBeforeItsDisconnection() throws Exception {
    try (RawClient client = broker.connect()) {
      client.identifyAsJavaClient();
      failSecondBroker();
      var batches = List.of(createBatch(1), createSuccessor(), createBatch(1));
      broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
      batches.forEach(batch ->
          client.sendRequest(RawClient.createProduce("t", 0, batch), RawClient.PRODUCE_VERSION));
      broker.waitUntil(() -> broker.partitions.heldAppends.size() == batches.size());
      broker.runOnLoop(this::commitHeldAppends);

      for (int offset = 0; offset < batches.size(); offset++) {
        assertThat(client.receiveProduceResult().baseOffset()).isEqualTo(offset);
      }
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  @Test
  void lateSuccessorCannotOvertakeARefusedBatchAfterTheFailedBrokerHasRecovered() throws Exception {
    try (RawClient client = broker.connect()) {
      client.identifyAs("librdkafka", "2.13.2");
      failSecondBroker();
      assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isNotZero();
      broker.runOnLoop(() -> broker.health.setDegraded(Reason.UNRESPONSIVE));
      Thread.sleep(2_050);

      assertThat(client.produceBatch("t", 0, createSuccessor()).errorCode()).isNotZero();
      assertThat(client.isClosedByBroker()).isTrue();
    }
  }

  /** Returns once the next batch must trigger a metadata refresh. */
  private void failSecondBroker() throws InterruptedException {
    broker.runOnLoop(() -> broker.health.setDegraded(Reason.UNRESPONSIVE, 2));
    Thread.sleep(1_050);
  }

  private static MemoryRecords createSuccessor() {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(2, new byte[1]));
  }

  private static boolean isThrottled(Producer<?, ?> producer) {
    return producer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
        .anyMatch(metric -> (double) metric.metricValue() > 0);
  }

  private void commitHeldAppends() {
    while (!broker.partitions.heldAppends.isEmpty()) {
      broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst());
    }
  }
}
