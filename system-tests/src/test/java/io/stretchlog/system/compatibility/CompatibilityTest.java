package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientProcess.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.config.Cidr;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.RegionConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Other projects' clients and tools, and Apache Kafka itself, against one local cluster. */
@EnabledIfSystemProperty(
    named = "compatibility",
    matches = ".*",
    disabledReason = "needs system-tests/clients/install and -Dcompatibility")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class CompatibilityTest {
  private static final String REGION_C_CLIENT = "127.255.255.3";

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    assertThat(ClientProcess.INSTALL_DIRECTORY).as("output of clients/install").isDirectory();
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            new LocalOptions()
                .setBrokersPerRegion(1)
                .changeConfig(CompatibilityTest::addClientCidr));
  }

  private static ClusterConfig addClientCidr(ClusterConfig config) {
    RegionConfig region = config.getRegion("c");
    return config.withRegion(
        "c",
        new RegionConfig(
            List.of(Cidr.parse(REGION_C_CLIENT + "/32")),
            region.crossRegionProxy(),
            region.controller(),
            region.supervisor(),
            region.brokers(),
            region.tuning()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  private static InetSocketAddress getAddress(String region) throws IOException {
    String address = cluster.getBootstrapServers(region);
    return new InetSocketAddress(Utils.getHost(address), Utils.getPort(address));
  }

  static <T> void runConcurrently(List<T> items, ThrowingConsumer<T> action) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<?> result :
          items.stream().map(item -> executor.submit(() -> action.accept(item))).toList()) {
        result.get();
      }
    }
  }

  private static void runPhase(
      String name, List<ClientScenario> scenarios, ThrowingConsumer<ClientScenario> action)
      throws Exception {
    long startNanos = System.nanoTime();
    runConcurrently(
        scenarios,
        scenario -> {
          action.accept(scenario);
          System.out.printf(
              "%s: %s after %.1f s%n", name, scenario, (System.nanoTime() - startNanos) / 1e9);
        });
  }

  @Test
  @Order(1)
  void everyClientProducesConsumesCommitsAndSeeksThroughARegionLoss() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers("a")));
        var feeder = Executors.newSingleThreadScheduledExecutor()) {
      List<ClientScenario> scenarios =
          Stream.of(ClientDriver.values())
              .filter(driver -> !driver.isModel())
              .map(driver -> new ClientScenario(driver, cluster, admin, directory))
              .toList();
      try {
        runConcurrently(scenarios, ClientScenario::createTopic);
        for (ClientScenario scenario : scenarios) {
          scenario.startClients();
          feeder.scheduleWithFixedDelay(scenario::sendValue, 0, 100, TimeUnit.MILLISECONDS);
          // One library at a time: 45 processes that start together would starve the brokers.
          scenario.awaitProducerStart();
        }
        runPhase("balanced", scenarios, ClientScenario::awaitSharedConsumption);
        cluster.isolate("c");
        runPhase("takeover", scenarios, ClientScenario::awaitTakeover);
        cluster.heal();
        runPhase("rejoined", scenarios, ClientScenario::awaitSharedConsumption);
        feeder.close();
        runPhase("verified", scenarios, ClientScenario::verifyResults);
      } finally {
        scenarios.forEach(ClientScenario::close);
        cluster.heal();
      }
    }
  }

  @Test
  @Order(2)
  void everyTransactionalClientAbortsAndCommits() throws Exception {
    String servers = cluster.getBootstrapServers("a");
    KafkaTools tools = new KafkaTools(cluster.getBootstrapServers("b"), directory);
    tools.createTopic("payments");
    List<ClientDriver> drivers = ClientDriver.TRANSACTIONAL_DRIVERS;
    runConcurrently(
        drivers,
        driver -> {
          try (var producer =
              new ClientProcess(directory, driver.buildTransactionCommand(servers, "payments"))) {
            producer.writeLine(driver.name());
            producer.awaitSuccess();
          }
        });
    tools.verifyTransactions("payments", drivers.stream().map(ClientDriver::name).toList());
  }

  @Test
  @Order(2)
  void operatorCannotAbortOnePartitionOfAListedTransaction() throws Exception {
    var partition = new TopicPartition("listed", 0);
    String servers = cluster.getBootstrapServers("c");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", servers, "transactional.id", "listed"),
                new StringSerializer(),
                new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 3))).all().get();
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(partition.topic(), "value")).get();
      ProducerState state =
          admin
              .describeProducers(List.of(partition))
              .all()
              .get()
              .get(partition)
              .activeProducers()
              .getFirst();
      var abort =
          new AbortTransactionSpec(partition, state.producerId(), (short) state.producerEpoch(), 0);

      assertThatThrownBy(() -> admin.abortTransaction(abort).all().get())
          .hasCauseInstanceOf(InvalidTxnStateException.class);

      producer.commitTransaction();
      await().ignoreExceptions().untilAsserted(() -> admin.abortTransaction(abort).all().get());
      // Leaves no committed transaction in the listing of another test.
      admin.fenceProducers(List.of("listed")).all().get();
    }
  }

  @Test
  @Order(3)
  void kafkaToolsAndStreamsWork() throws Exception {
    KafkaTools tools = new KafkaTools(cluster.getBootstrapServers("b"), directory);
    ClusterConfig config = cluster.readConfig();
    List<ThrowingConsumer<KafkaTools>> checks =
        List.of(
            KafkaTools::verifyStreamsApplication,
            KafkaTools::verifyRecordTools,
            KafkaTools::verifyQuotaTool,
            _ ->
                tools.verifyBrokerTools(
                    LocalCluster.REGIONS.stream()
                        .map(region -> config.getRegion(region).brokers().getFirst().id())
                        .toList()),
            first -> {
              first.verifyTopicTools();
              first.verifyPerformanceTools();
            });
    runConcurrently(checks, check -> check.accept(tools));
  }

  @Test
  @Order(4)
  void aClientInAnotherRegionsCidrIsSentThere() throws Exception {
    for (var expected : Map.of(REGION_C_CLIENT, "c", "127.0.0.1", "a").entrySet()) {
      int expectedPort = getAddress(expected.getValue()).getPort();
      try (var client = new WireClient(getAddress("a"), InetAddress.ofLiteral(expected.getKey()))) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(() -> {
              JsonNode metadata = client.exchange("METADATA", 12, "{}");
              assertThat(metadata.findValuesAsText("rack")).containsExactly(expected.getValue());
              JsonNode coordinator = client.exchange("FIND_COORDINATOR", 3, "{\"key\": \"group\"}");
              assertThat(coordinator.get("port").asInt()).isEqualTo(expectedPort);
            });
      }
    }
  }

  @Test
  @Order(5)
  void differencesFromApacheKafkaAreExactlyTheDocumentedOnes() throws Exception {
    try (var kafka = ApacheKafka.start(directory, getAddress("a").getAddress(), "")) {
      compareResponses(kafka.address(), getAddress("a"));
    }
  }

  /**
   * An election in either system changes the answers of one run, for example by repeating a write.
   * A difference in behavior shows in every run.
   */
  private static void compareResponses(InetSocketAddress kafka, InetSocketAddress stretchlog)
      throws Exception {
    List<String> expected = readDocumentedDifferences();
    List<String> differences = List.of();
    for (int runIndex = 0; runIndex < 3 && !differences.equals(expected); runIndex++) {
      String prefix = "run" + runIndex + "-";
      differences =
          RequestScript.formatDifferences(
              RequestScript.collectResponses(kafka, prefix),
              RequestScript.collectResponses(stretchlog, prefix));
      System.out.println("Differences of " + prefix + "*:\n" + String.join("\n", differences));
    }
    assertThat(differences).isNotEmpty().containsExactlyElementsOf(expected);
  }

  /** Returns the rows of the documented table without their last column, the reason. */
  private static List<String> readDocumentedDifferences() throws IOException {
    return Files.readAllLines(Path.of("../docs/compatibility.md")).stream()
        .dropWhile(line -> !line.startsWith("| Request | Apache Kafka |"))
        .skip(2)
        .takeWhile(line -> line.startsWith("|"))
        .map(line -> line.substring(0, line.lastIndexOf('|', line.length() - 2) + 1))
        .toList();
  }

  /** Last, because it restarts the cluster with authentication. */
  @Test
  @Order(6)
  void aclToolWorks() throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("password"), "secret");
    var security =
        new ClientSecurityConfig(
            null, true, new ClientSecurityConfig.BootstrapUser("root", passwordFile), List.of());
    cluster.killAll();
    cluster =
        LocalCluster.start(
            cluster.getDirectory(),
            new LocalOptions().changeConfig(config -> config.withClientSecurity(security)));
    Path settingsFile =
        Files.writeString(
            directory.resolve("root.properties"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=SCRAM-SHA-512
            sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required \
              username="root" password="secret";
            """);
    new KafkaTools(cluster.getBootstrapServers("c"), directory).verifyAclTool(settingsFile);
  }
}
