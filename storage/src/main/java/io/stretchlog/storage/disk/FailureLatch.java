package io.stretchlog.storage.disk;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Passes the first I/O error of a node to every loop. Thread-safe. */
public final class FailureLatch {
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private final List<Consumer<Throwable>> listeners = new CopyOnWriteArrayList<>();

  /** {@code listener} runs on the thread that reports the error. */
  void addListener(Consumer<Throwable> listener) {
    listeners.add(listener);
  }

  /** Stops all storage, unless an earlier error has. */
  public void reportFailure(Throwable cause) {
    if (hasFailed.compareAndSet(false, true)) {
      listeners.forEach(listener -> listener.accept(cause));
    }
  }

  public boolean hasFailed() {
    return hasFailed.get();
  }
}
