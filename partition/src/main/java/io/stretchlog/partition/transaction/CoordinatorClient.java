package io.stretchlog.partition.transaction;

import java.util.function.Consumer;

/**
 * The calls to the transaction coordinator on behalf of a participant, which {@code groupId} names
 * by its Raft group. Each call is one linearizable command, and may be repeated. Each loop has its
 * own instance. Callbacks run on that loop, possibly before the method returns.
 */
public interface CoordinatorClient {
  /** Returns whether the cluster accepts transactions. Otherwise every call is UNAVAILABLE. */
  boolean isEnabled();

  /**
   * Adds the participant to the open transaction of {@code epoch}, and opens one if necessary. OK
   * also confirms that {@code producerId} belongs to {@code transactionalId}.
   */
  void registerParticipant(
      String transactionalId,
      long producerId,
      short epoch,
      long groupId,
      Consumer<CoordinatorResult> callback);

  /**
   * Reports the listing of the participant in the transactions of {@code epoch}, and changes
   * nothing. The status is UNKNOWN_PRODUCER unless {@code producerId} belongs to {@code
   * transactionalId}, and FENCED unless {@code epoch} is its current epoch.
   */
  void verifyParticipant(
      String transactionalId,
      long producerId,
      short epoch,
      long groupId,
      Consumer<CoordinatorResult> callback);

  /**
   * Like {@link #verifyParticipant} without its two checks, so the only error is UNAVAILABLE. An
   * unknown producer lists nothing.
   */
  void findListing(
      long producerId, short epoch, long groupId, Consumer<CoordinatorResult> callback);

  /**
   * Ends {@code epoch} with an abort if it is the current one and does not list the participant.
   * After OK with UNLISTED, no transaction of that epoch can ever list it. The errors are
   * UNAVAILABLE, and CONCURRENT if the epoch continues because {@code ageMillis}, the orphan's age,
   * is less than the producer's transaction timeout, and its group member has not been evicted. The
   * result's {@code number} is then the highest age that any leader has reported, or 0.
   */
  void fenceOrphan(
      long producerId,
      short epoch,
      long groupId,
      long ageMillis,
      Consumer<CoordinatorResult> callback);
}
