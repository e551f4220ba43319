import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: bootstrap address, topic, size of the first value, request.timeout.ms. Sends four
 * numbered keys without idempotence, each in its own batch, and prints the number of failed sends.
 */
public class SendRecords {
  public static void main(String[] arguments) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", arguments[0],
            "client.id", "writer",
            "enable.idempotence", false,
            "batch.size", 1000,
            "request.timeout.ms", arguments[3],
            "delivery.timeout.ms", 300_000);
    int[] failureCount = {0};
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
      producer.partitionsFor(arguments[1]);
      for (int index = 0; index < 4; index++) {
        byte[] value = new byte[index == 0 ? Integer.parseInt(arguments[2]) : 1000];
        producer.send(
            new ProducerRecord<>(arguments[1], Integer.toString(index), value),
            (_, error) -> failureCount[0] += error == null ? 0 : 1);
      }
    }
    System.out.println(failureCount[0]);
  }
}
