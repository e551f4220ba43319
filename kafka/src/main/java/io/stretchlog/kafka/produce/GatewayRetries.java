package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;
import io.stretchlog.transport.EventLoop;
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
 * Retries the failed batches of one connection's producer without idempotence. The producer's own
 * retries would be overtaken by its pipelined requests, and would repeat a batch whose outcome was
 * unknown. Meanwhile the connection starts no request. Replication fails a batch together with its
 * successors, so the order is kept. See journal/retries-without-idempotence.md.
 */
final class GatewayRetries implements Connection.Attachment {
  private static final long BACKOFF_MILLIS = 50;

  /** How long an unhealthy gateway keeps a client waiting in order to spare it a duplicate. */
  private static final long OUTCOME_TIMEOUT_MILLIS = 10_000;

  private static final long REFRESH_TIMEOUT_MILLIS = 1_000;
  private static final long REFRESH_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final CompletableFuture<Long> NOT_STORED =
      CompletableFuture.completedFuture(Partitions.UNKNOWN);

  private final EventLoop loop;
  private final ClusterView view;
  private final Partitions partitions;
  private final Connection connection;
  private final NavigableMap<Long, Batch> failedBatchesByIndex = new TreeMap<>();
  private long batchCount;
  private boolean isRetryScheduled;
  private boolean isClosing;
  private boolean awaitsMetadata;
  private long nextRefreshNanos;

  /** Starts the request that has got its metadata, and waits for the failed batches. */
  private @Nullable Runnable deferredStart;

  GatewayRetries(EventLoop loop, ClusterView view, Partitions partitions, Connection connection) {
    this.loop = loop;
    this.view = view;
    this.partitions = partitions;
    this.connection = connection;
    nextRefreshNanos = connection.getOpenNanos();
  }

  /** Like {@link Partitions#append}. After a retriable error, the connection is closed. */
  void appendBatch(KafkaRequest request, long groupId, byte[] bytes, AppendCallback callback) {
    partitions.append(groupId, bytes, new Batch(request, groupId, bytes, callback));
  }

  /**
   * Runs {@code task} once this broker has the controller's metadata, and starts no other request
   * until then. It runs at once if a recent refresh has left {@code isStillUnknown} true. Like the
   * requests behind it, {@code request} also waits for the retries of earlier batches.
   */
  void startAfterRefresh(
      KafkaRequest request,
      ControllerClient controller,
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
        _ -> {
          if (isStillUnknown.getAsBoolean()) {
            nextRefreshNanos = loop.nanoTime() + REFRESH_BACKOFF_NANOS;
          }
          deferredStart =
              () -> {
                if (isClosing) {
                  request.completeWithoutResponse();
                } else {
                  task.run();
                }
              };
          if (failedBatchesByIndex.isEmpty()) {
            resumeRequests();
          }
        });
  }

  private void resumeRequests() {
    Runnable start = deferredStart;
    if (start != null) {
      deferredStart = null;
      start.run();
      awaitsMetadata = false;
    }
    connection.setSuspended(awaitsMetadata || !failedBatchesByIndex.isEmpty());
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      loop.scheduleMillis(BACKOFF_MILLIS, this::retryBatches);
    }
  }

  private void retryBatches() {
    isRetryScheduled = false;
    if (!failedBatchesByIndex.values().stream().allMatch(Batch::mayRetry)) {
      // The requests that have not started would overtake the client's retries.
      isClosing = true;
      connection.closeWhenIdle();
    }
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
    private final AppendCallback callback;
    private PartitionError lastError = PartitionError.NONE;

    /**
     * Where the last attempt was stored although it has failed; incomplete while that is unknown.
     */
    private CompletableFuture<Long> storedOffset = NOT_STORED;

    Batch(KafkaRequest request, long groupId, byte[] bytes, AppendCallback callback) {
      this.request = request;
      this.groupId = groupId;
      this.bytes = bytes;
      this.callback = callback;
    }

    @Override
    public void onComplete(PartitionError error, long baseOffset) {
      switch (error) {
        case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN -> {
          lastError = error;
          failedBatchesByIndex.put(index, this);
          connection.setSuspended(true);
          scheduleRetry();
        }
        default -> callback.onComplete(error, baseOffset);
      }
    }

    @Override
    public LongConsumer createOutcomeListener() {
      storedOffset = new CompletableFuture<>();
      return storedOffset::complete;
    }

    /** Returns false once the client must retry by itself, here or at another gateway. */
    boolean mayRetry() {
      return isAwaitedByClient()
          && !view.mayBeAbandoned(connection)
          && view.canForwardWrites(request.getClientRegion());
    }

    boolean awaitsOutcome() {
      return !storedOffset.isDone()
          && (!isClosing || (isAwaitedByClient() && isYoungerThan(OUTCOME_TIMEOUT_MILLIS)));
    }

    void retryOrComplete() {
      long baseOffset = storedOffset.getNow(Partitions.UNKNOWN);
      if (baseOffset != Partitions.UNKNOWN) {
        callback.onComplete(PartitionError.NONE, baseOffset);
      } else if (isClosing) {
        callback.onComplete(lastError, Partitions.UNKNOWN);
      } else {
        partitions.append(groupId, bytes, this);
      }
    }

    private boolean isAwaitedByClient() {
      return request.isConnected() && isYoungerThan(((ProduceRequest) request.getBody()).timeout());
    }

    private boolean isYoungerThan(long millis) {
      return loop.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(millis);
    }
  }
}
