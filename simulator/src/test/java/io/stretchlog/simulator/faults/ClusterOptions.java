package io.stretchlog.simulator.faults;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.raft.RaftOptions;
import io.stretchlog.replication.api.ReplicationOptions;
import java.util.random.RandomGenerator;

/**
 * The size and tuning of a simulated cluster.
 *
 * @param retainedEntryBytes a follower that lags by more than this gets a snapshot and a gap
 * @param backfillBytesPerSecond 0 for no cap; a low cap keeps gaps open during other faults
 */
record ClusterOptions(
    int brokersPerRegion,
    long retainedEntryBytes,
    long backfillBytesPerSecond,
    int rebalanceDelayMillis,
    int copysetWidth,
    int maxInlineSnapshotBytes,
    int maxProducerCount) {
  static final ClusterOptions DEFAULT =
      new ClusterOptions(2, 16 << 10, 0, 3_600_000, 1, 16 << 10, 100_000);

  private static final ReplicationOptions PRODUCTION = ReplicationOptions.createForHeap(1L << 30);

  static ClusterOptions createRandom(RandomGenerator random) {
    return new ClusterOptions(
        random.nextInt(4) == 0 ? 3 : 2,
        1L << random.nextInt(11, 18),
        random.nextInt(3) == 0 ? 32 << 10 : 0,
        random.nextInt(4) == 0 ? 2_000 : DEFAULT.rebalanceDelayMillis,
        random.nextBoolean() ? 1 : 3,
        random.nextBoolean() ? 0 : DEFAULT.maxInlineSnapshotBytes,
        random.nextInt(5) == 0 ? 1 : DEFAULT.maxProducerCount);
  }

  static ClusterOptions createProductionSized(RandomGenerator random) {
    return new ClusterOptions(
        random.nextInt(2, 4),
        PRODUCTION.retainedEntryBytes(),
        0,
        DEFAULT.rebalanceDelayMillis,
        random.nextBoolean() ? 1 : 3,
        PRODUCTION.maxInlineSnapshotBytes(),
        DEFAULT.maxProducerCount);
  }

  ClusterOptions withBrokersPerRegion(int brokerCount) {
    return new ClusterOptions(
        brokerCount,
        retainedEntryBytes,
        backfillBytesPerSecond,
        rebalanceDelayMillis,
        copysetWidth,
        maxInlineSnapshotBytes,
        maxProducerCount);
  }

  ClusterOptions withRetainedEntryBytes(long byteCount) {
    return new ClusterOptions(
        brokersPerRegion,
        byteCount,
        backfillBytesPerSecond,
        rebalanceDelayMillis,
        copysetWidth,
        maxInlineSnapshotBytes,
        maxProducerCount);
  }

  ReplicationOptions createReplicationOptions() {
    if (retainedEntryBytes == PRODUCTION.retainedEntryBytes()) {
      return PRODUCTION;
    }
    ReplicationOptions base = ReplicationOptions.SIMULATION;
    RaftOptions raft = base.raft();
    // Small limits, so that appends are split and the term table is pruned within one run.
    return new ReplicationOptions(
        new RaftOptions(
            raft.electionTimeoutMillis(), raft.replicationTimeoutMillis(), 2 << 10, 16 << 10, 3),
        base.holdMillis(),
        base.proposalTimeoutMillis(),
        base.maxPendingProposalBytes(),
        retainedEntryBytes,
        maxInlineSnapshotBytes,
        base.diskCheckTimeoutMillis(),
        base.walStallMillis(),
        base.leaderReturnDelayMillis(),
        maxProducerCount);
  }

  BackfillConfig createBackfillConfig() {
    return new BackfillConfig(
        BackfillConfig.DEFAULT.targetDelayMillis(),
        backfillBytesPerSecond,
        BackfillConfig.DEFAULT.scrubBytesPerSecond(),
        10_000,
        // Compressed, the model's records would pass a cap too fast to leave lasting gaps.
        backfillBytesPerSecond == 0);
  }

  Tuning applyTo(Tuning tuning) {
    return tuning
        .with(Settings.CONTROLLER_OFFSETS_PARTITION_COUNT, 1)
        .with(Settings.CONTROLLER_COPYSET_WIDTH, copysetWidth)
        .with(Settings.CONTROLLER_REBALANCE_DELAY_MS, rebalanceDelayMillis);
  }
}
