import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: the workers' bootstrap, the idle member's bootstrap, worker count, output partition
 * count, transaction timeout in ms. Each worker commits one record and its offsets per transaction.
 */
public class TransformInTransactions {
  private static final int WARMUP_COMMIT_COUNT = 5;

  public static void main(String[] arguments) throws Exception {
    int workerCount = Integer.parseInt(arguments[2]);
    CountDownLatch started = new CountDownLatch(workerCount);
    for (int index = 0; index < workerCount; index++) {
      int workerIndex = index;
      Thread.ofPlatform().start(() -> runWorker(arguments, workerIndex, started));
    }
    Thread.ofPlatform()
        .start(() -> {
          var consumer = createConsumer(arguments[1]);
          while (true) {
            consumer.poll(Duration.ofMillis(200));
          }
        });
    started.await();
    System.out.println("started");
  }

  private static KafkaConsumer<String, String> createConsumer(String bootstrap) {
    Map<String, Object> config =
        Map.of("bootstrap.servers", bootstrap, "group.id", "job", "enable.auto.commit", false);
    var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of("input"));
    return consumer;
  }

  private static void runWorker(String[] arguments, int workerIndex, CountDownLatch started) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", arguments[0],
            "transactional.id", "job-" + workerIndex,
            "transaction.timeout.ms", arguments[4]);
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    var consumer = createConsumer(arguments[0]);
    producer.initTransactions();
    int partitionCount = Integer.parseInt(arguments[3]);
    int commitCount = 0;
    while (true) {
      consumer.poll(Duration.ofMillis(consumer.assignment().isEmpty() ? 200 : 0));
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      consumer.assignment().forEach(partition -> offsets.put(partition, new OffsetAndMetadata(0)));
      if (offsets.isEmpty()) {
        continue;
      }
      try {
        producer.beginTransaction();
        int partition = (workerIndex + commitCount) % partitionCount;
        producer.send(new ProducerRecord<>("output", partition, null, "value"));
        producer.flush();
        producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
        producer.commitTransaction();
        if (++commitCount == WARMUP_COMMIT_COUNT) {
          started.countDown();
        }
      } catch (KafkaException e) {
        producer.abortTransaction();
      }
    }
  }
}
