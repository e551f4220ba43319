package io.stretchlog.storage.api;

import java.util.List;

/** The partition logs of one loop. Methods run on that loop and never block. */
public interface SegmentStore {
  /** Distinguishes the id of an auxiliary log from that of its group. */
  long AUXILIARY_LOG_FLAG = 1L << 62;

  /**
   * Returns the id of a second log that the commands of {@code groupId} may append to. Like the
   * first, it is durable before a checkpoint releases those commands.
   */
  static long getAuxiliaryLogId(long groupId) {
    return groupId | AUXILIARY_LOG_FLAG;
  }

  static long getGroupId(long logId) {
    return logId & ~AUXILIARY_LOG_FLAG;
  }

  /** Returns whether {@link #getLogIds} contains {@code logId}. */
  boolean containsLog(long logId);

  /**
   * Returns the log of the partition that Raft group {@code groupId} replicates; an empty one if
   * there is none. Files are created on the first write.
   */
  LocalLog openLog(long groupId);

  /** Returns the sorted ids of all recovered or opened logs that have not been deleted. */
  List<Long> getLogIds();
}
