package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * One stock producer per region, with default settings except for TLS and SASL, and the check of
 * everything that they sent.
 */
final class ClientLoad {
  static final String TOPIC = "events";
  static final String PASSWORD = UUID.randomUUID().toString();

  private static final Duration SEND_INTERVAL = Duration.ofMillis(50);
  private static final String VALUE = "x".repeat(1000);

  private final String name;
  private final Path caFile;
  private final List<String> bootstrapAddresses;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<String, String> positionByKey = new ConcurrentHashMap<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicLong sendCount = new AtomicLong();
  private final AtomicLong maxWaitNanos = new AtomicLong();
  private volatile boolean isStopped;

  /** Starts to send, and returns once sends are acknowledged. {@code name} prefixes the keys. */
  ClientLoad(String name, List<String> bootstrapAddresses, Path caFile) {
    this.caFile = caFile;
    this.name = name + "/";
    this.bootstrapAddresses = bootstrapAddresses;
    bootstrapAddresses.forEach(
        address -> threads.add(Thread.ofPlatform().daemon().start(() -> sendMessages(address))));
    waitFor("the first acknowledgements")
        .until(() -> positionByKey.size() >= 10 * bootstrapAddresses.size());
  }

  /**
   * Stops, and checks that every send was acknowledged and is stored once, at its acknowledged
   * offset.
   */
  void stopAndVerify() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) {
      assertThat(thread.join(Waits.TIMEOUT)).as("the producer has ended").isTrue();
    }
    assertThat(failures).as("failed sends").isEmpty();
    assertThat(positionByKey).hasSize((int) sendCount.get());
    assertThat(readPositions()).isEqualTo(positionByKey);
    Waits.printProgress(
        "%s %d sends, none failed, longest wait %d ms"
            .formatted(name, sendCount.get(), Duration.ofNanos(maxWaitNanos.get()).toMillis()));
  }

  private Map<String, Object> createConfig(String address) {
    return Map.of(
        "bootstrap.servers",
        address,
        "security.protocol",
        "SASL_SSL",
        "ssl.truststore.type",
        "PEM",
        "ssl.truststore.location",
        caFile.toString(),
        "sasl.mechanism",
        "SCRAM-SHA-256",
        "sasl.jaas.config",
        ScramLoginModule.class.getName()
            + " required username=\"admin\" password=\""
            + PASSWORD
            + "\";");
  }

  private void sendMessages(String address) {
    try (var producer =
        new KafkaProducer<>(
            createConfig(address), new StringSerializer(), new StringSerializer())) {
      producer.partitionsFor(TOPIC);
      for (long scheduledNanos = System.nanoTime();
          !isStopped;
          scheduledNanos += SEND_INTERVAL.toNanos()) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
        String key = name + sendCount.getAndIncrement();
        long startNanos = scheduledNanos;
        producer.send(
            new ProducerRecord<>(TOPIC, key, VALUE),
            (metadata, error) -> {
              if (error == null) {
                positionByKey.put(key, metadata.partition() + "@" + metadata.offset());
                maxWaitNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
              } else {
                failures.add(key + ": " + error);
              }
            });
      }
    } catch (RuntimeException e) {
      failures.add(e.toString());
    }
  }

  private Map<String, String> readPositions() {
    Map<String, String> stored = new HashMap<>();
    try (var consumer =
        new KafkaConsumer<>(
            createConfig(bootstrapAddresses.getFirst()),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(TOPIC).stream()
              .map(info -> new TopicPartition(TOPIC, info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      long deadlineNanos = System.nanoTime() + Waits.TIMEOUT.toNanos();
      while (partitions.stream()
          .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        assertThat(deadlineNanos - System.nanoTime())
            .as("time left to read the topic")
            .isPositive();
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
          if (record.key().startsWith(name)) {
            assertThat(stored.put(record.key(), record.partition() + "@" + record.offset()))
                .as("an earlier copy of %s", record.key())
                .isNull();
          }
        }
      }
    }
    return stored;
  }
}
