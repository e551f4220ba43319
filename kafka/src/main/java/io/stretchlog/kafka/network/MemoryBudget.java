package io.stretchlog.kafka.network;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** A byte count that all connections share, with a soft limit. Thread-safe. */
public final class MemoryBudget {
  private record Waiter(long bytes, Runnable onAcquired) {}

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Counts {@code bytes} even if that exceeds the limit. */
  public void acquire(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  /**
   * Counts {@code bytes} once the budget is not exhausted, in the order of the calls, and then runs
   * {@code onAcquired} on any thread.
   */
  public void acquireWhenAvailable(long bytes, Runnable onAcquired) {
    waiters.add(new Waiter(bytes, onAcquired));
    serveWaiters();
  }

  public void release(long bytes) {
    usedBytes.addAndGet(-bytes);
    serveWaiters();
  }

  private void serveWaiters() {
    while (!isExhausted()) {
      Waiter waiter = waiters.poll();
      if (waiter == null) {
        return;
      }
      acquire(waiter.bytes());
      waiter.onAcquired().run();
    }
  }

  public boolean isExhausted() {
    return usedBytes.get() >= limitBytes;
  }

  public boolean isHalfFree() {
    return usedBytes.get() <= limitBytes / 2;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }
}
