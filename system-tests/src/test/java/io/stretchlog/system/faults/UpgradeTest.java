package io.stretchlog.system.faults;

import static io.stretchlog.local.LocalCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.transport.Release;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Upgrades a cluster that the previous release created, under recorded load: with cuts and empty
 * disks while the releases are mixed, a rollback, and a crash of all nodes after finalizing.
 */
@EnabledIfSystemProperty(
    named = "upgrade",
    matches = "true",
    disabledReason = "run system-tests/build-previous-release, and pass -Dupgrade")
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class UpgradeTest extends UpgradeFixture {
  @Override
  Release getPreviousRelease() {
    return Release.PREVIOUS;
  }

  @Test
  void upgradeAndRollbackUnderLoadLoseNothing() throws Throwable {
    runUnderLoad(
        previous,
        Map.of("segment.ms", "1000"),
        () -> {
          runMixedReleases();
          rollBackRegions();
          upgradeAndFinalize(REGIONS);
          // Scripts and supervisors may be upgraded later than the nodes.
          assertThat(runCommand(previous, "status")).contains("0 misplaced");
          runCommand(previous, "broker restart 6");
          refusePreviousRelease();
          crashCluster(current);
          verifyCluster("after a crash of all nodes");
        });
  }

  private void runMixedReleases() throws Exception {
    runCommand(previous, formatRollingUpgrade("a", current));
    awaitReleases(
        Map.of(
            previousRelease.version(),
            List.of(2, 3, 1002, 1003),
            CURRENT_VERSION,
            List.of(1, 6, 1001)));
    assertThat(runCommand(current, "status"))
        .contains(
            "Feature level " + previousRelease.maxFeatureLevel(),
            "release " + previousRelease.version() + " on",
            "release " + CURRENT_VERSION + " on",
            "in progress");
    // Every quorum now spans both releases.
    isolateRegion("b", List.of("a", "c"));
    isolateRegion("a", List.of("b", "c"));
    wipeDisks("a");
    verifyCluster("after the current release copied from the previous one");

    crashRegion("b", current);
    wipeDisks("c");
    verifyCluster("after the previous release copied from the current one");
    assertThat(current.runCommand(1, "upgrade finalize --dir " + directory))
        .contains(previousRelease.version(), "[3, 1003]");
  }

  private void rollBackRegions() throws Exception {
    state.extendState("b");
    crashRegion("b", previous);
    runCommand(current, formatRollingUpgrade("a", previous));
    awaitReleases(Map.of(previousRelease.version(), List.of(1, 2, 3, 6, 1001, 1002, 1003)));
    verifyCluster("after the rollback");
  }

  private void refusePreviousRelease() throws Exception {
    assertThat(current.runCommand(1, formatRollingUpgrade("b", previous) + " --dir " + directory))
        .contains("needs release " + CURRENT_VERSION + " or later");
    cluster.getNode(2).killAndHold();
    assertThat(previous.runCommand(1, "run broker --id 2 --config " + cluster.getConfigFile()))
        .contains("has format version " + FormatVersion.MAX_SUPPORTED);

    // On an empty disk the previous release starts, and its peers refuse it.
    cluster.getNode(2).wipeDisk();
    verifyPeersRefuse(previous, CURRENT_VERSION);
    crashRegion("b", current);
  }
}
