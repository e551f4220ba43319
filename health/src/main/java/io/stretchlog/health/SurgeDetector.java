package io.stretchlog.health;

/**
 * Decides whether added load explains the delays of this node's event loop and disk. It does if the
 * node has replicated more since they began than it did before. After a pause or a stall, a node
 * only catches up. See journal/overload-control.md.
 */
final class SurgeDetector {
  private static final double MIN_THROUGHPUT_RATIO = 1.15;

  /** A lower throughput, of both directions together, overloads no node. */
  private static final double MIN_BYTES_PER_SECOND = 1e6;

  // Surpluses, in seconds of the usual throughput.
  private static final double MIN_SURPLUS_SECONDS = 0.05;
  private static final double MAX_SURPLUS_SECONDS = 1;

  private static final double SMOOTHING_NANOS = 1e9;

  /** A lasting load becomes the usual one, or it would excuse a mild fault for ever. */
  private static final double DELAYED_SMOOTHING_NANOS = 600e9;

  private final HealthTimeouts timeouts;
  private final ThroughputShortfall shortfall;
  private double usualBytesPerSecond;

  // The usual throughput at the starts of the present and the previous period without delays.
  private double periodStartBytesPerSecond;
  private double earlierBytesPerSecond;
  private long periodNanos;

  private double surplusSeconds;
  private long promptNanos = Long.MAX_VALUE / 2;

  SurgeDetector(HealthTimeouts timeouts) {
    this.timeouts = timeouts;
    shortfall = new ThroughputShortfall(timeouts);
  }

  /** {@code elapsedNanos} includes the pauses of the loop. */
  void recordTick(long newBytes, boolean isDelayed, long elapsedNanos) {
    promptNanos = isDelayed ? 0 : promptNanos + elapsedNanos;
    // Admission makes the delays of an overload intermittent.
    boolean hasDelays =
        promptNanos < (isSurging() ? timeouts.holdNanos() : timeouts.impairmentNanos());
    if (hasDelays && periodNanos >= 0) {
      // A surge precedes the first delay that it causes, and must not count as usual.
      usualBytesPerSecond = Math.min(usualBytesPerSecond, earlierBytesPerSecond);
      periodNanos = -1;
    } else if (!hasDelays) {
      advancePeriod(elapsedNanos);
    }
    shortfall.recordTick(newBytes, hasDelays, elapsedNanos);
    double smoothingNanos = hasDelays ? DELAYED_SMOOTHING_NANOS : SMOOTHING_NANOS;
    usualBytesPerSecond +=
        (1e9 * (double) newBytes - usualBytesPerSecond * (double) elapsedNanos)
            / Math.max(smoothingNanos, (double) elapsedNanos);
    double expectedBytesPerSecond =
        Math.max(MIN_BYTES_PER_SECOND, MIN_THROUGHPUT_RATIO * usualBytesPerSecond);
    double addedSeconds = (double) newBytes / expectedBytesPerSecond - 1e-9 * (double) elapsedNanos;
    surplusSeconds =
        hasDelays
            ? Math.clamp(surplusSeconds + addedSeconds, -MAX_SURPLUS_SECONDS, MAX_SURPLUS_SECONDS)
            : 0;
  }

  private void advancePeriod(long elapsedNanos) {
    periodNanos += elapsedNanos;
    if (periodNanos >= timeouts.idleTickNanos()) {
      periodNanos = 0;
      earlierBytesPerSecond = periodStartBytesPerSecond;
      periodStartBytesPerSecond = usualBytesPerSecond;
    }
  }

  boolean isSurging() {
    return surplusSeconds > MIN_SURPLUS_SECONDS;
  }

  /** Returns whether the node is surging, and still has at least half of that throughput. */
  boolean explainsDelays() {
    return isSurging() && shortfall.getNanos() < timeouts.impairmentNanos();
  }
}
