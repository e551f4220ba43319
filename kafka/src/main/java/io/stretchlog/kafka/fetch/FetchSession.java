package io.stretchlog.kafka.fetch;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.Timer;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.jspecify.annotations.Nullable;

/**
 * One connection's fetch state and its waiting request.
 *
 * <p>A session ends with its connection, which clients expect, so there is no cache to evict. A
 * client without protocol sessions gets the same reuse: each full request is compared with the
 * previous one.
 */
final class FetchSession implements Connection.Attachment, CursorSet.Listener {
  /** How long past its wait an empty response is held for reads of existing records. */
  private static final long READ_GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * How long a response to KafkaJS waits for the reads of its request, whose ends are current. It
   * ignores responses without records, so it would never learn a forwarded partition's end later.
   */
  private static final long MAX_READ_HOLD_MILLIS = 500;

  private static final long FAST_TURNAROUND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_QUEUE_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int FIRST_TOPIC_ID_VERSION = 13;

  private final FetchHandler handler;
  private final FetchContext context;
  private final FetchPacer pacer;
  private final FetchMemory memory;
  private final Connection connection;
  private final CursorSet cursors;
  private int sessionId = FetchMetadata.INVALID_SESSION_ID;
  private int nextEpoch;
  private boolean usesTopicIds;
  private boolean isViewChanged;

  private @Nullable KafkaRequest request;
  private boolean isFullRequest;
  private int minBytes;
  private long deadlineNanos;
  private long readHoldEndNanos;
  private boolean isPolling;

  /** The earliest time of the next response, and whether the timer is waiting for it. */
  private long nextResponseNanos;

  private boolean isPaced;
  private long pacerWindowIndex = FetchPacer.NO_WINDOW;

  /** Outlives requests that are answered early, so a busy session arms one timer per wait. */
  private @Nullable Timer timer;

  private long timerNanos;

  /** Owned by {@link FetchHandler}. */
  boolean isWakeUpScheduled;

  private long lastResponseNanos;
  private boolean hadRecordsInLastResponse;

  /** The arrival of the first request after the last response with records. */
  private long waitStartNanos;

  /** The time from that response to that request, or -1 if there has been none. */
  private long turnaroundNanos = -1;

  FetchSession(
      FetchHandler handler,
      FetchContext context,
      FetchPacer pacer,
      FetchMemory memory,
      Connection connection) {
    this.memory = memory;
    this.connection = connection;
    this.waitStartNanos = context.loop().nanoTime();
    this.pacer = pacer;
    this.nextResponseNanos = context.loop().nanoTime();
    this.handler = handler;
    this.context = context;
    this.cursors = new CursorSet(context, this);
  }

  void startRequest(KafkaRequest newRequest) {
    FetchRequestData body = ((FetchRequest) newRequest.getBody()).data();
    Errors error = advanceEpoch(body, newRequest.getVersion() >= FIRST_TOPIC_ID_VERSION);
    if (error != Errors.NONE) {
      newRequest.respond(new FetchResponseData().setErrorCode(error.code()));
      return;
    }
    int previousSize = cursors.getSize();
    cursors.applyRequest(
        newRequest, body, handler.limitResponseBytes(newRequest, body.maxBytes()), isFullRequest);
    handler.addCursorCount(cursors.getSize() - previousSize);
    request = newRequest;
    minBytes = body.minBytes();
    long waitMillis = minBytes > 0 ? Math.max(0, body.maxWaitMs()) : 0;
    long nowNanos = context.loop().nanoTime();
    deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    long holdMillis =
        ClientSoftware.isLegacyRequest(newRequest) ? Math.min(waitMillis, MAX_READ_HOLD_MILLIS) : 0;
    readHoldEndNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(holdMillis);
    if (hadRecordsInLastResponse) {
      waitStartNanos = nowNanos;
      turnaroundNanos = nowNanos - lastResponseNanos;
    }
    poll();
  }

  private Errors advanceEpoch(FetchRequestData body, boolean hasTopicIds) {
    int epoch = body.sessionEpoch();
    isFullRequest = epoch == FetchMetadata.INITIAL_EPOCH || epoch == FetchMetadata.FINAL_EPOCH;
    if (isFullRequest) {
      usesTopicIds = hasTopicIds;
      sessionId =
          epoch == FetchMetadata.INITIAL_EPOCH
              ? context.loop().getRandom().nextInt(1, Integer.MAX_VALUE)
              : FetchMetadata.INVALID_SESSION_ID;
    } else if (sessionId == FetchMetadata.INVALID_SESSION_ID || body.sessionId() != sessionId) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    } else if (epoch != nextEpoch) {
      return Errors.INVALID_FETCH_SESSION_EPOCH;
    } else if (hasTopicIds != usesTopicIds) {
      // A Java client that has just rebootstrapped fetches by name until it learns the ids again.
      // It would discard the records of the partitions that the session still holds by name.
      return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
    }
    nextEpoch = FetchMetadata.nextEpoch(epoch);
    return Errors.NONE;
  }

  /** Answers the waiting request, if there is one and it is due. */
  void poll() {
    poll(memory.getImmediateAllowanceBytes());
  }

  /** Like {@link #poll()}, with the memory that {@link FetchMemory} has granted. */
  void poll(long allowanceBytes) {
    KafkaRequest waitingRequest = request;
    if (waitingRequest == null) {
      return;
    }
    long nowNanos = context.loop().nanoTime();
    isPaced = nowNanos - nextResponseNanos < 0 && nextResponseNanos - deadlineNanos <= 0;
    if (isPaced) {
      armTimer(nowNanos, nextResponseNanos);
      return;
    }
    isPolling = true;
    do {
      if (isViewChanged) {
        isViewChanged = false;
        cursors.resolveCursors(waitingRequest);
      }
      cursors.refreshCursors(allowanceBytes);
      // The records may be newer than a revocation of access that this loop has not applied yet.
      context.cluster().catchUp();
    } while (isViewChanged);
    isPolling = false;
    if (!cursors.isSatisfied(cursors.hasMemory() ? minBytes : 1)) {
      if (cursors.needsMemory()) {
        memory.addWaiter(this);
      }
      boolean isOverdue = nowNanos - deadlineNanos >= 0;
      long dueNanos = deadlineNanos + (isOverdue && cursors.isReading() ? READ_GRACE_NANOS : 0);
      if (nowNanos - dueNanos < 0) {
        armTimer(nowNanos, dueNanos);
        return;
      }
    }
    if (cursors.isReading() && nowNanos - readHoldEndNanos < 0) {
      armTimer(nowNanos, readHoldEndNanos);
      return;
    }
    respond(waitingRequest, nowNanos);
  }

  private void armTimer(long nowNanos, long dueNanos) {
    if (timer != null && timerNanos - dueNanos <= 0) {
      return;
    }
    cancelTimer();
    timerNanos = dueNanos;
    timer =
        context
            .loop()
            .scheduleNanos(
                dueNanos - nowNanos,
                () -> {
                  timer = null;
                  poll();
                });
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void respond(KafkaRequest waitingRequest, long nowNanos) {
    FetchResponseData response = new FetchResponseData();
    int sizeBytes =
        cursors.takeResponse(
            waitingRequest, response, isFullRequest, handler.isQuotaExhausted(waitingRequest));
    nextResponseNanos = nowNanos + (cursors.isBehind() ? 0 : pacer.getIntervalNanos(nowNanos));
    int responseSessionId = sessionId;
    if (handler.hasTooManyCursors()) {
      // After an incremental response, the client learns of this from its next request.
      clearCursors();
      responseSessionId = isFullRequest ? sessionId : responseSessionId;
    }
    response.setSessionId(responseSessionId);
    response.setThrottleTimeMs(handler.recordResponse(waitingRequest, sizeBytes));
    request = null;
    lastResponseNanos = nowNanos;
    hadRecordsInLastResponse = sizeBytes > 0;
    cursors.readAhead(memory.getImmediateAllowanceBytes() - sizeBytes);
    waitingRequest.respond(response);
  }

  /** Returns whether the client has shown that it receives records and returns without delay. */
  boolean isFastClient() {
    return turnaroundNanos >= 0 && turnaroundNanos < FAST_TURNAROUND_NANOS;
  }

  /** Returns the time by which sessions that wait for memory are ordered. */
  long getQueueTimeNanos() {
    return waitStartNanos + Math.clamp(turnaroundNanos, 0, MAX_QUEUE_PENALTY_NANOS);
  }

  /** Returns this session's share of the response memory. */
  long getHeldBytes() {
    return cursors.getHeldBytes() + connection.getUnsentBytes();
  }

  /** Frees the records that wait for {@code min_bytes}, or for a request that is overdue. */
  void releaseIdleRecords(long nowNanos) {
    if (request == null) {
      if (nowNanos - lastResponseNanos >= FAST_TURNAROUND_NANOS) {
        cursors.discardResults();
      }
    } else if (cursors.isSatisfied(1)) {
      poll(0);
    }
  }

  private void clearCursors() {
    handler.addCursorCount(-cursors.getSize());
    cursors.clear();
    sessionId = FetchMetadata.INVALID_SESSION_ID;
  }

  void onViewChanged() {
    isViewChanged = true;
    scheduleWakeUp();
  }

  @Override
  public void onAppend() {
    pacerWindowIndex = pacer.countAppend(pacerWindowIndex);
    scheduleWakeUp();
  }

  private void scheduleWakeUp() {
    if (request != null && !isPaced) {
      handler.scheduleWakeUp(this);
    }
  }

  @Override
  public void onReadFinished() {
    if (isPolling || cursors.isReading()) {
      onAppend();
    } else {
      poll();
    }
  }

  @Override
  public void onClose() {
    request = null;
    cancelTimer();
    clearCursors();
    memory.removeWaiter(this);
    handler.removeSession(this);
  }
}
