import java.util.Map;
import java.util.Scanner;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** The command {@code transact} for the Java clients; ClientDriver in the tests defines it. */
public final class TransactionalClient {
  public static void main(String[] arguments) throws Exception {
    String topic = arguments[2];
    Map<String, Object> config =
        Map.of("bootstrap.servers", arguments[1], "transactional.id", arguments[3]);
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
        String line = input.nextLine();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, line, "aborted")).get();
        producer.abortTransaction();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, line, line)).get();
        producer.commitTransaction();
        System.out.println(line);
      }
    }
  }
}
