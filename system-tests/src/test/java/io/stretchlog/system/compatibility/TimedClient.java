package io.stretchlog.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A producer and a consumer of one topic, and the times of their values, which are consecutive. */
final class TimedClient implements AutoCloseable {
  /**
   * What to run.
   *
   * @param consumer null if only the producer is tested
   * @param settings of both, as {@code name=value}
   */
  record Definition(
      String topic, ClientDriver producer, @Nullable ClientDriver consumer, List<String> settings) {
    static Definition of(ClientDriver driver) {
      return new Definition(driver.name(), driver, driver.isModel() ? null : driver, List.of());
    }

    static Definition ofProducer(ClientDriver driver, String setting) {
      return new Definition(
          driver + "-" + setting.replace('=', '-'), driver, null, List.of(setting));
    }
  }

  /** kcat reads its input in blocks of 1 KiB. */
  private static final String KEY_PADDING = "k".repeat(1_024);

  final Definition definition;
  private final ClientProcess producer;
  private final @Nullable ClientProcess consumer;
  private final List<Long> sendNanos = new ArrayList<>();
  private final Map<Integer, Long> storeNanosByValue = new HashMap<>();
  private final Map<Integer, Long> deliveryNanosByValue = new HashMap<>();
  private final Map<Integer, Integer> highestValuesByPartition = new HashMap<>();
  private final Map<Integer, Integer> partitionsByValue = new HashMap<>();
  private int deliveredLineCount;
  private int phaseStartValue;
  private int phaseEndValue;
  private final List<Integer> duplicatedValues = new ArrayList<>();
  private int reorderedCount;

  TimedClient(Definition definition, LocalCluster cluster) throws IOException {
    this.definition = definition;
    String servers = cluster.getBootstrapServers("a");
    ClientDriver driver = definition.producer();
    producer =
        startProcess(cluster, driver, driver.buildCommand("produce", servers, definition.topic()));
    driver = definition.consumer();
    consumer =
        driver == null
            ? null
            : startProcess(
                cluster, driver, driver.buildConsumerCommand(servers, definition.topic(), "a"));
  }

  private ClientProcess startProcess(
      LocalCluster cluster, ClientDriver driver, List<String> command) throws IOException {
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(definition.settings());
    TimedLoad.getSecuritySettings(cluster, driver)
        .forEach((name, value) -> arguments.add(name + "=" + value));
    return new ClientProcess(cluster.getDirectory(), arguments);
  }

  void sendValue() {
    int value;
    synchronized (this) {
      value = sendNanos.size();
      sendNanos.add(System.nanoTime());
    }
    producer.writeLine(KEY_PADDING + value + ":" + value);
  }

  synchronized void recordStored(int partition, int value) {
    partitionsByValue.put(value, partition);
    if (storeNanosByValue.putIfAbsent(value, System.nanoTime()) != null) {
      duplicatedValues.add(value);
    } else if (highestValuesByPartition.merge(partition, value, Math::max) != value) {
      reorderedCount++;
    }
  }

  synchronized void recordDeliveries() {
    List<String> lines = consumer == null ? List.of() : consumer.readLines();
    while (deliveredLineCount < lines.size()) {
      deliveryNanosByValue.putIfAbsent(
          Integer.valueOf(lines.get(deliveredLineCount++)), System.nanoTime());
    }
  }

  synchronized boolean hasStarted() {
    assertAlive();
    // A consumer starts at the end of each partition, which it looks up at different times.
    return partitionsByValue.entrySet().stream()
            .filter(entry -> consumer == null || deliveryNanosByValue.containsKey(entry.getKey()))
            .map(Map.Entry::getValue)
            .distinct()
            .count()
        == TimedLoad.PARTITION_COUNT;
  }

  void assertAlive() {
    assertThat(producer.isAlive()).as(producer::toString).isTrue();
    assertThat(consumer == null || consumer.isAlive()).as(() -> String.valueOf(consumer)).isTrue();
  }

  synchronized void startPhase() {
    phaseStartValue = sendNanos.size();
    duplicatedValues.clear();
    reorderedCount = 0;
  }

  synchronized void endPhase() {
    phaseEndValue = sendNanos.size();
  }

  synchronized boolean isPhaseStored() {
    return streamPhase().allMatch(storeNanosByValue::containsKey);
  }

  synchronized boolean isPhaseDelivered() {
    return consumer == null || streamPhase().allMatch(deliveryNanosByValue::containsKey);
  }

  /** Returns the phase's longest time from a send until another region has read the value. */
  synchronized Duration getWriteWait() {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(
        streamPhase()
            .mapToLong(
                value -> storeNanosByValue.getOrDefault(value, nowNanos) - sendNanos.get(value))
            .max()
            .orElseThrow());
  }

  /** Returns the phase's longest time from then until the consumer has printed the value. */
  synchronized Duration getReadWait() {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(
        streamPhase()
            .filter(value -> consumer != null && storeNanosByValue.containsKey(value))
            .mapToLong(value ->
                deliveryNanosByValue.getOrDefault(value, nowNanos) - storeNanosByValue.get(value))
            .reduce(0, Math::max));
  }

  /** Returns the values sent after {@code startNanos} that this phase has stored again. */
  synchronized List<Integer> listDuplicatesSince(long startNanos) {
    return duplicatedValues.stream()
        .filter(value -> sendNanos.get(value) - startNanos > 0)
        .toList();
  }

  private IntStream streamPhase() {
    return IntStream.range(phaseStartValue, phaseEndValue);
  }

  /** Requires that the producer reports no failed send. */
  void finishProducer() throws IOException, InterruptedException {
    producer.awaitSuccess();
  }

  @Override
  public void close() {
    producer.close();
    if (consumer != null) {
      consumer.close();
    }
  }

  @Override
  public synchronized String toString() {
    return "%-42s write %s%5d ms, read %s%5d ms, %d duplicates, %d reordered, %d resent by the application"
        .formatted(
            definition.topic(),
            isPhaseStored() ? " " : ">",
            getWriteWait().toMillis(),
            isPhaseDelivered() ? " " : ">",
            getReadWait().toMillis(),
            duplicatedValues.size(),
            reorderedCount,
            producer.readLines().size());
  }
}
