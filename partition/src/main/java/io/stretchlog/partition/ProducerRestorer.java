package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.OutcomeQuery;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the idempotent batches of a gateway. If a producer may be in its partition's archive,
 * the producer's batches wait in the order of their arrival until its state is restored, or until
 * they carry the proof that the archive lacks it. {@link ProducerRegistry} checks both when it
 * applies them, so an outdated lookup only costs another attempt.
 */
final class ProducerRestorer {
  private static final int MAX_LOOKUP_COUNT = 4;
  private static final long LOOKUP_REQUIRED =
      ApplyResult.encodeError(PartitionError.LOOKUP_REQUIRED);

  private record ProducerKey(long groupId, long producerId) {}

  private final Groups groups;
  private final ProducerFinder finder;
  private final Map<ProducerKey, Restoration> restorations = new HashMap<>();
  private long nextArrivalIndex;

  /** A batch that arrived before this index may follow one that failed during a restoration. */
  private long failureArrivalIndex;

  ProducerRestorer(Groups groups, ProducerFinder finder) {
    this.groups = groups;
    this.finder = finder;
  }

  void proposeBatch(
      long groupId,
      @Nullable PartitionReplica localReplica,
      byte[] bytes,
      ProposalCallback callback) {
    long producerId = BatchHeader.getProducerId(bytes);
    PendingBatch batch = new PendingBatch(groupId, bytes, callback);
    boolean isRestoring =
        !restorations.isEmpty() && restorations.containsKey(new ProducerKey(groupId, producerId));
    boolean expectsRefusal =
        localReplica != null
            && localReplica.getState().getProducers().needsLookup(producerId)
            && localReplica.isEndCurrent();
    if (isRestoring || expectsRefusal) {
      enqueueBatch(batch);
    } else {
      batch.propose(0, batch);
    }
  }

  private void enqueueBatch(PendingBatch batch) {
    ProducerKey key = new ProducerKey(batch.groupId, BatchHeader.getProducerId(batch.bytes));
    boolean isNew = !restorations.containsKey(key);
    Restoration restoration = restorations.computeIfAbsent(key, Restoration::new);
    restoration.batches.add(batch);
    if (isNew) {
      restoration.findProducer();
    }
  }

  private final class PendingBatch implements ProposalCallback {
    final long arrivalIndex = nextArrivalIndex++;
    final long groupId;
    final byte[] bytes;
    final ProposalCallback callback;
    int lookupCount;

    PendingBatch(long groupId, byte[] bytes, ProposalCallback callback) {
      this.groupId = groupId;
      this.bytes = bytes;
      this.callback = callback;
    }

    void propose(long searchedOffset, ProposalCallback proposalCallback) {
      groups.propose(
          groupId, BatchHeader.withSearchedOffset(bytes, searchedOffset), proposalCallback);
    }

    /** Returns whether a proof of absence could store this batch without its failed predecessor. */
    boolean mayOvertakeFailure() {
      return arrivalIndex < failureArrivalIndex
          && BatchHeader.isResumable(bytes)
          && BatchHeader.getFirstSequence(bytes) != 0;
    }

    @Override
    public void onApplied(long result) {
      if (result == LOOKUP_REQUIRED) {
        enqueueBatch(this);
      } else {
        callback.onApplied(result);
      }
    }

    @Override
    public void onFailed(ProposalFailure failure) {
      if (lookupCount > 0) {
        failureArrivalIndex = nextArrivalIndex;
      }
      callback.onFailed(failure);
    }

    @Override
    public void onLeaderless() {
      callback.onLeaderless();
    }

    @Override
    public @Nullable OutcomeQuery createOutcomeQuery(byte[] command) {
      return callback.createOutcomeQuery(command);
    }
  }

  /**
   * One lookup and one proposal. Proposals complete in order, so by its result every earlier batch
   * that needs the lookup has joined the queue.
   */
  private final class Restoration implements ProposalCallback {
    final Queue<PendingBatch> batches =
        new PriorityQueue<>(Comparator.comparingLong(batch -> batch.arrivalIndex));
    private final ProducerKey key;

    /** The proof of absence for the waiting batches, or 0. */
    private long searchedOffset;

    /** A new producer's first batch has no predecessor, and is itself the one proposal. */
    private @Nullable PendingBatch firstBatch;

    Restoration(ProducerKey key) {
      this.key = key;
    }

    void findProducer() {
      int lookupCount = ++batches.element().lookupCount;
      if (lookupCount > MAX_LOOKUP_COUNT) {
        onFailed(ProposalFailure.OVERLOADED);
      } else {
        finder.findProducer(key.groupId(), key.producerId(), lookupCount > 1, this::handleLookup);
      }
    }

    private void handleLookup(ProducerLookup lookup) {
      if (lookup.isUnavailable()) {
        onFailed(ProposalFailure.NO_LEADER);
        return;
      }
      boolean isAbsent = lookup.lastBatch().error() == PartitionError.UNKNOWN_PRODUCER_ID;
      searchedOffset = isAbsent ? lookup.searchedOffset() : 0;
      if (isAbsent && BatchHeader.getFirstSequence(batches.element().bytes) == 0) {
        firstBatch = batches.remove();
        firstBatch.propose(searchedOffset, this);
        return;
      }
      ProducerCommand.Builder command = ProducerCommand.newBuilder();
      command
          .getRestoreBuilder()
          .setProducerId(key.producerId())
          .setSearchedOffset(lookup.searchedOffset())
          .setState(lookup.state());
      groups.propose(key.groupId(), ControlCommands.encodeCommand(command), this);
    }

    @Override
    public void onApplied(long result) {
      if (firstBatch != null && result == LOOKUP_REQUIRED) {
        batches.add(firstBatch);
        firstBatch = null;
        findProducer();
        return;
      }
      if (firstBatch != null) {
        firstBatch.onApplied(result);
      }
      drainBatches(batch -> {
        if (searchedOffset > 0 && batch.mayOvertakeFailure()) {
          batch.onFailed(ProposalFailure.NO_LEADER);
        } else {
          batch.propose(searchedOffset, batch);
        }
      });
    }

    @Override
    public void onFailed(ProposalFailure failure) {
      if (firstBatch != null) {
        firstBatch.onFailed(failure);
      }
      // No waiting batch has been stored.
      drainBatches(batch ->
          batch.onFailed(
              failure == ProposalFailure.OUTCOME_UNKNOWN ? ProposalFailure.NO_LEADER : failure));
    }

    private void drainBatches(Consumer<PendingBatch> action) {
      restorations.remove(key);
      while (!batches.isEmpty()) {
        PendingBatch batch = batches.remove();
        batch.lookupCount = Math.max(1, batch.lookupCount);
        action.accept(batch);
      }
    }

    @Override
    public void onLeaderless() {
      Stream.concat(Stream.ofNullable(firstBatch), batches.stream())
          .toList()
          .forEach(PendingBatch::onLeaderless);
    }

    @Override
    public @Nullable OutcomeQuery createOutcomeQuery(byte[] command) {
      return firstBatch == null ? null : firstBatch.createOutcomeQuery(command);
    }
  }
}
