package io.stretchlog.partition.backfill;

import java.util.concurrent.TimeUnit;

/** Divides the received bytes among the tasks that consumers wait for, so each advances often. */
final class ReaderShares {
  /** Every such task gets a turn in about this time, unless its batches exceed its share. */
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long roundStartNanos;
  private long roundBytes;
  private long previousRoundBytes;

  ReaderShares(long nowNanos) {
    roundStartNanos = nowNanos;
  }

  void recordBytes(long receivedBytes, long nowNanos) {
    if (nowNanos - roundStartNanos > ROUND_NANOS) {
      previousRoundBytes = roundBytes;
      roundBytes = 0;
      roundStartNanos = nowNanos;
    }
    roundBytes += receivedBytes;
  }

  /** Returns the bytes of one turn, at most {@code transferBytes}. */
  int computeShareBytes(int taskCount, int transferBytes) {
    long totalBytes = Math.max(transferBytes, Math.max(roundBytes, previousRoundBytes));
    return Math.clamp(totalBytes / Math.max(1, taskCount), 1, transferBytes);
  }
}
