import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Copies topic "input" to topic "output" in transactions, each after an aborted copy. After any
 * error it starts over with new clients. Arguments: bootstrap servers and region.
 */
public final class JavaCopier {
  public static void main(String[] arguments) {
    while (true) {
      try (var consumer =
              new KafkaConsumer<>(
                  Map.of(
                      "bootstrap.servers", arguments[0],
                      "group.id", "copier",
                      "auto.offset.reset", "earliest",
                      "enable.auto.commit", false,
                      "isolation.level", "read_committed"),
                  new StringDeserializer(),
                  new StringDeserializer());
          var producer =
              new KafkaProducer<>(
                  Map.of(
                      "bootstrap.servers",
                      arguments[0],
                      "transactional.id",
                      "copier-" + arguments[1]),
                  new StringSerializer(),
                  new StringSerializer())) {
        producer.initTransactions();
        consumer.subscribe(List.of("input"));
        while (true) {
          copyRecords(consumer, producer);
        }
      } catch (KafkaException e) {
        e.printStackTrace();
      }
    }
  }

  private static void copyRecords(
      KafkaConsumer<String, String> consumer, KafkaProducer<String, String> producer) {
    ConsumerRecords<String, String> records = consumer.poll(Duration.ofSeconds(1));
    if (records.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    records.forEach(record ->
        offsets.put(
            new TopicPartition(record.topic(), record.partition()),
            new OffsetAndMetadata(record.offset() + 1)));
    for (boolean isCommit : new boolean[] {false, true}) {
      producer.beginTransaction();
      for (ConsumerRecord<String, String> record : records) {
        producer.send(new ProducerRecord<>("output", record.key(), record.value()));
      }
      producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
      if (isCommit) {
        producer.commitTransaction();
        System.out.println("copied");
      } else {
        producer.flush();
        producer.abortTransaction();
      }
    }
  }
}
