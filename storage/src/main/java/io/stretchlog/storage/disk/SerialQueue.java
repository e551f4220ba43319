package io.stretchlog.storage.disk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs I/O tasks one at a time, in order. A task that finds the disk full blocks the queue and runs
 * again on {@link #retry}, so tasks must be repeatable. Submitters bound what they queue. Owned by
 * the loop.
 */
public final class SerialQueue {
  /** Saves hand-offs between threads without delaying the first task's completion for long. */
  private static final int MAX_TASKS_PER_HANDOFF = 32;

  private final IoScheduler scheduler;
  private final Executor executor;
  private final Runnable onBlocked;
  private final ArrayDeque<IoTask<Runnable>> tasks = new ArrayDeque<>();
  private boolean isRunning;
  private volatile boolean isBlocked;

  /** Blocking work without a result. */
  public interface Action {
    void run() throws IOException;
  }

  public SerialQueue(IoScheduler scheduler, Executor executor, Runnable onBlocked) {
    this.scheduler = scheduler;
    this.executor = executor;
    this.onBlocked = onBlocked;
  }

  /** Queues {@code task}; {@code completion} receives its result on the loop. */
  public <T> void submit(IoTask<T> task, Consumer<T> completion) {
    tasks.add(() -> {
      T result = task.run();
      return () -> completion.accept(result);
    });
    startTasks();
  }

  /** Queues {@code action}; {@code completion} follows it on the loop. */
  public void execute(Action action, Runnable completion) {
    tasks.add(() -> {
      action.run();
      return completion;
    });
    startTasks();
  }

  /** Returns whether the last attempt to run a task found the disk full. Thread-safe. */
  public boolean isBlocked() {
    return isBlocked;
  }

  /** Repeats the task that found the disk full, if there is one. */
  public void retry() {
    if (isBlocked && !isRunning) {
      runTasks();
    }
  }

  private void startTasks() {
    if (!isRunning && !isBlocked && !tasks.isEmpty()) {
      runTasks();
    }
  }

  private void runTasks() {
    List<IoTask<Runnable>> batch = new ArrayList<>();
    for (IoTask<Runnable> task : tasks) {
      batch.add(task);
      if (batch.size() == MAX_TASKS_PER_HANDOFF) {
        break;
      }
    }
    isRunning = true;
    scheduler.submit(
        executor, () -> runUntilFull(batch), completions -> complete(batch.size(), completions));
  }

  private static List<Runnable> runUntilFull(List<IoTask<Runnable>> batch) throws IOException {
    List<Runnable> completions = new ArrayList<>(batch.size());
    try {
      for (IoTask<Runnable> task : batch) {
        completions.add(task.run());
      }
      return completions;
    } catch (DiskFullException full) {
      return completions;
    }
  }

  private void complete(int taskCount, List<Runnable> completions) {
    for (int i = 0; i < completions.size(); i++) {
      tasks.remove();
    }
    isRunning = false;
    isBlocked = completions.size() < taskCount;
    startTasks();
    for (Runnable completion : completions) {
      if (!scheduler.isStopped()) {
        completion.run();
      }
    }
    if (isBlocked) {
      onBlocked.run();
    }
  }
}
