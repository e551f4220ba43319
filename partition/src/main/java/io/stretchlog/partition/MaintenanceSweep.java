package io.stretchlog.partition;

import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * Visits every local replica once per sweep, for retention, compaction, producer eviction and
 * orphans. One timer serves all replicas, and each tick takes a slice of them, so the loop never
 * pauses long.
 */
final class MaintenanceSweep {
  /** One loop's access to the limits that all loops of the broker share. */
  record SharedLimits(
      CompactionPermit.Client compactionPermit,
      ToLongFunction<int[]> producerBudget,
      ToLongFunction<int[]> transactionBudget) {}

  private static final long TICK_MILLIS = 250;
  private static final int TICKS_PER_SWEEP = 20;

  private final EventLoop loop;
  private final ClusterClock clock;
  private final FeatureLevelProposer featureLevels;
  private final SettingsConfirmer confirmer;
  private final BooleanSupplier isDiskFull;
  private final Retention retention;
  private final Collection<PartitionReplica> replicas;
  private final Compactor compactor;
  private final TombstoneHorizon horizon;
  private final ProducerEvictor evictor;
  private final TransactionMaintenance transactionMaintenance;
  private final ArrayDeque<PartitionReplica> remainingReplicas = new ArrayDeque<>();
  private int remainingTickCount;
  private boolean wasDiskFull;

  MaintenanceSweep(
      EventLoop loop,
      ClusterClock clock,
      FeatureLevelProposer featureLevels,
      Groups groups,
      GroupLocator locator,
      Collection<PartitionReplica> replicas,
      ReplicaClient client,
      ParticipantHost transactions,
      SettingsSource settingsSource,
      BooleanSupplier isDiskFull,
      Executor worker,
      SharedLimits limits) {
    this.loop = loop;
    this.clock = clock;
    this.featureLevels = featureLevels;
    this.replicas = replicas;
    this.isDiskFull = isDiskFull;
    confirmer = new SettingsConfirmer(settingsSource);
    retention =
        new Retention(
            groups,
            new VoterSizePoll(groups, client, featureLevels::getClusterLevel),
            confirmer,
            isDiskFull);
    compactor =
        new Compactor(loop, groups, worker, confirmer, isDiskFull, limits.compactionPermit());
    horizon = new TombstoneHorizon(clock, groups, locator, client, confirmer);
    evictor = new ProducerEvictor(groups, featureLevels, limits.producerBudget());
    transactionMaintenance =
        new TransactionMaintenance(loop, groups, transactions, limits.transactionBudget());
    loop.scheduleAligned(TICK_MILLIS, this::runTick);
  }

  Compactor getCompactor() {
    return compactor;
  }

  ProducerEvictor getEvictor() {
    return evictor;
  }

  TransactionMaintenance getTransactionMaintenance() {
    return transactionMaintenance;
  }

  private void runTick() {
    loop.scheduleAligned(TICK_MILLIS, this::runTick);
    if (isDiskFull.getAsBoolean() != wasDiskFull) {
      wasDiskFull = !wasDiskFull;
      List.copyOf(replicas).forEach(PartitionReplica::notifyIfFullFollower);
    }
    if (remainingTickCount == 0) {
      evictor.finishSweep();
      transactionMaintenance.finishSweep();
      remainingReplicas.addAll(replicas);
      remainingTickCount = TICKS_PER_SWEEP;
    }
    int sliceSize = Math.ceilDiv(remainingReplicas.size(), remainingTickCount--);
    for (int i = 0; i < sliceSize; i++) {
      PartitionReplica replica = remainingReplicas.removeFirst();
      if (!replica.isDeleted()) {
        maintainReplica(replica);
      }
    }
    confirmer.refreshIfNeeded();
  }

  private void maintainReplica(PartitionReplica replica) {
    PartitionSettings settings = replica.getSettings();
    boolean isLeader = replica.getLeaderTerm() != PartitionReplica.NO_TERM;
    // An unknown time precedes all others, so nothing expires by it.
    long confirmedTimeMillis = clock.getConfirmedTimeMillis();
    if (confirmedTimeMillis != ClusterClock.UNKNOWN) {
      replica.getTimeline().addSample(replica.getState().getEndOffset(), clock.getTimeMillis());
    }
    evictor.evictIfNeeded(replica, confirmedTimeMillis);
    transactionMaintenance.maintainReplica(replica, confirmedTimeMillis);
    if (settings.isDeleteEnabled()) {
      retention.deleteExpiredRecords(replica, confirmedTimeMillis);
    }
    ReplicaTier tier = replica.getReplicaLog().findTier();
    if (tier != null) {
      tier.runMaintenance(featureLevels.getClusterLevel(), clock.getTimeMillis());
    }
    compactor.compactIfNeeded(replica, confirmedTimeMillis);
    if (settings.isCompactEnabled() && isLeader) {
      horizon.advanceIfDue(replica);
    }
  }
}
