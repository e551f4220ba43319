package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.MemberProducer;
import io.stretchlog.coordinator.proto.MemberRecord;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Fences the transactional producers of a member that is about to be evicted. Otherwise its
 * successor would wait for their open transactions, and an instance of Kafka Streams could still
 * write its changelogs.
 */
final class MemberFencer {
  /** As a transaction number, it also fences a producer that has been initialized again. */
  static final long ANY_INSTANCE = Long.MAX_VALUE;

  /** Each TxnOffsetCommit rewrites them. A forgotten producer's transaction has to time out. */
  private static final int MAX_EARLIER_PRODUCER_BYTES = 2_048;

  private final TransactionClient coordinator;
  private final BooleanSupplier isClosed;
  private final Set<MemberKey> fencingMembers = new HashSet<>();

  MemberFencer(TransactionClient coordinator, BooleanSupplier isClosed) {
    this.coordinator = coordinator;
    this.isClosed = isClosed;
  }

  /** Returns {@code member} with the given producer as its latest. */
  static MemberRecord addProducer(MemberRecord member, String transactionalId, long number) {
    MemberRecord.Builder next =
        member.toBuilder()
            .setTransactionalId(transactionalId)
            .setTransactionNumber(number)
            .clearEarlierProducers();
    int totalBytes = 0;
    for (MemberProducer producer : listProducers(member)) {
      if (!producer.getTransactionalId().equals(transactionalId)) {
        totalBytes += producer.getSerializedSize();
        if (totalBytes <= MAX_EARLIER_PRODUCER_BYTES) {
          next.addEarlierProducers(producer);
        }
      }
    }
    return next.build();
  }

  private static List<MemberProducer> listProducers(MemberRecord member) {
    List<MemberProducer> producers = new ArrayList<>(member.getEarlierProducersList());
    if (!member.getTransactionalId().isEmpty()) {
      producers.addFirst(
          MemberProducer.newBuilder()
              .setTransactionalId(member.getTransactionalId())
              .setTransactionNumber(member.getTransactionNumber())
              .build());
    }
    return producers;
  }

  /**
   * Passes the ids of members without a producer to {@code evictor} at once, and each other one if
   * all its producers have been fenced.
   *
   * @param isPermanent whether a producer without an open transaction is fenced too
   */
  void fenceMembers(
      List<MemberRecord> members, boolean isPermanent, Consumer<List<String>> evictor) {
    List<String> unfencedIds = new ArrayList<>();
    for (MemberRecord member : members) {
      MemberKey key = MemberKey.of(member);
      if (member.getTransactionalId().isEmpty()) {
        unfencedIds.add(key.memberId());
      } else if (fencingMembers.add(key)) {
        fenceProducers(
            listProducers(member),
            isPermanent,
            isFenced -> {
              fencingMembers.remove(key);
              if (isFenced && !isClosed.getAsBoolean()) {
                evictor.accept(List.of(key.memberId()));
              }
            });
      }
    }
    if (!unfencedIds.isEmpty()) {
      evictor.accept(unfencedIds);
    }
  }

  /** Passes whether all of {@code producers} have been fenced. */
  private void fenceProducers(
      List<MemberProducer> producers, boolean isPermanent, Consumer<Boolean> callback) {
    List<Status> statuses = new ArrayList<>();
    for (MemberProducer producer : producers) {
      TransactionCommand.Builder command =
          TransactionClient.createCommand(producer.getTransactionalId());
      command
          .getFenceMemberBuilder()
          .setNumber(producer.getTransactionNumber())
          .setIsPermanent(isPermanent);
      coordinator.proposeCommand(
          command,
          result -> {
            statuses.add(result.status());
            if (statuses.size() == producers.size()) {
              callback.accept(statuses.stream().allMatch(Status.OK::equals));
            }
          });
    }
  }
}
