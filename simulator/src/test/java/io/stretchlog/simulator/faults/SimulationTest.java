package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.Arrays;
import java.util.stream.LongStream;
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
        SeedRunner.runTestSeeds(Simulation::new, LongStream.rangeClosed(1, SEED_COUNT));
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
            "kafka-produce-NONE",
            "kafka-produce-NETWORK_EXCEPTION",
            "kafka-produce-NOT_LEADER_OR_FOLLOWER",
            "kafka-produce-NOT_ENOUGH_REPLICAS_AFTER_APPEND",
            "kafka-fetch-NONE",
            "kafka-fetch-NOT_LEADER_OR_FOLLOWER",
            "kafka-offsets-NONE",
            "kafka-offsets-NOT_COORDINATOR",
            "chunked-snapshot",
            "large-snapshot",
            "producer-eviction",
            "evicted-producer-restored",
            "topic-with-data-deleted",
            "single-copy-recovery",
            "single-copy-recovery-during-gap",
            "move-completed",
            "permitted-stop",
            "permitted-wipe");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void seedReproducesTheRun(long seed) {
    assertThat(computeDigest(seed)).isEqualTo(computeDigest(seed));
  }

  private static long computeDigest(long seed) {
    Simulation simulation = new Simulation(seed, false);
    simulation.run();
    return simulation.getCluster().trace.getDigest();
  }
}
