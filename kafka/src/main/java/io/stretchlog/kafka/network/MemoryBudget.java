package io.stretchlog.kafka.network;

import io.stretchlog.storage.api.AdjustableLimit;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A byte count that all connections share, with a soft limit. Thread-safe. */
public final class MemoryBudget implements AdjustableLimit {
  private record Waiter(long virtualFinishBytes, long sequence, long bytes, Runnable onAcquired) {}

  private final long maxBytes;
  private volatile long limitBytes;
  private volatile LongSupplier heldBytesSupplier = () -> 0;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong virtualClockBytes = new AtomicLong();
  private final AtomicLong nextSequence = new AtomicLong();
  private final NavigableSet<Waiter> waiters =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Waiter::virtualFinishBytes).thenComparingLong(Waiter::sequence));

  public MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
    limitBytes = maxBytes;
  }

  @Override
  public long getMaxBytes() {
    return maxBytes;
  }

  /** Sets the source of the used bytes that can stay charged until their requests time out. */
  public void setHeldBytesSupplier(LongSupplier supplier) {
    heldBytesSupplier = supplier;
  }

  /** Half of {@code newLimitBytes} stays available beside the held bytes. Call it periodically. */
  @Override
  public void setLimitBytes(long newLimitBytes) {
    limitBytes =
        Math.clamp(heldBytesSupplier.getAsLong() + newLimitBytes / 2, newLimitBytes, maxBytes);
    serveWaiters();
  }

  /** Counts {@code bytes} even if that exceeds the limit. */
  public void acquire(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  /**
   * Counts {@code bytes} once the budget is not exhausted, and then runs {@code onAcquired} on any
   * thread. Waiters are served by self-clocked fair queueing, so callers that wait repeatedly get
   * equal byte rates, and calls with equal {@code bytes} keep their order.
   */
  public void acquireWhenAvailable(long bytes, Runnable onAcquired) {
    waiters.add(
        new Waiter(
            virtualClockBytes.get() + bytes, nextSequence.getAndIncrement(), bytes, onAcquired));
    serveWaiters();
  }

  public void release(long bytes) {
    usedBytes.addAndGet(-bytes);
    serveWaiters();
  }

  private void serveWaiters() {
    while (!isExhausted()) {
      Waiter waiter = waiters.pollFirst();
      if (waiter == null) {
        return;
      }
      virtualClockBytes.accumulateAndGet(waiter.virtualFinishBytes(), Math::max);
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

  @Override
  public long getUsedBytes() {
    return usedBytes.get();
  }
}
