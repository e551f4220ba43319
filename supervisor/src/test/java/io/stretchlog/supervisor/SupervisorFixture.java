package io.stretchlog.supervisor;

import static org.awaitility.Awaitility.await;

import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.supervisor.Task.Phase;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.ProcessTag;
import io.stretchlog.supervisor.process.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs a supervisor with real child processes against a scripted controller. */
abstract class SupervisorFixture {
  static final int BROKER_ID = 1;

  final FakeController controller = new FakeController();

  @TempDir Path directory;
  Path configFile;
  SupervisorClient client;
  Supervisor supervisor;
  Path dataFile;
  ProcessHandle firstProcess;

  SupervisorFixture() throws IOException {}

  @BeforeEach
  void startSupervisor() throws Exception {
    FreePorts ports = new FreePorts(List.of());
    configFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            """
            insecure: true
            identity: {cluster_id: test, controller_disk_ids: {11: 1, 12: 2, 13: 3}}
            regions:
              a:
                supervisor: {data_directory: supervisor, jvm_options: [-XX:TieredStopAtLevel=1]}
                controller: {id: 11, host: 127.0.0.1, peer_port: %d, admin_port: %d, data_directory: c}
                brokers: [{id: 1, host: 127.0.0.1, peer_port: %d, client_port: 1, data_directory: b}]
              b: {controller: {id: 12, host: b.invalid, peer_port: 1, admin_port: 2, data_directory: c}}
              c: {controller: {id: 13, host: c.invalid, peer_port: 1, admin_port: 2, data_directory: c}}
            """
                .formatted(
                    ports.allocate("127.0.0.1"),
                    controller.getPort(),
                    ports.allocate("127.0.0.1")));
    dataFile = Files.createFile(Files.createDirectory(directory.resolve("b")).resolve("data"));
    client = new SupervisorClient(ConfigFile.read(configFile), "a");
    supervisor = new Supervisor(configFile, "a", FakeNode.class.getName());
    firstProcess = awaitProcessOtherThan(null);
  }

  @AfterEach
  void killProcesses() throws Exception {
    supervisor.close();
    controller.close();
    Processes.kill(
        ProcessTag.findAll().entrySet().stream()
            .filter(entry -> client.isNodeTag(entry.getKey()))
            .map(Map.Entry::getValue)
            .toList());
  }

  void makeProcessIgnoreSigterm() throws IOException {
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
    Files.createFile(dataFile.resolveSibling(FakeNode.HUNG_FILE));
  }

  void restartSupervisor() throws IOException {
    supervisor.close();
    supervisor = new Supervisor(configFile, "a", FakeNode.class.getName());
  }

  Optional<ProcessHandle> findProcess() {
    return Optional.ofNullable(ProcessTag.findAll().get(client.getNodeTag(BROKER_ID)));
  }

  ProcessHandle awaitProcessOtherThan(ProcessHandle previous) {
    return await()
        .atMost(Duration.ofMinutes(2))
        .until(this::findProcess, process -> process.isPresent() && !process.get().equals(previous))
        .orElseThrow();
  }

  void awaitPolls() {
    int expectedCount = controller.requestCount.get() + 10;
    waitUntil(() -> controller.requestCount.get() >= expectedCount);
  }

  void awaitPhase(String requestId, Phase phase) {
    waitUntil(() -> client.readTasks(requestId).getFirst().phase() == phase);
  }

  void awaitDetail(String requestId, String detail) {
    waitUntil(() -> client.readTasks(requestId).getFirst().detail().equals(detail));
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
