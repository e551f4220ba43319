import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Arguments: bootstrap, topic, the number of records before the stall, whether to flush before the
 * commit. Sends one more record during the stall, and prints the result of the commit.
 */
public class CommitWithStalledSender {
  private static final long STALL_MILLIS = 2_000;

  /** Delays the sender after it has found no incomplete batch, as a busy machine can. */
  private static final class StallingSet extends HashSet<Object> {
    final CountDownLatch stallLatch = new CountDownLatch(1);
    volatile boolean isArmed;

    @Override
    public synchronized boolean isEmpty() {
      boolean isEmpty = super.isEmpty();
      if (isEmpty && isArmed) {
        isArmed = false;
        stallLatch.countDown();
        try {
          wait(STALL_MILLIS);
        } catch (InterruptedException e) {
          throw new IllegalStateException(e);
        }
      }
      return isEmpty;
    }
  }

  public static void main(String[] arguments) throws Exception {
    String topic = arguments[1];
    Map<String, Object> config =
        Map.of("bootstrap.servers", arguments[0], "transactional.id", topic);
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    Object accumulator = findField(producer, "accumulator").get(producer);
    Object incomplete = findField(accumulator, "incomplete").get(accumulator);
    StallingSet batches = new StallingSet();
    findField(incomplete, "incomplete").set(incomplete, batches);
    producer.initTransactions();
    producer.partitionsFor(topic);
    producer.beginTransaction();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      producer.send(new ProducerRecord<>(topic, "early")).get();
    }
    batches.isArmed = true;
    ((Sender) findField(producer, "sender").get(producer)).wakeup();
    batches.stallLatch.await();
    producer.send(new ProducerRecord<>(topic, "last"));
    try {
      if (Boolean.parseBoolean(arguments[3])) {
        producer.flush();
      }
      producer.commitTransaction();
      System.out.println("committed");
    } catch (KafkaException e) {
      System.out.println("failed: " + e);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private static Field findField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
