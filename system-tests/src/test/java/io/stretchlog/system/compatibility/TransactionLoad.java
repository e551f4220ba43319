package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientProcess.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** One transactional producer of each library in region a, which alternately aborts and commits. */
final class TransactionLoad implements AutoCloseable {
  private static final String TOPIC = "transactions";
  private static final int PARTITION_COUNT = 6;

  private static final class Client {
    final ClientDriver driver;
    final ClientProcess process;
    final List<String> values = new ArrayList<>();

    Client(ClientDriver driver, ClientProcess process) {
      this.driver = driver;
      this.process = process;
    }

    /** kcat has one transaction, which stays open throughout. */
    boolean reportsCommits() {
      return driver != ClientDriver.KCAT_2_13;
    }

    /** Keeps one value queued, so that a fault meets a transaction in progress. */
    void sendValue() {
      if (!reportsCommits() || values.size() < process.readLines().size() + 2) {
        values.add(driver + "-" + values.size());
        process.writeLine(values.getLast());
      }
    }
  }

  private final LocalCluster cluster;
  private final List<Client> clients = new ArrayList<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  TransactionLoad(LocalCluster cluster) throws Exception {
    this.cluster = cluster;
    cluster.createTopic(TOPIC, PARTITION_COUNT, Map.of());
  }

  void startClients(List<ClientDriver> drivers) throws Exception {
    for (ClientDriver driver : drivers) {
      List<String> command =
          driver.buildTransactionCommand(cluster.getBootstrapServers("a"), TOPIC);
      Client client = new Client(driver, new ClientProcess(cluster.getDirectory(), command));
      clients.add(client);
      executor.scheduleWithFixedDelay(client::sendValue, 0, 50, TimeUnit.MILLISECONDS);
    }
    awaitCommits();
  }

  /** Waits until each client has committed three more transactions. */
  void awaitCommits() throws Exception {
    CompatibilityTest.runConcurrently(
        clients.stream().filter(Client::reportsCommits).toList(),
        client -> {
          int minCount = client.process.readLines().size() + 3;
          client.process.awaitAssertion(
              () -> assertThat(client.process.readLines()).hasSizeGreaterThanOrEqualTo(minCount));
        });
  }

  /** Ends the clients, and requires each committed value once in another region, and no other. */
  void verifyRecords() throws Exception {
    executor.close();
    CompatibilityTest.runConcurrently(clients, client -> client.process.awaitSuccess());
    List<String> expected = clients.stream().flatMap(client -> client.values.stream()).toList();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", cluster.getBootstrapServers("b"),
            "auto.offset.reset", "earliest",
            "isolation.level", "read_committed");
    List<String> values = new ArrayList<>();
    try (var reader =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      reader.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(TOPIC, index))
              .toList());
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .untilAsserted(() -> {
            reader.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            assertThat(values).containsAll(expected);
          });
    }
    assertThat(values).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    clients.forEach(client -> client.process.close());
  }
}
