package io.stretchlog.replication;

import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * How long the writes of this gateway and of its peers take beyond their round trips. Each
 * replication message carries the sender's delay: a write commits on two replicas, so its gateway
 * cannot observe the queue that it causes in front of the third. Confined to the event loop.
 */
public final class QueueingDelays {
  /** Covers the elections and the resends that follow the loss of a peer. */
  private static final long FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** After a snapshot, a gateway is busy with other snapshots and its producers' backlog. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LongSupplier maxRoundTripNanos;
  private final IntPredicate isImpaired;
  private int localMillis;
  private int maxPeerMillis;
  private boolean hasLostPeer;
  private long peerLossNanos;
  private boolean hasInstalledSnapshot;
  private long snapshotNanos;

  /**
   * Creates an instance without delays.
   *
   * @param maxRoundTripNanos the longest round trip to a peer, without queueing
   * @param isImpaired selects the peers whose delay is ignored, because a lower rate of this
   *     gateway would not shorten it
   */
  public QueueingDelays(LongSupplier maxRoundTripNanos, IntPredicate isImpaired) {
    this.isImpaired = isImpaired;
    this.maxRoundTripNanos = maxRoundTripNanos;
  }

  /** Sets the recent latency of this gateway's writes; 0 if there are none. */
  public void setLocalLatency(long latencyNanos) {
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(latencyNanos - maxRoundTripNanos.getAsLong());
    localMillis = Math.clamp(delayMillis, 0, Integer.MAX_VALUE);
  }

  /** Returns the largest of the local delay and those that peers have sent since the last call. */
  public long pollMaxDelayNanos() {
    int delayMillis = Math.max(localMillis, maxPeerMillis);
    maxPeerMillis = 0;
    return TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  /** Returns the delay to send to peers: 0 during a catch-up, which must not slow them down. */
  public int getReportedDelayMillis(long nowNanos) {
    return hasInstalledSnapshot && nowNanos - snapshotNanos < CATCH_UP_NANOS ? 0 : localMillis;
  }

  public void recordSnapshotInstall(long nowNanos) {
    hasInstalledSnapshot = true;
    snapshotNanos = nowNanos;
  }

  public void recordPeerDelay(int nodeId, int delayMillis) {
    if (delayMillis > maxPeerMillis && !isImpaired.test(nodeId)) {
      maxPeerMillis = delayMillis;
    }
  }

  /** Records the end of a session with a peer that shares groups with this node. */
  public void recordPeerLoss(long nowNanos) {
    hasLostPeer = true;
    peerLossNanos = nowNanos;
  }

  /** Returns whether a write that started at {@code startNanos} may have waited for an election. */
  public boolean overlapsFailover(long startNanos) {
    return hasLostPeer && startNanos - peerLossNanos < FAILOVER_NANOS;
  }
}
