package io.stretchlog.kafka.network;

import io.stretchlog.transport.EventLoop;

/** One connection's share of the response budget. Thread-safe. */
final class UnsentBytes {
  private final EventLoop clock;
  private final MemoryBudget budget;
  private volatile long byteCount;
  private volatile long progressNanos;
  private boolean isClosed;

  UnsentBytes(EventLoop clock, MemoryBudget budget) {
    this.clock = clock;
    this.budget = budget;
  }

  synchronized void acquire(long bytes) {
    if (!isClosed) {
      if (byteCount == 0) {
        progressNanos = clock.nanoTime();
      }
      byteCount += bytes;
      budget.acquire(bytes);
    }
  }

  synchronized void release(long bytes) {
    if (!isClosed) {
      progressNanos = clock.nanoTime();
      byteCount -= bytes;
      budget.release(bytes);
    }
  }

  /** Records that the socket has accepted a part of a response. */
  void recordProgress() {
    progressNanos = clock.nanoTime();
  }

  /** Releases everything, and ignores later calls. */
  synchronized void close() {
    release(byteCount);
    isClosed = true;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns how long the socket has accepted no byte of an unsent response, or 0 without one. */
  long getStallNanos(long nowNanos) {
    return byteCount == 0 ? 0 : nowNanos - progressNanos;
  }
}
