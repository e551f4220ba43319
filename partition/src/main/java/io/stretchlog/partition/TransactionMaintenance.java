package io.stretchlog.partition;

import io.stretchlog.partition.PartitionTransactions.OrphanOutcome;
import io.stretchlog.partition.transaction.OpenTransaction;
import io.stretchlog.partition.transaction.TransactionCommands;
import io.stretchlog.partition.transaction.TransactionIndex;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * The sweep's work for transactions. A leader checks whether those that were already open at the
 * previous sweep are orphans, and proposes which idle producers to forget.
 */
final class TransactionMaintenance {
  /** A forgotten producer's delayed batch or marker would be taken for a new one. */
  private static final long EXPIRATION_MILLIS = Duration.ofDays(1).toMillis();

  private static final long FULL_INDEX_EXPIRATION_MILLIS = Duration.ofMinutes(15).toMillis();

  /** A listed transaction gets its marker, unless a recovery from one copy loses the listing. */
  private static final long LISTED_CHECK_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record TransactionKey(long groupId, OpenTransaction transaction) {}

  private static final class Observation {
    /** By this process, or by an earlier leader that has reported it to the coordinator. */
    long firstSeenNanos;

    long nextCheckNanos;
    boolean isChecking;

    /** Whether the leader has seen it in two sweeps. A cut-off follower's state is stale. */
    boolean isOnLeader;

    Observation(long nowNanos) {
      firstSeenNanos = nowNanos;
      nextCheckNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final Groups groups;
  private final ParticipantHost transactions;
  private final TransactionIndexLimiter limiter;
  private Map<TransactionKey, Observation> previousObservations = Map.of();
  private Map<TransactionKey, Observation> observations = new HashMap<>();

  TransactionMaintenance(
      EventLoop loop, Groups groups, ParticipantHost transactions, ToLongFunction<int[]> budget) {
    this.loop = loop;
    this.groups = groups;
    this.transactions = transactions;
    limiter = new TransactionIndexLimiter(groups, budget);
  }

  /** Returns by group id for how long its oldest open transaction has been seen, if led here. */
  Map<Long, Long> measureAgesMillis() {
    Map<Long, Long> agesByGroupId = new HashMap<>();
    previousObservations.forEach((key, observation) -> {
      if (observation.isOnLeader) {
        long ageMillis =
            TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - observation.firstSeenNanos);
        agesByGroupId.merge(key.groupId(), ageMillis, Math::max);
      }
    });
    return agesByGroupId;
  }

  void finishSweep() {
    limiter.finishSweep();
    previousObservations = observations;
    observations = new HashMap<>();
  }

  void maintainReplica(PartitionReplica replica, long confirmedTimeMillis) {
    TransactionIndex index = replica.getState().findTransactionIndex();
    if (index == null) {
      return;
    }
    long groupId = replica.getGroupId();
    boolean isLeader = replica.getLeaderTerm() != PartitionReplica.NO_TERM;
    long nowNanos = loop.nanoTime();
    for (OpenTransaction transaction : index.listOpenTransactions()) {
      TransactionKey key = new TransactionKey(groupId, transaction);
      Observation seen = previousObservations.get(key);
      observations.put(key, seen == null ? new Observation(nowNanos) : seen);
      if (seen != null) {
        seen.isOnLeader = isLeader;
        if (isLeader && !seen.isChecking && nowNanos - seen.nextCheckNanos >= 0) {
          checkTransaction(key, seen);
        }
      }
    }
    limiter.updateLimit(groupId, index, isLeader, confirmedTimeMillis);
    if (isLeader) {
      expireIfNeeded(groupId, index, confirmedTimeMillis);
    }
  }

  private void checkTransaction(TransactionKey key, Observation observation) {
    observation.isChecking = true;
    transactions.abortIfOrphan(
        key.groupId(),
        key.transaction(),
        TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - observation.firstSeenNanos),
        ageMillis -> {
          long startNanos = loop.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
          if (startNanos - observation.firstSeenNanos < 0) {
            observation.firstSeenNanos = startNanos;
          }
        },
        outcome -> {
          observation.isChecking = false;
          if (outcome == OrphanOutcome.LISTED) {
            observation.nextCheckNanos = loop.nanoTime() + LISTED_CHECK_INTERVAL_NANOS;
          }
        });
  }

  /** Waits for an eighth of the period more, so that one entry forgets many producers. */
  private void expireIfNeeded(long groupId, TransactionIndex index, long confirmedTimeMillis) {
    long idleMillis = index.isFull() ? FULL_INDEX_EXPIRATION_MILLIS : EXPIRATION_MILLIS;
    long timeMillis = confirmedTimeMillis - idleMillis;
    if (confirmedTimeMillis > idleMillis
        && index.hasProducerIdleBefore(timeMillis - idleMillis / 8)) {
      groups.propose(
          groupId,
          TransactionCommands.encodeExpiration(timeMillis),
          ProposalAdapter.IGNORE_OUTCOME);
    }
  }
}
