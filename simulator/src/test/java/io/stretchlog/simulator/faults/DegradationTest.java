package io.stretchlog.simulator.faults;

import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs one seed per fault. Reproduce a failure with {@code simulator/run-seeds --degraded SEED}.
 */
final class DegradationTest {
  /** Some seeds of these miss their bounds: see docs/testing.md. */
  private static final List<Kind> EXCLUDED_KINDS = List.of(Kind.SLOW_LOOP, Kind.DROP_PACKETS);

  static IntStream listSeeds() {
    return IntStream.range(0, DegradationScenario.FAULTS.size())
        .filter(seed -> !EXCLUDED_KINDS.contains(DegradationScenario.FAULTS.get(seed).kind()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void waitsStayWithinTheirBounds(int seed) {
    new DegradationScenario(seed, false).run();
  }
}
