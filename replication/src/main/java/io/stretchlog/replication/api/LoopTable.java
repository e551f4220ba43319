package io.stretchlog.replication.api;

/**
 * Assigns each group id to the one loop that owns it on this node, whether or not the node has a
 * replica. It is not stored. Thread-safe.
 *
 * <p>The core loop owns the ids below a limit, which covers the consumer offsets topic. Until that
 * topic is known, the core loop owns every id. A group that has state never changes its owner.
 */
public final class LoopTable {
  public static final int CORE_LOOP_INDEX = 0;

  private static final long UNKNOWN_LIMIT = Long.MAX_VALUE;

  private final int replicaLoopCount;
  private volatile long coreGroupIdLimit = UNKNOWN_LIMIT;
  private long maxStoredGroupId;

  /** The replica loops have the indexes from 1 to {@code replicaLoopCount}. */
  public LoopTable(int replicaLoopCount) {
    this.replicaLoopCount = replicaLoopCount;
  }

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

  /** Returns the owner of a group that has stored state, which it keeps. */
  public int assignStoredGroup(long groupId) {
    if (coreGroupIdLimit == UNKNOWN_LIMIT) {
      maxStoredGroupId = Math.max(maxStoredGroupId, groupId);
    }
    return getLoopIndex(groupId);
  }

  /**
   * Gives the replica loops the ids above {@code lastCoreGroupId} and above all stored groups. Only
   * the first call counts. Call it before recovery or on the core loop, before any such id is
   * opened or proposed to.
   */
  public void limitCoreGroups(long lastCoreGroupId) {
    if (coreGroupIdLimit == UNKNOWN_LIMIT) {
      coreGroupIdLimit = Math.max(lastCoreGroupId, maxStoredGroupId) + 1;
    }
  }
}
