package io.stretchlog.kafka.produce.transaction;

import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionQuery;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/** What one connection knows of one epoch of a transactional producer. */
final class ProducerEpoch {
  /** See {@link PartitionClient#queryPartition}. */
  interface QueryRunner {
    <T> void queryPartition(long groupId, PartitionQuery<T> query, Consumer<T> callback);
  }

  final QueryRunner partitions;
  final TransactionalProducer producer;
  final short epoch;

  /** Version 2 of the protocol: the epoch has one transaction, to which Produce adds partitions. */
  final boolean registersPartitions;

  final RetryPolicy retryPolicy;

  /**
   * Whether the coordinator has confirmed that the producer id belongs to the transactional id.
   * Until then nothing is appended, because an orphan would fence the producer id's real owner.
   */
  boolean isOwnerConfirmed;

  private final Long2ObjectHashMap<ParticipantWriter> writersByGroupId = new Long2ObjectHashMap<>();

  ProducerEpoch(
      QueryRunner partitions,
      TransactionalProducer producer,
      short epoch,
      boolean registersPartitions,
      RetryPolicy retryPolicy,
      boolean isOwnerConfirmed) {
    this.partitions = partitions;
    this.producer = producer;
    this.epoch = epoch;
    this.registersPartitions = registersPartitions;
    this.retryPolicy = retryPolicy;
    this.isOwnerConfirmed = isOwnerConfirmed;
  }

  ParticipantWriter getWriter(long groupId) {
    return writersByGroupId.computeIfAbsent(groupId, (long id) -> new ParticipantWriter(this, id));
  }
}
