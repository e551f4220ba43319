package io.stretchlog.bench.client;

import java.time.Duration;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** One producer of a client library. */
public interface LoadProducer {
  /** Called once for each topic, before the first record. */
  void prepareTopic(String topic);

  /** A failure that is reported on the calling thread means that the record was not buffered. */
  void sendRecord(ProducerRecord<byte[], byte[]> record, Callback callback);

  /** Describes the client's state for a log of slow sends. Call it in the record's callback. */
  default String describeSend(TopicPartition partition) {
    return getClass().getSimpleName();
  }

  /** Waits up to {@code timeout} for outstanding records. Any thread may call this, repeatedly. */
  void close(Duration timeout);
}
