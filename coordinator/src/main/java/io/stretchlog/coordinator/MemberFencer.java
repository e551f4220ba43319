package io.stretchlog.coordinator;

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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fences the transactional producer of a member that is about to be evicted. Otherwise its
 * successor would wait for its open transaction, and an instance of Kafka Streams could still write
 * its changelogs.
 */
final class MemberFencer {
  private final TransactionClient coordinator;
  private final BooleanSupplier isClosed;
  private final Set<MemberKey> fencingMembers = new HashSet<>();

  MemberFencer(TransactionClient coordinator, BooleanSupplier isClosed) {
    this.coordinator = coordinator;
    this.isClosed = isClosed;
  }

  /**
   * Passes the ids of members without a producer to {@code evictor} at once, and each other one if
   * its producer has been fenced.
   *
   * @param isPermanent whether a producer without an open transaction is fenced too
   */
  void fenceMembers(
      List<MemberKey> keys,
      Function<MemberKey, @Nullable MemberRecord> memberFinder,
      boolean isPermanent,
      Consumer<List<String>> evictor) {
    List<String> unfencedIds = new ArrayList<>();
    for (MemberKey key : keys) {
      MemberRecord member = memberFinder.apply(key);
      if (member == null || member.getTransactionalId().isEmpty()) {
        unfencedIds.add(key.memberId());
      } else if (fencingMembers.add(key)) {
        TransactionCommand.Builder command =
            TransactionClient.createCommand(member.getTransactionalId());
        command
            .getFenceMemberBuilder()
            .setNumber(member.getTransactionNumber())
            .setIsPermanent(isPermanent);
        coordinator.proposeCommand(
            command,
            result -> {
              fencingMembers.remove(key);
              if (result.status() == Status.OK && !isClosed.getAsBoolean()) {
                evictor.accept(List.of(key.memberId()));
              }
            });
      }
    }
    if (!unfencedIds.isEmpty()) {
      evictor.accept(unfencedIds);
    }
  }
}
