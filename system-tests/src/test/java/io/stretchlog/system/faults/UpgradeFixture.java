package io.stretchlog.system.faults;

import static io.stretchlog.local.LocalCluster.REGIONS;
import static io.stretchlog.system.faults.RecordedClients.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.metadata.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster that an earlier release has created, with recorded load and faults. */
abstract class UpgradeFixture {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeFixture.class);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  InstalledRelease previous;
  InstalledRelease current;
  LocalCluster cluster;
  DurableState state;
  RecordedClients clients;

  /** Runs {@code steps} under load, and then verifies everything that the clients have seen. */
  void runUnderLoad(
      String releaseDirectoryName, Map<String, String> compactionSettings, Executable steps)
      throws Throwable {
    previous = InstalledRelease.findInBuildDirectory(releaseDirectoryName);
    current = InstalledRelease.installCurrent(directory.resolve("lib"));
    runCommand(
        previous,
        "local up --brokers-per-region 1 --jvm-option=-XX:TieredStopAtLevel=1 --jvm-option=-Xmx256m"
            + " --set controller.offsets_partition_count=3 --set"
            + " transport.heartbeat_timeout_ms=1500");
    try (LocalCluster running = LocalCluster.open(directory)) {
      cluster = running;
      // Broker 6 exists only in the supervisor's state.
      runCommand(previous, "supervisor scale --region a --brokers 2");
      state = new DurableState(cluster);
      state.createState(compactionSettings);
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
          .untilAsserted(() ->
              assertThat(admin.findUpgradeStatus().map(UpgradeStatus::nodeIdsByRelease))
                  .contains(expected));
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
