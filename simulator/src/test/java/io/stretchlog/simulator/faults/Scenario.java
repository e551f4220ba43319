package io.stretchlog.simulator.faults;

/** One random run, fully determined by its seed. */
interface Scenario {
  /** A constructor of a scenario. */
  interface Factory {
    Scenario create(long seed, boolean isTracePrinted);
  }

  FaultCluster getCluster();

  /** Throws {@link Invariant.Violation} at the first violation. */
  void run();
}
