import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: the bootstrap servers, the id and pid of the broker to pause, and whether to leave its
 * partitions idle for the first 5 s of the pause. Prints the number of producers that stall.
 */
public final class IdleProducers {
  private static final int PRODUCER_COUNT = 12;

  private static final List<KafkaProducer<String, String>> producers = new ArrayList<>();
  private static final List<List<Future<?>>> sendsByProducer = new ArrayList<>();

  private IdleProducers() {}

  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
      sendsByProducer.add(new ArrayList<>());
    }
    List<PartitionInfo> partitions = producers.getFirst().partitionsFor("events");
    List<PartitionInfo> busyPartitions =
        partitions.stream()
            .filter(partition ->
                !Boolean.parseBoolean(arguments[3])
                    || !partition.leader().idString().equals(arguments[1]))
            .toList();
    sendRecords(partitions, 5);
    producers.forEach(KafkaProducer::flush);
    sendSignal("-STOP", arguments[2]);
    try {
      sendRecords(busyPartitions, 5);
      sendRecords(partitions, 2);
      Thread.sleep(15_000);
      System.out.println(
          sendsByProducer.stream().filter(sends -> !sends.stream().allMatch(Future::isDone)).count());
    } finally {
      sendSignal("-CONT", arguments[2]);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void sendSignal(String signal, String pid) throws Exception {
    new ProcessBuilder("kill", signal, pid).start().waitFor();
  }

  private static void sendRecords(List<PartitionInfo> partitions, int seconds) throws Exception {
    for (int round = 0; round < 10 * seconds; round++) {
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        for (PartitionInfo partition : partitions) {
          var record = new ProducerRecord<>("events", partition.partition(), "key", "value");
          sendsByProducer.get(index).add(producers.get(index).send(record));
        }
      }
      Thread.sleep(100);
    }
  }
}
