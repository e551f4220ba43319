import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Runs the producers of one region for transactions.py. Each transaction writes two records to
 * random partitions and commits. Prints the duration of each measured transaction and of its writes
 * in microseconds, and fails unless a read_committed consumer then gets each record once.
 *
 * <p>Arguments: bootstrap servers, topic, producer count, mean pause in milliseconds, warm-up in
 * seconds, duration in seconds.
 */
public final class TransactionLoad {
  private static final int RECORD_COUNT = 2;
  private static final int VALUE_BYTES = 1_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  private record Sample(long totalMicros, long writeMicros) {}

  private final String servers;
  private final String topic;
  private final int producerCount;
  private final int pauseMillis;
  private final Duration warmUp;
  private final Duration duration;
  private final CountDownLatch startLatch;
  private final Set<Long> committedIds = ConcurrentHashMap.newKeySet();

  private TransactionLoad(String[] arguments) {
    servers = arguments[0];
    topic = arguments[1];
    producerCount = Integer.parseInt(arguments[2]);
    pauseMillis = Integer.parseInt(arguments[3]);
    warmUp = Duration.ofSeconds(Long.parseLong(arguments[4]));
    duration = Duration.ofSeconds(Long.parseLong(arguments[5]));
    startLatch = new CountDownLatch(producerCount);
  }

  public static void main(String[] arguments) throws Exception {
    TransactionLoad load = new TransactionLoad(arguments);
    ExecutorService executor =
        Executors.newCachedThreadPool(task -> {
          Thread thread = new Thread(task);
          thread.setDaemon(true);
          return thread;
        });
    List<Future<List<Sample>>> results = new ArrayList<>();
    for (int index = 0; index < load.producerCount; index++) {
      results.add(executor.submit(load::runProducer));
    }
    for (Future<List<Sample>> result : results) {
      for (Sample sample : result.get()) {
        System.out.println("duration_us " + sample.totalMicros() + " " + sample.writeMicros());
      }
    }
    load.checkRecords();
  }

  private List<Sample> runProducer() throws InterruptedException {
    var random = ThreadLocalRandom.current();
    Map<String, Object> config =
        Map.of("bootstrap.servers", servers, "transactional.id", "load-" + random.nextLong());
    List<Sample> samples = new ArrayList<>();
    var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    try {
      int partitionCount;
      try {
        producer.initTransactions();
        partitionCount = producer.partitionsFor(topic).size();
      } finally {
        startLatch.countDown();
      }
      startLatch.await();
      long windowStartNanos = System.nanoTime() + warmUp.toNanos();
      while (true) {
        Thread.sleep(random.nextInt(2 * pauseMillis + 1));
        long elapsedNanos = System.nanoTime() - windowStartNanos;
        if (elapsedNanos >= duration.toNanos()) {
          return samples;
        }
        Sample sample = runTransaction(producer, partitionCount);
        if (elapsedNanos >= 0) {
          samples.add(sample);
        }
      }
    } finally {
      // Without a timeout, close would wait for a failed transaction and hide its exception.
      producer.close(Duration.ZERO);
    }
  }

  private Sample runTransaction(KafkaProducer<byte[], byte[]> producer, int partitionCount) {
    var random = ThreadLocalRandom.current();
    long startNanos = System.nanoTime();
    AtomicLong lastAckNanos = new AtomicLong();
    producer.beginTransaction();
    for (int index = 0; index < RECORD_COUNT; index++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      committedIds.add(ByteBuffer.wrap(value).getLong());
      producer.send(
          new ProducerRecord<>(topic, random.nextInt(partitionCount), null, value),
          (metadata, error) -> lastAckNanos.set(System.nanoTime()));
    }
    // Otherwise the commit can overtake the records; see docs/known-issues.md.
    producer.flush();
    producer.commitTransaction();
    return new Sample(
        (System.nanoTime() - startNanos) / 1_000, (lastAckNanos.get() - startNanos) / 1_000);
  }

  private void checkRecords() {
    Map<String, Object> config =
        Map.of("bootstrap.servers", servers, "isolation.level", "read_committed");
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList());
      consumer.seekToBeginning(List.of());
      Set<Long> readIds = new HashSet<>();
      long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      while (!committedIds.isEmpty()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(committedIds.size() + " committed records are missing");
        }
        for (var record : consumer.poll(Duration.ofMillis(200))) {
          long id = ByteBuffer.wrap(record.value()).getLong();
          if (!readIds.add(id)) {
            throw new IllegalStateException("duplicate record: " + record);
          }
          committedIds.remove(id);
        }
      }
    }
  }
}
