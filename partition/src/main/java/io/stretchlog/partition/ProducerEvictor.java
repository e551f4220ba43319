package io.stretchlog.partition;

import io.stretchlog.partition.producer.ProducerRegistry;
import io.stretchlog.partition.producer.ProducerTable;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.FeatureLevel;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.agrona.collections.IntArrayList;

/**
 * Proposes which producers leave the memory of a partition: those that have been idle for a day
 * and, while this broker's replicas together hold too many, the least recently writing ones of the
 * partitions that have the most. From feature level 2 they are archived, and expire only once
 * retention has deleted their last batch.
 */
final class ProducerEvictor {
  /** Kafka's default {@code producer.id.expiration.ms}. */
  private static final long EXPIRATION_MILLIS = Duration.ofDays(1).toMillis();

  /** For topics without the policy {@code delete}, whose log start never advances. */
  private static final long COMPACTED_EXPIRATION_MILLIS = Duration.ofDays(30).toMillis();

  /** Fewer idle producers cost less in each checkpoint than an archive costs in lookups. */
  private static final int MIN_IDLE_PRODUCER_COUNT = 256;

  private final Groups groups;
  private final FeatureLevelProposer featureLevels;
  private final ToLongFunction<int[]> budget;
  private final IntArrayList sweepProducerCounts = new IntArrayList();
  private long producerCount;
  private long maxCountPerPartition = ProducerBudget.UNLIMITED;

  /** {@code budget} is {@link ProducerBudget#updateCounts} for this loop. */
  ProducerEvictor(Groups groups, FeatureLevelProposer featureLevels, ToLongFunction<int[]> budget) {
    this.groups = groups;
    this.featureLevels = featureLevels;
    this.budget = budget;
  }

  /** Returns the number of producers that the last complete sweep counted. */
  long getProducerCount() {
    return producerCount;
  }

  void finishSweep() {
    int[] counts = sweepProducerCounts.toIntArray();
    sweepProducerCounts.clear();
    producerCount = Arrays.stream(counts).asLongStream().sum();
    maxCountPerPartition = budget.applyAsLong(counts);
  }

  void evictIfNeeded(PartitionReplica replica, long confirmedTimeMillis) {
    ProducerTable table = replica.getState().getProducers().getTable();
    sweepProducerCounts.addInt(table.getProducerCount());
    long excessOffset = table.findEvictionOffset(maxCountPerPartition);
    long idleOffset =
        replica.getLeaderTerm() == PartitionReplica.NO_TERM
            ? 0
            : replica.getTimeline().findOffsetOlderThan(EXPIRATION_MILLIS, confirmedTimeMillis);
    if (featureLevels.getClusterLevel() < FeatureLevel.LEVEL_2) {
      long offset = Math.max(excessOffset, idleOffset);
      if (table.hasProducerBelow(offset)) {
        ControlCommand command = ControlCommand.newBuilder().setEvictProducers(offset).build();
        groups.propose(replica.getGroupId(), command.toByteArray(), ProposalAdapter.IGNORE_OUTCOME);
      }
      return;
    }
    expireIfNeeded(replica, Math.min(idleOffset, findRetainedOffset(replica, confirmedTimeMillis)));
    long offset =
        table.hasMostProducersBelow(idleOffset, MIN_IDLE_PRODUCER_COUNT)
            ? Math.max(excessOffset, idleOffset)
            : excessOffset;
    if (offset > 0) {
      proposeCommand(replica, ProducerCommand.newBuilder().setArchiveBelow(offset));
    }
  }

  private static long findRetainedOffset(PartitionReplica replica, long confirmedTimeMillis) {
    long startOffset = replica.getState().getLogStartOffset();
    return replica.getSettings().isDeleteEnabled()
        ? startOffset
        : Math.max(
            startOffset,
            replica
                .getTimeline()
                .findOffsetOlderThan(COMPACTED_EXPIRATION_MILLIS, confirmedTimeMillis));
  }

  /**
   * An archive expires an eighth at a time, so that a new log start rarely takes a second entry.
   */
  private void expireIfNeeded(PartitionReplica replica, long offset) {
    ProducerRegistry producers = replica.getState().getProducers();
    long startOffset = producers.getArchiveStartOffset();
    boolean isArchiveDue =
        producers.hasArchive()
            && offset - startOffset > (producers.getArchiveEndOffset() - startOffset) / 8;
    if (isArchiveDue || producers.getTable().hasProducerBelow(offset)) {
      proposeCommand(replica, ProducerCommand.newBuilder().setExpireBelow(offset));
    }
  }

  private void proposeCommand(PartitionReplica replica, ProducerCommand.Builder command) {
    featureLevels.proposeIfNeeded(replica.getGroupId(), replica);
    groups.propose(
        replica.getGroupId(),
        ControlCommands.encodeCommand(command),
        ProposalAdapter.IGNORE_OUTCOME);
  }
}
