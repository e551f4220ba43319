package io.stretchlog.broker;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;

/** The numbers of a broker's event loops, besides its core loop. See docs/threading.md. */
record LoopCounts(int clientLoopCount, int replicaLoopCount) {
  private static final int MAX_CLIENT_LOOP_COUNT = 32;

  /** With more, the core loop is saturated before the others are half busy. */
  private static final int MAX_DEFAULT_COUNT = 4;

  /**
   * With fewer processors, hand-offs cost CPU time that the collector and the disk threads need.
   */
  private static final int MIN_PROCESSOR_COUNT = 3;

  // Each loop wakes up by itself, which costs CPU time. A write passes replica loops more often
  // than client loops, so their queues must be shorter. See journal/capacity-profile.md.
  private static final float PROCESSORS_PER_CLIENT_LOOP = 4;
  private static final float PROCESSORS_PER_REPLICA_LOOP = 3;

  /** Returns the counts for the processors that this JVM may use. */
  static LoopCounts readFrom(Tuning tuning) {
    return compute(tuning, Runtime.getRuntime().availableProcessors());
  }

  static LoopCounts compute(Tuning tuning, int processorCount) {
    int networkThreadCount = tuning.get(Settings.KAFKA_NETWORK_THREADS);
    return new LoopCounts(
        networkThreadCount > 0
            ? Math.min(networkThreadCount, MAX_CLIENT_LOOP_COUNT)
            : resolveCount(
                tuning.get(Settings.BROKER_CLIENT_LOOPS),
                processorCount,
                PROCESSORS_PER_CLIENT_LOOP),
        resolveCount(
            tuning.get(Settings.BROKER_REPLICA_LOOPS),
            processorCount,
            PROCESSORS_PER_REPLICA_LOOP));
  }

  private static int resolveCount(
      int configuredCount, int processorCount, float processorsPerLoop) {
    if (configuredCount != Settings.AUTOMATIC_LOOP_COUNT) {
      return configuredCount;
    }
    return processorCount < MIN_PROCESSOR_COUNT
        ? 0
        : Math.min(Math.round(processorCount / processorsPerLoop), MAX_DEFAULT_COUNT);
  }
}
