package io.stretchlog.replication.host;

import io.stretchlog.storage.api.AdjustableLimit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A node-wide memory limit, of which one busy loop may use all. A loop that uses less than half of
 * an equal share is always within it, and reads no other loop's counter. So the sum stays below 1.5
 * times the limit, plus one addition per loop.
 */
public final class SharedLimit implements AdjustableLimit {
  /** In longs: two cache lines, because processors prefetch them in pairs. */
  private static final int STRIDE = 16;

  private final long maxBytes;
  private final int loopCount;
  private final AtomicLongArray usage;
  private volatile long limitBytes;
  private volatile long guaranteedBytes;

  SharedLimit(long maxBytes, int loopCount) {
    this.maxBytes = maxBytes;
    this.loopCount = loopCount;
    setLimitBytes(maxBytes);
    usage = new AtomicLongArray(loopCount * STRIDE);
  }

  Share getShare(int loopIndex) {
    return new Share(loopIndex * STRIDE);
  }

  @Override
  public long getMaxBytes() {
    return maxBytes;
  }

  @Override
  public void setLimitBytes(long newLimitBytes) {
    limitBytes = newLimitBytes;
    guaranteedBytes = newLimitBytes / loopCount / 2;
  }

  @Override
  public long getUsedBytes() {
    long totalBytes = 0;
    for (int index = 0; index < usage.length(); index += STRIDE) {
      totalBytes += usage.getOpaque(index);
    }
    return totalBytes;
  }

  /** One loop's part of the sum. Confined to that loop. */
  final class Share {
    private final int index;

    private Share(int index) {
      this.index = index;
    }

    long getMaxBytes() {
      return limitBytes;
    }

    long getBytes() {
      return usage.getPlain(index);
    }

    void addBytes(long byteCount) {
      usage.setOpaque(index, getBytes() + byteCount);
    }

    boolean isExceeded() {
      return getBytes() > guaranteedBytes && getUsedBytes() > limitBytes;
    }
  }
}
