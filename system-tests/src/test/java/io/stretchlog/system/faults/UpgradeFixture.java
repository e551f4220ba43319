package io.stretchlog.system.faults;

import static io.stretchlog.local.LocalCluster.REGIONS;
import static io.stretchlog.system.faults.RecordedClients.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster that an earlier release has created, with recorded load and faults. */
abstract class UpgradeFixture {
  static final String CURRENT_VERSION = Release.CURRENT.version();

  private static final Logger LOG = LoggerFactory.getLogger(UpgradeFixture.class);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  final Release previousRelease = getPreviousRelease();
  InstalledRelease previous;
  InstalledRelease current;
  LocalCluster cluster;
  DurableState state;
  RecordedClients clients;

  /** Returns the release that runs beside the current one. */
  abstract Release getPreviousRelease();

  @BeforeEach
  void findReleases() throws IOException {
    previous =
        InstalledRelease.findInBuildDirectory(
            previousRelease.equals(Release.PREVIOUS)
                ? "previous-release"
                : "release-" + previousRelease.version());
    current = InstalledRelease.installCurrent(directory.resolve("lib"));
  }

  /** Runs {@code steps} under load, and then verifies everything that the clients have seen. */
  void runUnderLoad(
      InstalledRelease creator, Map<String, String> compactionSettings, Executable steps)
      throws Throwable {
    runCommand(
        creator,
        "local up --brokers-per-region 1 --jvm-option=-XX:TieredStopAtLevel=1 --jvm-option=-Xmx256m"
            + " --set controller.offsets_partition_count=3 --set"
            + " transport.heartbeat_timeout_ms=1500");
    try (LocalCluster running = LocalCluster.open(directory)) {
      cluster = running;
      // Broker 6 exists only in the supervisor's state.
      runCommand(creator, "supervisor scale --region a --brokers 2");
      state = new DurableState(cluster);
      state.createState(compactionSettings);
      if (previousRelease.maxFeatureLevel() >= FeatureLevel.LEVEL_2) {
        state.startTransactions();
      }
      try (RecordedClients load = new RecordedClients(cluster, "load")) {
        clients = load;
        clients.startClients();
        clients.awaitProgress(REGIONS);
        steps.execute();
        clients.verifyHistory();
      }
      state.verifyAccessControl();
    }
  }

  String runCommand(InstalledRelease release, String arguments)
      throws IOException, InterruptedException {
    LOG.info("Running '{}' from {}", arguments, release.libDirectory());
    return release.runCommand(0, arguments + " --dir " + directory);
  }

  static String formatRollingUpgrade(String region, InstalledRelease release) {
    return "supervisor upgrade --region " + region + " --lib " + release.libDirectory();
  }

  /** Kills the region and starts it on {@code release}, which must replay the other's WAL. */
  void crashRegion(String region, InstalledRelease release) throws Exception {
    cluster.killRegion(region);
    runCommand(release, "local start-region " + region);
    cluster.awaitInSync(TIMEOUT);
  }

  /** Kills every node, and starts all on {@code release}. */
  void crashCluster(InstalledRelease release) throws Exception {
    cluster.killAll();
    runCommand(release, "local up");
  }

  /** Upgrades the {@code regions} that run the previous release, one at a time, and finalizes. */
  void upgradeAndFinalize(List<String> regions) throws Exception {
    for (String region : regions) {
      runCommand(current, formatRollingUpgrade(region, current));
      state.extendState(region);
    }
    awaitReleases(Map.of(CURRENT_VERSION, List.of(1, 2, 3, 6, 1001, 1002, 1003)));
    awaitAdviceToFinalize();
    assertThat(runCommand(current, "upgrade finalize")).contains("Feature level 3");
    verifyCluster("after finalizing");
    state.extendState("c");
  }

  void awaitAdviceToFinalize() {
    await("the advice to finalize")
        .atMost(TIMEOUT)
        .until(() -> runCommand(current, "status").contains("run 'stretchlog upgrade finalize'"));
  }

  /** Starts region b on {@code release}, and expects its peers to ask for {@code minVersion}. */
  void verifyPeersRefuse(InstalledRelease release, String minVersion) throws Exception {
    cluster.killRegion("b");
    // The state would make the supervisor start another release.
    Files.deleteIfExists(directory.resolve("b/supervisor/state.json"));
    runCommand(release, "local start-region b");
    Path logFile = cluster.getNode(2).getLogFile();
    String refusal = "node 2 needs release " + minVersion + " or later";
    await("a refusal in " + logFile)
        .atMost(TIMEOUT)
        .until(() -> Files.readString(logFile).contains(refusal));
  }

  void isolateRegion(String region, List<String> otherRegions) throws Exception {
    cluster.isolate(region);
    clients.awaitProgress(otherRegions);
    state.extendState(otherRegions.getFirst());
    clients.awaitGroupProgress();
    cluster.heal();
    cluster.awaitInSync(TIMEOUT);
  }

  void wipeDisks(String region) throws Exception {
    for (NodeConfig node : cluster.readConfig().getRegion(region).getNodes()) {
      cluster.getNode(node.id()).wipeDisk();
    }
    clients.awaitProgress(REGIONS);
    cluster.awaitInSync(TIMEOUT);
  }

  void awaitReleases(Map<String, List<Integer>> expected) throws IOException {
    try (ClusterAdmin admin = cluster.createAdmin()) {
      await("the nodes' releases")
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(admin.getStatus().upgrade().nodeIdsByRelease()).isEqualTo(expected));
    }
  }

  void verifyCluster(String phase) throws Exception {
    LOG.info("Verifying the cluster {}", phase);
    cluster.awaitInSync(TIMEOUT);
    clients.awaitProgress(REGIONS);
    state.verifyData();
    for (String region : REGIONS) {
      clients.verifyAcksAreReadable(region);
    }
  }
}
