package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientProcess.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.system.compatibility.TimedClient.Definition;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.function.Executable;

/** {@link TimedClient}s in region a, side by side, and a reader of all their topics in region b. */
final class TimedLoad implements AutoCloseable {
  static final int PARTITION_COUNT = Integer.getInteger("partitionCount", 6);
  private static final int SEND_INTERVAL_MILLIS = 20;

  private final Map<String, TimedClient> clientsByTopic = new ConcurrentSkipListMap<>();
  private final LocalCluster cluster;
  private final ScheduledExecutorService executor;
  private final KafkaConsumer<String, String> reader;

  TimedLoad(LocalCluster cluster) throws Exception {
    this.cluster = cluster;
    // A stalled producer blocks the thread that writes its input.
    executor = Executors.newScheduledThreadPool(32);
    Map<String, Object> config = new HashMap<>(getSecuritySettings(cluster, ClientDriver.JAVA_4));
    config.put("bootstrap.servers", cluster.getBootstrapServers("b"));
    config.put("auto.offset.reset", "earliest");
    reader = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  /** Returns the Java or librdkafka settings of the cluster's bootstrap user, if it has one. */
  static Map<String, String> getSecuritySettings(LocalCluster cluster, ClientDriver driver)
      throws IOException {
    var user = cluster.readConfig().getClientSecurity().bootstrapUser();
    if (user == null) {
      return Map.of();
    }
    String caFile = cluster.getDirectory().resolve("tls/ca.crt").toString();
    Map<String, String> settings =
        new HashMap<>(Map.of("security.protocol", "SASL_SSL", "sasl.mechanism", "SCRAM-SHA-256"));
    if (driver.name().startsWith("JAVA")) {
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", caFile);
      settings.put(
          "sasl.jaas.config",
          "%s required username=%s password=%s;"
              .formatted(ScramLoginModule.class.getName(), user.name(), user.readPassword()));
    } else {
      settings.put("ssl.ca.location", caFile);
      settings.put("sasl.username", user.name());
      settings.put("sasl.password", user.readPassword());
    }
    return settings;
  }

  void startClients(List<Definition> definitions) throws Throwable {
    CompatibilityTest.runConcurrently(
        definitions,
        definition -> cluster.createTopic(definition.topic(), PARTITION_COUNT, Map.of()));
    reader.assign(
        definitions.stream()
            .flatMap(definition ->
                IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new TopicPartition(definition.topic(), index)))
            .toList());
    executor.scheduleWithFixedDelay(this::readLog, 0, 1, TimeUnit.MILLISECONDS);
    executor.scheduleWithFixedDelay(
        () -> clientsByTopic.values().forEach(TimedClient::recordDeliveries),
        0,
        50,
        TimeUnit.MILLISECONDS);
    for (Definition definition : definitions) {
      TimedClient client = new TimedClient(definition, cluster);
      clientsByTopic.put(definition.topic(), client);
      executor.scheduleWithFixedDelay(
          client::sendValue, 0, SEND_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      // Processes that start all at once would starve the brokers of a small machine.
      Thread.sleep(4_000 / Runtime.getRuntime().availableProcessors());
    }
    waitUntil(TimedClient::hasStarted);
    runPhase("no fault", () -> {});
  }

  private void readLog() {
    reader
        .poll(Duration.ofMillis(100))
        .forEach(record ->
            clientsByTopic
                .get(record.topic())
                .recordStored(record.partition(), Integer.parseInt(record.value())));
  }

  /** Runs {@code action}, and waits for the values that were sent until 2 s after it. */
  List<TimedClient> runPhase(String name, Executable action) throws Throwable {
    clientsByTopic.values().forEach(TimedClient::startPhase);
    action.execute();
    Thread.sleep(2_000);
    clientsByTopic.values().forEach(TimedClient::endPhase);
    try {
      waitUntil(client -> client.isPhaseStored() && client.isPhaseDelivered());
    } finally {
      clientsByTopic.values().forEach(client -> System.out.println(name + ": " + client));
    }
    return List.copyOf(clientsByTopic.values());
  }

  private void waitUntil(Predicate<TimedClient> condition) {
    await()
        .atMost(TIMEOUT)
        .failFast(() -> clientsByTopic.values().forEach(TimedClient::assertAlive))
        .until(() -> clientsByTopic.values().stream().allMatch(condition));
  }

  /** Ends the producers' input, and requires that none reports a failed send. */
  void finishProducers() throws Exception {
    executor.close();
    CompatibilityTest.runConcurrently(
        List.copyOf(clientsByTopic.values()), TimedClient::finishProducer);
  }

  @Override
  public void close() {
    clientsByTopic.values().forEach(TimedClient::close);
    executor.close();
    reader.close();
  }
}
