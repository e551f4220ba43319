package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ProducerDescription;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.partition.transaction.OpenTransaction;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The partitions as participants of transactions. Confined to the loop that owns the partition;
 * other loops use {@link PartitionClient#queryPartition}. Callbacks run exactly once.
 */
public interface PartitionTransactions {
  /** The result of {@link #resolveOrphan}. */
  enum OrphanOutcome {
    /** The transaction is not open any more. */
    ENDED,
    /** The coordinator lists the partition, and will send a marker. */
    LISTED,
    /** As LISTED, in a decided transaction. After a recovery, its marker may be an obsolete one. */
    DECIDED,
    /** Retriable. */
    UNAVAILABLE
  }

  /** Returns the coordinator's client for this loop, or null if the cluster has no transactions. */
  @Nullable CoordinatorClient findCoordinator();

  /** Returns the producer's open transaction in the local replica, which may lag; or null. */
  @Nullable OpenTransaction findOpenTransaction(long groupId, long producerId);

  /**
   * Passes the producers that the partition has in memory, or null if no leader confirms them. It
   * works without a local replica.
   */
  void describeProducers(long groupId, Consumer<@Nullable List<ProducerDescription>> callback);

  /**
   * Aborts the open transaction of {@code producerId}, if its epoch is at most {@code maxEpoch},
   * unless the coordinator lists the partition in it. That ends its epoch first. It works without a
   * local replica.
   */
  void resolveOrphan(
      long groupId, long producerId, short maxEpoch, Consumer<OrphanOutcome> callback);
}
