import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: bootstrap address, topic, producer count. Producers without idempotence fetch their
 * metadata and print a line. They send from the first input line until the end of the input.
 */
public class SendAfterIdle {
  public static void main(String[] arguments) throws Exception {
    String topic = arguments[1];
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", arguments[0],
            "enable.idempotence", false,
            "enable.metrics.push", System.getProperty("enable.metrics.push", "true"));
    List<KafkaProducer<String, String>> producers =
        IntStream.range(0, Integer.parseInt(arguments[2]))
            .mapToObj(_ -> new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()))
            .toList();
    producers.forEach(producer -> producer.partitionsFor(topic));
    System.out.println("connected");
    var input = new BufferedReader(new InputStreamReader(System.in));
    input.readLine();
    Thread inputReader = Thread.startVirtualThread(() -> input.lines().count());
    int index = 0;
    for (; inputReader.isAlive(); index++) {
      for (int producerIndex = 0; producerIndex < producers.size(); producerIndex++) {
        producers.get(producerIndex).send(new ProducerRecord<>(topic, producerIndex + ":" + index));
      }
      Thread.sleep(Long.getLong("intervalMillis", 10));
    }
    producers.forEach(KafkaProducer::close);
    System.out.println(index);
  }
}
