package io.stretchlog.bench.client;

import java.time.Duration;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Apache Kafka's Java producer. */
public record JavaProducer(KafkaProducer<byte[], byte[]> producer) implements LoadProducer {
  @Override
  public void prepareTopic(String topic) {
    producer.partitionsFor(topic);
  }

  @Override
  public void sendRecord(ProducerRecord<byte[], byte[]> record, Callback callback) {
    producer.send(record, callback);
  }

  @Override
  public void close(Duration timeout) {
    producer.close(timeout);
  }
}
