package io.stretchlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.system.faults.History.Send;
import io.stretchlog.system.faults.History.Stored;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Stock clients on one new topic. Each region runs an idempotent producer, a producer that never
 * retries (so that any duplicate is the cluster's), a reader of all partitions, and a member of one
 * group. Tests wait for events instead of measuring times, so a slow machine only takes longer.
 */
final class RecordedClients implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  private static final int PARTITION_COUNT = 3;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final String GROUP_READER = "group";

  private final LocalCluster cluster;
  private final String topic;
  private final List<TopicPartition> partitions;
  private final History history = new History();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> producers = new ArrayList<>();
  private volatile boolean isSending = true;

  RecordedClients(LocalCluster cluster, String topic) throws IOException, InterruptedException {
    this.cluster = cluster;
    this.topic = topic;
    partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    cluster.createTopic(topic, PARTITION_COUNT, Map.of());
  }

  void startClients() {
    for (String region : LocalCluster.REGIONS) {
      producers.add(startTask(() -> produceRecords(region, true)));
      producers.add(startTask(() -> produceRecords(region, false)));
      startTask(() -> consumeRecords(region, false));
      startTask(() -> consumeRecords(region, true));
    }
  }

  long getNextSequence() {
    return history.getNextSequence();
  }

  List<Stored> listAcks(String region, long firstSequence) {
    return history.listAcks(
        send -> send.region().equals(region) && send.sequence() >= firstSequence);
  }

  /**
   * Waits until each of {@code regions} has written a new record to every partition, and has read
   * what they all wrote.
   */
  void awaitProgress(List<String> regions) {
    long firstSequence = history.getNextSequence();
    Predicate<Send> isNew = send -> send.sequence() >= firstSequence;
    List<Stored> records = new ArrayList<>();
    for (String region : regions) {
      records.addAll(
          await("acknowledgements for all partitions in region " + region)
              .atMost(TIMEOUT)
              .until(
                  () -> history.listAcks(isNew.and(send -> send.region().equals(region))),
                  acks ->
                      acks.stream().map(Stored::partition).distinct().count() == PARTITION_COUNT));
    }
    regions.forEach(region -> awaitDeliveries(region, records));
  }

  /** Sends one record from an idempotent producer that needs a new producer id. */
  void sendFromNewProducer(String region)
      throws IOException, InterruptedException, ExecutionException {
    // Recorded as not idempotent, because it has no order relative to the region's other producer.
    Send send = history.addSend(region, false, 0);
    try (var producer =
        new KafkaProducer<>(
            createConfig(cluster, region), new StringSerializer(), new StringSerializer())) {
      history.addAck(
          send,
          producer.send(new ProducerRecord<>(topic, 0, null, send.formatValue())).get().offset());
    }
  }

  /** Waits until the consumer group has received every record acknowledged so far. */
  void awaitGroupProgress() {
    awaitDeliveries(GROUP_READER, history.listAcks(send -> true));
  }

  /** Stops the producers, and checks the history against the log as each region serves it. */
  void verifyHistory() throws IOException, InterruptedException, ExecutionException {
    awaitProgress(LocalCluster.REGIONS);
    isSending = false;
    for (Future<?> producer : producers) {
      producer.get();
    }
    List<Stored> acks = history.listAcks(send -> true);
    LocalCluster.REGIONS.forEach(region -> awaitDeliveries(region, acks));
    awaitGroupProgress();
    threads.shutdownNow();
    threads.close();
    for (String region : LocalCluster.REGIONS) {
      history.checkLog(readLog(region));
    }
  }

  /** Checks that a new consumer in {@code region} reads every record acknowledged so far. */
  void verifyAcksAreReadable(String region) throws IOException {
    List<Stored> acks = history.listAcks(send -> true);
    assertThat(readLog(region)).containsAll(acks);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void awaitDeliveries(String reader, List<Stored> records) {
    await("deliveries to reader " + reader)
        .atMost(TIMEOUT)
        .until(() -> history.findUndelivered(reader, records), Optional::isEmpty);
  }

  private Future<?> startTask(Callable<Void> task) {
    return threads.submit(() -> {
      try {
        task.call();
      } catch (Exception e) {
        if (!threads.isShutdown()) {
          history.addError(e.toString());
        }
      }
    });
  }

  /** The longer timeouts keep a slow machine from failing a request that would succeed. */
  static Map<String, Object> createConfig(LocalCluster cluster, String region) throws IOException {
    int timeoutMs = (int) TIMEOUT.toMillis();
    return new HashMap<>(
        Map.of(
            "bootstrap.servers", cluster.getBootstrapServers(region),
            "delivery.timeout.ms", timeoutMs,
            "max.block.ms", timeoutMs,
            "default.api.timeout.ms", timeoutMs));
  }

  private Void produceRecords(String region, boolean isIdempotent)
      throws IOException, InterruptedException {
    Map<String, Object> config = createConfig(cluster, region);
    if (!isIdempotent) {
      config.putAll(Map.of("enable.idempotence", false, "retries", 0, "acks", "1"));
    }
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int count = 0; isSending; count++) {
        Send send = history.addSend(region, isIdempotent, count % PARTITION_COUNT);
        var unused =
            producer.send(
                new ProducerRecord<>(topic, send.partition(), null, send.formatValue()),
                (metadata, error) -> {
                  if (error == null) {
                    history.addAck(send, metadata.offset());
                  } else if (isIdempotent) {
                    history.addError(send + " failed: " + error);
                  }
                });
        Thread.sleep(SEND_INTERVAL);
      }
    }
    return null;
  }

  private KafkaConsumer<String, String> openConsumer(String region, boolean isInGroup)
      throws IOException {
    Map<String, Object> config = createConfig(cluster, region);
    if (isInGroup) {
      config.putAll(Map.of("group.id", topic, "auto.offset.reset", "earliest"));
    } else {
      // An OFFSET_OUT_OF_RANGE must fail the test instead of rewinding the reader.
      config.put("auto.offset.reset", "none");
    }
    var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    if (isInGroup) {
      consumer.subscribe(List.of(topic));
    } else {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
    }
    return consumer;
  }

  private Void consumeRecords(String region, boolean isInGroup) throws IOException {
    try (var consumer = openConsumer(region, isInGroup)) {
      while (!threads.isShutdown()) {
        consumer
            .poll(POLL_TIMEOUT)
            .forEach(
                record -> history.addDelivery(isInGroup ? GROUP_READER : region, toStored(record)));
      }
    }
    return null;
  }

  private List<Stored> readLog(String region) throws IOException {
    List<Stored> log = new ArrayList<>();
    try (var consumer = openConsumer(region, false)) {
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      await("the end of the log in region " + region)
          .atMost(TIMEOUT)
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .until(() -> {
            consumer.poll(POLL_TIMEOUT).forEach(record -> log.add(toStored(record)));
            return endOffsets.entrySet().stream()
                .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
          });
    }
    // The sort is stable, so each partition keeps its order of delivery.
    log.sort(Comparator.comparingInt(Stored::partition));
    return log;
  }

  private static Stored toStored(ConsumerRecord<String, String> record) {
    return new Stored(record.partition(), record.offset(), record.value());
  }
}
