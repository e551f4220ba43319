import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: bootstrap address, topic, duration in seconds, lead in milliseconds. Default producers
 * send numbered values, a few of them with a timestamp that is ahead by that lead.
 */
public class SendTimestamps {
  private static final int PRODUCER_COUNT = 16;

  public static void main(String[] arguments) {
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      int producerIndex = index;
      new Thread(() -> sendRecords(arguments, producerIndex)).start();
    }
  }

  private static void sendRecords(String[] arguments, int producerIndex) {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
    long endNanos = System.nanoTime() + Duration.ofSeconds(Long.parseLong(arguments[2])).toNanos();
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int index = 1; System.nanoTime() - endNanos < 0; index++) {
        long leadMillis = index % (20 + producerIndex) == 0 ? Long.parseLong(arguments[3]) : 0;
        long timestamp = System.currentTimeMillis() + leadMillis;
        producer.send(new ProducerRecord<>(arguments[1], 0, timestamp, null, producerIndex + ":" + index));
        Thread.sleep(20);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
