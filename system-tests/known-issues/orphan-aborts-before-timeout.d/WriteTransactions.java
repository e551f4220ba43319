import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: bootstrap, topic, partition count, producer count. Each producer's transactions write
 * one record to each partition in turn, until the standard input ends.
 */
public class WriteTransactions {
  private static final int TIMEOUT_MILLIS = 600_000;
  private static volatile boolean isStopped;

  public static void main(String[] arguments) throws Exception {
    int producerCount = Integer.parseInt(arguments[3]);
    CountDownLatch started = new CountDownLatch(producerCount);
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < producerCount; index++) {
      String id = "job-" + index;
      threads.add(Thread.ofPlatform().start(() -> runProducer(arguments, id, started)));
    }
    started.await();
    System.out.println("started");
    System.in.readAllBytes();
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void runProducer(String[] arguments, String id, CountDownLatch started) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", arguments[0],
            "transactional.id", id,
            "transaction.timeout.ms", TIMEOUT_MILLIS);
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    started.countDown();
    long startNanos = 0;
    try {
      while (!isStopped) {
        startNanos = System.nanoTime();
        producer.beginTransaction();
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
          producer.send(new ProducerRecord<>(arguments[1], index, id, "value")).get();
        }
        producer.commitTransaction();
      }
    } catch (ExecutionException | InterruptedException | KafkaException e) {
      long ageSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
      System.out.println("failed " + id + " after " + ageSeconds + " s: " + e.getMessage());
    } finally {
      producer.close(Duration.ZERO);
    }
  }
}
