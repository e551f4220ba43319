package io.stretchlog.partition.transaction;

/**
 * What one participant, a partition or an offsets shard, knows of one transactional producer, and
 * the rules by which it accepts writes and markers. See journal/transaction-participants.md.
 *
 * @param epoch the lowest epoch that may write, and that of the open transaction
 * @param firstOffset the position of the open transaction's first write, or {@link #NOT_OPEN}
 * @param lastAbortNumber that of the last aborted transaction of {@code epoch}, or {@link
 *     #NO_ABORT}. Its delayed writes can have any of the following sequences, so every later write
 *     of the epoch needs a higher stamp.
 */
public record ParticipantState(
    int epoch, long firstOffset, long lastMarkerNumber, long lastAbortNumber) {
  public static final long NOT_OPEN = -1;

  /** The stamp of a write whose transaction number is not known. */
  public static final long NO_STAMP = 0;

  public static final long NO_ABORT = 0;

  /** The state of an unknown producer. */
  public static final ParticipantState INITIAL = new ParticipantState(0, NOT_OPEN, 0, NO_ABORT);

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

  public boolean hasAbortInEpoch() {
    return lastAbortNumber != NO_ABORT;
  }

  /** {@code stamp} is at most the number of the write's transaction, or {@link #NO_STAMP}. */
  public Verdict checkWrite(int writeEpoch, long stamp) {
    if (writeEpoch < epoch) {
      return Verdict.OBSOLETE;
    }
    if (writeEpoch > epoch) {
      return isOpen() ? Verdict.MARKER_PENDING : Verdict.ACCEPT;
    }
    return hasAbortInEpoch() && stamp <= lastAbortNumber ? Verdict.STAMP_REQUIRED : Verdict.ACCEPT;
  }

  /** Returns the state after an accepted write at {@code offset}. */
  public ParticipantState applyWrite(int writeEpoch, long offset) {
    return isOpen()
        ? this
        : new ParticipantState(
            writeEpoch, offset, lastMarkerNumber, getLastAbortNumber(writeEpoch));
  }

  public Verdict checkMarker(TransactionMarker marker) {
    if (marker.epoch() < epoch || marker.number() <= lastMarkerNumber) {
      return Verdict.OBSOLETE;
    }
    return isOpen() && marker.epoch() > epoch ? Verdict.MARKER_PENDING : Verdict.ACCEPT;
  }

  /**
   * Returns whether the accepted commit {@code marker} is that of the open transaction, even if
   * markers have been lost: no number lies between, or the transaction had its own epoch.
   */
  boolean isProvablyEndedBy(TransactionMarker marker) {
    return marker.number() == lastMarkerNumber + 1 || marker.nextEpoch() > marker.epoch();
  }

  /**
   * Returns the state after an accepted marker. It changes without an open transaction too, because
   * that transaction's first write may still arrive.
   */
  public ParticipantState applyMarker(TransactionMarker marker) {
    boolean abortsInEpoch = !marker.isCommit() && marker.nextEpoch() == marker.epoch();
    return new ParticipantState(
        marker.nextEpoch(),
        NOT_OPEN,
        marker.number(),
        abortsInEpoch ? marker.number() : getLastAbortNumber(marker.nextEpoch()));
  }

  /** Returns the state after the abort of an open transaction whose epoch has been fenced. */
  public ParticipantState abortOrphan() {
    return new ParticipantState(epoch + 1, NOT_OPEN, lastMarkerNumber, NO_ABORT);
  }

  private long getLastAbortNumber(int newEpoch) {
    return newEpoch == epoch ? lastAbortNumber : NO_ABORT;
  }
}
