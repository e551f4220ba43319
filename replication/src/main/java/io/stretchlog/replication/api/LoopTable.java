package io.stretchlog.replication.api;

/**
 * Assigns each group id to the one loop that owns it on this node, whether or not the node has a
 * replica. It never changes in a process, and is not stored.
 *
 * @param replicaLoopCount the loops with the indexes 1 and up; with 0, the core loop owns all
 * @param coreGroupIdLimit the core loop owns the groups with lower ids
 */
public record LoopTable(int replicaLoopCount, long coreGroupIdLimit) {
  public static final int CORE_LOOP_INDEX = 0;

  /** The core loop owns every group. */
  public static final LoopTable SINGLE_LOOP = new LoopTable(0, Long.MAX_VALUE);

  /** Returns the number of loops that own groups, including the core loop. */
  public int getLoopCount() {
    return replicaLoopCount + 1;
  }

  public int getLoopIndex(long groupId) {
    if (replicaLoopCount == 0 || groupId < coreGroupIdLimit) {
      return CORE_LOOP_INDEX;
    }
    // Fibonacci hashing. A remainder of the id would correlate with the preferred leader's region.
    long hash = (groupId * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    return 1 + (int) ((hash * replicaLoopCount) >>> Integer.SIZE);
  }
}
