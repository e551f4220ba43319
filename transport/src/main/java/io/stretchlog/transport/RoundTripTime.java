package io.stretchlog.transport;

/**
 * Round-trip times measured by the heartbeats of a session. {@code recentNanos - minNanos} is the
 * queueing delay on the path.
 *
 * @param minNanos the smallest sample of the session
 * @param recentNanos the smallest of the last few samples, which filters scheduling noise
 * @param sampleCount the number of samples so far; both times are 0 while it is 0
 */
public record RoundTripTime(long minNanos, long recentNanos, long sampleCount) {
  public static final RoundTripTime UNKNOWN = new RoundTripTime(0, 0, 0);

  /** A minimum over three samples hides a retransmission or a late wake-up, but not a queue. */
  public static final int RECENT_SAMPLE_COUNT = 3;
}
