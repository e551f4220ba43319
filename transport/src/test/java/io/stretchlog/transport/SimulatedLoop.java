package io.stretchlog.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The event loop of one simulated process. Pausing or killing it affects the whole process,
 * including its heartbeat loop and its connections. Test code outside any task counts as being on
 * every loop.
 */
public final class SimulatedLoop implements EventLoop {
  private final SimulatedScheduler scheduler;
  private final SplittableRandom random;
  private final List<SimulatedScheduler.Event> deferredEvents = new ArrayList<>();
  private final AfterBatchQueue afterBatchTasks = new AfterBatchQueue();
  private final List<SimulatedLoop> childLoops = new ArrayList<>();
  private final List<Runnable> killListeners = new ArrayList<>();
  private final ArrayDeque<SimulatedScheduler.Event> backlog = new ArrayDeque<>();
  private final Map<String, SimulatedLoop> childLoopsByName = new LinkedHashMap<>();
  private long maxInboxDelayNanos;
  private long inboxDueNanos;
  private long taskDurationNanos;
  private boolean isBusy;
  private long clockBaseNanos;
  private long clockBaseTrueNanos;
  private double clockRate = 1;
  private long wallClockOffsetMillis;
  private boolean afterBatchScheduled;
  private boolean paused;
  private boolean killed;

  SimulatedLoop(SimulatedScheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
    // An arbitrary origin exposes code that compares nanoTime across nodes, or with zero.
    clockBaseNanos = random.nextLong(1L << 40, 1L << 50);
    clockBaseTrueNanos = scheduler.getNowNanos();
  }

  /** Stops the process, like SIGSTOP. Tasks that come due run after {@link #resume}. */
  public void pause() {
    paused = true;
    childLoops.forEach(SimulatedLoop::pause);
  }

  /** Stops this thread alone; heartbeats continue. Undone by {@link #resume}. */
  public void pauseThread() {
    paused = true;
  }

  public void resume() {
    paused = false;
    scheduler.requeue(deferredEvents);
    deferredEvents.clear();
    childLoops.forEach(SimulatedLoop::resume);
  }

  /** Ends the process, like SIGKILL: no further task runs, and its connections are closed. */
  public void kill() {
    if (!killed) {
      killed = true;
      deferredEvents.clear();
      childLoops.forEach(SimulatedLoop::kill);
      killListeners.forEach(Runnable::run);
    }
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean isKilled() {
    return killed;
  }

  /** Adds an action that runs when the process is killed. */
  public void addKillListener(Runnable listener) {
    killListeners.add(listener);
  }

  /** Makes each task occupy this thread, so that later tasks queue. Heartbeats continue. */
  public void setTaskDurationNanos(long durationNanos) {
    taskDurationNanos = durationNanos;
  }

  /** Sets how fast the monotonic clock and new timers run; 1 is true time. */
  public void setClockRate(double rate) {
    clockBaseNanos = nanoTime();
    clockBaseTrueNanos = scheduler.getNowNanos();
    clockRate = rate;
    childLoops.forEach(loop -> loop.setClockRate(rate));
  }

  /** Sets the error of the wall clock. */
  public void setWallClockOffsetMillis(long offsetMillis) {
    wallClockOffsetMillis = offsetMillis;
    childLoops.forEach(loop -> loop.setWallClockOffsetMillis(offsetMillis));
  }

  /** Sets the limit of the random time for which a task from another loop waits for this one. */
  public void setMaxInboxDelayNanos(long delayNanos) {
    maxInboxDelayNanos = delayNanos;
  }

  /** Returns the loops of {@link #startChildLoop} whose name starts with {@code prefix}. */
  public List<SimulatedLoop> listChildLoops(String prefix) {
    return childLoopsByName.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns whether {@code loop} is this one, or one of {@link #startChildLoop}. */
  public boolean isSelfOrParentOf(SimulatedLoop loop) {
    return loop == this || childLoopsByName.containsValue(loop);
  }

  /** From now on, tasks between the loops wait for a random part of {@code pollIntervalNanos}. */
  @Override
  public SimulatedLoop startChildLoop(String name, long pollIntervalNanos) {
    SimulatedLoop child = createChildLoop();
    child.clockBaseNanos = clockBaseNanos;
    child.clockBaseTrueNanos = clockBaseTrueNanos;
    child.clockRate = clockRate;
    child.wallClockOffsetMillis = wallClockOffsetMillis;
    child.maxInboxDelayNanos = pollIntervalNanos;
    maxInboxDelayNanos = Math.max(maxInboxDelayNanos, pollIntervalNanos);
    childLoopsByName.put(name, child);
    return child;
  }

  /** The inbox is one queue for all senders, as in production. */
  @Override
  public void execute(Runnable task) {
    long delayNanos =
        maxInboxDelayNanos == 0 || inEventLoop() ? 0 : random.nextLong(maxInboxDelayNanos);
    inboxDueNanos = Math.max(inboxDueNanos, scheduler.getNowNanos() + delayNanos);
    scheduleAt(inboxDueNanos, task);
  }

  @Override
  public long nanoTime() {
    return clockBaseNanos + (long) ((scheduler.getNowNanos() - clockBaseTrueNanos) * clockRate);
  }

  @Override
  public long currentTimeMillis() {
    return scheduler.getWallClockMillis() + wallClockOffsetMillis;
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    long trueDelayNanos = (long) Math.ceil(Math.min(delayNanos, 1L << 60) / clockRate);
    // The extra nanosecond covers the rounding in nanoTime, so that no timer appears early.
    return scheduleAt(scheduler.getNowNanos() + trueDelayNanos + (clockRate == 1 ? 0 : 1), task);
  }

  @Override
  public void executeAfterBatch(PublicationStage stage, Runnable task) {
    afterBatchTasks.add(stage, task);
    if (!afterBatchScheduled) {
      afterBatchScheduled = true;
      scheduleAt(scheduler.getNowNanos(), this::runAfterBatchTasks);
    }
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean inEventLoop() {
    SimulatedLoop current = scheduler.getCurrentLoop();
    return current == null || current == this;
  }

  /** Creates another thread of the same process. */
  SimulatedLoop createChildLoop() {
    SimulatedLoop child = new SimulatedLoop(scheduler, random.split());
    childLoops.add(child);
    return child;
  }

  Timer scheduleAt(long trueNanos, Runnable task) {
    return scheduler.scheduleAt(trueNanos, this, task);
  }

  /** Returns whether the event may run now; keeps it if the loop is only paused. */
  boolean admit(SimulatedScheduler.Event event) {
    if (paused && !killed) {
      deferredEvents.add(event);
    }
    return !paused && !killed && tryOccupyThread(event);
  }

  private boolean tryOccupyThread(SimulatedScheduler.Event event) {
    if (isBusy) {
      backlog.add(event);
      return false;
    }
    if (taskDurationNanos > 0) {
      isBusy = true;
      scheduler.scheduleAt(scheduler.getNowNanos() + taskDurationNanos, null, this::releaseThread);
    }
    return true;
  }

  private void releaseThread() {
    isBusy = false;
    while (!backlog.isEmpty()) {
      SimulatedScheduler.Event event = backlog.remove();
      scheduler.requeue(List.of(event));
      if (event.task != null && taskDurationNanos > 0 && !paused) {
        return;
      }
    }
  }

  private void runAfterBatchTasks() {
    for (Runnable task = afterBatchTasks.poll();
        task != null && !killed;
        task = afterBatchTasks.poll()) {
      task.run();
    }
    afterBatchScheduled = false;
  }
}
