package io.stretchlog.partition;

import java.util.function.LongConsumer;

/** Receives the outcome of one append. */
@FunctionalInterface
public interface AppendCallback {
  /**
   * @param error {@code NONE} if the batch, or an earlier copy of it, is durable in two regions
   * @param baseOffset the offset of its first record, or {@link Partitions#UNKNOWN} with an error
   */
  void onComplete(PartitionError error, long baseOffset);

  /**
   * Replaces a successful {@link #onComplete} from feature level 2, if the batch's epoch has
   * resumed above sequence 0. The success then does not imply that its predecessors are stored.
   */
  default void onStoredInResumedEpoch(long baseOffset) {
    onComplete(PartitionError.NONE, baseOffset);
  }

  /** Decodes {@code result} for one of the two methods above. */
  default void onApplied(long result) {
    if (ApplyResult.isInResumedEpoch(result)) {
      onStoredInResumedEpoch(ApplyResult.decodeOffset(result));
    } else {
      onComplete(ApplyResult.decodeError(result), ApplyResult.decodeOffset(result));
    }
  }

  /** The batch has waited for a leader for longer than a transfer takes. May be repeated. */
  default void onLeaderless() {}

  /**
   * Called before a batch fails with {@code OUTCOME_UNKNOWN}. The result later receives the batch's
   * offset, encoded for {@link #onApplied}, or {@link Partitions#UNKNOWN} if this attempt was not
   * stored. It receives nothing if no leader answers for minutes, and must not retain the batch.
   */
  default LongConsumer createOutcomeListener() {
    return baseOffset -> {};
  }
}
