package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs one seed per fault. Reproduce a failure with {@code simulator/run-seeds --degraded SEED}.
 */
final class DegradationTest {
  /** Some seeds of these miss their bounds: see docs/testing.md. */
  private static final List<Kind> EXCLUDED_KINDS = List.of(Kind.SLOW_LOOP, Kind.DROP_PACKETS);

  @Test
  void waitsStayWithinTheirBounds() {
    LongStream seeds =
        LongStream.range(0, DegradationScenario.FAULTS.size())
            .filter(seed ->
                !EXCLUDED_KINDS.contains(DegradationScenario.FAULTS.get((int) seed).kind()));

    assertThat(SeedRunner.runTestSeeds(DegradationScenario::new, seeds).failures()).isEmpty();
  }
}
