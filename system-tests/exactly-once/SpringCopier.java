import java.util.Map;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.transaction.KafkaTransactionManager;

/**
 * Copies topic "input" to topic "output" in a listener container's transactions. Arguments:
 * bootstrap servers and region.
 */
public final class SpringCopier {
  public static void main(String[] arguments) {
    var producers =
        new DefaultKafkaProducerFactory<>(
            Map.of("bootstrap.servers", arguments[0]),
            new StringSerializer(),
            new StringSerializer());
    producers.setTransactionIdPrefix("copier-" + arguments[1] + "-");
    var template = new KafkaTemplate<>(producers);
    var consumers =
        new DefaultKafkaConsumerFactory<>(
            Map.of(
                "bootstrap.servers", arguments[0],
                "group.id", "copier",
                "auto.offset.reset", "earliest",
                "isolation.level", "read_committed"),
            new StringDeserializer(),
            new StringDeserializer());
    var properties = new ContainerProperties("input");
    properties.setKafkaAwareTransactionManager(new KafkaTransactionManager<>(producers));
    properties.setMessageListener(
        (BatchMessageListener<String, String>)
            records -> {
              records.forEach(record -> template.send("output", record.key(), record.value()));
              System.out.println("copied");
            });
    new ConcurrentMessageListenerContainer<>(consumers, properties).start();
  }
}
