package io.stretchlog.transport;

import java.util.random.RandomGenerator;

/** One direction between two regions, or inside one: a single queue, then a delay. */
final class SimulatedLink {
  private static final long MIN_RETRANSMIT_NANOS = 200_000_000;

  long latencyNanos;
  long jitterNanos;
  long bytesPerSecond;
  double lossProbability;
  boolean cut;
  long carriedBytes;
  private long busyUntilNanos;

  SimulatedLink(long latencyNanos) {
    this.latencyNanos = latencyNanos;
    jitterNanos = latencyNanos / 20;
  }

  /** Queues a segment now and returns how long it takes to arrive. */
  long transmit(long nowNanos, long byteCount, double endLossProbability, RandomGenerator random) {
    carriedBytes += byteCount;
    long delayNanos = latencyNanos + (jitterNanos > 0 ? random.nextLong(jitterNanos) : 0);
    if (bytesPerSecond > 0) {
      busyUntilNanos =
          Math.max(busyUntilNanos, nowNanos) + byteCount * 1_000_000_000L / bytesPerSecond;
      delayNanos += busyUntilNanos - nowNanos;
    }
    // Every loss costs a retransmission timeout, doubled each time: TCP without fast retransmit.
    long timeoutNanos = MIN_RETRANSMIT_NANOS + 2 * latencyNanos;
    double probability = Math.max(lossProbability, endLossProbability);
    while (probability > 0 && random.nextDouble() < probability) {
      delayNanos += timeoutNanos;
      timeoutNanos = Math.min(2 * timeoutNanos, 120_000_000_000L);
    }
    return delayNanos;
  }
}
