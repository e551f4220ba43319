package io.stretchlog.bench.client;

import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Apache Kafka's Java consumer. */
public record JavaGroupMember(KafkaConsumer<byte[], byte[]> consumer) implements GroupMember {
  @Override
  public void subscribeTopic(String topic, ConsumerRebalanceListener listener) {
    consumer.subscribe(List.of(topic), listener);
  }

  @Override
  public ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
    return consumer.poll(timeout);
  }

  @Override
  public void commitOffsets() {
    consumer.commitSync();
  }

  @Override
  public Set<TopicPartition> getAssignment() {
    return consumer.assignment();
  }

  @Override
  public boolean hasReachedOffset(TopicPartition partition, long offset) {
    try {
      return consumer.position(partition, Duration.ofMillis(100)) >= offset;
    } catch (TimeoutException e) {
      return false;
    }
  }

  @Override
  public OptionalDouble getCommitLatencyMillis() {
    return consumer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("commit-latency-avg"))
        .mapToDouble(metric -> (Double) metric.metricValue())
        .filter(millis -> !Double.isNaN(millis))
        .findFirst();
  }

  @Override
  public void interruptCall() {
    consumer.wakeup();
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
  }
}
