package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs fixed seeds of the random simulation. Reproduce a failure with {@code simulator/run-seeds
 * SEED}.
 */
final class SimulationTest {
  private static final int SEED_COUNT = 120;

  @Test
  void invariantsHoldAndEveryKindOfFaultOccurs() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(
            1, SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()), failure -> {});
    assertThat(summary.failures()).isEmpty();
    assertThat(summary.eventCounts())
        .containsKeys(
            Arrays.stream(Kind.values()).map(kind -> "fault-" + kind).toArray(String[]::new))
        .containsKeys(
            "fault-RESTORE_DISK",
            "gap",
            "election-during-gap",
            "membership-change-during-gap",
            "log-start-during-gap",
            "disk-loss-during-gap",
            "late-outcome-absent",
            "late-outcome-stored",
            "log-start",
            "chunked-snapshot",
            "large-snapshot",
            "producer-eviction",
            "evicted-producer-restart",
            "topic-with-data-deleted",
            "single-copy-recovery",
            "single-copy-recovery-during-gap",
            "move-completed",
            "permitted-stop",
            "permitted-wipe");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void seedReproducesTheRun(long seed) {
    assertThat(computeDigest(seed)).isEqualTo(computeDigest(seed));
  }

  private static long computeDigest(long seed) {
    Simulation simulation = new Simulation(seed, false);
    simulation.run();
    return simulation.getCluster().trace.getDigest();
  }
}
