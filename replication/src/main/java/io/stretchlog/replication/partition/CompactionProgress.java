package io.stretchlog.replication.partition;

/**
 * How far one replica has compacted its own log. Zero values are always safe. It is never stored: a
 * repair makes superseded records durable at once, and a stored value would outlive that.
 */
final class CompactionProgress {
  /** The log has no gap below this offset, and no record that one below it supersedes. */
  private long compactedOffset;

  /** The log has no tombstone below this offset, except for its last record. */
  private long purgedHorizon;

  /** Roughly the size of the batches from {@code compactedOffset}. */
  private long dirtyBytes;

  /** Counts the changes that invalidate a running pass. */
  private int gapEpoch;

  void addDirtyBytes(long sizeBytes) {
    dirtyBytes += sizeBytes;
  }

  /** A gap starts at {@code offset}. Its source may have compacted less than this replica. */
  void recordGap(long offset) {
    compactedOffset = Math.min(compactedOffset, offset);
    purgedHorizon = Math.min(purgedHorizon, offset);
    gapEpoch++;
  }

  /** Records a finished pass, unless a gap has appeared since {@code startGapEpoch}. */
  void recordPass(int startGapEpoch, long offset, long horizon, long cleanedBytes) {
    if (startGapEpoch == gapEpoch) {
      compactedOffset = Math.max(compactedOffset, offset);
      purgedHorizon = Math.max(purgedHorizon, horizon);
      dirtyBytes = Math.max(0, dirtyBytes - cleanedBytes);
    }
  }

  long getCompactedOffset() {
    return compactedOffset;
  }

  long getPurgedHorizon() {
    return purgedHorizon;
  }

  long getDirtyBytes() {
    return dirtyBytes;
  }

  int getGapEpoch() {
    return gapEpoch;
  }
}
