package io.stretchlog.storage.api;

import java.util.List;

/** The partition logs of a node. Methods run on the loop and never block. */
public interface SegmentStore {
  /**
   * Returns the log of the partition that Raft group {@code groupId} replicates; an empty one if
   * there is none. Files are created on the first write.
   */
  PartitionLog openLog(long groupId);

  /** Returns the sorted ids of all recovered or opened logs that have not been deleted. */
  List<Long> getLogIds();
}
