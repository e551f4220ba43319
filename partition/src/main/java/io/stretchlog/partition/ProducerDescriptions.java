package io.stretchlog.partition;

import io.stretchlog.partition.producer.ProducerState;
import io.stretchlog.partition.producer.ProducerTable;
import io.stretchlog.partition.proto.PartitionProto.ProducerDescription;
import io.stretchlog.partition.proto.PartitionProto.ProducerQuery;
import io.stretchlog.partition.proto.PartitionProto.TransactionalProducer;
import io.stretchlog.partition.transaction.ParticipantState;
import io.stretchlog.partition.transaction.TransactionIndex;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Answers a {@link ProducerQuery} from a partition's state. */
final class ProducerDescriptions {
  /** Bounds a response. Transactional producers come first, and have a limit of their own. */
  private static final int MAX_IDEMPOTENT_PRODUCER_COUNT = 16_384;

  private ProducerDescriptions() {}

  static List<ProducerDescription> describeProducers(PartitionState state, ProducerQuery query) {
    TransactionIndex index = state.findTransactionIndex();
    if (query.hasTransactionalProducerId()) {
      long producerId = query.getTransactionalProducerId();
      return index != null && index.containsProducer(producerId)
          ? List.of(describeTransactionalProducer(index.buildProducer(producerId)))
          : List.of();
    }
    List<ProducerDescription> descriptions = new ArrayList<>();
    if (index != null) {
      index.listProducers().forEach(each -> descriptions.add(describeTransactionalProducer(each)));
    }
    ProducerTable table = state.getProducers().getTable();
    table.visitProducers(
        MAX_IDEMPOTENT_PRODUCER_COUNT,
        (producerId, sequences) ->
            descriptions.add(
                ProducerDescription.newBuilder()
                    .setId(producerId)
                    .setEpoch(sequences.getEpoch())
                    .setLastSequence(sequences.getLastSequence())
                    .setLastTimeMillis(RecordBatch.NO_TIMESTAMP)
                    .setFirstOffset(ParticipantState.NOT_OPEN)
                    .build()));
    return descriptions;
  }

  private static ProducerDescription describeTransactionalProducer(TransactionalProducer producer) {
    int lastSequence = RecordBatch.NO_SEQUENCE;
    if (!producer.getSequenceState().isEmpty()) {
      ProducerState sequences =
          new ProducerState().decodeState(producer.getSequenceState().toByteArray());
      if (sequences.getEpoch() == producer.getEpoch()) {
        lastSequence = sequences.getLastSequence();
      }
    }
    return ProducerDescription.newBuilder()
        .setId(producer.getId())
        .setEpoch(producer.getEpoch())
        .setLastSequence(lastSequence)
        .setLastTimeMillis(producer.getLastTimeMillis())
        .setFirstOffset(producer.getFirstOffset())
        .build();
  }
}
