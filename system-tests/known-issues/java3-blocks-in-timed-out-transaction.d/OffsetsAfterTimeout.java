import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: bootstrap idle_ms. Prints the time since the second send in ms, and the outcome. */
public class OffsetsAfterTimeout {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", arguments[0],
            "transactional.id", "job",
            "transaction.timeout.ms", 3000,
            "max.block.ms", 20000);
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    var offsets = Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(1));
    var group = new ConsumerGroupMetadata("readers");
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("events", 0, "key", "first")).get();
    Thread.sleep(Long.parseLong(arguments[1]));
    String outcome = "committed";
    long startMillis = System.currentTimeMillis();
    try {
      producer.send(new ProducerRecord<>("events", 1, "key", "second"));
      // Less than a round trip, so AddOffsetsToTxn is queued while AddPartitionsToTxn is in flight.
      Thread.sleep(8);
      producer.sendOffsetsToTransaction(offsets, group);
      producer.commitTransaction();
    } catch (KafkaException error) {
      outcome = "it has thrown " + error.getClass().getSimpleName();
    }
    System.out.println((System.currentTimeMillis() - startMillis) + " " + outcome);
    producer.close(Duration.ZERO);
  }
}
