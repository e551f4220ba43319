package io.stretchlog.kafka.produce;

import io.stretchlog.replication.partition.Partitions;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What a gateway remembers of a batch from its first failure until a retry succeeds. */
final class FailedBatch {
  /** Of the first attempt: the order in which the client created its batches. */
  final long arrivalIndex;

  final BatchIdentity identity;

  /** The attempt that waits for earlier batches, or for the outcome of an earlier attempt. */
  @Nullable ReceivedBatch heldAttempt;

  /** When the last failure was sent to the client; null while a response is outstanding. */
  @Nullable Long responseNanos;

  /** How often a later batch has waited in vain since the last attempt. */
  int missedRoundCount;

  /** The {@link ReceivedBatch#requestIndex} of the last failed attempt. */
  long requestIndex;

  boolean isOutcomePending;
  Runnable onOutcome = () -> {};

  /** Of an attempt that was stored although it had failed with an unknown outcome. */
  long storedOffset = Partitions.UNKNOWN;

  FailedBatch(long arrivalIndex, BatchIdentity identity) {
    this.arrivalIndex = arrivalIndex;
    this.identity = identity;
  }

  /** Returns the receiver of the offset at which the last attempt was stored, if it was. */
  LongConsumer awaitOutcome() {
    isOutcomePending = true;
    return baseOffset -> {
      isOutcomePending = false;
      storedOffset = baseOffset;
      onOutcome.run();
    };
  }

  boolean isAwaitingRetry() {
    return heldAttempt == null;
  }
}
