package io.stretchlog.kafka.fetch;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.security.ByteRateQuota;
import io.stretchlog.kafka.security.QuotaType;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Serves Fetch from the local committed log, or through {@link PartitionClient} from another
 * replica. Confined to the node's event loop.
 *
 * <p>Appends do not answer waiting requests directly: the affected sessions are woken at the end of
 * the loop batch, or when {@link FetchPacer} allows it.
 */
public final class FetchHandler {
  /** Counters since the start, and two gauges. */
  public record Stats(long responseCount, long sentBytes, int sessionCount, long cursorCount) {}

  private final FetchContext context;
  private final ByteRateQuota quota;
  private final FetchPacer pacer;
  private final FetchMemory memory;
  private final int maxCursorCount;
  private final Set<FetchSession> sessions = new LinkedHashSet<>();
  private final ArrayDeque<FetchSession> sessionsToWake = new ArrayDeque<>();
  private final Runnable wakeUpTask = this::wakeSessions;

  private boolean isWakeUpScheduled;
  private long cursorCount;
  private long responseCount;
  private long sentBytes;

  public FetchHandler(
      EventLoop loop,
      ClusterView view,
      PartitionClient partitions,
      MemoryBudget budget,
      TrafficSampler traffic,
      Tuning tuning) {
    this.context =
        new FetchContext(
            loop, view, partitions, budget, traffic, tuning.get(Settings.KAFKA_MAX_FETCH_BYTES));
    this.quota = new ByteRateQuota(loop, view::getImage, QuotaType.CONSUMER_BYTE_RATE, tuning);
    this.pacer =
        new FetchPacer(
            TimeUnit.MICROSECONDS.toNanos(tuning.get(Settings.KAFKA_FETCH_INTERVAL_MICROS)),
            loop.nanoTime());
    this.memory = new FetchMemory(loop, budget, sessions);
    this.maxCursorCount = tuning.get(Settings.KAFKA_MAX_FETCH_SESSION_PARTITIONS);
    view.addListener(() -> sessions.forEach(FetchSession::onViewChanged));
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(
        ApiKeys.FETCH,
        request ->
            request
                .getConnection()
                .getAttachment(FetchSession.class, () -> createSession(request.getConnection()))
                .startRequest(request));
  }

  public Stats getStats() {
    return new Stats(responseCount, sentBytes, sessions.size(), cursorCount);
  }

  private FetchSession createSession(Connection connection) {
    FetchSession session = new FetchSession(this, context, pacer, memory, connection);
    sessions.add(session);
    return session;
  }

  void removeSession(FetchSession session) {
    sessions.remove(session);
  }

  void scheduleWakeUp(FetchSession session) {
    if (session.isWakeUpScheduled) {
      return;
    }
    session.isWakeUpScheduled = true;
    sessionsToWake.add(session);
    if (isWakeUpScheduled) {
      return;
    }
    isWakeUpScheduled = true;
    context.loop().executeAfterBatch(wakeUpTask);
  }

  private void wakeSessions() {
    isWakeUpScheduled = false;
    for (int count = sessionsToWake.size(); count > 0; count--) {
      FetchSession session = sessionsToWake.remove();
      session.isWakeUpScheduled = false;
      session.poll();
    }
  }

  void addCursorCount(int count) {
    cursorCount += count;
  }

  boolean hasTooManyCursors() {
    return cursorCount > maxCursorCount;
  }

  /** A larger response would pause every connection that shares the quota. */
  int limitResponseBytes(KafkaRequest request, int requestedBytes) {
    return (int) Math.min(requestedBytes, quota.getBurstBytes(request));
  }

  boolean isQuotaExhausted(KafkaRequest request) {
    return quota.isExhausted(request);
  }

  /** Returns the response's throttle time in milliseconds. */
  int recordResponse(KafkaRequest request, int sizeBytes) {
    responseCount++;
    sentBytes += sizeBytes;
    return quota.recordBytes(request, sizeBytes);
  }
}
