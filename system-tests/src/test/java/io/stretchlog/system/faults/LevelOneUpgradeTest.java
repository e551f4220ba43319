package io.stretchlog.system.faults;

import io.stretchlog.transport.Release;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Runs {@link UpgradeTest} on a cluster that release 0.2.1 created. */
@EnabledIfSystemProperty(
    named = "upgrade",
    matches = "true",
    disabledReason = "run system-tests/build-previous-release, and pass -Dupgrade")
class LevelOneUpgradeTest extends UpgradeTest {
  @Override
  Release getPreviousRelease() {
    return Release.OLDEST_COMPATIBLE;
  }
}
