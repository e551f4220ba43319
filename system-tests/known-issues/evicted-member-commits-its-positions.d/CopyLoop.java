import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Copies topic "input" to "output": it polls, processes the records, and then writes them and their
 * offsets in one transaction. Processing lasts while the given file exists, and stands for a slow
 * call. Arguments: bootstrap servers, instance name, group protocol, that file, and "plain" to
 * commit the offsets with commitSync instead, or "mixed" to do so unless the processing has lasted.
 */
public final class CopyLoop {
  public static void main(String[] arguments) throws Exception {
    while (true) {
      try {
        copyRecords(arguments);
      } catch (KafkaException e) {
        System.out.println("restarted after " + e);
      }
    }
  }

  private static void copyRecords(String[] arguments) throws InterruptedException {
    boolean isPlain = arguments[4].equals("plain");
    Map<String, Object> producerConfig = new HashMap<>(Map.of("bootstrap.servers", arguments[0]));
    if (!isPlain) {
      producerConfig.put("transactional.id", arguments[1]);
    }
    Map<String, Object> consumerConfig = Map.of(
        "bootstrap.servers", arguments[0],
        "group.id", "copy",
        "group.protocol", arguments[2],
        "enable.auto.commit", false,
        "auto.offset.reset", "earliest",
        "isolation.level", "read_committed");
    try (var producer = new KafkaProducer<>(producerConfig, new StringSerializer(), new StringSerializer());
        var plainProducer = new KafkaProducer<>(
            Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
        var consumer = new KafkaConsumer<>(consumerConfig, new StringDeserializer(), new StringDeserializer())) {
      if (!isPlain) {
        producer.initTransactions();
      }
      consumer.subscribe(List.of("input"));
      while (true) {
        var records = consumer.poll(Duration.ofMillis(200));
        if (records.isEmpty()) {
          continue;
        }
        System.out.println("polled " + records.count());
        boolean hasLasted = false;
        while (Files.exists(Path.of(arguments[3]))) {
          hasLasted = true;
          Thread.sleep(50);
        }
        if (isPlain) {
          consumer.commitSync(records.nextOffsets());
        } else if (arguments[4].equals("mixed") && !hasLasted) {
          records.forEach(record -> plainProducer.send(new ProducerRecord<>("output", record.value(), arguments[1])));
          plainProducer.flush();
          consumer.commitSync(records.nextOffsets());
        } else {
          producer.beginTransaction();
          records.forEach(record -> producer.send(new ProducerRecord<>("output", record.value(), arguments[1])));
          // As getOffsetsToCommit of Apache Kafka's example ExactlyOnceMessageProcessor.
          Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
          for (TopicPartition partition : consumer.assignment()) {
            offsets.put(partition, new OffsetAndMetadata(consumer.position(partition)));
          }
          System.out.println("positions " + offsets);
          producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
          producer.flush();
          producer.commitTransaction();
        }
        System.out.println("committed " + records.nextOffsets());
      }
    }
  }
}
