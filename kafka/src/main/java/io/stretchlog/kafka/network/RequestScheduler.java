package io.stretchlog.kafka.network;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time for which newly read requests run in one iteration of an event loop, so that a
 * burst of them delays other clients, but not replication or health probes. Confined to that loop.
 */
final class RequestScheduler {
  static final long MAX_INLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final Runnable resetTask = this::resetInlineTime;
  private final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();
  private boolean isSliceScheduled;
  private boolean hasRunInline;
  private long inlineStartNanos;

  RequestScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} now if the iteration has time left, and otherwise later, in order. */
  void runTask(Runnable task) {
    if (waitingTasks.isEmpty() && hasInlineTime()) {
      task.run();
      return;
    }
    waitingTasks.add(task);
    if (!isSliceScheduled) {
      scheduleSlice();
    }
  }

  private boolean hasInlineTime() {
    long nowNanos = loop.nanoTime();
    if (!hasRunInline) {
      hasRunInline = true;
      inlineStartNanos = nowNanos;
      loop.executeAfterBatch(resetTask);
    }
    return nowNanos - inlineStartNanos < MAX_INLINE_NANOS;
  }

  private void resetInlineTime() {
    hasRunInline = false;
  }

  /**
   * A timer rather than a task, so that sockets, timers and other tasks pass between the slices.
   */
  private void scheduleSlice() {
    isSliceScheduled = true;
    loop.scheduleNanos(1, this::runSlice);
  }

  private void runSlice() {
    long startNanos = loop.nanoTime();
    do {
      waitingTasks.remove().run();
    } while (!waitingTasks.isEmpty() && loop.nanoTime() - startNanos < MAX_INLINE_NANOS);
    isSliceScheduled = false;
    if (!waitingTasks.isEmpty()) {
      scheduleSlice();
    }
  }
}
