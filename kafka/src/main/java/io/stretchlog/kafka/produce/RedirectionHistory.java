package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The recent redirections of one connection by a substitute. Brokers judge each other separately,
 * so the one that answers a client's Metadata requests can name this substitute for seconds longer.
 * A client that still sends a partition here has refreshed in vain, so its batches are forwarded
 * for a while before it is redirected again. See journal/rolling-restart.md.
 */
final class RedirectionHistory implements Connection.Attachment {
  /** Covers a client's requests in flight, its backoff and its refresh. */
  private static final long REFUSAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The refusals, and then the forwarding. */
  private static final long CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** Oldest first. */
  private final SequencedMap<Long, Long> cycleStartNanosByGroupId = new LinkedHashMap<>();

  /**
   * Records a batch of {@code groupId}, which has another gateway; returns whether to refuse it.
   */
  boolean tryRedirect(long groupId, long nowNanos) {
    while (!cycleStartNanosByGroupId.isEmpty()
        && nowNanos - cycleStartNanosByGroupId.firstEntry().getValue() >= CYCLE_NANOS) {
      cycleStartNanosByGroupId.pollFirstEntry();
    }
    long startNanos = cycleStartNanosByGroupId.computeIfAbsent(groupId, _ -> nowNanos);
    return nowNanos - startNanos < REFUSAL_NANOS;
  }
}
