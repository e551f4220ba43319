package io.stretchlog.health;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Measures how long the node's other event loops take to run a task. A node is only as responsive
 * as its slowest loop, so probe responses wait for an overdue one, and a stall of any loop is an
 * absence. Confined to the core loop, except where noted.
 */
final class LoopWatcher {
  private record HeldResponse(int nodeId, long arrivalNanos, Runnable sendTask) {}

  private final class WatchedLoop {
    private final EventLoop loop;
    final long toleranceNanos;
    final boolean isSampled;
    private volatile long pingNanos;
    private volatile boolean isPingPending;
    private volatile long lastDelayNanos;
    private volatile long lastStallEndNanos = startNanos;

    /** The core loop's lateness since the ping was sent. */
    private long excusedNanos;

    WatchedLoop(EventLoop loop, long toleranceNanos, boolean isSampled) {
      this.loop = loop;
      this.toleranceNanos = toleranceNanos;
      this.isSampled = isSampled;
    }

    void sendPing() {
      if (!isPingPending) {
        pingNanos = coreLoop.nanoTime();
        excusedNanos = 0;
        isPingPending = true;
        loop.execute(this::answerPing);
      }
    }

    /** Runs on the watched loop. */
    private void answerPing() {
      long nowNanos = loop.nanoTime();
      long delayNanos = nowNanos - pingNanos;
      lastDelayNanos = delayNanos;
      if (delayNanos > stallNanos) {
        lastStallEndNanos = nowNanos;
      }
      isPingPending = false;
      if (delayNanos > toleranceNanos) {
        coreLoop.execute(LoopWatcher.this::sendDueResponses);
      }
    }

    /** Returns for how long the pending ping had waited at {@code timeNanos}, or 0 without one. */
    long getWaitNanos(long timeNanos) {
      return isPingPending ? timeNanos - pingNanos : 0;
    }
  }

  private final EventLoop coreLoop;
  private final long stallNanos;
  private final long startNanos;
  private final List<WatchedLoop> loops = new CopyOnWriteArrayList<>();
  private final ArrayDeque<HeldResponse> heldResponses = new ArrayDeque<>();

  /** A delay above {@code stallNanos} is a stall. No stall ends before {@code startNanos}. */
  LoopWatcher(EventLoop coreLoop, long stallNanos, long startNanos) {
    this.coreLoop = coreLoop;
    this.stallNanos = stallNanos;
    this.startNanos = startNanos;
  }

  /**
   * Watches {@code loop} from now on.
   *
   * @param toleranceNanos the delay above which probe responses wait for it
   * @param isSampled whether {@link #pollDelayNanos} includes it
   */
  void addLoop(EventLoop loop, long toleranceNanos, boolean isSampled) {
    loops.add(new WatchedLoop(loop, toleranceNanos, isSampled));
  }

  void sendPings() {
    sendDueResponses();
    loops.forEach(WatchedLoop::sendPing);
  }

  /**
   * Returns the longest delay of the pings that sampled loops have answered since the last call, so
   * that a pause is one sample, as on the core loop. It excludes the core loop's own lateness: a
   * pause of the process delays every loop.
   */
  long pollDelayNanos(long coreLatenessNanos) {
    long delayNanos = 0;
    for (WatchedLoop loop : loops) {
      loop.excusedNanos += coreLatenessNanos;
      if (loop.isSampled && !loop.isPingPending) {
        delayNanos = Math.max(delayNanos, loop.lastDelayNanos - loop.excusedNanos);
        loop.lastDelayNanos = 0;
      }
    }
    return delayNanos;
  }

  /** Returns the longest wait of the sampled loops' unanswered pings. */
  long getPendingDelayNanos(long nowNanos) {
    long delayNanos = 0;
    for (WatchedLoop loop : loops) {
      delayNanos = Math.max(delayNanos, loop.isSampled ? loop.getWaitNanos(nowNanos) : 0);
    }
    return delayNanos;
  }

  /** Thread-safe. */
  boolean hasStalledLoop(long nowNanos) {
    for (WatchedLoop loop : loops) {
      if (loop.getWaitNanos(nowNanos) > stallNanos) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the later of {@code absenceNanos} and the end of the last stall. Thread-safe; call it
   * after {@link #hasStalledLoop} has returned false.
   */
  long includeStalls(long absenceNanos) {
    long latestNanos = absenceNanos;
    for (WatchedLoop loop : loops) {
      long endNanos = loop.lastStallEndNanos;
      latestNanos = endNanos - latestNanos > 0 ? endNanos : latestNanos;
    }
    return latestNanos;
  }

  /** Runs {@code sendTask} once the loops that are overdue now have answered, in call order. */
  void respondWhenCaughtUp(int nodeId, Runnable sendTask) {
    heldResponses.add(new HeldResponse(nodeId, coreLoop.nanoTime(), sendTask));
    sendDueResponses();
  }

  /** A later session would take these responses for those of its own probes. */
  void discardResponses(int nodeId) {
    heldResponses.removeIf(response -> response.nodeId() == nodeId);
  }

  private void sendDueResponses() {
    while (!heldResponses.isEmpty() && !wasOverdue(heldResponses.element().arrivalNanos())) {
      heldResponses.remove().sendTask().run();
    }
  }

  private boolean wasOverdue(long timeNanos) {
    return loops.stream().anyMatch(loop -> loop.getWaitNanos(timeNanos) > loop.toleranceNanos);
  }
}
