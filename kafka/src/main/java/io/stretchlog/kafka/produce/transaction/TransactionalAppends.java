package io.stretchlog.kafka.produce.transaction;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.records.BatchHeader;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.resource.ResourceType;

/** The transactional batches of one connection. See journal/transaction-participants.md. */
public final class TransactionalAppends implements Connection.Attachment {
  /** A client has one producer per connection at a time; a proxy can have several. */
  private static final int MAX_PRODUCER_COUNT = 64;

  /** Appends a batch as if it had no transaction. */
  @FunctionalInterface
  public interface BatchAppender {
    void appendBatch(long groupId, byte[] bytes, AppendCallback callback);
  }

  private final PartitionClient partitions;

  /** The least recently used first. Forgetting one costs a round trip to the coordinator. */
  private final SequencedMap<TransactionalProducer, ProducerEpoch> epochsByProducer =
      new LinkedHashMap<>();

  public TransactionalAppends(PartitionClient partitions) {
    this.partitions = partitions;
  }

  /** Checks a Produce request that has a transactional id. */
  public static Errors checkRequest(KafkaRequest request) {
    ProduceRequest body = (ProduceRequest) request.getBody();
    if (!request.isAuthorized(
        AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, body.transactionalId())) {
      return Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    }
    return body.acks() == -1 ? Errors.NONE : Errors.INVALID_REQUIRED_ACKS;
  }

  /**
   * Appends the validated, transactional {@code bytes} with {@code appender}. They succeed only
   * once the coordinator lists the partition in their transaction.
   */
  public void appendBatch(
      KafkaRequest request,
      long groupId,
      byte[] bytes,
      BatchAppender appender,
      AppendCallback callback) {
    String transactionalId =
        Objects.requireNonNull(((ProduceRequest) request.getBody()).transactionalId());
    var producer = new TransactionalProducer(transactionalId, BatchHeader.getProducerId(bytes));
    short epoch = BatchHeader.getProducerEpoch(bytes);
    boolean registersPartitions = ProduceRequest.isTransactionV2Requested(request.getVersion());
    ProducerEpoch state = epochsByProducer.get(producer);
    if (state == null || state.epoch != epoch || state.registersPartitions != registersPartitions) {
      state =
          new ProducerEpoch(
              partitions::queryPartition,
              producer,
              epoch,
              registersPartitions,
              RetryPolicy.of(request),
              state != null && state.isOwnerConfirmed);
    }
    epochsByProducer.putLast(producer, state);
    if (epochsByProducer.size() > MAX_PRODUCER_COUNT) {
      epochsByProducer.pollFirstEntry();
    }
    state.getWriter(groupId).appendBatch(bytes, appender, callback);
  }
}
