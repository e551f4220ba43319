package io.stretchlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.supervisor.process.StateFiles;
import io.stretchlog.transport.Release;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Upgrades clusters that release 0.1.0 created, at feature level 0, under recorded load. */
@EnabledIfSystemProperty(
    named = "upgrade",
    matches = "true",
    disabledReason = "run system-tests/build-previous-release, and pass -Dupgrade")
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class LevelZeroUpgradeTest extends UpgradeFixture {
  private InstalledRelease first;

  @Override
  Release getPreviousRelease() {
    return Release.OLDEST_COMPATIBLE;
  }

  @BeforeEach
  void findFirstRelease() throws IOException {
    first = InstalledRelease.findInBuildDirectory("release-0.1.0");
  }

  @Test
  void dataOfTheFirstReleaseOpensAndFinalizesToTheHighestLevel() throws Throwable {
    runUnderLoad(
        first,
        Map.of(),
        () -> {
          crashCluster(current);
          verifyCluster("on the directories of the first release");
          verifyPeersRefuse(first, "0.2.1");
          crashRegion("b", previous);
          state.extendState("b");
          upgradeAndFinalize(List.of("b"));
          enableAdminTls();
          verifyCluster("after a region's restart");
        });
  }

  @Test
  void regionRollsBackAfterThePreviousReleaseHasFinalizedItsOwnLevel() throws Throwable {
    runUnderLoad(
        first,
        Map.of(),
        () -> {
          crashCluster(previous);
          // The controllers' leader is then in another region, on the previous release.
          runCommand(previous, formatRollingUpgrade("b", current));
          awaitAdviceToFinalize();
          assertThat(runCommand(previous, "upgrade finalize"))
              .contains("Feature level 1", "release " + CURRENT_VERSION + " on 2 nodes");
          state.extendState("b");
          runCommand(current, formatRollingUpgrade("b", previous));
          awaitReleases(Map.of("0.2.1", List.of(1, 2, 3, 6, 1001, 1002, 1003)));
          verifyCluster("after the rollback");
        });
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
