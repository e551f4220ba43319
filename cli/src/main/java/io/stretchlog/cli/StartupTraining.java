package io.stretchlog.cli;

import io.stretchlog.broker.BrokerServer;
import io.stretchlog.controller.ControllerServer;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.RegionConfig;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs a small cluster, a few commands and Kafka clients in one JVM. {@code bin/stretchlog}
 * archives the classes that this loads, which shortens the start of every server and command. See
 * journal/scale.md.
 */
public final class StartupTraining {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private StartupTraining() {}

  /** The only argument is an empty directory, which the caller deletes. */
  public static void main(String[] arguments) {
    CompletableFuture.delayedExecutor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> Runtime.getRuntime().halt(1));
    try {
      runCluster(Path.of(arguments[0]));
    } catch (Exception e) {
      e.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    System.exit(0);
  }

  private static void runCluster(Path directory) throws Exception {
    LocalOptions options =
        new LocalOptions()
            .setBrokersPerRegion(1)
            .setTuning("controller.shutdown_drain_timeout_ms", "1")
            .changeConfig(StartupTraining::removeProxies);
    Path configFile = LocalCluster.create(directory, options).getConfigFile();
    ClusterConfig config = ConfigFile.read(configFile);
    List<AutoCloseable> servers = new ArrayList<>();
    for (RegionConfig region : config.regions().values()) {
      ControllerServer controller = ControllerServer.start(config, region.controller().id());
      BrokerServer broker = BrokerServer.start(config, region.brokers().getFirst().id());
      controller.getStopControl().bypassGate();
      broker.getStopControl().bypassGate();
      servers.add(controller);
      servers.addFirst(broker);
    }
    for (String command :
        List.of("permit list", "topic create training", "broker list", "status")) {
      runCommand(command, configFile);
    }
    runClients(config.regions().values().iterator().next().brokers().getFirst());
    // The JVM can crash if other threads run while it writes the archive.
    for (AutoCloseable server : servers) {
      server.close();
    }
  }

  /** A restarted broker would otherwise load these classes while its first clients wait. */
  private static void runClients(BrokerConfig broker) throws Exception {
    String address = broker.getClientAddress().toString();
    try (var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", address),
                new StringSerializer(),
                new StringSerializer());
        var consumer =
            new KafkaConsumer<>(
                Map.of(
                    "bootstrap.servers",
                    address,
                    "group.id",
                    "training",
                    "auto.offset.reset",
                    "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
      producer.send(new ProducerRecord<>("training", "key", "value")).get();
      consumer.subscribe(List.of("training"));
      consumer.poll(TIMEOUT);
      consumer.commitSync();
    }
  }

  /** No WAN emulator runs, so the regions connect directly. */
  private static ClusterConfig removeProxies(ClusterConfig original) {
    ClusterConfig config = original;
    for (String name : original.regions().keySet()) {
      RegionConfig region = original.getRegion(name);
      config =
          config.withRegion(
              name,
              new RegionConfig(
                  region.clientCidrs(),
                  null,
                  region.controller(),
                  region.supervisor(),
                  region.brokers(),
                  region.tuning()));
    }
    return config;
  }

  private static void runCommand(String command, Path configFile) {
    PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    Main.execute(
        output,
        output,
        Stream.concat(
                Stream.of(command.split(" ", -1)), Stream.of("--config", configFile.toString()))
            .toArray(String[]::new));
  }
}
