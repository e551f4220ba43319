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

  /** The batch has waited for a leader for longer than a transfer takes. May be repeated. */
  default void onLeaderless() {}

  /**
   * Called before a batch fails with {@code OUTCOME_UNKNOWN}. The result later receives the batch's
   * base offset, or {@link Partitions#UNKNOWN} if this attempt was not stored. It receives nothing
   * if no leader answers for minutes, and must not retain the batch.
   */
  default LongConsumer createOutcomeListener() {
    return baseOffset -> {};
  }
}
