package io.stretchlog.system.faults;

import static io.stretchlog.local.LocalCluster.REGIONS;
import static io.stretchlog.system.faults.RecordedClients.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalNode;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.supervisor.Disruption;
import io.stretchlog.supervisor.Request;
import io.stretchlog.supervisor.Task;
import io.stretchlog.system.LoopOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Faults on real processes under stock clients. Each test requires progress while its fault lasts.
 * After each, no acknowledged record may be lost, duplicated, reordered or undelivered.
 */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class FaultSuiteTest {
  /** Longer than a gateway holds a batch and than the region eviction timeout. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static LocalCluster cluster;

  private RecordedClients clients;

  @BeforeAll
  static void startCluster() throws Exception {
    // The options save CPU, so that ten JVMs and the clients fit on two cores.
    LocalOptions options =
        LoopOptions.addLoops(new LocalOptions())
            .setBrokersPerRegion(1)
            .setPeerTls(false)
            .setJvmOptions(
                List.of("-XX:TieredStopAtLevel=1", "-XX:-UseG1GC", "-XX:+UseSerialGC", "-Xmx256m"))
            .setTuning("controller.offsets_partition_count", "3")
            .setTuning("transport.heartbeat_timeout_ms", "1500")
            .setTuning("transport.poll_interval_micros", "10000");
    cluster = LocalCluster.start(directory, options);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startClients(TestInfo test) throws Exception {
    clients = new RecordedClients(cluster, test.getTestMethod().orElseThrow().getName());
    clients.startClients();
    cluster.awaitInSync(TIMEOUT);
    clients.awaitProgress(REGIONS);
    clients.awaitGroupProgress();
  }

  @AfterEach
  void endFaultsAndVerifyHistory() throws Exception {
    try (RecordedClients running = clients) {
      LocalCluster.start(directory, new LocalOptions()).awaitInSync(TIMEOUT);
      running.verifyHistory();
    }
  }

  private static int getBrokerId(String region) throws IOException {
    return cluster.readConfig().getRegion(region).brokers().getFirst().id();
  }

  private static LocalNode getBroker(String region) throws IOException {
    return cluster.getNode(getBrokerId(region));
  }

  private static LocalNode getController(String region) throws IOException {
    return cluster.getNode(cluster.readConfig().getRegion(region).controller().id());
  }

  private static long readDiskId(String region) throws IOException, InterruptedException {
    try (ClusterAdmin admin = cluster.createAdmin()) {
      return admin.getStatus().brokers().stream()
          .filter(broker -> broker.region().equals(region))
          .findFirst()
          .orElseThrow()
          .diskId();
    }
  }

  /** Applies {@code fault}, and waits until the region's broker is in sync under a new disk id. */
  private void replaceDisk(String region, Executable fault) throws Throwable {
    long oldDiskId = readDiskId(region);
    fault.execute();
    await("a new disk id in region " + region)
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .until(() -> readDiskId(region) != oldDiskId);
    cluster.awaitInSync(TIMEOUT);
    clients.verifyAcksAreReadable(region);
  }

  private static List<Task.Phase> readPhases(String region, String requestId) throws IOException {
    return cluster.getSupervisor(region).readTasks(requestId).stream().map(Task::phase).toList();
  }

  private static void awaitCompletion(String region, String requestId) throws IOException {
    await("the tasks of region " + region)
        .atMost(TIMEOUT.multipliedBy(2))
        .until(() -> readPhases(region, requestId).stream().allMatch(Task.Phase::isFinal));
    assertThat(readPhases(region, requestId)).containsOnly(Task.Phase.COMPLETED);
  }

  @Test
  void isolatedRegionRefusesWritesWhileTheOthersContinueAndStopNothing() throws Exception {
    cluster.isolate("c");
    long firstSequence = clients.getNextSequence();
    clients.awaitProgress(List.of("a", "b"));
    clients.awaitGroupProgress();

    String requestId =
        cluster
            .getSupervisor("a")
            .send(new Request.Disrupt(Disruption.ofRestart(getBrokerId("a"))));
    Thread.sleep(OBSERVATION_TIME);
    assertThat(readPhases("a", requestId)).containsExactly(Task.Phase.AWAITING_PERMIT);
    assertThat(clients.listAcks("c", firstSequence)).isEmpty();

    cluster.heal();
    awaitCompletion("a", requestId);
  }

  @Test
  void allRegionsWriteWhileOneLinkIsCut() throws Exception {
    cluster.cut("a", "b");
    clients.awaitProgress(REGIONS);
    cluster.heal();
    cluster.cutOneWay("c", "a");
    clients.awaitProgress(REGIONS);
  }

  @Test
  void twoRegionsContinueWhileTheThirdIsPausedOrKilled() throws Exception {
    getBroker("a").pause();
    clients.awaitProgress(List.of("b", "c"));
    getBroker("a").resume();
    cluster.killRegion("b");
    clients.awaitProgress(List.of("a", "c"));
    clients.verifyAcksAreReadable("a");
  }

  @Test
  void twoRegionsHoldEveryAcknowledgedRecordAfterAllProcessesAreKilled() throws Exception {
    cluster.killAll();
    cluster.startRegion("b");
    cluster.startRegion("c");
    clients.awaitProgress(List.of("b", "c"));
    clients.verifyAcksAreReadable("c");
  }

  @Test
  void wipedAndRestoredDisksCatchUpAndThenReplaceALostRegion() throws Throwable {
    getBroker("b").snapshotDisk("old");
    clients.awaitProgress(REGIONS);
    replaceDisk("b", () -> getBroker("b").restoreDisk("old"));
    replaceDisk(
        "c",
        () -> {
          getBroker("c").wipeDisk();
          getController("c").wipeDisk();
        });

    cluster.isolate("a");
    clients.awaitProgress(List.of("b", "c"));
    clients.verifyAcksAreReadable("c");
  }

  @Test
  void brokersElectAndRestartWithEveryControllerDown() throws Exception {
    for (String region : REGIONS) {
      getController(region).killAndHold();
    }
    getBroker("c").killAndHold();
    clients.awaitProgress(List.of("a", "b"));
    getBroker("c").start();
    clients.sendFromNewProducer("c");
    clients.awaitProgress(REGIONS);
    clients.verifyAcksAreReadable("c");
  }

  @Test
  void simultaneousRollingRestartsCompleteWithoutAFailedSend() throws Exception {
    Map<String, String> requestIds = new TreeMap<>();
    for (String region : REGIONS) {
      requestIds.put(region, cluster.getSupervisor(region).send(new Request.RestartAll(null)));
    }
    for (var request : requestIds.entrySet()) {
      awaitCompletion(request.getKey(), request.getValue());
    }
  }
}
