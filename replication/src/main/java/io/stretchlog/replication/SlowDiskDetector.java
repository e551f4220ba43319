package io.stretchlog.replication;

import io.stretchlog.raft.RaftNode;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageStats;
import io.stretchlog.storage.WriteAheadLog;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.Transport;
import java.util.concurrent.TimeUnit;

/**
 * Compares this node's {@linkplain WriteLatencyMeter write latency} with its peers', so that a
 * group waits for a slow disk only if its quorum has no faster ones. A leader fsyncs before it
 * replicates, so its disk delays the producers of all regions. See journal/slow-disks.md.
 */
final class SlowDiskDetector {
  /** A factor of about four. */
  private static final int SLOW_LEVEL_DIFFERENCE = 4;

  /** Smaller, so that a latency near the limit does not move leaders back and forth. */
  private static final int RECOVERED_LEVEL_DIFFERENCE = 2;

  /** 512 ms. */
  private static final int CLIENT_REDIRECT_LEVEL = 12;

  /** Backpressure withholds completed writes from the groups, so it counts as this latency. */
  private static final long BACKPRESSURE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Storage storage;
  private final Transport transport;
  private final WriteLatencyMeter meter = new WriteLatencyMeter();
  private int peakLevel;
  private int sustainedLevel;
  private boolean isRequestingResults;

  SlowDiskDetector(Storage storage, Transport transport) {
    this.storage = storage;
    this.transport = transport;
  }

  /** Measures the latency and reports it to the peers. Call it every 100 ms. */
  void sampleLatency() {
    StorageStats stats = storage.getStats();
    WriteAheadLog wal = storage.getWal();
    long waitNanos =
        Math.max(wal.getRunningWriteNanos(), wal.isBackpressured() ? BACKPRESSURE_NANOS : 0);
    meter.addSample(stats.walWriteCount(), stats.walWriteNanos(), waitNanos);
    peakLevel = meter.getPeakLevel();
    sustainedLevel = meter.getSustainedLevel();
    isRequestingResults &= peakLevel >= SLOW_LEVEL_DIFFERENCE;
    transport.replaceLocalFlags(PeerFlags.WRITE_LATENCY, PeerFlags.encodeLatencyLevel(peakLevel));
    transport.setLocalFlags(PeerFlags.DISK_SLOW, isTooSlowForClients());
  }

  boolean isTooSlowForClients() {
    return peakLevel >= CLIENT_REDIRECT_LEVEL;
  }

  /** Returns whether {@link #shouldHandOver} can hold for any group. */
  boolean isPersistentlySlow() {
    return sustainedLevel >= SLOW_LEVEL_DIFFERENCE;
  }

  /**
   * Returns whether this node is still slower than a quorum of the other voters a second after it
   * reported that. An overload slows all disks, and by then the others have reported theirs.
   */
  boolean shouldHandOver(RaftNode raft) {
    return hasFasterQuorum(raft, sustainedLevel);
  }

  /**
   * Returns whether the leader's result should arrive before this node's own write completes. It
   * then stays true until this disk recovers, because peers report a brief slowdown for 10 s.
   */
  boolean shouldRequestResult(RaftNode raft) {
    isRequestingResults |= hasFasterQuorum(raft, peakLevel);
    return isRequestingResults;
  }

  /** Returns whether the peer must not get its leaderships back from this node yet. */
  boolean isPeerSlow(int nodeId) {
    return getPeerLevel(nodeId) - peakLevel > RECOVERED_LEVEL_DIFFERENCE;
  }

  private boolean hasFasterQuorum(RaftNode raft, int localLevel) {
    return localLevel >= SLOW_LEVEL_DIFFERENCE
        && raft.getConfiguration()
            .hasQuorum(voter ->
                voter.nodeId() != raft.getSelf().nodeId()
                    && transport.isUp(voter.nodeId())
                    && (transport.getPeerFlags(voter.nodeId()) & PeerFlags.DISK_FULL) == 0
                    && localLevel - getPeerLevel(voter.nodeId()) >= SLOW_LEVEL_DIFFERENCE);
  }

  private int getPeerLevel(int nodeId) {
    return PeerFlags.decodeLatencyLevel(transport.getPeerFlags(nodeId));
  }
}
