package io.stretchlog.health;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.transport.PeerFlags;
import java.util.function.IntSupplier;

/**
 * Compares this node's disk and event loop with its peers'. That detects mild faults, which peers
 * cannot tell from an occasional retransmission, and slow disks, which their probes do not touch.
 */
final class LocalMonitor {
  /** 32 ms. Peers at this level may be at the start of a stall as long as this node's. */
  private static final int STALL_LEVEL = 4;

  private final HealthTimeouts timeouts;
  private final DelayMeter disk;
  private final DelayMeter process;
  private final SurgeDetector surge;
  private DiskSample lastSample = DiskSample.UNUSED;
  private long previousLatenessNanos;
  private long lastWriteNanos;
  private long blockedNanos;

  LocalMonitor(HealthTimeouts timeouts) {
    this.timeouts = timeouts;
    disk = new DelayMeter(timeouts, Reason.SLOW_DISK, timeouts.idleTickNanos());
    // Garbage collections pause all nodes, but at different times.
    process = new DelayMeter(timeouts, Reason.SLOW_PROCESS, timeouts.holdNanos() / 2);
    surge = new SurgeDetector(timeouts);
  }

  /** Takes the live bytes that the node has sent or received in the last {@code elapsedNanos}. */
  void sampleLoad(long newBytes, long latenessNanos, long elapsedNanos) {
    long writeNanos = Math.max(lastWriteNanos, lastSample.runningWriteNanos());
    surge.recordTick(
        newBytes, DelayMeter.isNoticeable(Math.max(latenessNanos, writeNanos)), elapsedNanos);
  }

  /** Returns whether added load delays the loop or the disk. */
  boolean isOverloaded() {
    return surge.isSurging();
  }

  /** Takes the longest pause of a loop that has ended in the last {@code elapsedNanos}. */
  void sampleLoop(long latenessNanos, IntSupplier peerLevel, long elapsedNanos, long nowNanos) {
    long leaderDelayNanos = 0;
    long clientDelayNanos = 0;
    // The peers' levels of the same time have been read only since.
    long pauseNanos = previousLatenessNanos;
    previousLatenessNanos = latenessNanos;
    process.recordSample(latenessNanos, nowNanos);
    if (pauseNanos >= timeouts.lateResponseNanos()
        && process.isOutlier(pauseNanos, peerLevel.getAsInt(), nowNanos)) {
      // One pause is over when it is measured, so only a repetition fills an accumulator.
      long limitNanos = timeouts.impairmentNanos() * 2 / 3;
      leaderDelayNanos = Math.min(limitNanos, pauseNanos + 2 * timeouts.activeTickNanos());
      clientDelayNanos = Math.min(limitNanos, pauseNanos);
    }
    process.addDelay(
        leaderDelayNanos,
        clientDelayNanos,
        surge.explainsDelays(),
        Math.max(0, elapsedNanos - latenessNanos),
        nowNanos);
  }

  void discardPauses() {
    previousLatenessNanos = 0;
    process.reset();
  }

  /** {@code latenessNanos} is the time for which the loop could not receive completed writes. */
  void sampleDisk(
      DiskSample sample, long latenessNanos, int peerLevel, long elapsedNanos, long nowNanos) {
    long runningNanos = elapsedNanos - latenessNanos;
    // Backpressure alone is load. The disk is at fault if it completes nothing meanwhile.
    boolean isBlocked =
        sample.isBackpressured() && sample.backgroundProgress() == lastSample.backgroundProgress();
    blockedNanos = isBlocked ? blockedNanos + runningNanos : 0;
    long stallNanos =
        Math.max(
            sample.runningWriteNanos() - latenessNanos, blockedNanos - timeouts.impairmentNanos());
    if (sample.writeCount() > lastSample.writeCount() || sample.runningWriteNanos() == 0) {
      lastWriteNanos = sample.computeMeanWriteNanos(lastSample) - latenessNanos;
    }
    lastSample = sample;
    long latencyNanos = Math.max(0, Math.max(lastWriteNanos, stallNanos));
    long leaderDelayNanos = 0;
    long clientDelayNanos = 0;
    disk.recordSample(latencyNanos, nowNanos);
    if (disk.isOutlier(latencyNanos, peerLevel, nowNanos)
        && (peerLevel < STALL_LEVEL || lastWriteNanos >= stallNanos)) {
      leaderDelayNanos = Math.min(runningNanos * 4 / 5, latencyNanos * 2 / 3);
      // Writes bypass a gateway's slow disk, but its consumers read only what it has stored.
      clientDelayNanos = latencyNanos > timeouts.impairmentNanos() / 2 ? leaderDelayNanos : 0;
    }
    // Writes need only two disks, so the throughput does not show a stall of the third.
    boolean isLoad = surge.explainsDelays() && latencyNanos < timeouts.impairmentNanos();
    disk.addDelay(leaderDelayNanos, clientDelayNanos, isLoad, runningNanos, nowNanos);
  }

  boolean hasImpairedDisk(long nowNanos) {
    return lastSample.isFull() || disk.getCondition(nowNanos).reason() != Reason.NONE;
  }

  Condition getCondition(long nowNanos) {
    return process.getCondition(nowNanos).selectWorse(disk.getCondition(nowNanos));
  }

  /** Returns the {@link PeerFlags} that describe the disk and the loop. */
  int getFlags() {
    return PeerFlags.encodeLevel(PeerFlags.WRITE_LATENCY, disk.getPeakLevel())
        | PeerFlags.encodeLevel(PeerFlags.LOOP_LATENCY, process.getPeakLevel())
        | (lastSample.isFull() ? PeerFlags.DISK_FULL : 0);
  }
}
