package io.stretchlog.partition.loop;

import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionQuery;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopMailbox;
import io.stretchlog.transport.PublicationStage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one loop's calls to one {@link PartitionOwner}, and their results back, each in order.
 *
 * <p>A batch in transit could overtake the retry of its failed predecessor. So the owner drops it,
 * by its {@link AppendFence}, and the calling loop fails it right after that predecessor. Both find
 * the same batches: those that arrive after the failure, and were sent before it was processed.
 */
final class OwnerChannel {
  private final EventLoop loop;
  private final PartitionOwner owner;
  private final LongSupplier lastAbsenceNanos;
  private final LoopMailbox<Runnable> toOwner;
  private final LoopMailbox<Runnable> fromOwner;

  // Confined to the calling loop.
  private final ArrayDeque<Append> appendsInTransit = new ArrayDeque<>();
  private long sentCount;
  private long seenFailureCount;

  // Confined to the owner's loop.
  private final AppendFence fence = new AppendFence();
  private long receivedCount;

  OwnerChannel(EventLoop loop, PartitionOwner owner, LongSupplier lastAbsenceNanos) {
    this.loop = loop;
    this.owner = owner;
    this.lastAbsenceNanos = lastAbsenceNanos;
    toOwner = LoopMailbox.createForTasks(loop, owner.loop(), PublicationStage.REPLICA_LOOPS);
    fromOwner = LoopMailbox.createForTasks(owner.loop(), loop, PublicationStage.CLIENT_LOOPS);
  }

  PartitionOwner getOwner() {
    return owner;
  }

  void runOnOwner(Runnable task) {
    toOwner.send(task);
  }

  /** Called on the owner's loop. */
  void runOnCaller(Runnable task) {
    fromOwner.send(task);
  }

  <T> void runQuery(PartitionQuery<T> query, Consumer<T> callback) {
    toOwner.send(() ->
        query.runQuery(
            owner.partitions(), answer -> fromOwner.send(() -> callback.accept(answer))));
  }

  /** Runs a call that ends like an append, but stores no batch. */
  void runLookup(BiConsumer<PartitionClient, AppendCallback> lookup, AppendCallback callback) {
    toOwner.send(() -> lookup.accept(owner.partitions(), new CallbackRelay(callback)));
  }

  /** {@code sender} is null if the batch may pass a failed one. */
  void sendAppend(@Nullable Object sender, long groupId, byte[] batch, AppendCallback callback) {
    Append append = new Append(sender, groupId, batch, callback);
    appendsInTransit.add(append);
    toOwner.send(append);
  }

  private void forgetReceivedAppends(long count) {
    while (!appendsInTransit.isEmpty() && appendsInTransit.element().index < count) {
      appendsInTransit.remove();
    }
  }

  private static boolean isRetriable(PartitionError error) {
    return switch (error) {
      case UNAVAILABLE, OUTCOME_UNKNOWN, OVERLOADED, UNKNOWN_PARTITION -> true;
      default -> false;
    };
  }

  /** Is called on the owner's loop, and repeats each call on the calling loop. */
  private class CallbackRelay implements AppendCallback {
    final AppendCallback callback;

    CallbackRelay(AppendCallback callback) {
      this.callback = callback;
    }

    void sendResult(Runnable delivery) {
      fromOwner.send(delivery);
    }

    @Override
    public void onComplete(PartitionError error, long baseOffset) {
      sendResult(() -> callback.onComplete(error, baseOffset));
    }

    @Override
    public void onStoredInResumedEpoch(long baseOffset) {
      sendResult(() -> callback.onStoredInResumedEpoch(baseOffset));
    }

    @Override
    public void onApplied(long result) {
      sendResult(() -> callback.onApplied(result));
    }

    @Override
    public void onLeaderless() {
      fromOwner.send(callback::onLeaderless);
    }

    @Override
    public LongConsumer createOutcomeListener() {
      OutcomeRelay relay = new OutcomeRelay(fromOwner);
      fromOwner.send(() -> relay.listener = callback.createOutcomeListener());
      return relay;
    }
  }

  /** Separate from its append, whose batch it must not retain. */
  private static final class OutcomeRelay implements LongConsumer {
    private final LoopMailbox<Runnable> fromOwner;
    LongConsumer listener = _ -> {};

    OutcomeRelay(LoopMailbox<Runnable> fromOwner) {
      this.fromOwner = fromOwner;
    }

    @Override
    public void accept(long encodedOffset) {
      fromOwner.send(() -> listener.accept(encodedOffset));
    }
  }

  private final class Append extends CallbackRelay implements Runnable {
    final long index = sentCount++;
    private final long knownFailureCount = seenFailureCount;
    private final long admissionNanos = loop.nanoTime();
    private final @Nullable Object sender;
    private final long groupId;
    private final byte[] batch;

    Append(@Nullable Object sender, long groupId, byte[] batch, AppendCallback callback) {
      super(callback);
      this.sender = sender;
      this.groupId = groupId;
      this.batch = batch;
    }

    /** Runs on the owner's loop. */
    @Override
    public void run() {
      receivedCount = index + 1;
      if (sender != null && fence.blocksAppend(sender, groupId, knownFailureCount)) {
        return;
      }
      if (sender != null && lastAbsenceNanos.getAsLong() - admissionNanos > 0) {
        // Its client may have repeated it at another broker meanwhile.
        onComplete(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
      } else {
        owner.partitions().append(groupId, batch, this);
      }
    }

    @Override
    void sendResult(Runnable delivery) {
      long count = receivedCount;
      super.sendResult(() -> {
        forgetReceivedAppends(count);
        delivery.run();
      });
    }

    @Override
    public void onComplete(PartitionError error, long baseOffset) {
      if (sender != null && isRetriable(error)) {
        fence.recordFailure(sender, groupId);
        sendResult(() -> failWithSuccessors(error));
      } else {
        super.onComplete(error, baseOffset);
      }
    }

    /** Runs on the calling loop, where the callbacks may append again. */
    private void failWithSuccessors(PartitionError error) {
      seenFailureCount++;
      List<Append> dropped = appendsInTransit.stream().filter(this::hasSameOrder).toList();
      if (!dropped.isEmpty()) {
        appendsInTransit.removeIf(this::hasSameOrder);
      }
      callback.onComplete(error, PartitionClient.UNKNOWN);
      for (Append successor : dropped) {
        successor.callback.onComplete(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
      }
    }

    private boolean hasSameOrder(Append other) {
      return other.groupId == groupId && Objects.equals(other.sender, sender);
    }
  }
}
