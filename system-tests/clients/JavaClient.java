import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The Java client's driver; ClientDriver in the tests defines the commands. */
public final class JavaClient {
  private JavaClient() {}

  public static void main(String[] arguments) throws Exception {
    Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", arguments[1]));
    String topic = arguments[2];
    Stream.of(arguments)
        .map(argument -> argument.split("=", 2))
        .filter(setting -> setting.length == 2)
        .forEach(setting -> config.put(setting[0], setting[1]));
    switch (arguments[0]) {
      case "produce" -> produceLines(config, topic);
      case "consume" -> {
        config.put("group.id", topic);
        consumeValues(config, topic);
      }
      case "seek" -> printValueAt(config, topic, Long.parseLong(arguments[3]));
      default -> throw new IllegalArgumentException("unknown command " + arguments[0]);
    }
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> config) {
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  private static KafkaConsumer<String, String> createConsumer(Map<String, Object> config) {
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  private static Stream<String> readLines() {
    return new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines();
  }

  private static void produceLines(Map<String, Object> config, String topic) throws Exception {
    try (var producer = createProducer(config)) {
      var results =
          readLines()
              .map(line -> line.split(":", 2))
              .map(fields -> producer.send(new ProducerRecord<>(topic, fields[0], fields[1])))
              .toList();
      for (var result : results) {
        result.get();
      }
    }
  }

  private static void consumeValues(Map<String, Object> config, String topic) {
    var endOfInput = CompletableFuture.runAsync(() -> readLines().forEach(line -> {}));
    try (var consumer = createConsumer(config)) {
      consumer.subscribe(List.of(topic));
      while (!endOfInput.isDone()) {
        consumer.poll(Duration.ofMillis(200)).forEach(record -> System.out.println(record.value()));
      }
    }
  }

  private static void printValueAt(Map<String, Object> config, String topic, long offset) {
    try (var consumer = createConsumer(config)) {
      TopicPartition partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      System.out.println(consumer.poll(Duration.ofMinutes(2)).iterator().next().value());
    }
  }
}
