package io.stretchlog.kafka.produce;

import org.jspecify.annotations.Nullable;

/** One valid batch of one Produce request. Each retry of a batch is another instance. */
abstract class ReceivedBatch {
  final long groupId;
  final byte[] bytes;

  /** The position among the connection's batches. */
  long arrivalIndex;

  /** The position of the batch's request among the connection's Produce requests. */
  long requestIndex;

  /** Set once the batch has failed, or has been recognized as a retry. */
  @Nullable FailedBatch failure;

  ReceivedBatch(long groupId, byte[] bytes) {
    this.groupId = groupId;
    this.bytes = bytes;
  }

  final FailedBatch getOrCreateFailure() {
    if (failure == null) {
      failure = new FailedBatch(arrivalIndex, BatchIdentity.readFrom(bytes));
    }
    return failure;
  }

  /** Replicates the batch, and responds with the outcome. */
  abstract void append();

  /** Responds that the batch is stored at {@code baseOffset}. */
  abstract void acknowledge(long baseOffset);

  /** Responds with a retriable error, without appending. */
  abstract void refuse();

  /** Makes the response tell the client to send nothing for {@code millis}. */
  abstract void throttleClient(int millis);

  /** Runs {@code task} when the response is sent. Call it before responding. */
  abstract void runWhenSent(Runnable task);
}
