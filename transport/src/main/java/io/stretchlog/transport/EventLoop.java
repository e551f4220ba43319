package io.stretchlog.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A single-threaded executor with its clocks, timers and random numbers: the only source of time
 * and randomness for code that must run under simulation.
 *
 * <p>{@link #execute}, {@link #inEventLoop} and the clocks may be called from any thread; the other
 * methods only on the loop, or before any task runs on it. Tasks submitted by one thread run in
 * submission order, never inline. An exception that escapes a task is fatal to the node.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time in nanoseconds. Only differences on the same node are meaningful. */
  long nanoTime();

  /** Returns wall-clock milliseconds since the Unix epoch. May jump in either direction. */
  long currentTimeMillis();

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
  Timer scheduleNanos(long delayNanos, Runnable task);

  /** Runs {@code task} once, no earlier than {@code delayMillis} from now. */
  default Timer scheduleMillis(long delayMillis, Runnable task) {
    return scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
  }

  /**
   * Runs {@code task} once, at the next multiple of {@code periodMillis} on this loop's clock.
   * Periodic tasks then share their wake-ups, which are most of an idle node's CPU time.
   */
  default Timer scheduleAligned(long periodMillis, Runnable task) {
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMillis);
    return scheduleNanos(periodNanos - Math.floorMod(nanoTime(), periodNanos), task);
  }

  /**
   * Runs {@code task} once, after the current batch of I/O events and tasks, and before the loop
   * waits again. Callers keep their own "already scheduled" flag. A task may register further
   * tasks; they run in the same pass.
   */
  default void executeAfterBatch(Runnable task) {
    executeAfterBatch(PublicationStage.LOCAL, task);
  }

  /** Like {@link #executeAfterBatch(Runnable)}, but waits for all tasks of earlier stages. */
  void executeAfterBatch(PublicationStage stage, Runnable task);

  /**
   * Starts another loop of this process, with the same clocks. It ends with this loop, and a fatal
   * error on either stops both. Tasks for it wait for its next poll, unless it is idle. Both may
   * run on one thread, so neither may block on the other.
   *
   * @param pollIntervalNanos the least time between two batches of a loop that is not saturated
   */
  EventLoop startChildLoop(String name, long pollIntervalNanos);

  /** Returns the loop's random number generator, which is seeded under simulation. */
  RandomGenerator getRandom();

  /** Returns whether the caller is running on this loop. */
  boolean inEventLoop();

  /** Guards state that this loop owns. It costs nothing unless the JVM enables assertions. */
  default void assertInEventLoop() {
    assert inEventLoop() : "called outside the loop that owns this state";
  }
}
