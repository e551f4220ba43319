package io.stretchlog.storage.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs I/O off one loop and completions on it. The first error stops the storage of all loops: no
 * later task starts and no later completion runs. Owned by the loop.
 */
public final class IoScheduler {
  private final Executor loop;
  private final FailureLatch failure;
  private final List<Runnable> idleCallbacks = new ArrayList<>();
  private int runningCount;
  private boolean isStopped;

  /** {@code failureHandler} runs on the loop, unless {@link #stop} has been called. */
  public IoScheduler(Executor loop, FailureLatch failure, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.failure = failure;
    failure.addListener(cause ->
        loop.execute(() -> {
          if (!isStopped) {
            failureHandler.accept(cause);
          }
        }));
  }

  /** Runs {@code task} on {@code executor}, then {@code completion} on the loop. */
  public <T> void submit(Executor executor, IoTask<T> task, Consumer<T> completion) {
    if (isStopped()) {
      return;
    }
    runningCount++;
    executor.execute(() -> {
      T result;
      try {
        result = task.run();
      } catch (IOException | RuntimeException | Error e) {
        fail(e);
        loop.execute(() -> complete(() -> {}));
        return;
      }
      loop.execute(() -> complete(() -> completion.accept(result)));
    });
  }

  private void complete(Runnable completion) {
    runningCount--;
    if (isStopped()) {
      notifyIfIdle();
    } else {
      completion.run();
    }
  }

  /** Runs {@code task} in a later turn of the loop, unless storage has stopped. Thread-safe. */
  public void defer(Runnable task) {
    loop.execute(() -> {
      if (!isStopped()) {
        task.run();
      }
    });
  }

  /** Stops all storage and reports {@code cause}, unless it has already failed. Thread-safe. */
  public void fail(Throwable cause) {
    failure.reportFailure(cause);
  }

  /** Returns whether the storage of any loop has failed. Thread-safe. */
  public boolean hasFailed() {
    return failure.hasFailed();
  }

  public boolean isStopped() {
    return isStopped || failure.hasFailed();
  }

  /** Stops the I/O of this loop, and calls {@code onIdle} when no task is running any more. */
  public void stop(Runnable onIdle) {
    isStopped = true;
    idleCallbacks.add(onIdle);
    notifyIfIdle();
  }

  private void notifyIfIdle() {
    if (runningCount == 0) {
      idleCallbacks.forEach(loop::execute);
      idleCallbacks.clear();
    }
  }
}
