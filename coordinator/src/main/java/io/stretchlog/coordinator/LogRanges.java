package io.stretchlog.coordinator;

import io.stretchlog.coordinator.AssignedOffsets.Position;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/**
 * Looks up the log start and end of some partitions, until each has answered or has been deleted.
 * Neither lookup reads a record.
 */
final class LogRanges {
  private static final long FAILURE_BACKOFF_MILLIS = 500;

  /** After this wait, a partition may lack a quorum, and must not stall its member's others. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 1_000;

  /** The default session timeout, after which Apache Kafka would have reassigned the partition. */
  private static final long MAX_WAIT_MILLIS = 45_000;

  interface Listener {
    void onRange(Position position, long startOffset, long endOffset);

    /** {@link #onRange} may follow. */
    void onUnconfirmedStart(Position position, long startOffset);

    void onCompletion();
  }

  private record Waiter(Set<TopicPartition> partitions, Runnable action) {}

  private final EventLoop loop;
  private final AssignedOffsets offsets;
  private final OffsetLookup offsetLookup;
  private final Listener listener;
  private final long startNanos;
  private final Set<TopicPartition> pendingPartitions = new HashSet<>();

  /** The pending partitions whose log start is unknown too. */
  private final Map<TopicPartition, Position> awaitedPositions = new HashMap<>();

  private final List<Waiter> waiters = new ArrayList<>();
  private long waitStartNanos;
  private boolean isTimerScheduled;
  private boolean isCancelled;

  LogRanges(EventLoop loop, AssignedOffsets offsets, OffsetLookup offsetLookup, Listener listener) {
    this.loop = loop;
    this.offsets = offsets;
    this.offsetLookup = offsetLookup;
    this.listener = listener;
    startNanos = loop.nanoTime();
    waitStartNanos = startNanos;
  }

  void startLookups(List<Position> positions) {
    positions.forEach(position -> awaitedPositions.put(position.partition(), position));
    pendingPartitions.addAll(awaitedPositions.keySet());
    positions.forEach(this::lookUpRange);
    if (positions.isEmpty()) {
      listener.onCompletion();
    }
  }

  long getAgeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos);
  }

  boolean isPending() {
    return !pendingPartitions.isEmpty();
  }

  /**
   * Runs {@code action} when the log starts of {@code partitions} are known, or after a timeout.
   */
  void runAfterLookups(Set<TopicPartition> partitions, Runnable action) {
    partitions.retainAll(awaitedPositions.keySet());
    if (partitions.isEmpty() || hasWaitEnded()) {
      action.run();
    } else {
      waiters.add(new Waiter(partitions, action));
      scheduleTimer();
    }
  }

  /** Ends the lookups. The waiting actions wait for {@code successor} instead. */
  void transferWaiters(LogRanges successor) {
    isCancelled = true;
    if (!awaitedPositions.isEmpty()) {
      // KafkaJS rejoins after an OffsetFetch has timed out, which must not extend the wait.
      successor.waitStartNanos = waitStartNanos;
    }
    waiters.forEach(waiter -> successor.runAfterLookups(waiter.partitions(), waiter.action()));
    waiters.clear();
  }

  void cancelLookups() {
    isCancelled = true;
    runWaiters();
  }

  private void lookUpRange(Position position) {
    var _ =
        listOffset(position, PartitionClient.EARLIEST_TIMESTAMP)
            .thenAcceptBoth(
                listOffset(position, PartitionClient.LATEST_TIMESTAMP),
                // Outside the future, which would hide an exception.
                (start, end) -> loop.execute(() -> handleRange(position, start, end)));
  }

  private CompletableFuture<OffsetResult> listOffset(Position position, long timestamp) {
    var result = new CompletableFuture<OffsetResult>();
    offsetLookup.listOffset(position.raftGroupId(), timestamp, result::complete);
    return result;
  }

  private void handleRange(Position position, OffsetResult start, OffsetResult end) {
    if (hasEnded()) {
      return;
    }
    if (offsets.hasPartition(position)) {
      if (start.error() != PartitionError.NONE || end.error() != PartitionError.NONE) {
        loop.scheduleMillis(FAILURE_BACKOFF_MILLIS, () -> lookUpRange(position));
        return;
      }
      listener.onRange(position, start.offset(), end.offset());
    }
    pendingPartitions.remove(position.partition());
    if (pendingPartitions.isEmpty()) {
      listener.onCompletion();
    }
    releaseWaiters(position);
  }

  private void scheduleTimer() {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      loop.scheduleMillis(CONFIRMATION_TIMEOUT_MILLIS, this::lookUpUnconfirmedStarts);
    }
  }

  private void lookUpUnconfirmedStarts() {
    isTimerScheduled = false;
    if (waiters.isEmpty() || hasEnded()) {
      return;
    }
    if (hasWaitEnded()) {
      runWaiters();
      return;
    }
    scheduleTimer();
    for (Position position : awaitedPositions.values()) {
      offsetLookup.listOffset(
          position.raftGroupId(),
          OffsetLookup.UNCONFIRMED_EARLIEST_TIMESTAMP,
          start -> loop.execute(() -> handleUnconfirmedStart(position, start)));
    }
  }

  private void handleUnconfirmedStart(Position position, OffsetResult start) {
    if (!hasEnded()
        && start.error() == PartitionError.NONE
        && awaitedPositions.containsKey(position.partition())
        && offsets.hasPartition(position)) {
      listener.onUnconfirmedStart(position, start.offset());
      releaseWaiters(position);
    }
  }

  private boolean hasWaitEnded() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - waitStartNanos) >= MAX_WAIT_MILLIS;
  }

  private boolean hasEnded() {
    return isCancelled || offsets.runtime().isClosed();
  }

  private void releaseWaiters(Position position) {
    awaitedPositions.remove(position.partition());
    for (Waiter waiter : waiters) {
      if (waiter.partitions().remove(position.partition()) && waiter.partitions().isEmpty()) {
        waiter.action().run();
      }
    }
    waiters.removeIf(waiter -> waiter.partitions().isEmpty());
  }

  private void runWaiters() {
    waiters.forEach(waiter -> waiter.action().run());
    waiters.clear();
  }
}
