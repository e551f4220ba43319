package io.stretchlog.health;

import org.agrona.collections.LongArrayQueue;

/**
 * Finds how much of a probe's lag is queueing behind added load. A fault delays a probe by as long
 * as the connection falls behind its usual throughput. Added load delays it without such a deficit.
 * See journal/overload-control.md.
 */
final class ConnectionLoad {
  /** A lower throughput, of both directions of all the node's connections, explains no lag. */
  private static final double MIN_NODE_BYTES_PER_SECOND = 2e6;

  /** A link that was nearly full before the overload can lose this much to retransmissions. */
  private static final double THROUGHPUT_TOLERANCE = 0.1;

  /** Once a queue stands, admission shifts traffic between connections and their directions. */
  private static final double OVERLOADED_TOLERANCE = 0.7;

  private static final int SMOOTHING_TICK_COUNT = 16;

  /** A deficit can lengthen the queues of both directions, and the tolerance hides a part of it. */
  private static final int LAG_PER_DEFICIT = 4;

  /** A surplus offsets a later deficit of this length, such as the transfer of a large message. */
  private static final int MAX_SURPLUS_TICK_COUNT = 2;

  private final HealthTimeouts timeouts;

  /** For each unanswered probe, the bytes sent before it. Its response acknowledges them. */
  private final LongArrayQueue probeSentBytes = new LongArrayQueue();

  private final ThroughputShortfall shortfall;
  private long acknowledgedBytes;
  private long deliveredBytes;
  private double recentBytesPerSecond;

  /** The throughput while probes were last prompt. */
  private double usualBytesPerSecond;

  /** How far deliveries are behind {@code usualBytesPerSecond}; negative for a surplus. */
  private long deficitNanos;

  private long queueingNanos;
  private long peakQueueingNanos;

  ConnectionLoad(HealthTimeouts timeouts) {
    this.timeouts = timeouts;
    shortfall = new ThroughputShortfall(timeouts);
  }

  void recordProbe(long sentBytes) {
    probeSentBytes.addLong(sentBytes);
  }

  void recordResponse() {
    if (!probeSentBytes.isEmpty()) {
      acknowledgedBytes = probeSentBytes.removeLong();
    }
  }

  /** Forgets the counters of a session that has ended, but not its usual throughput. */
  void clearSession() {
    probeSentBytes.clear();
    acknowledgedBytes = 0;
    deliveredBytes = 0;
    peakQueueingNanos = 0;
  }

  /**
   * Accounts for the {@code elapsedNanos} since the last tick.
   *
   * @param receivedBytes the total of the session
   * @param lagNanos the lag of the most recent probe
   * @param isOverloaded see {@link LinkLoad#isOverloaded}
   * @param connectionCount the number of connections that share the node's throughput
   */
  void recordTick(
      long receivedBytes,
      long lagNanos,
      boolean isOverloaded,
      int connectionCount,
      long elapsedNanos) {
    long newBytes = acknowledgedBytes + receivedBytes - deliveredBytes;
    deliveredBytes += newBytes;
    shortfall.recordTick(newBytes, lagNanos >= timeouts.lateResponseNanos(), elapsedNanos);
    double bytesPerSecond = 1e9 * (double) newBytes / (double) Math.max(1, elapsedNanos);
    recentBytesPerSecond += (bytesPerSecond - recentBytesPerSecond) / SMOOTHING_TICK_COUNT;
    if (lagNanos < timeouts.lateResponseNanos()) {
      usualBytesPerSecond += (bytesPerSecond - usualBytesPerSecond) / SMOOTHING_TICK_COUNT;
      deficitNanos = lagNanos;
    } else {
      double tolerance = isOverloaded ? OVERLOADED_TOLERANCE : THROUGHPUT_TOLERANCE;
      double expectedBytesPerSecond =
          Math.max(
              MIN_NODE_BYTES_PER_SECOND / connectionCount, (1 - tolerance) * usualBytesPerSecond);
      long marginNanos = MAX_SURPLUS_TICK_COUNT * timeouts.activeTickNanos();
      deficitNanos =
          Math.clamp(
              deficitNanos
                  + elapsedNanos
                  - (long) (1e9 * (double) newBytes / expectedBytesPerSecond),
              -marginNanos,
              lagNanos + marginNanos);
    }
    long previousQueueingNanos = queueingNanos;
    queueingNanos = lagNanos - Math.clamp(LAG_PER_DEFICIT * deficitNanos, 0, lagNanos);
    double decay = Math.min(1, (double) elapsedNanos / (double) timeouts.holdNanos());
    // The burst after a retransmission removes the deficit a tick before the lag.
    peakQueueingNanos =
        Math.max(
            Math.min(previousQueueingNanos, queueingNanos),
            (long) ((1 - decay) * (double) peakQueueingNanos));
  }

  /** Returns whether load has built a long queue in the last seconds. */
  boolean isOverloaded() {
    return peakQueueingNanos > timeouts.interruptionNanos();
  }

  /** Returns whether this connection is overloaded with more traffic than {@code other} has. */
  boolean isBusierThan(ConnectionLoad other) {
    return isOverloaded()
        && (1 - THROUGHPUT_TOLERANCE) * recentBytesPerSecond > other.recentBytesPerSecond;
  }

  /** See {@link ThroughputShortfall#getNanos}. */
  long getShortfallNanos() {
    return shortfall.getNanos();
  }

  /** Returns the part of the last tick's lag that load explains. */
  long getQueueingNanos() {
    return queueingNanos;
  }

  /** Returns the maximum of {@link #getQueueingNanos}, which decays over several seconds. */
  long getPeakQueueingNanos() {
    return peakQueueingNanos;
  }
}
