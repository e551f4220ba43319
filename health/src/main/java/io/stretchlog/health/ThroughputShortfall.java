package io.stretchlog.health;

/**
 * Measures for how long a throughput has been below half of its recent level. Overload keeps the
 * throughput, and with fewer leaders the links carry only two thirds of it. So during an overload,
 * only such a shortfall shows that another node would do better.
 */
final class ThroughputShortfall {
  private static final double EXPECTED_SHARE = 0.5;

  private final HealthTimeouts timeouts;
  private double levelBytesPerSecond;
  private long shortfallNanos;

  ThroughputShortfall(HealthTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** Without {@code isDelayed}, a low throughput is a low demand. */
  void recordTick(long newBytes, boolean isDelayed, long elapsedNanos) {
    double expectedBytesPerSecond = Math.max(1, EXPECTED_SHARE * levelBytesPerSecond);
    long deliveredNanos = (long) (1e9 * (double) newBytes / expectedBytesPerSecond);
    shortfallNanos =
        isDelayed
            ? Math.clamp(
                shortfallNanos + elapsedNanos - deliveredNanos, 0, 2 * timeouts.impairmentNanos())
            : 0;
    double periodNanos = (double) Math.max(timeouts.holdNanos(), elapsedNanos);
    levelBytesPerSecond +=
        (1e9 * (double) newBytes - levelBytesPerSecond * (double) elapsedNanos) / periodNanos;
  }

  /** Returns how far deliveries are behind half of the level; in a stall, that is its duration. */
  long getNanos() {
    return shortfallNanos;
  }
}
