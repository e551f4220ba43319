package io.stretchlog.kafka.loop;

import java.util.concurrent.atomic.AtomicLong;

/** A count that one loop changes without a memory fence, and that any thread may read. */
public final class LoopCounter {
  private final AtomicLong count = new AtomicLong();

  public void add(long amount) {
    count.setRelease(count.getPlain() + amount);
  }

  public long get() {
    return count.getAcquire();
  }
}
