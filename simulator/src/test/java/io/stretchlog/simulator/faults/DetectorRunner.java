package io.stretchlog.simulator.faults;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import java.util.Arrays;
import java.util.Optional;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Runs the detectors of planted bugs. A detector is an {@link Invariant}, or a test class or method
 * relative to {@code io.stretchlog}.
 */
public final class DetectorRunner {
  /**
   * Misses a bug that one seed in 20 catches with a probability of 1e-9. Rarer ones need a test.
   */
  private static final int MAX_SEED_COUNT = 400;

  private DetectorRunner() {}

  /** Arguments: the expected outcome, {@code fail} or {@code pass}, and the detectors. */
  public static void main(String[] arguments) {
    boolean isFailureExpected = arguments[0].equals("fail");
    for (String detector : Arrays.stream(arguments).skip(1).distinct().toList()) {
      boolean isTest = detector.contains(".");
      // SimulationTest runs the seeds without a bug.
      Optional<String> failure =
          isTest
              ? runTest("io.stretchlog." + detector)
              : isFailureExpected ? findViolation(Invariant.valueOf(detector)) : Optional.empty();
      failure.ifPresent(System.out::println);
      if (failure.isPresent() != isFailureExpected) {
        System.out.println(detector + " was expected to " + arguments[0]);
        System.exit(1);
      }
    }
    System.exit(0);
  }

  private static Optional<String> runTest(String name) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(name.contains("#") ? selectMethod(name) : selectClass(name))
                .build(),
            listener);
    TestExecutionSummary summary = listener.getSummary();
    if (summary.getTestsStartedCount() == 0) {
      throw new IllegalArgumentException("no test matches " + name);
    }
    return summary.getFailures().stream()
        .map(failure -> failure.getTestIdentifier().getLegacyReportingName() + " fails")
        .findFirst();
  }

  private static Optional<String> findViolation(Invariant expected) {
    for (long seed = 1; seed <= MAX_SEED_COUNT; seed++) {
      try {
        new Simulation(seed, false).run();
      } catch (RuntimeException | AssertionError e) {
        if (e instanceof Invariant.Violation violation && violation.invariant == expected) {
          return Optional.of("seed " + seed + " violates " + expected);
        }
        System.out.println(new SeedRunner.Failure(seed, e));
      }
    }
    return Optional.empty();
  }
}
