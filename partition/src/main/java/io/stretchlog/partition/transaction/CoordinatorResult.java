package io.stretchlog.partition.transaction;

/**
 * The result of a command of the transaction coordinator.
 *
 * @param number the number of the transactional id's latest transaction, from 1; 0 for none
 * @param epoch the producer's epoch after the command
 */
public record CoordinatorResult(Status status, Listing listing, long number, short epoch) {
  /** Replicated as ordinals: append only. */
  public enum Status {
    OK,
    /** Retriable. The command may have taken effect. */
    UNAVAILABLE,
    /** Retriable. Nothing has changed, because an earlier transaction has not completed. */
    CONCURRENT,
    /** The producer id does not belong to the transactional id. */
    UNKNOWN_PRODUCER,
    /** The epoch is not the current one. */
    FENCED,
    /** The request contradicts the transaction's state. */
    INVALID_STATE,
    /** The transaction has the maximum number of participants. */
    TOO_MANY_PARTICIPANTS
  }

  /** Whether a transaction of the requested epoch lists the participant. Append only. */
  public enum Listing {
    UNLISTED,
    /** The open transaction lists it. */
    OPEN,
    /** Only a decided transaction lists it, whose markers may not have been applied yet. */
    PENDING
  }

  public static final CoordinatorResult UNAVAILABLE =
      new CoordinatorResult(Status.UNAVAILABLE, Listing.UNLISTED, 0, (short) -1);
}
