package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.simulator.faults.DegradationScenario.Bound;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import io.stretchlog.simulator.faults.SeedRunner.Failure;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reproduce a failure with a fault of 60 s by {@code simulator/run-seeds --degraded SEED}. */
final class DegradationTest {
  private static final int FAULT_COUNT = DegradationScenario.FAULTS.size();
  private static final int SEEDS_PER_ROUND = 4 * FAULT_COUNT;
  private static final int MAX_SEED_COUNT = 30 * SEEDS_PER_ROUND;
  private static final long JAVA_REQUEST_TIMEOUT_MILLIS = 30_000;

  /** Runs one seed per fault. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 60_000})
  void waitsStayWithinTheirBounds(long faultMillis) {
    Scenario.Factory factory =
        (seed, isTracePrinted) ->
            new DegradationScenario(
                seed, isTracePrinted, faultMillis, getFailingBounds(seed, faultMillis));
    assertThat(SeedRunner.runTestSeeds(factory, LongStream.range(0, FAULT_COUNT)).failures())
        .isEmpty();
  }

  /** Expected failures. It searches, because each commit changes which seeds show them. */
  @ParameterizedTest
  @CsvSource({"POWER_OFF, 20000", "SLOW_LOOP, 60000", "DROP_PACKETS, 60000"})
  void knownIssueStillMissesItsBound(Kind kind, long faultMillis) {
    Scenario.Factory factory =
        (seed, isTracePrinted) ->
            new DegradationScenario(seed, isTracePrinted, faultMillis, Set.of());
    List<Failure> failures = List.of();
    for (int start = 0; failures.isEmpty() && start < MAX_SEED_COUNT; start += SEEDS_PER_ROUND) {
      LongStream seeds =
          LongStream.range(start, start + SEEDS_PER_ROUND)
              .filter(seed -> DegradationScenario.getFault(seed).kind() == kind);
      failures = SeedRunner.runTestSeeds(factory, seeds).failures();
    }
    assertThat(failures)
        .isNotEmpty()
        .allMatch(failure ->
            failure.error() instanceof Invariant.Violation violation
                && violation.invariant == Invariant.BOUNDED_WAIT);
    // These seeds must miss only what docs/testing.md records, and not the 15 s of the guarantee.
    Set<Bound> statedBounds =
        switch (kind) {
          case POWER_OFF -> Set.of(Bound.LOCAL_DELIVERY);
          case SLOW_LOOP -> Set.of(Bound.LOCAL_WRITE, Bound.REMOTE_WRITE, Bound.REMOTE_P99);
          case DROP_PACKETS -> Set.of(Bound.LOCAL_WRITE, Bound.REMOTE_WRITE, Bound.REMOTE_P99);
          default -> Set.of();
        };
    Scenario.Factory relaxedFactory =
        (seed, isTracePrinted) ->
            new DegradationScenario(seed, isTracePrinted, faultMillis, statedBounds);
    LongStream failedSeeds = failures.stream().mapToLong(Failure::seed);
    assertThat(SeedRunner.runTestSeeds(relaxedFactory, failedSeeds).failures()).isEmpty();
  }

  /** The rows of docs/known-issues.md. */
  private static Set<Bound> getFailingBounds(long seed, long faultMillis) {
    return switch (DegradationScenario.getFault(seed).kind()) {
      case POWER_OFF ->
          faultMillis < JAVA_REQUEST_TIMEOUT_MILLIS ? Set.of(Bound.LOCAL_DELIVERY) : Set.of();
      case SLOW_LOOP -> Set.of(Bound.LOCAL_PINNED_WRITE, Bound.REMOTE_WRITE, Bound.REMOTE_P99);
      case DROP_PACKETS -> Set.of(Bound.LOCAL_WRITE);
      default -> Set.of();
    };
  }
}
