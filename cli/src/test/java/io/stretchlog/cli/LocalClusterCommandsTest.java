package io.stretchlog.cli;

import static io.stretchlog.cli.CommandResult.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.supervisor.process.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that scripts rely on against a cluster of real processes. */
class LocalClusterCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @TempDir Path parent;
  private Path directory;

  @AfterEach
  void killCluster() {
    run("local", "down", "--kill", "--dir", directory);
  }

  @Test
  void gatesRestartsAndKeepsTopicsAndAddressesAcrossARestart() throws Exception {
    directory = parent.resolve("my cluster");
    runOnCluster("local", "up", "--brokers-per-region", 1, "--timeout", "5m").assertSuccess();
    LocalCluster cluster = LocalCluster.open(directory);
    runOnCluster("topic", "create", "orders", "--partitions", 6).assertSuccess();
    cluster.awaitInSync(TIMEOUT);
    JsonNode status = runOnCluster("status", "--json").readJson();
    int offsetsPartitionCount =
        runOnCluster("topic", "describe", "__consumer_offsets", "--json")
            .readJson()
            .get("partitionCount")
            .asInt();
    assertThat(status.get("partitionCount").asInt()).isEqualTo(6 + offsetsPartitionCount);
    assertThat(status.get("misplacedCount").asInt()).isZero();
    JsonNode region = readRegion("a");
    assertThat(region.get("controllerPid").asLong()).isPositive();
    assertThat(region.get("supervisorPid").asLong()).isPositive();
    assertThat(Path.of(region.at("/brokers/0/dataDir").asText())).isNotEmptyDirectory();

    runOnCluster("local", "isolate", "c").assertSuccess();
    checkLiveSettings();
    runOnCluster("broker", "restart", 1, "--timeout", "5s").assertFailure(1, "timed out");
    assertThat(readRegion("a").at("/brokers/0/pid")).isEqualTo(region.at("/brokers/0/pid"));

    runOnCluster("local", "heal").assertSuccess();
    runOnCluster("broker", "restart", 1, "--timeout", "5m").assertSuccess();
    assertThat(readRegion("a").at("/brokers/0/pid")).isNotEqualTo(region.at("/brokers/0/pid"));

    List<ProcessHandle> servers =
        cluster.getInfo().listServerPids().stream()
            .map(pid -> ProcessHandle.of(pid).orElseThrow())
            .toList();
    runOnCluster("stop-cluster").assertFailure(1, "--accept-outage");
    runOnCluster("stop-cluster", "--accept-outage").assertSuccess();
    assertThat(servers).noneMatch(Processes::isRunning);
    assertThat(cluster.getInfo().listServerPids()).isEmpty();
    runOnCluster("local", "up", "--timeout", "5m").assertSuccess();

    runOnCluster("local", "down").assertSuccess();
    assertThat(cluster.getInfo().listServerPids()).isEmpty();
    runOnCluster("local", "up", "--timeout", "5m").assertSuccess();
    assertThat(readRegion("a").get("bootstrap")).isEqualTo(region.get("bootstrap"));
    assertThat(runOnCluster("topic", "list", "--json").readJson().findValuesAsText("name"))
        .contains("orders");

    recoverControllers();
    cluster.awaitInSync(TIMEOUT);
    runOnCluster("topic", "describe", "orders").assertSuccess();

    verifyReadinessWithDecommissionedBroker();
  }

  private void verifyReadinessWithDecommissionedBroker() throws IOException {
    runOnCluster("move", "rebalancing", "off").assertSuccess();
    runOnCluster("broker", "add", "--region", "a", "--id", 9).assertSuccess();
    verifyReissueOfCertificate(9);
    runOnCluster("broker", "decommission", 9).assertSuccess();
    runOnCluster("local", "down").assertSuccess();
    runOnCluster("local", "up", "--timeout", "5m").assertSuccess();
    assertThat(runOnCluster("broker", "list").assertSuccess().out()).contains("decommissioned");
  }

  private void verifyReissueOfCertificate(int brokerId) throws IOException {
    Path configFile = directory.resolve("cluster.yaml");
    Path certificateFile = directory.resolve("tls/node-" + brokerId + ".crt");
    Files.delete(certificateFile);
    run("check-config", "--config", configFile, "--id", brokerId)
        .assertFailure(1, certificateFile + " is missing");
    run("certificates", "create", "--config", configFile).assertSuccess();
    run("check-config", "--config", configFile, "--id", brokerId).assertSuccess();
  }

  private void recoverControllers() throws IOException, InterruptedException {
    for (JsonNode controller : runOnCluster("status", "--json").readJson().get("controllers")) {
      runOnCluster("local", "wipe-disk", controller.get("id").asInt()).assertSuccess();
    }
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (runOnCluster("recover-controllers").exitCode() != 0
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(500);
    }
    runOnCluster("recover-controllers", "--accept-data-loss").assertSuccess();
  }

  private void checkLiveSettings() throws IOException {
    runOnCluster("settings", "set", "log.level=warn", "scrub.interval_ms=soon")
        .assertFailure(1, "'soon' is not an integer");
    runOnCluster("settings", "set", "--for-region", "a", "topic.retention.ms=1")
        .assertFailure(1, "applies to the whole cluster");
    runOnCluster("settings", "set", "log.level=warn", "log.level=debug")
        .assertFailure(1, "log.level is given twice");
    assertThat(runOnCluster("settings", "show", "--json").readJson().get("settings")).isEmpty();

    runOnCluster(
            "settings",
            "set",
            "topic.retention.ms=123456789",
            "controller.default_partition_count=2")
        .assertSuccess();
    runOnCluster("topic", "create", "scans").assertSuccess();
    JsonNode topic = runOnCluster("topic", "describe", "scans", "--json").readJson();
    assertThat(topic.get("partitionCount").asInt()).isEqualTo(2);
    assertThat(topic.at("/configs/retention.ms").asText()).isEqualTo("123456789");
    assertThat(runOnCluster("topic", "describe", "orders", "--json").readJson().get("configs"))
        .isEmpty();
  }

  private JsonNode readRegion(String name) throws IOException {
    return runOnCluster("local", "info").readJson().get("regions").get(name);
  }

  private CommandResult runOnCluster(Object... arguments) {
    return run(Stream.concat(Arrays.stream(arguments), Stream.of("--dir", directory)).toArray());
  }
}
