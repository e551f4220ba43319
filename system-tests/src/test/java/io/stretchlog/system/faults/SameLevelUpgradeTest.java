package io.stretchlog.system.faults;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Upgrades a cluster of release 0.2.0, which has the current feature level, under recorded load.
 */
@EnabledIfSystemProperty(
    named = "upgrade",
    matches = "true",
    disabledReason = "run system-tests/build-previous-release, and pass -Dupgrade")
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class SameLevelUpgradeTest extends UpgradeFixture {
  @Test
  void upgradeAndRollbackUnderLoadLoseNothing() throws Throwable {
    runUnderLoad(
        "release-0.2.0",
        Map.of("segment.ms", "1000"),
        () -> {
          runCommand(previous, formatRollingUpgrade("a", current));
          awaitReleases(Map.of("0.2.0", List.of(2, 3, 1002, 1003), "0.2.1", List.of(1, 6, 1001)));
          // Every quorum now spans both releases.
          isolateRegion("b", List.of("a", "c"));
          wipeDisks("a");
          crashRegion("b", current);
          wipeDisks("c");
          verifyCluster("after each release copied from the other");

          state.extendState("b");
          crashRegion("b", previous);
          verifyCluster("after a rollback");

          for (String region : List.of("b", "c")) {
            runCommand(current, formatRollingUpgrade(region, current));
            state.extendState(region);
          }
          awaitReleases(Map.of("0.2.1", List.of(1, 2, 3, 6, 1001, 1002, 1003)));
          cluster.killAll();
          LocalCluster.start(directory, new LocalOptions());
          verifyCluster("after a crash of all nodes");
        });
  }
}
