package io.stretchlog.partition.backfill;

import java.util.concurrent.TimeUnit;

/**
 * Detects that slices wait in a broker and not in the link. Heartbeats have their own threads, so a
 * busy event loop delays only the slices.
 */
final class HostDelayDetector {
  private static final long THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Heartbeats show a new queue several rounds late, so the difference must persist. */
  private static final int SMOOTHING_ROUND_COUNT = 16;

  private long hostDelayNanos;
  private long heartbeatRttNanos;

  /** Records a round's smallest slice RTT and the recent heartbeat RTT, which is 0 if unknown. */
  void addRound(long sliceRttNanos, long heartbeatRttNanos) {
    this.heartbeatRttNanos = heartbeatRttNanos == 0 ? sliceRttNanos : heartbeatRttNanos;
    long differenceNanos =
        Math.clamp(sliceRttNanos - this.heartbeatRttNanos, 0, 2 * THRESHOLD_NANOS);
    hostDelayNanos += (differenceNanos - hostDelayNanos) / SMOOTHING_ROUND_COUNT;
  }

  boolean isHostDelayed() {
    return hostDelayNanos > THRESHOLD_NANOS;
  }

  /** Returns the part of {@code sliceRttNanos} that the link causes. */
  long getLinkRttNanos(long sliceRttNanos) {
    return isHostDelayed() ? Math.min(sliceRttNanos, heartbeatRttNanos) : sliceRttNanos;
  }
}
