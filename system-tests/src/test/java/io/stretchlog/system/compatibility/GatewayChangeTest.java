package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientDriver.AIOKAFKA;
import static io.stretchlog.system.compatibility.ClientDriver.CONFLUENT_KAFKA;
import static io.stretchlog.system.compatibility.ClientDriver.FRANZ_GO_MODEL;
import static io.stretchlog.system.compatibility.ClientDriver.JAVA_3_9;
import static io.stretchlog.system.compatibility.ClientDriver.JAVA_4;
import static io.stretchlog.system.compatibility.ClientDriver.JAVA_4_CONSUMER_PROTOCOL;
import static io.stretchlog.system.compatibility.ClientDriver.KAFKAJS;
import static io.stretchlog.system.compatibility.ClientDriver.KAFKA_GO_MODEL;
import static io.stretchlog.system.compatibility.ClientDriver.KAFKA_PYTHON;
import static io.stretchlog.system.compatibility.ClientDriver.KAFKA_PYTHON_2_3;
import static io.stretchlog.system.compatibility.ClientDriver.KCAT_2_13;
import static io.stretchlog.system.compatibility.ClientDriver.PLATFORMATIC;
import static io.stretchlog.system.compatibility.ClientDriver.SARAMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.cli.Main;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalNode;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.system.LoopOptions;
import io.stretchlog.system.compatibility.TimedClient.Definition;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stock clients follow their gateway when one of their region's three brokers stops or is silent.
 */
@EnabledIfSystemProperty(
    named = "compatibility",
    matches = ".*",
    disabledReason = "needs system-tests/clients/install and -Dcompatibility")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class GatewayChangeTest {
  /** The promise. It is below every client's own request timeout, and needs no idle machine. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(15);

  private static final List<Definition> DEFAULT_CLIENTS =
      Stream.of(
              JAVA_3_9,
              JAVA_4,
              JAVA_4_CONSUMER_PROTOCOL,
              CONFLUENT_KAFKA,
              KCAT_2_13,
              KAFKA_PYTHON,
              KAFKA_PYTHON_2_3,
              AIOKAFKA,
              KAFKAJS,
              PLATFORMATIC,
              SARAMA,
              FRANZ_GO_MODEL)
          .map(Definition::of)
          .toList();

  private static final List<Definition> PRODUCER_VARIANTS =
      List.of(
          Definition.ofProducer(JAVA_4, "enable.idempotence=false"),
          Definition.ofProducer(CONFLUENT_KAFKA, "enable.idempotence=true"),
          Definition.ofProducer(KCAT_2_13, "enable.idempotence=true"));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private LocalCluster cluster;
  private TimedLoad load;

  private void startCluster(LocalOptions options) throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            LoopOptions.addLoops(options)
                .setBrokersPerRegion(3)
                .changeConfig(GatewayChangeTest::shrinkOtherRegions));
  }

  private void startLoad(LocalOptions options, List<Definition> clients) throws Throwable {
    startCluster(options);
    load = new TimedLoad(cluster);
    load.startClients(clients);
  }

  private static ClusterConfig shrinkOtherRegions(ClusterConfig original) {
    ClusterConfig config = original;
    for (String name : List.of("b", "c")) {
      RegionConfig region = config.getRegion(name);
      config = config.withRegion(name, region.withBrokers(region.brokers().subList(0, 1)));
    }
    return config;
  }

  @AfterEach
  void stopProcesses() throws Exception {
    try (var _ = cluster;
        var _ = load) {
      System.out.println("Stopping the cluster in " + directory);
    }
  }

  private void restartBrokers() throws Exception {
    PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    for (String nodeId : List.of("1", "2")) {
      assertThat(
              Main.execute(
                  output,
                  output,
                  "broker",
                  "restart",
                  nodeId,
                  "--dir",
                  directory.toString(),
                  "--timeout",
                  "3m"))
          .isZero();
    }
  }

  @Test
  void plannedRestartsLoseAndRepeatNothing() throws Throwable {
    List<Definition> clients = new ArrayList<>(DEFAULT_CLIENTS);
    clients.addAll(PRODUCER_VARIANTS);
    // A failure may lose what was sent with acks=0, so only this test has such producers.
    clients.add(Definition.of(KAFKA_GO_MODEL));
    clients.add(Definition.ofProducer(JAVA_4, "acks=0"));
    clients.add(Definition.ofProducer(CONFLUENT_KAFKA, "acks=0"));
    long startNanos = System.nanoTime();
    startLoad(new LocalOptions(), clients);
    for (TimedClient client : load.runPhase("restart", this::restartBrokers)) {
      assertWaits(client);
      assertThat(client.listDuplicatesSince(startNanos)).as("%s", client).isEmpty();
    }
    load.finishProducers();
  }

  @Test
  void everyLibraryCommitsAndAbortsThroughRestartsAndAPause() throws Exception {
    startCluster(new LocalOptions());
    try (var transactions = new TransactionLoad(cluster)) {
      // See kafka-python-transaction-hangs-at-restart in the known issues.
      List<ClientDriver> drivers = new ArrayList<>(ClientDriver.TRANSACTIONAL_DRIVERS);
      drivers.remove(KAFKA_PYTHON_2_3);
      // See platformatic-transaction-fails-at-restart.
      drivers.remove(PLATFORMATIC);
      transactions.startClients(drivers);
      restartBrokers();
      transactions.startClients(List.of(KAFKA_PYTHON_2_3));
      pauseBriefly(3);
      transactions.awaitCommits();
      transactions.verifyRecords();
    }
  }

  /** ClientFailoverTest has the Java client without TLS and SASL. */
  @Test
  void otherBrokersMoveTheClientsOfASilentOneOverTlsAndSasl() throws Throwable {
    var security =
        new ClientSecurityConfig(
            new ClientSecurityConfig.Tls(
                directory.resolve("tls/node-{node_id}.crt"),
                directory.resolve("tls/node-{node_id}.key"),
                null),
            true,
            new ClientSecurityConfig.BootstrapUser(
                "root", Files.writeString(directory.resolve("password"), "secret")),
            List.of());
    List<Definition> clients = new ArrayList<>(PRODUCER_VARIANTS);
    Stream.of(JAVA_4, JAVA_4_CONSUMER_PROTOCOL, CONFLUENT_KAFKA, KCAT_2_13)
        .map(Definition::of)
        .forEach(clients::add);
    clients.add(new Definition("JAVA_3_9-consumer", JAVA_4, JAVA_3_9, List.of()));
    startLoad(
        new LocalOptions().changeConfig(config -> config.withClientSecurity(security)), clients);
    verifySilentBroker();
    load.finishProducers();
  }

  @Test
  void loadBalancerMovesEveryClientOfASilentBroker() throws Throwable {
    startLoad(new LocalOptions().setLoadBalancer(true), DEFAULT_CLIENTS);
    verifySilentBroker();
    verifyShortPause();
    load.finishProducers();
  }

  private void pauseBriefly(int nodeId) throws Exception {
    cluster.getNode(nodeId).pause();
    Thread.sleep(3_000);
    cluster.getNode(nodeId).resume();
  }

  /** Apache Kafka's clients wait for such a pause, and resend nothing. */
  private void verifyShortPause() throws Throwable {
    long startNanos = System.nanoTime();
    for (TimedClient client : load.runPhase("short pause", () -> pauseBriefly(3))) {
      assertWaits(client);
      assertThat(client.listDuplicatesSince(startNanos)).as("%s", client).isEmpty();
    }
  }

  private void verifySilentBroker() throws Throwable {
    LocalNode broker = cluster.getNode(1);
    AtomicLong pauseNanos = new AtomicLong();
    Executable pause =
        () -> {
          broker.pause();
          pauseNanos.set(System.nanoTime());
        };
    load.runPhase("silence", pause).forEach(GatewayChangeTest::assertWaits);
    List<TimedClient> clients =
        load.runPhase(
            "resumption",
            () -> {
              broker.resume();
              cluster.awaitInSync(ClientProcess.TIMEOUT);
            });
    for (TimedClient client : clients) {
      assertWaits(client);
      assertThat(client.listDuplicatesSince(pauseNanos.get())).as("%s", client).isEmpty();
    }
  }

  private static void assertWaits(TimedClient client) {
    assertThat(List.of(client.getWriteWait(), client.getReadWait()))
        .as("%s", client)
        .allSatisfy(wait -> assertThat(wait).isLessThan(MAX_WAIT));
  }
}
