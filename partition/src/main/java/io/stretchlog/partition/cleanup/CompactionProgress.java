package io.stretchlog.partition.cleanup;

/**
 * How far one replica has compacted its own log. Zero values are always safe. It is never stored: a
 * repair makes superseded records durable at once, and a stored value would outlive that.
 */
public final class CompactionProgress {
  /** The log has no gap below this offset, and no record that one below it supersedes. */
  private long compactedOffset;

  /** The log has no tombstone below this offset, except for its last record. */
  private long purgedHorizon;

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

  public void startPass() {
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
