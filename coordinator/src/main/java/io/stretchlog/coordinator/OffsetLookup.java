package io.stretchlog.coordinator;

import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import java.util.function.Consumer;

/** The coordinator's access to the offsets of any partition. */
public interface OffsetLookup {
  /** Asks any replica for its log start, which needs no quorum and may be too low. */
  long UNCONFIRMED_EARLIEST_TIMESTAMP = Long.MIN_VALUE;

  static OffsetLookup of(PartitionClient partitions) {
    return (raftGroupId, timestamp, callback) -> {
      if (timestamp != UNCONFIRMED_EARLIEST_TIMESTAMP) {
        partitions.listOffset(raftGroupId, timestamp, callback);
        return;
      }
      partitions.read(
          raftGroupId,
          /* offset= */ -1,
          /* maxBytes= */ 1,
          /* maxWaitMillis= */ 0,
          result ->
              callback.accept(
                  result.error() == PartitionError.OFFSET_OUT_OF_RANGE
                      ? OffsetResult.createForOffset(result.logStartOffset())
                      : OffsetResult.createFailure(PartitionError.UNAVAILABLE)));
    };
  }

  /** See {@link PartitionClient#listOffset}. */
  void listOffset(long raftGroupId, long timestamp, Consumer<OffsetResult> callback);
}
