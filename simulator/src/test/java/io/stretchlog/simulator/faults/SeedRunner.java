package io.stretchlog.simulator.faults;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs a range of seeds on several threads. With a single seed it prints every event. */
public final class SeedRunner {
  /** The first error of one seed. */
  record Failure(long seed, Throwable error) {
    @Override
    public String toString() {
      return "seed " + seed + ": " + error;
    }
  }

  /** The failures in seed order, and the number of events of each kind in all runs. */
  record Summary(List<Failure> failures, SortedMap<String, Long> eventCounts) {}

  private SeedRunner() {}

  /** Arguments: optionally a scenario option, the first seed, and optionally two counts. */
  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("--degraded")) {
      runScenario(DegradationScenario::new, Arrays.copyOfRange(arguments, 1, arguments.length));
    } else if (arguments.length > 0 && arguments[0].equals("--transactions")) {
      runScenario(TransactionScenario::new, Arrays.copyOfRange(arguments, 1, arguments.length));
    } else if (arguments.length > 0 && arguments[0].equals("--recoveries")) {
      runScenario(
          TransactionScenario::createWithRecovery,
          Arrays.copyOfRange(arguments, 1, arguments.length));
    } else {
      runScenario(Simulation::new, arguments);
    }
  }

  private static void runScenario(Scenario.Factory factory, String[] arguments) {
    if (arguments.length == 0
        || arguments.length > 3
        || !Arrays.stream(arguments).allMatch(argument -> argument.matches("[0-9]{1,9}"))) {
      System.err.println(
          "usage: simulator/run-seeds [--degraded | --transactions | --recoveries] FIRST_SEED"
              + " [SEED_COUNT [THREAD_COUNT]]");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    if (arguments.length == 1) {
      traceScenario(factory.create(firstSeed, true));
      return;
    }
    int threadCount =
        arguments.length > 2
            ? Integer.parseInt(arguments[2])
            : Runtime.getRuntime().availableProcessors();
    long startNanos = System.nanoTime();
    Summary summary =
        runSeeds(
            factory,
            LongStream.range(firstSeed, firstSeed + Integer.parseInt(arguments[1])),
            threadCount,
            System.out::println);
    System.out.printf(
        "%s%n%s seeds, %d failures, %.0f s%n",
        summary.eventCounts(),
        arguments[1],
        summary.failures().size(),
        (System.nanoTime() - startNanos) / 1e9);
    System.exit(summary.failures().isEmpty() ? 0 : 1);
  }

  static Summary runTestSeeds(Scenario.Factory factory, LongStream seeds) {
    int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
    return runSeeds(factory, seeds, threadCount, failure -> {});
  }

  private static Summary runSeeds(
      Scenario.Factory factory,
      LongStream seeds,
      int threadCount,
      Consumer<Failure> failureListener) {
    Map<Long, Failure> failures = new ConcurrentSkipListMap<>();
    SortedMap<String, Long> eventCounts = new ConcurrentSkipListMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      seeds.forEach(seed ->
          executor.execute(() -> {
            try {
              Scenario simulation = factory.create(seed, false);
              simulation.run();
              FaultCluster cluster = simulation.getCluster();
              cluster
                  .trace
                  .getEventCounts()
                  .forEach((kind, count) -> eventCounts.merge(kind, count, Long::sum));
              eventCounts.merge("steps", cluster.scheduler.getStepCount(), Long::sum);
              eventCounts.merge("simulated-millis", cluster.scheduler.getNowMillis(), Long::sum);
            } catch (RuntimeException | Error e) {
              failures.put(seed, new Failure(seed, e));
              failureListener.accept(failures.get(seed));
            }
          }));
    }
    return new Summary(List.copyOf(failures.values()), eventCounts);
  }

  private static void traceScenario(Scenario simulation) {
    try {
      simulation.run();
    } finally {
      System.out.println(simulation.getCluster().options);
      System.out.print(simulation.getCluster().describeReplicas());
    }
  }
}
