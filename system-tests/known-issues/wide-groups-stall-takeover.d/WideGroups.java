import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Arguments: GROUP_COUNT REGION=BOOTSTRAP... Runs one member per group and region.
 * Prints "assigned TIME_MS GROUP REGION PARTITION_COUNT".
 */
public final class WideGroups {
  public static void main(String[] arguments) throws InterruptedException {
    for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
      String groupId = "wide-" + index;
      for (String argument : List.of(arguments).subList(1, arguments.length)) {
        String[] fields = argument.split("=");
        new Thread(() -> runMember(groupId, fields[0], fields[1])).start();
      }
      Thread.sleep(100);
    }
  }

  private static void runMember(String groupId, String region, String bootstrap) {
    var deserializer = new ByteArrayDeserializer();
    Map<String, Object> config =
        Map.of("bootstrap.servers", bootstrap, "group.id", groupId, "enable.auto.commit", false,
            "metric.reporters", "");
    var consumer = new KafkaConsumer<>(config, deserializer, deserializer);
    consumer.subscribe(
        List.of("input"),
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            consumer.pause(partitions);
            printEvent("assigned", groupId, region, partitions.size());
          }
        });
    while (true) {
      try {
        consumer.poll(Duration.ofSeconds(1));
      } catch (KafkaException e) {
        System.err.println(groupId + " " + region + ": " + e);
      }
    }
  }

  private static void printEvent(String kind, String groupId, String region, int partitionCount) {
    System.out.printf(
        "%s %d %s %s %d%n", kind, System.currentTimeMillis(), groupId, region, partitionCount);
  }
}
