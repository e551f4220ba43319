import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: bootstrap topic recordCount recreatesTopic. Exits with 1 if a send fails. */
public class SendAcrossRecreation {
  public static void main(String[] arguments) throws Exception {
    String topic = arguments[1];
    Map<String, Object> config =
        Map.of("bootstrap.servers", arguments[0], "enable.idempotence", false);
    List<NewTopic> topics = List.of(new NewTopic(topic, 1, (short) 2));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
        var producer =
            new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      admin.createTopics(topics).all().get();
      producer.send(new ProducerRecord<>(topic, "-1", "")).get();
      // The close of the bootstrap connection would refresh the metadata.
      Thread.sleep(3000);
      if (Boolean.parseBoolean(arguments[3])) {
        admin.deleteTopics(List.of(topic)).all().get();
        Thread.sleep(1000);
        admin.createTopics(topics).all().get();
      }
      Thread.sleep(3000);
      for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
        producer.send(
            new ProducerRecord<>(topic, Integer.toString(index), ""),
            (_, error) -> {
              if (error != null) {
                Runtime.getRuntime().halt(1);
              }
            });
        Thread.sleep(2);
      }
    }
  }
}
