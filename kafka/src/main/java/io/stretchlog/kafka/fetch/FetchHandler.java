package io.stretchlog.kafka.fetch;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.loop.ClusterState;
import io.stretchlog.kafka.loop.LoopCounter;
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
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Serves Fetch from the local committed log, or through {@link PartitionClient} from another
 * replica. Confined to one event loop.
 *
 * <p>Appends do not answer waiting requests directly: the affected sessions are woken at the end of
 * the loop batch, or when {@link FetchPacer} allows it.
 */
public final class FetchHandler {
  /** Counters since the start, and two gauges. */
  public record Stats(long responseCount, long sentBytes, int sessionCount, long cursorCount) {
    public Stats add(Stats other) {
      return new Stats(
          responseCount + other.responseCount,
          sentBytes + other.sentBytes,
          sessionCount + other.sessionCount,
          cursorCount + other.cursorCount);
    }
  }

  /** The limits that the handlers of all loops share. Thread-safe. */
  public static final class SharedLimits {
    private final ByteRateQuota.Buckets quotaBuckets = new ByteRateQuota.Buckets();
    private final AtomicLong cursorCount = new AtomicLong();
    private final MemoryBudget budget;
    private final int loopCount;

    public SharedLimits(MemoryBudget responseBudget, int loopCount) {
      this.budget = responseBudget;
      this.loopCount = loopCount;
    }
  }

  private final FetchContext context;
  private final ByteRateQuota quota;
  private final FetchPacer pacer;
  private final FetchMemory memory;
  private final SharedLimits limits;
  private final int maxCursorCount;
  private final Set<FetchSession> sessions = new LinkedHashSet<>();
  private final ArrayDeque<FetchSession> sessionsToWake = new ArrayDeque<>();
  private final Runnable wakeUpTask = this::wakeSessions;

  private final LoopCounter cursorCount = new LoopCounter();
  private final LoopCounter responseCount = new LoopCounter();
  private final LoopCounter sentBytes = new LoopCounter();
  private final LoopCounter sessionCount = new LoopCounter();
  private boolean isWakeUpScheduled;

  public FetchHandler(
      EventLoop loop,
      ClusterView view,
      PartitionClient partitions,
      ClusterState cluster,
      SharedLimits limits,
      TrafficSampler traffic,
      Tuning tuning) {
    this.limits = limits;
    this.context =
        new FetchContext(
            loop,
            view,
            cluster,
            partitions,
            limits.budget,
            traffic,
            tuning.get(Settings.KAFKA_MAX_FETCH_BYTES));
    this.quota =
        new ByteRateQuota(
            loop, view::getImage, QuotaType.CONSUMER_BYTE_RATE, limits.quotaBuckets, tuning);
    this.pacer =
        new FetchPacer(
            TimeUnit.MICROSECONDS.toNanos(tuning.get(Settings.KAFKA_FETCH_INTERVAL_MICROS)),
            limits.loopCount,
            loop.nanoTime());
    this.memory = new FetchMemory(loop, limits.budget, sessions, limits.loopCount);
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

  /** Thread-safe. */
  public Stats getStats() {
    return new Stats(
        responseCount.get(), sentBytes.get(), (int) sessionCount.get(), cursorCount.get());
  }

  private FetchSession createSession(Connection connection) {
    FetchSession session = new FetchSession(this, context, pacer, memory, connection);
    sessions.add(session);
    sessionCount.add(1);
    return session;
  }

  void removeSession(FetchSession session) {
    sessions.remove(session);
    sessionCount.add(-1);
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
    if (count != 0) {
      cursorCount.add(count);
      limits.cursorCount.addAndGet(count);
    }
  }

  boolean hasTooManyCursors() {
    return limits.cursorCount.get() > maxCursorCount;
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
    responseCount.add(1);
    sentBytes.add(sizeBytes);
    return quota.recordBytes(request, sizeBytes);
  }
}
