package io.stretchlog.partition.cleanup;

import org.jspecify.annotations.Nullable;

/**
 * How far one replica has compacted its own log. Zero values are always safe. It is never stored: a
 * repair makes superseded records durable at once, and a stored value would outlive that.
 */
public final class CompactionProgress {
  /** The log has no gap below this offset, and no record that one below it supersedes. */
  private long compactedOffset;

  /** The log has no tombstone below this offset, except for its last record. */
  private long purgedHorizon;

  /**
   * Passes with gaps have indexed the held records below this offset. It proves nothing to other
   * replicas, and only keeps a full disk from repeating a pass.
   */
  private long heldIndexedOffset;

  /** Likewise for the tombstones in the gaps, which those passes read from other replicas. */
  private long gapIndexedOffset;

  /** Null unless the last pass with gaps has failed: when the next may read the gaps again. */
  private @Nullable Long gapRetryNanos;

  private boolean isBackfilledSincePassStart;

  /** Roughly the size of the batches from {@code compactedOffset}. */
  private long dirtyBytes;

  /** Counts the appearances of gaps. */
  private int gapEpoch;

  /** The lowest gap that has appeared since {@link #startPass}. */
  private long minNewGapOffset = Long.MAX_VALUE;

  public void addDirtyBytes(long sizeBytes) {
    dirtyBytes += sizeBytes;
  }

  /** A gap starts at {@code offset}. Its source may have compacted less than this replica. */
  public void recordGap(long offset) {
    compactedOffset = Math.min(compactedOffset, offset);
    purgedHorizon = Math.min(purgedHorizon, offset);
    minNewGapOffset = Math.min(minNewGapOffset, offset);
    gapEpoch++;
  }

  /** A gap has received {@code sizeBytes} of records, which no pass has indexed. */
  public void recordBackfill(long sizeBytes) {
    dirtyBytes += sizeBytes;
    heldIndexedOffset = 0;
    gapIndexedOffset = 0;
    isBackfilledSincePassStart = true;
  }

  public void startPass() {
    isBackfilledSincePassStart = false;
    minNewGapOffset = Long.MAX_VALUE;
  }

  /** Returns whether a gap below {@code offset} has appeared since {@link #startPass}. */
  public boolean hasNewGapBelow(long offset) {
    return minNewGapOffset < offset;
  }

  /** Records a finished pass, unless a gap has appeared in its range. */
  public void recordPass(long offset, long horizon, long cleanedBytes) {
    if (!hasNewGapBelow(offset)) {
      compactedOffset = Math.max(compactedOffset, offset);
      purgedHorizon = Math.max(purgedHorizon, horizon);
      dirtyBytes = Math.max(0, dirtyBytes - cleanedBytes);
    }
  }

  /** Records a finished pass of a log with gaps, unless backfill has added records meanwhile. */
  public void recordPassWithGaps(long heldOffset, long gapOffset) {
    gapRetryNanos = null;
    if (!isBackfilledSincePassStart) {
      heldIndexedOffset = heldOffset;
      gapIndexedOffset = gapOffset;
    }
  }

  public void postponeGapReads(long retryNanos) {
    gapRetryNanos = retryNanos;
  }

  public boolean mayReadGaps(long nowNanos) {
    return gapRetryNanos == null || nowNanos - gapRetryNanos >= 0;
  }

  public long getHeldIndexedOffset() {
    return heldIndexedOffset;
  }

  public long getGapIndexedOffset() {
    return gapIndexedOffset;
  }

  public long getCompactedOffset() {
    return compactedOffset;
  }

  public long getPurgedHorizon() {
    return purgedHorizon;
  }

  public long getDirtyBytes() {
    return dirtyBytes;
  }

  public int getGapEpoch() {
    return gapEpoch;
  }
}
