package io.stretchlog.partition;

import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Compares a batch with the one that is stored at the offset that its append has returned. */
record BatchVerifier(EventLoop loop, Executor worker) {
  /** See {@link Partitions#verifyBatch}. {@code result} is that of a read at {@code baseOffset}. */
  void verifyBatch(
      ReadResult result, long baseOffset, byte[] batch, Consumer<PartitionError> callback) {
    if (result.batches().isEmpty()) {
      boolean isRemoved = result.logStartOffset() > baseOffset;
      callback.accept(
          isRemoved ? PartitionError.OUT_OF_ORDER_SEQUENCE : PartitionError.OUTCOME_UNKNOWN);
      return;
    }
    StoredBatch stored = result.batches().getFirst();
    if (stored.baseOffset() != baseOffset) {
      // Compaction has removed the batch.
      callback.accept(PartitionError.OUT_OF_ORDER_SEQUENCE);
      return;
    }
    if (hasEqualRecordBytes(stored.bytes(), batch)) {
      callback.accept(PartitionError.NONE);
      return;
    }
    worker.execute(() -> {
      PartitionError error = compareRecords(stored, batch);
      loop.execute(() -> callback.accept(error));
    });
  }

  private static boolean hasEqualRecordBytes(byte[] stored, byte[] sent) {
    int start = StoredBatch.HEADER_BYTES;
    return Arrays.equals(stored, start, stored.length, sent, start, sent.length);
  }

  private static PartitionError compareRecords(StoredBatch stored, byte[] batch) {
    try {
      return BatchRecords.hasSameRecords(stored, batch)
          ? PartitionError.NONE
          : PartitionError.OUT_OF_ORDER_SEQUENCE;
    } catch (RuntimeException e) {
      // The sent batch has been validated, so one that cannot be decoded differs from it.
      return PartitionError.OUT_OF_ORDER_SEQUENCE;
    }
  }
}
