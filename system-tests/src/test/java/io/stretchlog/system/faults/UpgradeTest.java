package io.stretchlog.system.faults;

import static io.stretchlog.local.LocalCluster.REGIONS;
import static io.stretchlog.system.faults.RecordedClients.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.supervisor.process.StateFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Upgrades a cluster that release 0.1.0 created, under recorded load: with cuts and empty disks
 * while the releases are mixed, a rollback, and a crash of all nodes after finalizing.
 */
@EnabledIfSystemProperty(
    named = "upgrade",
    matches = "true",
    disabledReason = "run system-tests/build-previous-release, and pass -Dupgrade")
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class UpgradeTest extends UpgradeFixture {
  @Test
  void upgradeAndRollbackUnderLoadLoseNothing() throws Throwable {
    runUnderLoad(
        "previous-release",
        Map.of(),
        () -> {
          runMixedReleases();
          rollBackRegions();
          upgradeAndFinalize();
          refusePreviousRelease();
          cluster.killAll();
          LocalCluster.start(directory, new LocalOptions());
          verifyCluster("after a crash of all nodes");
          enableAdminTls();
        });
  }

  private void runMixedReleases() throws Exception {
    runCommand(previous, formatRollingUpgrade("a", current));
    awaitReleases(Map.of("0.1.0", List.of(2, 3, 1002, 1003), "0.2.1", List.of(1, 6, 1001)));
    assertThat(runCommand(current, "status"))
        .contains("Feature level 0", "release 0.1.0 on", "release 0.2.1 on");
    // Every quorum now spans both releases.
    isolateRegion("b", List.of("a", "c"));
    isolateRegion("a", List.of("b", "c"));
    wipeDisks("a");
    verifyCluster("after the current release copied from the previous one");

    crashRegion("b", current);
    wipeDisks("c");
    verifyCluster("after the previous release copied from the current one");
    assertThat(current.runCommand(1, "upgrade finalize --dir " + directory))
        .contains("release 0.1.0");
  }

  private void rollBackRegions() throws Exception {
    state.extendState("b");
    crashRegion("b", previous);
    runCommand(current, formatRollingUpgrade("a", previous));
    assertThat(runCommand(current, "status"))
        .contains("every reachable controller runs release 0.1.0");
    verifyCluster("after the rollback");
  }

  private void upgradeAndFinalize() throws Exception {
    for (String region : REGIONS) {
      runCommand(current, formatRollingUpgrade(region, current));
      state.extendState(region);
    }
    awaitReleases(Map.of("0.2.1", List.of(1, 2, 3, 6, 1001, 1002, 1003)));
    await("the advice to finalize")
        .atMost(TIMEOUT)
        .until(() -> runCommand(current, "status").contains("run 'stretchlog upgrade finalize'"));
    assertThat(runCommand(current, "upgrade finalize")).contains("Feature level 1");
    verifyCluster("after finalizing");
    state.extendState("c");
    // Scripts and supervisors may be upgraded later than the nodes.
    assertThat(runCommand(previous, "status")).contains("0 misplaced");
    runCommand(previous, "broker restart 6");
  }

  private void refusePreviousRelease() throws Exception {
    assertThat(current.runCommand(1, formatRollingUpgrade("b", previous) + " --dir " + directory))
        .contains("needs release 0.2.0 or later");
    cluster.getNode(2).killAndHold();
    assertThat(previous.runCommand(1, "run broker --id 2 --config " + cluster.getConfigFile()))
        .contains("has format version 2");

    // On an empty disk the previous release starts, and its peers refuse it.
    cluster.getNode(2).wipeDisk();
    cluster.killRegion("b");
    // The state would make the supervisor start the current release.
    Files.delete(directory.resolve("b/supervisor/state.json"));
    runCommand(previous, "local start-region b");
    Path logFile = cluster.getNode(2).getLogFile();
    await("a refusal in " + logFile)
        .atMost(TIMEOUT)
        .until(() -> Files.readString(logFile).contains("node 2 needs release 0.2.0 or later"));
    crashRegion("b", current);
  }

  private void enableAdminTls() throws Exception {
    ClusterConfig config = ConfigFile.read(cluster.getConfigFile());
    ClusterConfig changed =
        config.withTuning(config.tuning().with(Settings.CONTROLLER_ADMIN_TLS, true));
    StateFiles.writeText(
        cluster.getConfigFile(), ConfigFile.format(changed, cluster.getConfigFile()));
    runCommand(current, "supervisor rolling-restart --region b");
    cluster = LocalCluster.open(directory);
    assertThat(runCommand(current, "status-page --via b")).contains("https://");
    assertThat(runCommand(current, "status --via b")).contains("led by controller");
  }
}
