package io.stretchlog.partition.transaction;

/**
 * What one participant, a partition or an offsets shard, knows of one transactional producer, and
 * the rules by which it accepts writes and markers. See journal/transaction-participants.md.
 *
 * @param epoch the lowest epoch that may write, and that of the open transaction
 * @param firstOffset the position of the open transaction's first write, or {@link #NOT_OPEN}
 * @param needsStamp whether a write of {@code epoch} may belong to an aborted transaction
 */
public record ParticipantState(
    int epoch, long firstOffset, long lastMarkerNumber, boolean needsStamp) {
  public static final long NOT_OPEN = -1;

  /** The stamp of a write whose transaction number is not known. */
  public static final long NO_STAMP = 0;

  /** The state of an unknown producer. */
  public static final ParticipantState INITIAL = new ParticipantState(0, NOT_OPEN, 0, false);

  /** What to do with a write or a marker. */
  public enum Verdict {
    ACCEPT,
    /** It belongs to an earlier transaction. A write fails; a marker succeeds without effect. */
    OBSOLETE,
    /** It has overtaken the marker of the open transaction, and must be sent again. */
    MARKER_PENDING,
    /** The write must be sent again with the number of its transaction. */
    STAMP_REQUIRED
  }

  public boolean isOpen() {
    return firstOffset != NOT_OPEN;
  }

  /** {@code stamp} is the number of the write's transaction, or {@link #NO_STAMP}. */
  public Verdict checkWrite(int writeEpoch, long stamp) {
    if (writeEpoch < epoch) {
      return Verdict.OBSOLETE;
    }
    if (writeEpoch > epoch) {
      return isOpen() ? Verdict.MARKER_PENDING : Verdict.ACCEPT;
    }
    return needsStamp && stamp <= lastMarkerNumber ? Verdict.STAMP_REQUIRED : Verdict.ACCEPT;
  }

  /** Returns the state after an accepted write at {@code offset}. */
  public ParticipantState applyWrite(int writeEpoch, long offset) {
    return isOpen() ? this : new ParticipantState(writeEpoch, offset, lastMarkerNumber, false);
  }

  public Verdict checkMarker(TransactionMarker marker) {
    if (marker.epoch() < epoch || marker.number() <= lastMarkerNumber) {
      return Verdict.OBSOLETE;
    }
    return isOpen() && marker.epoch() > epoch ? Verdict.MARKER_PENDING : Verdict.ACCEPT;
  }

  /**
   * Returns the state after an accepted marker. It changes without an open transaction too, because
   * that transaction's first write may still arrive.
   */
  public ParticipantState applyMarker(TransactionMarker marker) {
    boolean mayGetAbortedWrite = !marker.isCommit() || (needsStamp && marker.epoch() == epoch);
    return new ParticipantState(
        marker.nextEpoch(),
        NOT_OPEN,
        marker.number(),
        mayGetAbortedWrite && marker.nextEpoch() == marker.epoch());
  }

  /** Returns the state after the abort of an open transaction whose epoch has been fenced. */
  public ParticipantState abortOrphan() {
    return new ParticipantState(epoch + 1, NOT_OPEN, lastMarkerNumber, false);
  }
}
