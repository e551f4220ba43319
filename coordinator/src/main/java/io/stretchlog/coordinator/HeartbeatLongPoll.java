package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.ClientSoftware.Library;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's side of a classic heartbeat that waits for a rebalance. A member learns of one only
 * from a heartbeat response, so a success is withheld until just before the next heartbeat is due,
 * while a second copy of the request waits in the coordinator's {@link RebalanceWatches}. One per
 * connection. See {@code journal/consumer-takeover.md}.
 */
final class HeartbeatLongPoll implements Connection.Attachment {
  /**
   * Below the default {@code heartbeat.interval.ms}: librdkafka skips a heartbeat that overlaps.
   */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_900);

  /** Covers a client's default {@code retry.backoff.ms} and the round trip to the coordinator. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_RETRY_COUNT_BEFORE_EVICTION = 5;

  private final EventLoop loop;
  private final ImpairedRegions regions;
  private final ShardRouter router;
  private @Nullable KafkaRequest waitingHeartbeat;
  private @Nullable Timer timer;
  private long deadlineNanos;

  /** How many heartbeats in a row were failed to make the client repeat them. */
  private int retryCount;

  HeartbeatLongPoll(EventLoop loop, ShardRouter router, ImpairedRegions regions) {
    this.loop = loop;
    this.router = router;
    this.regions = regions;
  }

  /**
   * Answers a heartbeat that arrived at {@code startNanos} and that the coordinator has accepted.
   */
  void respondToHeartbeat(KafkaRequest heartbeat, long raftGroupId, long startNanos) {
    // Other libraries may stop consuming until the response arrives.
    Library library = ClientSoftware.of(heartbeat.getConnection()).getLibrary();
    if (library == Library.JAVA || library == Library.LIBRDKAFKA) {
      startWaiting(heartbeat, library, raftGroupId, startNanos);
    } else {
      heartbeat.respond(new HeartbeatResponseData());
    }
  }

  private void startWaiting(
      KafkaRequest heartbeat, Library library, long raftGroupId, long startNanos) {
    // A retry restarts the Java client's interval, but not librdkafka's.
    if (retryCount == 0 || library == Library.JAVA) {
      deadlineNanos = startNanos + MAX_WAIT_NANOS;
    }
    waitingHeartbeat = heartbeat;
    long waitNanos = Math.max(0, deadlineNanos - loop.nanoTime());
    timer = loop.scheduleNanos(waitNanos, () -> respond(heartbeat, Errors.NONE));
    heartbeat.getConnection().setNextRequestListener(api -> yieldToRequest(heartbeat, api));
    if (isWaiting(heartbeat)) {
      router.send(
          GroupGateway.createRequest(
                  heartbeat, raftGroupId, heartbeat.getBody().data(), heartbeat.getVersion())
              .setMaxWaitMillis((int) TimeUnit.NANOSECONDS.toMillis(waitNanos))
              .build(),
          () -> isWaiting(heartbeat) && heartbeat.isConnected(),
          response -> handleWatchResponse(heartbeat, response));
    }
  }

  /**
   * Responses leave in order, so the next request ends the wait. After a periodic commit, a
   * retriable error brings the heartbeat back at once. Only a success renews the client's own
   * session timer, so errors follow each other only just before an eviction.
   */
  private void yieldToRequest(KafkaRequest heartbeat, ApiKeys nextApi) {
    boolean needsRetry =
        nextApi == ApiKeys.OFFSET_COMMIT
            && retryCount < (regions.isEvictionPending() ? MAX_RETRY_COUNT_BEFORE_EVICTION : 1)
            && deadlineNanos - loop.nanoTime() > RETRY_DELAY_NANOS;
    respond(heartbeat, needsRetry ? Errors.REQUEST_TIMED_OUT : Errors.NONE);
  }

  private void handleWatchResponse(KafkaRequest heartbeat, ShardResponse response) {
    if (response.getStatus() == ShardStatus.SHARD_STATUS_OK) {
      HeartbeatResponseData body =
          MessageCodec.decode(
              new HeartbeatResponseData(), response.getBody(), heartbeat.getVersion());
      respond(heartbeat, Errors.forCode(body.errorCode()));
    } else if (response.getStatus() == ShardStatus.SHARD_STATUS_ERROR) {
      respond(heartbeat, GroupGateway.getError(response).error());
    }
  }

  private boolean isWaiting(KafkaRequest heartbeat) {
    return heartbeat.equals(waitingHeartbeat);
  }

  private void respond(KafkaRequest heartbeat, Errors error) {
    if (isWaiting(heartbeat)) {
      waitingHeartbeat = null;
      retryCount = error == Errors.REQUEST_TIMED_OUT ? retryCount + 1 : 0;
      Objects.requireNonNull(timer).cancel();
      heartbeat.respond(new HeartbeatResponseData().setErrorCode(error.code()));
    }
  }
}
