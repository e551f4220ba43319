package io.stretchlog.replication.host;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the applied entries of all groups, in size and in age, by dropping the oldest first. A
 * returning follower gets retained entries unpaced and ahead of new ones, so more than a few
 * seconds of them would saturate its links and keep it out of the quorum. See
 * journal/tail-first-threshold.md.
 */
public final class RetainedEntries {
  /** Consecutive entries of one replica, which are dropped together to amortize the visit. */
  static final class AppliedRange {
    private final Replica replica;
    private final long firstAppliedNanos;
    private long lastIndex;
    private long sizeBytes;
    private boolean isDropped;

    private AppliedRange(Replica replica, long firstAppliedNanos) {
      this.replica = replica;
      this.firstAppliedNanos = firstAppliedNanos;
    }
  }

  private static final long MAX_RANGE_SPAN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A range stops growing at this fraction of the size limit. */
  private static final int RANGE_SIZE_DIVISOR = 1024;

  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Covers the stop and the start of a process, with margin. */
  private static final long RESTART_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** So little is cheaper to replay than to backfill, whatever its age. */
  private static final long MIN_RETAINED_BYTES = 1 << 20;

  private final SharedLimit.Share limit;

  private final ArrayDeque<AppliedRange> ranges = new ArrayDeque<>();

  private boolean isRestartExpected;
  private long restartDeadlineNanos;

  RetainedEntries(SharedLimit.Share limit) {
    this.limit = limit;
  }

  /** Suspends the age limit, so that a peer that is about to restart returns without gaps. */
  public void expectRestart(long nowNanos) {
    isRestartExpected = true;
    restartDeadlineNanos = nowNanos + RESTART_TIMEOUT_NANOS;
  }

  /**
   * Records that {@code replica} has applied {@code sizeBytes} more, up to {@code lastIndex}.
   *
   * @param previous the result of the last call for {@code replica}
   */
  AppliedRange add(
      Replica replica,
      @Nullable AppliedRange previous,
      long lastIndex,
      long sizeBytes,
      long nowNanos) {
    AppliedRange range = previous;
    if (range == null || !canGrow(range, nowNanos)) {
      range = new AppliedRange(replica, nowNanos);
      ranges.add(range);
    }
    range.lastIndex = lastIndex;
    range.sizeBytes += sizeBytes;
    limit.addBytes(sizeBytes);
    isRestartExpected &= nowNanos - restartDeadlineNanos < 0;
    while (limit.isExceeded()
        || (!isRestartExpected
            && limit.getBytes() > MIN_RETAINED_BYTES
            && nowNanos - ranges.element().firstAppliedNanos > MAX_AGE_NANOS)) {
      AppliedRange oldest = ranges.remove();
      oldest.isDropped = true;
      limit.addBytes(-oldest.sizeBytes);
      oldest.replica.compactTo(oldest.lastIndex);
    }
    return range;
  }

  private boolean canGrow(AppliedRange range, long nowNanos) {
    return !range.isDropped
        && range.sizeBytes < limit.getMaxBytes() / RANGE_SIZE_DIVISOR
        && nowNanos - range.firstAppliedNanos < MAX_RANGE_SPAN_NANOS;
  }
}
