import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs producers at BOOTSTRAP_SERVERS, and prints how many have not written within 15 s after the
 * end of the standard input.
 */
public class RunningProducers {
  private static final int PRODUCER_COUNT = 40;
  private static final int MAX_WAIT_SECONDS = 15;

  private final CountDownLatch starting = new CountDownLatch(PRODUCER_COUNT);
  private final CountDownLatch remaining = new CountDownLatch(PRODUCER_COUNT);
  private volatile boolean hasOutageEnded;

  void main(String[] arguments) throws Exception {
    var executor = Executors.newCachedThreadPool();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      var _ = executor.submit(() -> sendRecords(arguments[0]));
    }
    if (starting.await(1, TimeUnit.MINUTES)) {
      System.out.println("ready");
      System.in.readAllBytes();
      hasOutageEnded = true;
      remaining.await(MAX_WAIT_SECONDS, TimeUnit.SECONDS);
      System.out.println(remaining.getCount());
    }
    Runtime.getRuntime().halt(0);
  }

  private Void sendRecords(String bootstrapServers) throws Exception {
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", bootstrapServers),
            new StringSerializer(),
            new StringSerializer());
    var record = new ProducerRecord<String, String>("events", "value");
    producer.send(record).get();
    starting.countDown();
    while (!hasOutageEnded) {
      Thread.sleep(200);
      producer.send(record).get();
    }
    remaining.countDown();
    return null;
  }
}
