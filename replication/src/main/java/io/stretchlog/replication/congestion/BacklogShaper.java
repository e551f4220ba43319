package io.stretchlog.replication.congestion;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the batches of a backlog evenly over time, in order. A gateway admits whole requests of
 * up to several MB, and live writes would queue behind each one. Confined to the event loop.
 */
public final class BacklogShaper {
  /** Above the rate of admission, so that the queue holds little more than one request. */
  private static final double RATE_FACTOR = 1.1;

  /** Resent batches need no admission. Behind a longer queue of them, nothing is admitted. */
  private static final double FULL_QUEUE_SECONDS = 0.1;

  /** A queue that would take longer raises the rate, so that its requests do not time out. */
  private static final double MAX_QUEUE_SECONDS = 4;

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The lateness of a busy loop's timer that the next sends make up for. */
  private static final long MAX_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record PendingSend(long sizeBytes, Runnable action) {}

  private final EventLoop loop;
  private final RateLimiter limiter;
  private final ArrayDeque<PendingSend> queue = new ArrayDeque<>();
  private double bytesPerSecond = Double.POSITIVE_INFINITY;
  private long queuedBytes;

  BacklogShaper(EventLoop loop) {
    this.loop = loop;
    limiter = new RateLimiter(loop.nanoTime());
  }

  /** Sets the rate at which the backlog is admitted: infinity while nothing is paced. */
  public void setAdmissionRate(double admittedBytesPerSecond) {
    bytesPerSecond = RATE_FACTOR * admittedBytesPerSecond;
  }

  /** Returns whether batches must go through {@link #enqueueSend}. */
  public boolean isActive() {
    return Double.isFinite(bytesPerSecond) || !queue.isEmpty();
  }

  /** Returns whether admission must wait, so that new and resent batches share one rate. */
  public boolean isFull() {
    return queuedBytes > FULL_QUEUE_SECONDS * bytesPerSecond;
  }

  /** Runs {@code action}, which sends {@code sizeBytes}, in a later task. */
  public void enqueueSend(long sizeBytes, Runnable action) {
    if (queue.isEmpty()) {
      loop.execute(() -> runDueSends(BURST_NANOS));
    }
    queue.add(new PendingSend(sizeBytes, action));
    queuedBytes += sizeBytes;
  }

  private void runDueSends(long burstNanos) {
    long nowNanos = loop.nanoTime();
    while (!queue.isEmpty() && limiter.getWaitNanos(nowNanos) <= 0) {
      double rate = Math.max(bytesPerSecond, queuedBytes / MAX_QUEUE_SECONDS);
      PendingSend send = queue.remove();
      queuedBytes -= send.sizeBytes();
      limiter.recordEvent(nowNanos, (long) (1e9 * send.sizeBytes() / rate), burstNanos);
      send.action().run();
    }
    if (!queue.isEmpty()) {
      loop.scheduleNanos(limiter.getWaitNanos(nowNanos), () -> runDueSends(MAX_LATENESS_NANOS));
    }
  }
}
