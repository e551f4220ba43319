package io.stretchlog.kafka.produce.transaction;

import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionQuery;
import io.stretchlog.partition.PartitionTransactions;
import io.stretchlog.partition.Partitions;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.OpenTransaction;
import io.stretchlog.partition.transaction.ParticipantState;
import java.util.function.Consumer;

/** Asks whether the producer's open transaction lists a partition. */
record ParticipantCheck(TransactionalProducer producer, short epoch, long groupId, Mode mode)
    implements PartitionQuery<ParticipantCheck.Result> {
  enum Mode {
    /** Adds the partition: the client uses version 2 of the protocol. */
    REGISTER,
    /** The client has added the partition itself. */
    VERIFY,
    /** Like VERIFY, but an open transaction in the local replica suffices. */
    VERIFY_UNLESS_OPEN
  }

  /**
   * @param number that of the transaction, or {@link ParticipantState#NO_STAMP} if it is not known
   */
  record Result(PartitionError error, long number) {}

  @Override
  public void runQuery(Partitions owner, Consumer<Result> responder) {
    PartitionTransactions transactions = owner.getTransactions();
    CoordinatorClient coordinator = transactions.findCoordinator();
    if (coordinator == null) {
      responder.accept(new Result(PartitionError.TRANSACTIONS_DISABLED, ParticipantState.NO_STAMP));
      return;
    }
    OpenTransaction open = transactions.findOpenTransaction(groupId, producer.producerId());
    if (mode == Mode.VERIFY_UNLESS_OPEN && open != null && open.epoch() == epoch) {
      responder.accept(new Result(PartitionError.NONE, ParticipantState.NO_STAMP));
      return;
    }
    Consumer<CoordinatorResult> callback =
        result -> responder.accept(new Result(convertResult(result), result.number()));
    if (mode == Mode.REGISTER) {
      coordinator.registerParticipant(
          producer.transactionalId(), producer.producerId(), epoch, groupId, callback);
    } else {
      coordinator.verifyParticipant(
          producer.transactionalId(), producer.producerId(), epoch, groupId, callback);
    }
  }

  private PartitionError convertResult(CoordinatorResult result) {
    return switch (result.status()) {
      case OK ->
          mode == Mode.REGISTER || result.listing() == CoordinatorResult.Listing.OPEN
              ? PartitionError.NONE
              : PartitionError.NOT_IN_TRANSACTION;
      case UNAVAILABLE, CONCURRENT -> PartitionError.UNAVAILABLE;
      case UNKNOWN_PRODUCER -> PartitionError.UNKNOWN_TRANSACTIONAL_PRODUCER;
      case FENCED -> PartitionError.INVALID_PRODUCER_EPOCH;
      case INVALID_STATE -> PartitionError.NOT_IN_TRANSACTION;
      case TOO_MANY_PARTICIPANTS -> PartitionError.TOO_MANY_PARTICIPANTS;
    };
  }
}
