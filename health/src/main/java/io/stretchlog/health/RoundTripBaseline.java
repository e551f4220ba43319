package io.stretchlog.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The usual round-trip time to one peer: the minimum of a period. A minimum of all time would leave
 * the peer degraded for ever after one wrong sample, or after a lasting change of route.
 */
final class RoundTripBaseline {
  /** A node that starts during a fault must not take the faulty link for the usual one. */
  private static final long MAX_BASELINE_NANOS = MILLISECONDS.toNanos(150);

  private static final long PERIOD_NANOS = SECONDS.toNanos(30);

  /** The period while even its minimum counts as slow. */
  private static final long SLOW_PERIOD_NANOS = SECONDS.toNanos(600);

  private final long minSlowExcessNanos;
  private long baselineNanos = MAX_BASELINE_NANOS;
  private long periodMinNanos = Long.MAX_VALUE;
  private long periodNanos;

  RoundTripBaseline(HealthTimeouts timeouts) {
    minSlowExcessNanos = 2 * timeouts.lateResponseNanos();
  }

  /** {@code elapsedNanos} is the time for which {@code roundTripNanos} has held. */
  void addSample(long roundTripNanos, long elapsedNanos) {
    baselineNanos = Math.min(baselineNanos, roundTripNanos);
    periodMinNanos = Math.min(periodMinNanos, roundTripNanos);
    periodNanos += elapsedNanos;
    boolean isSlow = periodMinNanos - baselineNanos > getMaxExcessNanos();
    if (periodNanos >= (isSlow ? SLOW_PERIOD_NANOS : PERIOD_NANOS)) {
      baselineNanos = Math.min(periodMinNanos, MAX_BASELINE_NANOS);
      periodMinNanos = Long.MAX_VALUE;
      periodNanos = 0;
    }
  }

  long getNanos() {
    return baselineNanos;
  }

  /** Returns by how much a round trip must exceed the baseline to count as slow. */
  long getMaxExcessNanos() {
    return Math.max(baselineNanos, minSlowExcessNanos);
  }
}
