package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.replication.api.Groups;
import java.time.Duration;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes to evict the producers that have been idle for a day and, while this broker's replicas
 * together remember too many, the least recently writing ones of the partitions that have the most.
 * The eviction itself is a replicated command.
 */
final class ProducerEvictor {
  /** Kafka's default {@code producer.id.expiration.ms}. */
  private static final long EXPIRATION_MILLIS = Duration.ofDays(1).toMillis();

  /** Of the limit, after an eviction; so the next sweep need not evict again. */
  private static final int TARGET_PERCENT = 90;

  private static final Logger LOG = LoggerFactory.getLogger(ProducerEvictor.class);

  private final Groups groups;
  private final long maxProducerCount;
  private final IntArrayList sweepProducerCounts = new IntArrayList();
  private long producerCount;
  private long maxCountPerPartition = Long.MAX_VALUE;

  ProducerEvictor(Groups groups, long maxProducerCount) {
    this.groups = groups;
    this.maxProducerCount = maxProducerCount;
  }

  /** Returns the number of producers that the last complete sweep counted. */
  long getProducerCount() {
    return producerCount;
  }

  void finishSweep() {
    int[] counts = sweepProducerCounts.toIntArray();
    sweepProducerCounts.clear();
    producerCount = Arrays.stream(counts).asLongStream().sum();
    maxCountPerPartition = Long.MAX_VALUE;
    if (producerCount > maxProducerCount) {
      maxCountPerPartition = computeFairShare(counts, maxProducerCount * TARGET_PERCENT / 100);
      LOG.warn(
          "{} producer states exceed this heap's limit of {}; keeping the newest {} of each"
              + " partition",
          producerCount,
          maxProducerCount,
          maxCountPerPartition);
    }
  }

  void evictIfNeeded(PartitionReplica replica, long confirmedTimeMillis) {
    ProducerTable producers = replica.getState().getProducers();
    sweepProducerCounts.addInt(producers.getProducerCount());
    long offset = producers.findEvictionOffset(maxCountPerPartition);
    if (replica.getLeaderTerm() != PartitionReplica.NO_TERM) {
      offset =
          Math.max(
              offset,
              replica.getTimeline().findOffsetOlderThan(EXPIRATION_MILLIS, confirmedTimeMillis));
    }
    if (producers.hasProducerBelow(offset)) {
      ControlCommand command = ControlCommand.newBuilder().setEvictProducers(offset).build();
      groups.propose(replica.getGroupId(), command.toByteArray(), ProposalAdapter.IGNORE_OUTCOME);
    }
  }

  /** Returns the limit on each of {@code counts} at which they add up to {@code totalCount}. */
  private static long computeFairShare(int[] counts, long totalCount) {
    Arrays.sort(counts);
    long remainingCount = totalCount;
    int index = 0;
    while (counts[index] <= remainingCount / (counts.length - index)) {
      remainingCount -= counts[index++];
    }
    return Math.max(1, remainingCount / (counts.length - index));
  }
}
