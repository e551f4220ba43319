import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: bootstrap address, topic, producer count, record count. Producers without idempotence
 * send one record, print a line, and send the others at the end of the standard input.
 */
public class SendBursts {
  public static void main(String[] arguments) throws IOException {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "enable.idempotence", false);
    List<KafkaProducer<String, String>> producers =
        Stream.generate(() -> new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()))
            .limit(Integer.parseInt(arguments[2]))
            .toList();
    sendRecords(producers, arguments[1], 0, 1);
    System.out.println("connected");
    System.in.readAllBytes();
    sendRecords(producers, arguments[1], 1, Integer.parseInt(arguments[3]));
    producers.forEach(KafkaProducer::close);
  }

  private static void sendRecords(
      List<KafkaProducer<String, String>> producers, String topic, int startIndex, int endIndex) {
    for (int producerIndex = 0; producerIndex < producers.size(); producerIndex++) {
      KafkaProducer<String, String> producer = producers.get(producerIndex);
      for (int index = startIndex; index < endIndex; index++) {
        int partition = index % producer.partitionsFor(topic).size();
        String key = producerIndex + ":" + index;
        producer.send(new ProducerRecord<>(topic, partition, key, "x".repeat(10_000)));
      }
      producer.flush();
    }
  }
}
