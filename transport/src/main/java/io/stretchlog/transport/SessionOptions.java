package io.stretchlog.transport;

/**
 * Timeouts and limits of peer sessions. All nodes of a cluster should use the same values.
 *
 * @param heartbeatIntervalMillis the heartbeat period for {@link PeerInterest#FAST}; slow sessions
 *     use 5 times as much
 * @param heartbeatTimeoutMillis the silence that ends a fast session; slow sessions allow 6 times
 *     as much
 * @param stallTimeoutMillis how long the live connection or the core loop may make no progress; the
 *     bulk connection is allowed 3 times as much
 * @param maxQueuedBytes the backlog on one channel at which a further send ends the session
 * @param relayEnabled whether to dial through a third region when the direct path fails
 */
public record SessionOptions(
    long heartbeatIntervalMillis,
    long heartbeatTimeoutMillis,
    long stallTimeoutMillis,
    long maxQueuedBytes,
    boolean relayEnabled) {
  /** The arithmetic behind these values is in journal/liveness-under-packet-loss.md. */
  public static final SessionOptions DEFAULT = new SessionOptions(100, 500, 5_000, 96 << 20, true);

  /** The heartbeat period of a slow session, in those of a fast one. */
  public static final int SLOW_INTERVAL_FACTOR = 5;

  public SessionOptions {
    if (heartbeatIntervalMillis <= 0 || heartbeatTimeoutMillis < 3 * heartbeatIntervalMillis) {
      throw new IllegalArgumentException(
          "the heartbeat interval (%d ms) must be positive and at most a third of the timeout (%d ms)"
              .formatted(heartbeatIntervalMillis, heartbeatTimeoutMillis));
    }
    if (stallTimeoutMillis < heartbeatTimeoutMillis) {
      throw new IllegalArgumentException(
          "the stall timeout (%d ms) must be at least the heartbeat timeout (%d ms)"
              .formatted(stallTimeoutMillis, heartbeatTimeoutMillis));
    }
    if (maxQueuedBytes <= 0) {
      throw new IllegalArgumentException("maxQueuedBytes must be positive: " + maxQueuedBytes);
    }
  }

  /**
   * Returns a copy with other heartbeat times, and a stall timeout that is long enough for them.
   */
  public SessionOptions withHeartbeat(long intervalMillis, long timeoutMillis) {
    long stallMillis = Math.max(stallTimeoutMillis, 2 * timeoutMillis);
    return new SessionOptions(
        intervalMillis, timeoutMillis, stallMillis, maxQueuedBytes, relayEnabled);
  }

  public SessionOptions withRelayEnabled(boolean enabled) {
    return new SessionOptions(
        heartbeatIntervalMillis,
        heartbeatTimeoutMillis,
        stallTimeoutMillis,
        maxQueuedBytes,
        enabled);
  }

  public SessionOptions withMaxQueuedBytes(long bytes) {
    return new SessionOptions(
        heartbeatIntervalMillis, heartbeatTimeoutMillis, stallTimeoutMillis, bytes, relayEnabled);
  }

  public long getSlowHeartbeatIntervalMillis() {
    return SLOW_INTERVAL_FACTOR * heartbeatIntervalMillis;
  }

  /** Returns how long {@code channel} may make no progress. */
  public long getStallTimeoutMillis(Channel channel) {
    return channel == Channel.BULK ? 3 * stallTimeoutMillis : stallTimeoutMillis;
  }
}
