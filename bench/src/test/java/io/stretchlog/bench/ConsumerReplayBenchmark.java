package io.stretchlog.bench;

import io.stretchlog.bench.check.Payload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads the topics that {@code stretchlog bench --keep-topics} has left, with default Kafka
 * consumers, and checks each record's offset and checksum.
 *
 * <p>Arguments: bootstrap servers, {@code name.prefix}, number of consumers.
 */
public final class ConsumerReplayBenchmark {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

  private ConsumerReplayBenchmark() {}

  /** Replays twice and prints a line for each; the first replay warms up the JIT compilers. */
  public static void main(String[] args) throws InterruptedException, ExecutionException {
    List<TopicPartition> partitions = listPartitions(args[0], args[1]);
    int consumerCount = Math.min(partitions.size(), Integer.parseInt(args[2]));
    replayPartitions(args[0], partitions, consumerCount);
    replayPartitions(args[0], partitions, consumerCount);
  }

  private static void replayPartitions(
      String bootstrapServers, List<TopicPartition> partitions, int consumerCount)
      throws InterruptedException, ExecutionException {
    List<KafkaConsumer<byte[], byte[]>> consumers = new ArrayList<>();
    List<Callable<Long>> tasks = new ArrayList<>();
    for (int firstIndex = 0; firstIndex < consumerCount; firstIndex++) {
      List<TopicPartition> assignment = new ArrayList<>();
      for (int index = firstIndex; index < partitions.size(); index += consumerCount) {
        assignment.add(partitions.get(index));
      }
      KafkaConsumer<byte[], byte[]> consumer = createConsumer(bootstrapServers);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(assignment);
      consumers.add(consumer);
      tasks.add(() -> readPartitions(consumer, endOffsets));
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(consumerCount)) {
      long startNanos = System.nanoTime();
      long byteCount = 0;
      for (Future<Long> result : threads.invokeAll(tasks)) {
        byteCount += result.get();
      }
      double seconds = 1e-9 * (System.nanoTime() - startNanos);
      System.out.printf(
          "%d consumers replayed %d MB at %.1f MB/s%n",
          consumerCount, byteCount / 1_000_000, 1e-6 * byteCount / seconds);
    }
    consumers.forEach(consumer -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
  }

  private static KafkaConsumer<byte[], byte[]> createConsumer(String bootstrapServers) {
    return new KafkaConsumer<>(
        Map.of("bootstrap.servers", bootstrapServers),
        new ByteArrayDeserializer(),
        new ByteArrayDeserializer());
  }

  private static List<TopicPartition> listPartitions(String bootstrapServers, String prefix) {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer(bootstrapServers)) {
      return consumer.listTopics().values().stream()
          .flatMap(List::stream)
          .filter(info -> info.topic().startsWith(prefix) && !info.topic().endsWith("-control"))
          .map(info -> new TopicPartition(info.topic(), info.partition()))
          .sorted(Comparator.comparing(TopicPartition::toString))
          .toList();
    }
  }

  /** Returns the bytes of all keys and values. */
  private static long readPartitions(
      KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets) {
    consumer.assign(endOffsets.keySet());
    endOffsets.keySet().forEach(partition -> consumer.seek(partition, 0));
    Map<TopicPartition, Long> nextOffsets = new HashMap<>();
    long remainingCount = endOffsets.values().stream().mapToLong(Long::longValue).sum();
    long byteCount = 0;
    while (remainingCount > 0) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      if (records.isEmpty()) {
        throw new IllegalStateException(
            remainingCount + " records did not arrive within " + POLL_TIMEOUT);
      }
      for (TopicPartition partition : records.partitions()) {
        long expectedOffset = nextOffsets.getOrDefault(partition, 0L);
        for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
          if (record.offset() != expectedOffset
              || Payload.readId(record.key(), record.value()) == Payload.CORRUPT_ID) {
            throw new IllegalStateException(
                "offset " + expectedOffset + " of " + partition + " is missing or corrupt");
          }
          expectedOffset++;
          byteCount += Math.max(0, record.serializedKeySize()) + record.serializedValueSize();
        }
        nextOffsets.put(partition, expectedOffset);
      }
      remainingCount -= records.count();
    }
    return byteCount;
  }
}
