package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Keeps the order of librdkafka without idempotence when batches of its connection are refused. A
 * partition accepts no record before the refused ones that precede it. The client rebuilds its
 * batches for a retry, so records are compared, not batches.
 *
 * <p>Responses leave in order, so a stored batch delays later refusals by a commit, and the client
 * meanwhile sends newer records, here or to a new gateway. So a refusal starts an interval in which
 * all partitions are refused. See journal/bugs/refresh-refusal-reorders.md.
 */
final class RefusalFence implements Connection.Attachment {
  /** Bounds the fingerprints of all connections, at about 40 bytes each. */
  private static final int MAX_RECORD_COUNT = 500_000;

  /** Covers the requests that the client sends before it has read a refusal. */
  private static final long TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Covers the client's next retry of a redirected partition, if it has not moved it by then. */
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** By then a client with default settings has moved a partition, or resent its records. */
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A client that sends nothing for this long has resent the records to another gateway. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** By then a client with default settings has given up a request that has not started. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Redirection(long firstNanos, long lastNanos) {}

  private static final class Backlog {
    final RefusedRecords records = new RefusedRecords();
    long progressNanos;
    long lastBatchNanos;

    Backlog(long nowNanos) {
      progressNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final Connection connection;
  private final BatchValidator validator;
  private final MutableInteger totalRecordCount;
  private final Map<Long, Backlog> backlogsByGroupId = new HashMap<>();
  private final Map<Long, Redirection> redirectionsByGroupId = new HashMap<>();
  private int unsentRefusalCount;
  private long intervalEndNanos;
  private long lastRedirectionNanos;
  private boolean isClosing;

  /** {@code totalRecordCount} is shared by the broker's connections. */
  RefusalFence(
      EventLoop loop,
      Connection connection,
      BatchValidator validator,
      MutableInteger totalRecordCount) {
    this.validator = validator;
    this.loop = loop;
    this.connection = connection;
    this.totalRecordCount = totalRecordCount;
    intervalEndNanos = connection.getOpenNanos();
    lastRedirectionNanos = intervalEndNanos;
  }

  /** Records that {@code request} is refused because {@code groupId} has another gateway. */
  void recordRedirection(KafkaRequest request, long groupId) {
    long nowNanos = loop.nanoTime();
    removeBacklog(groupId);
    Redirection previous = redirectionsByGroupId.get(groupId);
    long firstNanos = previous == null ? nowNanos : previous.firstNanos();
    Redirection redirection = new Redirection(firstNanos, nowNanos);
    redirectionsByGroupId.put(groupId, redirection);
    request.runWhenSent(() -> scheduleRedirectionEnd(groupId, redirection, MAX_RETRY_NANOS));
    if (nowNanos - firstNanos < MAX_RETRY_NANOS) {
      lastRedirectionNanos = nowNanos;
      refuseAllPartitions(request, RETRY_NANOS);
    }
  }

  /** The client has moved the partition once it has sent nothing more for it since the refusal. */
  private void scheduleRedirectionEnd(long groupId, Redirection redirection, long delayNanos) {
    loop.scheduleNanos(
        delayNanos,
        () -> {
          if (!redirection.equals(redirectionsByGroupId.get(groupId))) {
            return;
          }
          if (connection.hasBacklog()
              && loop.nanoTime() - redirection.lastNanos() < MAX_QUEUE_NANOS) {
            scheduleRedirectionEnd(groupId, redirection, RETRY_NANOS);
          } else {
            redirectionsByGroupId.remove(groupId);
          }
        });
  }

  /**
   * Returns whether a batch for this gateway may be stored; otherwise the caller must refuse it.
   *
   * @param needsRefresh whether to refuse a batch that could be stored
   */
  boolean tryAdmitBatch(
      KafkaRequest request, long groupId, byte[] batch, BooleanSupplier needsRefresh) {
    long nowNanos = loop.nanoTime();
    if (isClosing
        || (!redirectionsByGroupId.isEmpty() && redirectionsByGroupId.containsKey(groupId))) {
      // It is unknown which of the redirected records the other gateway has stored.
      closeConnection();
      return false;
    }
    boolean isInInterval = unsentRefusalCount > 0 || nowNanos - intervalEndNanos < 0;
    Backlog backlog = backlogsByGroupId.isEmpty() ? null : backlogsByGroupId.get(groupId);
    if (!isInInterval && backlog == null && !needsRefresh.getAsBoolean()) {
      return true;
    }
    int recordCount = ByteBuffer.wrap(batch).getInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET);
    if (recordCount > MAX_RECORD_COUNT - totalRecordCount.get()) {
      closeConnection();
      return false;
    }
    long[] fingerprints = validator.computeFingerprints(batch);
    if (!isInInterval) {
      if (backlog != null && tryAcceptRetry(groupId, backlog, fingerprints)) {
        return true;
      }
      refuseAllPartitions(request, TRANSIT_NANOS);
    }
    addToBacklog(groupId, fingerprints);
    return false;
  }

  private boolean tryAcceptRetry(long groupId, Backlog backlog, long[] fingerprints) {
    long nowNanos = loop.nanoTime();
    if (backlog.records.tryAcceptRecords(fingerprints)) {
      backlog.progressNanos = nowNanos;
      backlog.lastBatchNanos = nowNanos;
      if (backlog.records.isComplete()) {
        removeBacklog(groupId);
      }
      return true;
    }
    if (Math.min(nowNanos - backlog.progressNanos, nowNanos - lastRedirectionNanos)
        >= MAX_RETRY_NANOS) {
      // The client has dropped a refused record, or has sent it elsewhere.
      closeConnection();
    }
    return false;
  }

  private void refuseAllPartitions(KafkaRequest request, long durationNanos) {
    unsentRefusalCount++;
    request.runWhenSent(() -> {
      unsentRefusalCount--;
      long endNanos = loop.nanoTime() + durationNanos;
      intervalEndNanos = endNanos - intervalEndNanos > 0 ? endNanos : intervalEndNanos;
    });
  }

  private void addToBacklog(long groupId, long[] fingerprints) {
    Backlog backlog = backlogsByGroupId.get(groupId);
    if (backlog == null) {
      backlog = new Backlog(loop.nanoTime());
      backlogsByGroupId.put(groupId, backlog);
      scheduleExpiry(groupId, IDLE_NANOS);
    }
    backlog.lastBatchNanos = loop.nanoTime();
    int previousCount = backlog.records.getRecordCount();
    backlog.records.addRecords(fingerprints);
    totalRecordCount.addAndGet(backlog.records.getRecordCount() - previousCount);
  }

  private void scheduleExpiry(long groupId, long delayNanos) {
    loop.scheduleNanos(
        delayNanos,
        () -> {
          Backlog backlog = backlogsByGroupId.get(groupId);
          if (backlog == null) {
            return;
          }
          long remainingNanos = backlog.lastBatchNanos + IDLE_NANOS - loop.nanoTime();
          if (remainingNanos > 0 || connection.hasBacklog()) {
            scheduleExpiry(groupId, Math.max(remainingNanos, RETRY_NANOS));
          } else {
            removeBacklog(groupId);
          }
        });
  }

  private void removeBacklog(long groupId) {
    Backlog backlog = backlogsByGroupId.remove(groupId);
    if (backlog != null) {
      totalRecordCount.addAndGet(-backlog.records.getRecordCount());
    }
  }

  /**
   * On its next connection, the client starts with its oldest record. This is the last resort,
   * because kcat exits if it is its only connection.
   */
  private void closeConnection() {
    isClosing = true;
    connection.closeWhenIdle();
  }

  @Override
  public void onClose() {
    backlogsByGroupId
        .values()
        .forEach(backlog -> totalRecordCount.addAndGet(-backlog.records.getRecordCount()));
    backlogsByGroupId.clear();
  }
}
