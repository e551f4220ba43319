package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The partitions whose batches were refused on one connection because they had another gateway. If
 * this broker becomes their gateway again, a pipelined batch would overtake the client's retries.
 */
final class RedirectedPartitions implements Connection.Attachment {
  /** By then a client with default settings has read the refusal, or has disconnected. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Map<Long, Long> refusalNanosByGroupId = new HashMap<>();

  void recordRefusal(long groupId, long nowNanos) {
    refusalNanosByGroupId.put(groupId, nowNanos);
  }

  boolean hasRecentRefusal(long groupId, long nowNanos) {
    Long refusalNanos = refusalNanosByGroupId.isEmpty() ? null : refusalNanosByGroupId.get(groupId);
    return refusalNanos != null && nowNanos - refusalNanos < RETENTION_NANOS;
  }
}
