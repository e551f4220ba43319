package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ProducerDescription;
import io.stretchlog.partition.proto.PartitionProto.ProducerQuery;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.OpenTransaction;
import io.stretchlog.partition.transaction.ParticipantState;
import io.stretchlog.partition.transaction.TransactionCommands;
import io.stretchlog.partition.transaction.TransactionIndex;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.Groups;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the transactions of a loop's partitions, and aborts their orphans. An orphan is an open
 * transaction that the coordinator does not list, because its append has succeeded and its
 * registration has not. No marker would ever end it. See journal/transaction-participants.md.
 */
final class ParticipantHost implements PartitionTransactions {
  private final Groups groups;
  private final GroupLocator locator;
  private final Map<Long, PartitionReplica> replicas;
  private final ReplicaClient client;
  private final LongSupplier clock;
  private volatile @Nullable CoordinatorClient coordinator;

  ParticipantHost(
      Groups groups,
      GroupLocator locator,
      Map<Long, PartitionReplica> replicas,
      ReplicaClient client,
      LongSupplier clock) {
    this.groups = groups;
    this.locator = locator;
    this.replicas = replicas;
    this.client = client;
    this.clock = clock;
  }

  void setCoordinator(CoordinatorClient coordinator) {
    this.coordinator = coordinator;
  }

  @Override
  public @Nullable CoordinatorClient findCoordinator() {
    return coordinator != null && coordinator.isEnabled() ? coordinator : null;
  }

  @Override
  public @Nullable OpenTransaction findOpenTransaction(long groupId, long producerId) {
    PartitionReplica replica = replicas.get(groupId);
    TransactionIndex index = replica == null ? null : replica.getState().findTransactionIndex();
    return index == null ? null : index.findOpenTransaction(producerId);
  }

  @Override
  public void describeProducers(
      long groupId, Consumer<@Nullable List<ProducerDescription>> callback) {
    queryProducers(groupId, ProducerQuery.getDefaultInstance(), callback);
  }

  private void queryProducers(
      long groupId, ProducerQuery query, Consumer<@Nullable List<ProducerDescription>> callback) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica == null || !replica.isTrusted() || replica.isFullFollower()) {
      client.describeProducers(groupId, locator.getReplicaNodeIds(groupId), query, callback);
      return;
    }
    groups.confirmRead(
        groupId,
        isConfirmed ->
            callback.accept(
                isConfirmed
                    ? ProducerDescriptions.describeProducers(replica.getState(), query)
                    : null));
  }

  @Override
  public void resolveOrphan(
      long groupId, long producerId, short maxEpoch, Consumer<OrphanOutcome> callback) {
    findConfirmedTransaction(
        groupId,
        producerId,
        maxEpoch,
        callback,
        open -> abortIfOrphan(groupId, open, Long.MAX_VALUE, _ -> {}, callback));
  }

  /**
   * {@code transaction} must have been open for at least {@code ageMillis} before this call. If it
   * is an orphan within its timeout, {@code ageListener} gets the coordinator's bound of its age.
   */
  void abortIfOrphan(
      long groupId,
      OpenTransaction transaction,
      long ageMillis,
      LongConsumer ageListener,
      Consumer<OrphanOutcome> callback) {
    CoordinatorClient shards = findCoordinator();
    if (shards == null) {
      callback.accept(OrphanOutcome.UNAVAILABLE);
      return;
    }
    long producerId = transaction.producerId();
    Runnable abortTransaction = () -> proposeAbort(groupId, transaction, callback);
    Consumer<CoordinatorResult> reportAge =
        result -> {
          if (result.status() == CoordinatorResult.Status.CONCURRENT) {
            ageListener.accept(result.number());
          }
        };
    // A completed transaction is unlisted too, and its producer must not be fenced.
    Consumer<OpenTransaction> fenceIfUnchanged =
        open -> {
          if (open.equals(transaction)) {
            shards.fenceOrphan(
                producerId,
                open.epoch(),
                groupId,
                ageMillis,
                runIfUnlisted(abortTransaction, callback).andThen(reportAge));
          } else {
            callback.accept(OrphanOutcome.ENDED);
          }
        };
    shards.findListing(
        producerId,
        transaction.epoch(),
        groupId,
        runIfUnlisted(
            () ->
                findConfirmedTransaction(
                    groupId, producerId, transaction.epoch(), callback, fenceIfUnchanged),
            callback));
  }

  private static Consumer<CoordinatorResult> runIfUnlisted(
      Runnable nextStep, Consumer<OrphanOutcome> callback) {
    return result -> {
      if (result.status() != CoordinatorResult.Status.OK) {
        callback.accept(OrphanOutcome.UNAVAILABLE);
      } else if (result.listing() == CoordinatorResult.Listing.OPEN) {
        callback.accept(OrphanOutcome.LISTED);
      } else if (result.listing() == CoordinatorResult.Listing.PENDING) {
        callback.accept(OrphanOutcome.DECIDED);
      } else {
        nextStep.run();
      }
    };
  }

  /** Calls {@code onOpen} if the leader confirms an open transaction, and else {@code callback}. */
  private void findConfirmedTransaction(
      long groupId,
      long producerId,
      short maxEpoch,
      Consumer<OrphanOutcome> callback,
      Consumer<OpenTransaction> onOpen) {
    queryProducers(
        groupId,
        ProducerQuery.newBuilder().setTransactionalProducerId(producerId).build(),
        producers -> {
          if (producers == null) {
            callback.accept(OrphanOutcome.UNAVAILABLE);
          } else if (producers.isEmpty()
              || producers.getFirst().getEpoch() > maxEpoch
              || producers.getFirst().getFirstOffset() == ParticipantState.NOT_OPEN) {
            callback.accept(OrphanOutcome.ENDED);
          } else {
            ProducerDescription open = producers.getFirst();
            onOpen.accept(
                new OpenTransaction(producerId, (short) open.getEpoch(), open.getFirstOffset()));
          }
        });
  }

  private void proposeAbort(
      long groupId, OpenTransaction transaction, Consumer<OrphanOutcome> callback) {
    groups.propose(
        groupId,
        TransactionCommands.encodeOrphanAbort(
            transaction.producerId(), transaction.firstOffset(), clock.getAsLong()),
        new ProposalAdapter((error, _) ->
            callback.accept(
                error == PartitionError.NONE ? OrphanOutcome.ENDED : OrphanOutcome.UNAVAILABLE)));
  }
}
