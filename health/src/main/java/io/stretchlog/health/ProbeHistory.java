package io.stretchlog.health;

import java.util.Arrays;
import org.agrona.collections.LongArrayQueue;

/** The lag of the recent probes to one peer: their round trips beyond the path's usual one. */
final class ProbeHistory {
  private static final int WINDOW_PROBE_COUNT = 40;

  /** A path with 1% loss delays one of this many messages almost surely. */
  private static final int PEAK_MESSAGE_COUNT = 500;

  private final HealthTimeouts timeouts;

  /** Responses arrive in the order of their probes. */
  private final LongArrayQueue unansweredSendNanos = new LongArrayQueue();

  private final long[] lagNanos = new long[WINDOW_PROBE_COUNT];
  private final LongArrayQueue interruptionNanos = new LongArrayQueue();
  private boolean isInterrupted;
  private int nextIndex;
  private long currentPeakNanos;
  private long previousPeakNanos;
  private long peakStartNanos;
  private long peakMessageCount;
  private long lastLagNanos;
  private long queueingNanos;

  ProbeHistory(HealthTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  void recordProbe(long nowNanos) {
    unansweredSendNanos.addLong(nowNanos);
  }

  /** Returns the age of the oldest unanswered probe, or -1. */
  long getPendingAgeNanos(long nowNanos) {
    return unansweredSendNanos.isEmpty() ? -1 : nowNanos - unansweredSendNanos.peekLong();
  }

  void recordResponse(long baselineNanos, long nowNanos) {
    if (!unansweredSendNanos.isEmpty()) {
      lastLagNanos = getPendingLagNanos(baselineNanos, nowNanos);
      currentPeakNanos = Math.max(currentPeakNanos, lastLagNanos);
      lagNanos[nextIndex] = getFaultLagNanos(baselineNanos, nowNanos);
      boolean wasInterrupted = isInterrupted;
      isInterrupted = lagNanos[nextIndex] > timeouts.interruptionNanos();
      if (isInterrupted && !wasInterrupted) {
        interruptionNanos.addLong(nowNanos);
      }
      nextIndex = (nextIndex + 1) % lagNanos.length;
      unansweredSendNanos.removeLong();
    }
  }

  /** Ages the history by {@code messageCount} further messages from the peer. */
  void recordMessages(long messageCount, long nowNanos) {
    while (!interruptionNanos.isEmpty()
        && nowNanos - interruptionNanos.peekLong() > timeouts.flappingNanos()) {
      interruptionNanos.removeLong();
    }
    peakMessageCount += messageCount;
    if (peakMessageCount >= PEAK_MESSAGE_COUNT
        && nowNanos - peakStartNanos >= timeouts.holdNanos()) {
      previousPeakNanos = currentPeakNanos;
      currentPeakNanos = 0;
      peakMessageCount = 0;
      peakStartNanos = nowNanos;
    }
  }

  /** Forgets the answered probes, but not their peak. */
  void clearResponses() {
    Arrays.fill(lagNanos, 0);
    lastLagNanos = 0;
    interruptionNanos.clear();
  }

  void clearUnansweredProbes() {
    unansweredSendNanos.clear();
    lastLagNanos = 0;
  }

  /** Returns the lag that the oldest unanswered probe has reached. */
  long getPendingLagNanos(long baselineNanos, long nowNanos) {
    return unansweredSendNanos.isEmpty()
        ? 0
        : Math.max(0, nowNanos - unansweredSendNanos.peekLong() - baselineNanos);
  }

  /** Sets how much of a probe's lag is no evidence of a fault. */
  void setQueueingNanos(long newQueueingNanos) {
    queueingNanos = newQueueingNanos;
  }

  /** Returns the part of {@link #getPendingLagNanos} that queueing does not explain. */
  long getFaultLagNanos(long baselineNanos, long nowNanos) {
    return Math.max(0, getPendingLagNanos(baselineNanos, nowNanos) - queueingNanos);
  }

  /** Returns the lag of the last answered probe or the oldest unanswered one, with queueing. */
  long getRecentLagNanos(long baselineNanos, long nowNanos) {
    return Math.max(lastLagNanos, getPendingLagNanos(baselineNanos, nowNanos));
  }

  /** Returns the longest lag of the last seconds, with queueing. */
  long getPeakLagNanos(long baselineNanos, long nowNanos) {
    return Math.max(
        Math.max(currentPeakNanos, previousPeakNanos), getPendingLagNanos(baselineNanos, nowNanos));
  }

  /** Returns the number of recent series of very late responses. */
  int getInterruptionCount() {
    return interruptionNanos.size();
  }

  /** Counts the recent probes, answered or not, whose fault lag exceeds {@code limitNanos}. */
  int countLateProbes(long limitNanos, long baselineNanos, long nowNanos) {
    int lateCount = 0;
    for (long lag : lagNanos) {
      lateCount += lag > limitNanos ? 1 : 0;
    }
    long overdueNanos = getFaultLagNanos(baselineNanos, nowNanos) - limitNanos;
    long overdueCount = Math.ceilDiv(overdueNanos, timeouts.activeTickNanos());
    return lateCount + Math.clamp(overdueCount, 0, unansweredSendNanos.size());
  }
}
