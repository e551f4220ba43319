package io.stretchlog.storage.disk;

import java.util.concurrent.Executor;
import java.util.function.LongPredicate;

/**
 * The I/O facilities that the WAL, the segments and the checkpoints of one loop share.
 *
 * @param ownsGroup tests whether a group id belongs to the loop
 * @param background orders the loop's segment writes and checkpoint transactions
 */
public record IoContext(
    int loopIndex,
    LongPredicate ownsGroup,
    Disk disk,
    IoScheduler scheduler,
    SerialQueue background,
    Executor readExecutor,
    Executor codecExecutor,
    FreeSpaceMonitor freeSpace) {
  /** Throws unless the loop owns {@code groupId}. */
  public void requireOwnedGroup(long groupId) {
    if (!ownsGroup.test(groupId)) {
      throw new IllegalArgumentException("Loop " + loopIndex + " does not own group " + groupId);
    }
  }
}
