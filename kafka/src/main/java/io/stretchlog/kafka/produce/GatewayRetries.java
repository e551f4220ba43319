package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.replication.api.OutcomeQuery;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/**
 * Holds the failed batches of one connection until their request's timeout: it finds out whether
 * each was stored, and otherwise appends it again. A client's own retry can be overtaken by its
 * pipelined requests, go to another partition or get another sequence, and so reorder or duplicate
 * records. Meanwhile the connection starts no request. Replication fails a batch together with its
 * successors, so the order is kept. See journal/holding-writes.md.
 */
final class GatewayRetries implements Connection.Attachment {
  private static final long BACKOFF_MILLIS = 50;

  /** The response precedes the request's timeout by a tenth of it, at most by this time. */
  private static final long MAX_TIMEOUT_MARGIN_MILLIS = 1_000;

  /**
   * How long an unhealthy gateway keeps a client waiting to spare it a duplicate or a reordering.
   */
  private static final long UNHEALTHY_OUTCOME_TIMEOUT_MILLIS = 10_000;

  /** Exceeds the clients' default retry backoffs, so that it lasts while they are refused. */
  private static final long REFUSAL_HOLD_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(35);

  private static final long REFRESH_TIMEOUT_MILLIS = 1_000;
  private static final long REFRESH_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final CompletableFuture<Long> NOT_STORED =
      CompletableFuture.completedFuture(PartitionClient.UNKNOWN);

  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionClient partitions;
  private final HeldRequests heldRequests;
  private final Connection connection;
  private final NavigableMap<Long, Batch> failedBatchesByIndex = new TreeMap<>();
  private long batchCount;
  private boolean isRetryScheduled;
  private boolean isClosing;
  private boolean awaitsMetadata;
  private long nextRefreshNanos;

  /**
   * Until then, refusals of new batches are not held, because the client has just had a failure. So
   * a partition that stays unavailable delays the connection's other partitions only once.
   */
  private long nextRefusalHoldNanos;

  /** Starts the request that has got its metadata, and waits for the failed batches. */
  private @Nullable Runnable deferredStart;

  /** Start the requests that had passed the suspension, as in LeaseBarrier, and follow that one. */
  private final ArrayDeque<Runnable> followingStarts = new ArrayDeque<>();

  GatewayRetries(
      EventLoop loop,
      ClusterView view,
      PartitionClient partitions,
      HeldRequests heldRequests,
      Connection connection) {
    this.loop = loop;
    this.view = view;
    this.partitions = partitions;
    this.heldRequests = heldRequests;
    this.connection = connection;
    nextRefusalHoldNanos = connection.getOpenNanos();
    nextRefreshNanos = connection.getOpenNanos();
  }

  /**
   * Like {@link PartitionClient#append}.
   *
   * @param needsRetryOrder whether later requests would overtake the client's own retry; if so, the
   *     connection is closed after a retriable error
   */
  void appendBatch(
      KafkaRequest request,
      long groupId,
      byte[] bytes,
      boolean needsRetryOrder,
      AppendCallback callback) {
    Batch batch = new Batch(request, groupId, bytes, needsRetryOrder, callback);
    // A request that started before the suspension can arrive here after it, as from LeaseBarrier.
    if (isClosing || hasFailedBatch(groupId)) {
      batch.onComplete(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
    } else {
      partitions.appendInOrder(this, groupId, bytes, batch);
    }
  }

  private boolean hasFailedBatch(long groupId) {
    return !failedBatchesByIndex.isEmpty()
        && failedBatchesByIndex.values().stream().anyMatch(batch -> batch.groupId == groupId);
  }

  /**
   * Runs {@code task} once this broker has the controller's metadata, and starts no other request
   * until then. It runs at once if a recent refresh has left {@code isStillUnknown} true. Like the
   * requests behind it, {@code request} also waits for the retries of earlier batches.
   */
  void startAfterRefresh(
      KafkaRequest request,
      MetadataRefresher controller,
      BooleanSupplier isStillUnknown,
      Runnable task) {
    if (loop.nanoTime() - nextRefreshNanos < 0) {
      task.run();
      return;
    }
    awaitsMetadata = true;
    connection.setSuspended(true);
    controller.refreshMetadata(
        REFRESH_TIMEOUT_MILLIS,
        () -> {
          if (isStillUnknown.getAsBoolean()) {
            nextRefreshNanos = loop.nanoTime() + REFRESH_BACKOFF_NANOS;
          }
          deferredStart = () -> startUnlessClosing(request, task);
          if (failedBatchesByIndex.isEmpty()) {
            resumeRequests();
          }
        });
  }

  /** Returns whether a request is waiting in {@link #startAfterRefresh}. */
  boolean awaitsMetadata() {
    return awaitsMetadata;
  }

  /** Runs {@code task} after the requests that are waiting. {@link #awaitsMetadata} must hold. */
  void startAfterWaitingRequests(KafkaRequest request, Runnable task) {
    followingStarts.add(() -> startUnlessClosing(request, task));
  }

  private void startUnlessClosing(KafkaRequest request, Runnable task) {
    if (isClosing) {
      request.completeWithoutResponse();
    } else {
      task.run();
    }
  }

  private void resumeRequests() {
    Runnable start = deferredStart;
    if (start != null) {
      deferredStart = null;
      start.run();
      awaitsMetadata = false;
    }
    while (!awaitsMetadata && !followingStarts.isEmpty()) {
      followingStarts.remove().run();
    }
    connection.setSuspended(awaitsMetadata || !failedBatchesByIndex.isEmpty());
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      loop.scheduleMillis(BACKOFF_MILLIS, this::retryBatches);
    }
  }

  /** The requests that have not started would overtake the client's retries. */
  private void closeConnection() {
    isClosing = true;
    connection.closeWhenIdle();
  }

  /** Ends the retries of the batches that may have none, and of their partitions' later batches. */
  private void cancelRetries() {
    Set<Long> cancelledGroupIds = new HashSet<>();
    boolean needsClose = false;
    for (Batch batch : failedBatchesByIndex.values()) {
      if (!batch.mayRetry() || cancelledGroupIds.contains(batch.groupId)) {
        batch.isRetryCancelled = true;
        cancelledGroupIds.add(batch.groupId);
        needsClose |= batch.needsRetryOrder;
      }
    }
    if (needsClose) {
      closeConnection();
    }
  }

  private void retryBatches() {
    isRetryScheduled = false;
    cancelRetries();
    Set<Long> blockedGroupIds = new HashSet<>();
    for (Batch batch : List.copyOf(failedBatchesByIndex.values())) {
      if (!batch.awaitsOutcome() && !blockedGroupIds.contains(batch.groupId)) {
        failedBatchesByIndex.remove(batch.index);
        batch.retryOrComplete();
      }
      if (failedBatchesByIndex.containsKey(batch.index)) {
        blockedGroupIds.add(batch.groupId);
      }
    }
    if (failedBatchesByIndex.isEmpty()) {
      resumeRequests();
    } else {
      scheduleRetry();
    }
  }

  private final class Batch implements AppendCallback {
    private final long index = batchCount++;
    private final long startNanos = loop.nanoTime();
    private final KafkaRequest request;
    private final long groupId;
    private final byte[] bytes;
    private final boolean needsRetryOrder;
    private final AppendCallback callback;
    private boolean isHeld;
    private boolean exceedsBound;
    private boolean isRetryCancelled;

    /**
     * Where the last attempt was stored although it has failed; incomplete while that is unknown.
     */
    private CompletableFuture<Long> storedOffset = NOT_STORED;

    Batch(
        KafkaRequest request,
        long groupId,
        byte[] bytes,
        boolean needsRetryOrder,
        AppendCallback callback) {
      this.request = request;
      this.groupId = groupId;
      this.bytes = bytes;
      this.needsRetryOrder = needsRetryOrder;
      this.callback = callback;
    }

    @Override
    public void onComplete(PartitionError error, long baseOffset) {
      boolean isRetriable =
          error == PartitionError.UNAVAILABLE
              || error == PartitionError.OVERLOADED
              || error == PartitionError.OUTCOME_UNKNOWN;
      if (isRetriable && tryHold(error)) {
        failedBatchesByIndex.put(index, this);
        connection.setSuspended(true);
        scheduleRetry();
      } else if (isRetriable) {
        reportFailure(error);
      } else {
        callback.onComplete(error, baseOffset);
      }
    }

    @Override
    public void onStoredInResumedEpoch(long baseOffset) {
      callback.onStoredInResumedEpoch(baseOffset);
    }

    @Override
    public void onLeaderless() {
      callback.onLeaderless();
    }

    @Override
    public LongConsumer createOutcomeListener() {
      storedOffset = new CompletableFuture<>();
      return storedOffset::complete;
    }

    /** A batch beyond the bound is held for one round, so that it cancels its successors too. */
    private boolean tryHold(PartitionError error) {
      boolean isOutcomeUnknown = error == PartitionError.OUTCOME_UNKNOWN;
      isHeld |=
          isOutcomeUnknown
              || needsRetryOrder
              || (error == PartitionError.UNAVAILABLE && startNanos - nextRefusalHoldNanos >= 0);
      exceedsBound = isHeld && !heldRequests.tryAddRequest(request, isOutcomeUnknown);
      return isHeld;
    }

    /** Returns false once the client must retry by itself, here or at another gateway. */
    boolean mayRetry() {
      return !isRetryCancelled
          && !isClosing
          && mayHold()
          && !view.mayHaveAbandonedWrites(connection)
          && (!hasBetterGateway() || mustFinishHere());
    }

    /**
     * The Java client would resend a failed pipeline in reverse. A throttle time moves it later.
     */
    private boolean mustFinishHere() {
      return needsRetryOrder
          && ClientSoftware.isJavaClient(connection)
          && isYoungerThan(UNHEALTHY_OUTCOME_TIMEOUT_MILLIS);
    }

    boolean awaitsOutcome() {
      return !storedOffset.isDone()
          && mayHold()
          && isYoungerThan(OutcomeQuery.TIMEOUT_MILLIS)
          && (!hasBetterGateway()
              || (needsRetryOrder && isYoungerThan(UNHEALTHY_OUTCOME_TIMEOUT_MILLIS)));
    }

    void retryOrComplete() {
      long encodedOffset = storedOffset.getNow(PartitionClient.UNKNOWN);
      if (encodedOffset != PartitionClient.UNKNOWN) {
        callback.onApplied(encodedOffset);
      } else if (!storedOffset.isDone()) {
        reportFailure(PartitionError.OUTCOME_UNKNOWN);
      } else if (isRetryCancelled || isClosing) {
        reportFailure(PartitionError.UNAVAILABLE);
      } else {
        partitions.appendInOrder(GatewayRetries.this, groupId, bytes, this);
      }
    }

    private void reportFailure(PartitionError error) {
      // Without another region, a hold delays no available partition, and prompt refusals would
      // use up a client's retries. But holding a queued request would exceed its client's timeout.
      if (view.reachesOtherRegion() || connection.hasBacklog()) {
        nextRefusalHoldNanos = loop.nanoTime() + REFUSAL_HOLD_BACKOFF_NANOS;
      }
      callback.onComplete(error, PartitionClient.UNKNOWN);
    }

    /** A drain releases only the clients that keep their order by themselves. */
    private boolean hasBetterGateway() {
      return needsRetryOrder ? !view.canForwardWrites(request) : view.shouldRedirect(request);
    }

    private boolean mayHold() {
      long timeoutMillis = ((ProduceRequest) request.getBody()).timeout();
      return !exceedsBound
          && request.isConnected()
          && isYoungerThan(timeoutMillis - Math.min(timeoutMillis / 10, MAX_TIMEOUT_MARGIN_MILLIS));
    }

    private boolean isYoungerThan(long millis) {
      return loop.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(millis);
    }
  }
}
