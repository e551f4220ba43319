package io.stretchlog.kafka.network;

import io.stretchlog.replication.QueueingDelays;
import io.stretchlog.transport.EventLoop;

/**
 * Sizes the {@link ProduceWindow} as FAST TCP does: towards the size at which the gateway's rate
 * times the queueing delay equals {@code baseBytes}. That fills the round trip at any rate and
 * keeps the queue short. All gateways of a partition use the largest delay that any of them
 * observes, so they converge to equal rates. Confined to the node's event loop.
 */
final class WindowSizer {
  private static final long INTERVAL_MILLIS = 100;

  /** The window stays within this factor of {@code baseBytes}, in both directions. */
  private static final int MAX_BASE_RATIO = 16;

  /** The largest share that an interval removes, so that one election closes no window. */
  private static final double MAX_DECREASE = 1.0 / 4;

  /** The share of the error that an interval corrects; peers' delays arrive several late. */
  private static final double GAIN = 1.0 / 8;

  /**
   * The share that a window above {@code baseBytes} loses in an interval without waiting requests.
   */
  private static final double DECAY = 1.0 / 32;

  private final EventLoop loop;
  private final QueueingDelays delays;
  private final double baseBytes;
  private double limitBytes;
  private long answeredBytes;
  private double latencyByteNanos;
  private boolean wasLimiting;
  private boolean isIntervalRunning;

  WindowSizer(EventLoop loop, QueueingDelays delays, long baseBytes) {
    this.loop = loop;
    this.delays = delays;
    this.baseBytes = (double) baseBytes;
    this.limitBytes = this.baseBytes;
  }

  long getLimitBytes() {
    return (long) limitBytes;
  }

  /**
   * Records an answered request.
   *
   * @param latencyNanos the time since its admission
   * @param hasWaitingRequests whether other requests wait for the window
   */
  void recordResponse(int requestBytes, long latencyNanos, boolean hasWaitingRequests) {
    // Counting an election would shrink the window just when the held writes need it.
    if (!delays.overlapsFailover(loop.nanoTime() - latencyNanos)) {
      answeredBytes += requestBytes;
      latencyByteNanos += requestBytes * (double) latencyNanos;
    }
    wasLimiting |= hasWaitingRequests;
    if (!isIntervalRunning) {
      startInterval();
    }
  }

  private void startInterval() {
    isIntervalRunning = true;
    loop.scheduleMillis(INTERVAL_MILLIS, this::endInterval);
  }

  private void endInterval() {
    double latencyNanos = answeredBytes == 0 ? 0 : latencyByteNanos / (double) answeredBytes;
    delays.setLocalLatency((long) latencyNanos);
    double delayNanos = (double) delays.pollMaxDelayNanos();
    double queuedBytes = latencyNanos > 0 ? limitBytes / latencyNanos * delayNanos : 0;
    double minBytes = Math.max(baseBytes / MAX_BASE_RATIO, (1 - MAX_DECREASE) * limitBytes);
    double maxBytes =
        wasLimiting ? MAX_BASE_RATIO * baseBytes : Math.max(baseBytes, (1 - DECAY) * limitBytes);
    limitBytes = Math.clamp(limitBytes + GAIN * (baseBytes - queuedBytes), minBytes, maxBytes);
    isIntervalRunning = false;
    if (answeredBytes > 0 || limitBytes != baseBytes) {
      startInterval();
    }
    answeredBytes = 0;
    latencyByteNanos = 0;
    wasLimiting = false;
  }
}
