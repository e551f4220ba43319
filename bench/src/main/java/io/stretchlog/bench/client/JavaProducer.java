package io.stretchlog.bench.client;

import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Apache Kafka's Java producer. */
public record JavaProducer(KafkaProducer<byte[], byte[]> producer) implements LoadProducer {
  private static final Set<String> DESCRIBED_METRICS =
      Set.of(
          "batch-size-avg",
          "metadata-age",
          "record-queue-time-max",
          "record-retry-total",
          "record-send-rate",
          "request-latency-avg",
          "request-latency-max",
          "requests-in-flight");

  @Override
  public void prepareTopic(String topic) {
    producer.partitionsFor(topic);
  }

  @Override
  public void sendRecord(ProducerRecord<byte[], byte[]> record, Callback callback) {
    producer.send(record, callback);
  }

  @Override
  public String describeSend(TopicPartition partition) {
    return producer.metrics().values().stream()
        .filter(metric ->
            metric.metricName().group().equals("producer-metrics")
                && DESCRIBED_METRICS.contains(metric.metricName().name()))
        .map(metric ->
            "%s=%.0f".formatted(metric.metricName().name(), (Double) metric.metricValue()))
        .sorted()
        .collect(Collectors.joining(" ", "java ", ""));
  }

  @Override
  public void close(Duration timeout) {
    producer.close(timeout);
  }
}
