package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.SharedLinkSimulation.Measurement;

/** Prints the pacing figures of docs/catch-up.md. Too slow for the build; run it as a program. */
final class PacingComparison {
  private static final int SEED_COUNT = 3;

  private PacingComparison() {}

  public static void main(String[] args) {
    System.out.println(
        "| Pacing | Connections | Mbit/s | RTT | Spare used | Live p99 rise | Slowest share | Ended"
            + " sessions |");
    for (int mbit : new int[] {100, 1000}) {
      for (int pairCount : new int[] {3, 30, 90}) {
        for (int rttMillis : new int[] {20, 40}) {
          printRow("delay", pairCount, mbit, rttMillis, BackfillConfig.DEFAULT);
        }
      }
    }
    for (int percent : new int[] {50, 90, 110}) {
      long bytesPerSecond = 125_000_000L * 6 / 10 / 30 * percent / 100;
      printRow(
          "cap " + percent + "%", 30, 1000, 40, new BackfillConfig(0, bytesPerSecond, 0, 0, false));
    }
    printRow("none", 30, 1000, 40, new BackfillConfig(0, 0, 0, 0, false));
  }

  /** Prints the worst value of each column over all seeds. */
  private static void printRow(
      String name, int pairCount, int mbit, int rttMillis, BackfillConfig config) {
    double spareFraction = Double.MAX_VALUE;
    double riseMillis = 0;
    double slowestShare = 1;
    long endedSessionCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation =
          new SharedLinkSimulation(seed, pairCount, mbit * 125_000L, rttMillis, config);
      Measurement idle = simulation.measureFor(3_000);
      simulation.startBackfill(2_000);
      Measurement busy = simulation.measureFor(60_000);
      spareFraction = Math.min(spareFraction, busy.spareFraction());
      riseMillis = Math.max(riseMillis, busy.liveP99Millis() - idle.liveP99Millis());
      slowestShare = Math.min(slowestShare, busy.slowestShare());
      endedSessionCount = Math.max(endedSessionCount, busy.endedSessionCount());
    }
    System.out.printf(
        "| %s | %d | %d | %d ms | %.0f%% | %.1f ms | %.2f | %d |%n",
        name,
        pairCount,
        mbit,
        rttMillis,
        100 * spareFraction,
        riseMillis,
        slowestShare,
        endedSessionCount);
  }
}
