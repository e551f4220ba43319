package io.stretchlog.storage.disk;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A node-wide quantity to which each loop contributes a part. A loop updates its part without a
 * fence or a shared cache line, and any thread can read the sum.
 */
public final class LoopTotal {
  /** Two cache lines, because processors prefetch them in pairs. */
  private static final int SLOT_STRIDE = 16;

  private final int loopCount;
  private final AtomicLongArray slots;

  public LoopTotal(int loopCount) {
    this.loopCount = loopCount;
    slots = new AtomicLongArray((loopCount + 1) * SLOT_STRIDE);
  }

  /** Returns the part of a loop. Call it once per {@code loopIndex}. */
  public Part createPart(int loopIndex) {
    return new Part((loopIndex + 1) * SLOT_STRIDE);
  }

  public long getSum() {
    long sum = 0;
    for (int slot = SLOT_STRIDE; slot < slots.length(); slot += SLOT_STRIDE) {
      sum += slots.getAcquire(slot);
    }
    return sum;
  }

  /** The contribution of one loop, which owns this object. */
  public final class Part {
    private final int slot;
    private long value;
    private long otherPartsSum;

    private Part(int slot) {
      this.slot = slot;
    }

    public long getValue() {
      return value;
    }

    public void addValue(long delta) {
      value += delta;
      slots.setRelease(slot, value);
    }

    /** Reads the parts of the other loops, for {@link #exceedsShare}. */
    public void refreshOtherParts() {
      otherPartsSum = getSum() - value;
    }

    /**
     * Returns whether this loop must reduce its part: the sum exceeds {@code limit}, and the part
     * exceeds an equal share of it. So a single busy loop can use the whole limit.
     */
    public boolean exceedsShare(long limit) {
      return value + otherPartsSum > limit && value * loopCount > limit;
    }
  }
}
