package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.replication.partition.Partitions;
import io.stretchlog.transport.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one connection's batches for one partition in order and unique across retriable failures.
 * See journal/retries-without-idempotence.md.
 *
 * <ul>
 *   <li>A pipelined successor of a failed batch fails too, so that it cannot overtake the retry.
 *   <li>An exact copy of a failed batch is its retry. The Java client retries in any order, so the
 *       copy is held until all earlier failed batches are back. If the failed attempt was stored
 *       after all, the copy is acknowledged with that offset.
 *   <li>A batch that shares only its first timestamp with a failed one is a retry by a client that
 *       rebuilds or numbers its batches. Such clients retry in order, so it ends the fence.
 *   <li>A client need not retry, so a new batch ends the fence too, once it cannot have been sent
 *       before the client saw the failure. For the Java client the number of requests in between
 *       proves that; for others it is assumed after {@link #GUARD_MILLIS}.
 * </ul>
 */
final class RetryFence {
  /**
   * The least time from a response to a rebuilt retry, since successors can have an equal
   * timestamp. Shorter than any client's default retry backoff.
   */
  private static final long GRACE_MILLIS = 20;

  /** Shorter than the first retry backoff of KafkaJS, whose retries get new timestamps. */
  private static final long GUARD_MILLIS = 200;

  /** Limits a guard's extensions for a connection that always has a backlog. */
  private static final int MAX_EXTENSION_COUNT = 25;

  /** Held requests can fill the client's pipeline, so that the awaited retry cannot be sent. */
  private static final long HOLD_MILLIS = 500;

  /** The Java client's default {@code retry.backoff.max.ms}. */
  private static final int MAX_RETRY_BACKOFF_MILLIS = 1_000;

  /** The Java client's default {@code max.in.flight.requests.per.connection}. */
  private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 5;

  /** The longest pause of a Java client between sending a request and reading its response. */
  private static final long MAX_CLIENT_PAUSE_MILLIS = 10_000;

  /**
   * A Java client misses a second round if its retries exceed {@code max.request.size}, or if
   * another gateway has stored the batch. A round takes 1.5 s, and writes must resume within 15 s.
   */
  private static final int MAX_MISSED_ROUND_COUNT = 8;

  /** The Java client's default {@code delivery.timeout.ms}. */
  private static final long RETRY_TIMEOUT_MILLIS = 120_000;

  private static final int MAX_BATCH_COUNT = 64;

  private final EventLoop loop;
  private final Connection connection;
  private final FailureFences owner;
  private final long groupId;

  /** By arrival index. */
  private final NavigableMap<Long, FailedBatch> batches = new TreeMap<>();

  /** The responses that are unsent, or that requests still to be read may predate. */
  private int guardCount;

  RetryFence(EventLoop loop, Connection connection, FailureFences owner, long groupId) {
    this.loop = loop;
    this.connection = connection;
    this.owner = owner;
    this.groupId = groupId;
    loop.scheduleMillis(RETRY_TIMEOUT_MILLIS, this::expireBatches);
  }

  void submitBatch(ReceivedBatch batch) {
    BatchIdentity identity = batch.getOrCreateFailure().identity;
    for (FailedBatch failed : batches.values()) {
      if (isResponseOlderThan(failed, 0) && identity.isCopyOf(failed.identity)) {
        batch.failure = failed;
        failed.missedRoundCount = 0;
        startGuard(batch);
        enqueueBatch(batch);
        return;
      }
    }
    boolean endsFence =
        owner.isRetriedOutOfOrder(batch.bytes)
            ? removeDroppedBatches(batch) && guardCount == 0
            : isRebuiltRetry(identity) || guardCount == 0;
    if (endsFence) {
      batches.values().removeIf(FailedBatch::isAwaitingRetry);
    }
    if (batches.size() >= MAX_BATCH_COUNT
        || batches.values().stream().anyMatch(FailedBatch::isAwaitingRetry)) {
      refuseBatch(batch);
    } else {
      enqueueBatch(batch);
    }
  }

  /**
   * Removes the batches that the Java client has given up, and returns whether there were any. It
   * sends a new batch only after it has resent every batch whose failure it has read.
   */
  private boolean removeDroppedBatches(ReceivedBatch newBatch) {
    return batches.values().removeIf(failed -> wasFailureReadBefore(failed, newBatch));
  }

  private boolean wasFailureReadBefore(FailedBatch failed, ReceivedBatch newBatch) {
    boolean exceedsPipeline =
        newBatch.requestIndex - failed.requestIndex >= MAX_IN_FLIGHT_REQUEST_COUNT;
    // GUARD_MILLIS covers a client that is configured with a deeper pipeline.
    return isResponseOlderThan(failed, exceedsPipeline ? GUARD_MILLIS : MAX_CLIENT_PAUSE_MILLIS);
  }

  private boolean isRebuiltRetry(BatchIdentity identity) {
    return batches.values().stream()
        .anyMatch(failed ->
            isResponseOlderThan(failed, GRACE_MILLIS)
                && identity.baseTimestamp() == failed.identity.baseTimestamp());
  }

  void recordFailure(ReceivedBatch batch) {
    startGuard(batch);
    awaitRetry(batch);
    refuseHeldBatches();
  }

  private void enqueueBatch(ReceivedBatch batch) {
    FailedBatch failed = batch.getOrCreateFailure();
    failed.heldAttempt = batch;
    failed.responseNanos = null;
    batches.put(failed.arrivalIndex, failed);
    releaseBatches();
    if (batch.equals(failed.heldAttempt)) {
      loop.scheduleMillis(
          HOLD_MILLIS,
          () -> {
            if (batch.equals(failed.heldAttempt)) {
              endRetryRound(batch);
            }
          });
    }
  }

  /** Refuses the held batches, unless the client seems to have dropped their predecessors. */
  private void endRetryRound(ReceivedBatch timedOut) {
    if (owner.isRetriedOutOfOrder(timedOut.bytes)) {
      // Afterwards the client has an empty pipeline and no batch in backoff, so its next five
      // requests carry every failed batch of every partition.
      timedOut.throttleClient(MAX_RETRY_BACKOFF_MILLIS);
    }
    Collection<FailedBatch> predecessors =
        batches.headMap(timedOut.getOrCreateFailure().arrivalIndex).values();
    predecessors.stream()
        .filter(FailedBatch::isAwaitingRetry)
        .forEach(failed -> failed.missedRoundCount++);
    predecessors.removeIf(failed -> failed.missedRoundCount > MAX_MISSED_ROUND_COUNT);
    releaseBatches();
    refuseHeldBatches();
  }

  /** Completes the held batches that have no missing predecessor. */
  private void releaseBatches() {
    while (!batches.isEmpty()) {
      FailedBatch first = batches.firstEntry().getValue();
      ReceivedBatch batch = first.heldAttempt;
      if (batch == null || first.isOutcomePending) {
        return;
      }
      batches.pollFirstEntry();
      first.heldAttempt = null;
      if (first.storedOffset == Partitions.UNKNOWN) {
        batch.append();
      } else {
        batch.acknowledge(first.storedOffset);
      }
    }
    owner.removeFence(groupId, this);
  }

  private void refuseHeldBatches() {
    for (FailedBatch failed : List.copyOf(batches.values())) {
      if (failed.heldAttempt != null) {
        refuseBatch(failed.heldAttempt);
      }
    }
  }

  private void refuseBatch(ReceivedBatch batch) {
    awaitRetry(batch);
    batch.refuse();
  }

  private void awaitRetry(ReceivedBatch batch) {
    FailedBatch failed = batch.getOrCreateFailure();
    failed.heldAttempt = null;
    failed.requestIndex = batch.requestIndex;
    failed.onOutcome = this::releaseBatches;
    batch.runWhenSent(() -> failed.responseNanos = loop.nanoTime());
    if (batches.size() < MAX_BATCH_COUNT) {
      batches.put(failed.arrivalIndex, failed);
    }
  }

  private void startGuard(ReceivedBatch batch) {
    guardCount++;
    // Two timers, so that the loop reads the socket in between even after a pause.
    Runnable awaitEnd = () -> loop.scheduleMillis(GUARD_MILLIS - GRACE_MILLIS, () -> endGuard(0));
    batch.runWhenSent(() -> loop.scheduleMillis(GRACE_MILLIS, awaitEnd));
  }

  private void endGuard(int extensionCount) {
    if (connection.hasBacklog() && extensionCount < MAX_EXTENSION_COUNT) {
      loop.scheduleMillis(GUARD_MILLIS, () -> endGuard(extensionCount + 1));
    } else {
      guardCount--;
    }
  }

  /** Forgets the batches that the client has dropped, or has sent to another broker. */
  private void expireBatches() {
    batches.values().removeIf(failed -> isResponseOlderThan(failed, RETRY_TIMEOUT_MILLIS));
    releaseBatches();
    if (!batches.isEmpty()) {
      loop.scheduleMillis(RETRY_TIMEOUT_MILLIS, this::expireBatches);
    }
  }

  /** Drops all batches, because the client will retry them on another connection. */
  void close() {
    refuseHeldBatches();
    batches.clear();
  }

  private boolean isResponseOlderThan(FailedBatch failed, long millis) {
    return failed.responseNanos != null
        && loop.nanoTime() - failed.responseNanos >= TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
