package io.stretchlog.partition;

import io.stretchlog.partition.transaction.TransactionCommands;
import io.stretchlog.partition.transaction.TransactionIndex;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.ClusterClock;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.agrona.collections.IntArrayList;

/**
 * Stops the growth of the largest transaction indexes while this broker's replicas together hold
 * too many entries. Their entries cannot be evicted, and the writes may come through any region. So
 * the limit is replicated, and the leader removes it once no replica renews it.
 */
final class TransactionIndexLimiter {
  /** A partition with a few producers is never limited. */
  private static final int MIN_ENTRY_LIMIT = 64;

  private static final long LIMIT_EXPIRATION_MILLIS = Duration.ofSeconds(30).toMillis();

  private final Groups groups;
  private final ToLongFunction<int[]> budget;
  private final IntArrayList sweepEntryCounts = new IntArrayList();
  private long maxEntryCount = ProducerBudget.UNLIMITED;

  /** {@code budget} is {@link ProducerBudget#updateCounts} for this loop. */
  TransactionIndexLimiter(Groups groups, ToLongFunction<int[]> budget) {
    this.groups = groups;
    this.budget = budget;
  }

  void finishSweep() {
    maxEntryCount = Math.max(MIN_ENTRY_LIMIT, budget.applyAsLong(sweepEntryCounts.toIntArray()));
    sweepEntryCounts.clear();
  }

  void updateLimit(
      long groupId, TransactionIndex index, boolean isLeader, long confirmedTimeMillis) {
    sweepEntryCounts.addInt(index.getEntryCount());
    if (index.getEntryCount() >= maxEntryCount) {
      proposeCommand(
          groupId, TransactionCommands.encodeEntryLimit(maxEntryCount, confirmedTimeMillis));
    } else if (isLeader && confirmedTimeMillis != ClusterClock.UNKNOWN) {
      long timeMillis = confirmedTimeMillis - LIMIT_EXPIRATION_MILLIS;
      if (index.hasLimitFromBefore(timeMillis)) {
        proposeCommand(groupId, TransactionCommands.encodeLimitRemoval(timeMillis));
      }
    }
  }

  private void proposeCommand(long groupId, byte[] command) {
    groups.propose(groupId, command, ProposalAdapter.IGNORE_OUTCOME);
  }
}
