package io.stretchlog.coordinator;

import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import java.util.function.Consumer;

/** The coordinator's access to the offsets of any partition. */
public interface OffsetLookup {
  /** See {@link PartitionClient#listOffset}. */
  void listOffset(long raftGroupId, long timestamp, Consumer<OffsetResult> callback);
}
