package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Makes the clients of this broker refresh their metadata after another broker has failed, by
 * answering one request with an error, or by a disconnection. The protocol has no other way.
 */
public final class MetadataRefreshTrigger {
  /** The client may ask any broker, so all must have noticed the failure. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * librdkafka may send its Metadata request to the failed broker, and then needs another error.
   */
  private static final int LIBRDKAFKA_REFUSAL_COUNT = 10;

  private static final long REFUSAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * Below feature level 2, which pins them, a degraded broker gets this much longer to hand over
   * the producers without idempotence itself, because abandoning requests can duplicate them.
   */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class State implements Connection.Attachment {
    boolean hasReorderableBatch;
    long failureNanos;
    long silenceNanos;
    int remainingRefusalCount;
    long nextRefusalNanos;
  }

  private final EventLoop loop;
  private final FailedBrokers failedBrokers;
  private final ProducerRebootstrap rebootstrap;
  private final WrongNodeConnections wrongNodeConnections;

  MetadataRefreshTrigger(
      EventLoop loop,
      FailedBrokers failedBrokers,
      ProducerRebootstrap rebootstrap,
      WrongNodeConnections wrongNodeConnections) {
    this.wrongNodeConnections = wrongNodeConnections;
    this.rebootstrap = rebootstrap;
    this.loop = loop;
    this.failedBrokers = failedBrokers;
  }

  /** Returns whether a batch of a Produce request that expects a response must be refused. */
  public boolean shouldRefuseBatch(
      Connection connection, TopicRoute route, int partitionIndex, byte[] batch) {
    State state = getState(connection);
    if (failedBrokers.isFailoverDeferred(connection)) {
      return false;
    }
    if (BatchHeader.isIdempotent(batch)) {
      ProducerRebootstrap.recordIdempotence(connection);
    }
    if (failedBrokers.getNodeIds().contains(route.getLocalReplicaNodeId(partitionIndex))) {
      recordRefresh(connection);
    }
    if (!isRefusalDue(state, BatchHeader.isIdempotent(batch) ? 0 : HANDOVER_NANOS)) {
      return false;
    }
    countRefusal(state);
    return true;
  }

  /**
   * The alternative to {@link #shouldRefuseBatch} for a client that retries refused batches out of
   * order. Returns whether the connection must be closed once its pipeline is empty.
   */
  public boolean shouldDisconnect(KafkaRequest request) {
    if (wrongNodeConnections.isForOtherBroker(request)) {
      // A proxy can close the connection with a full pipeline when that broker returns.
      return true;
    }
    State state = getState(request.getConnection());
    if (!state.hasReorderableBatch && rebootstrap.wasDisconnected(request)) {
      // The client has refreshed its metadata before it sent this connection's first batch.
      state.remainingRefusalCount = 0;
    }
    state.hasReorderableBatch = true;
    if (failedBrokers.isFailoverDeferred(request.getConnection())
        || !isRefusalDue(state, HANDOVER_NANOS)) {
      return false;
    }
    rebootstrap.recordDisconnection(request);
    return true;
  }

  /**
   * Records a batch whose predecessor is missing. A Java producer then still waits for a silent
   * broker, although it knows the new gateway, so it needs another rebootstrap.
   */
  public void recordSequenceGap(Connection connection) {
    if (ClientSoftware.isJavaClient(connection) && !failedBrokers.listSilentNodeIds().isEmpty()) {
      State state = getState(connection);
      state.remainingRefusalCount = 1;
      state.nextRefusalNanos = loop.nanoTime() + REFUSAL_INTERVAL_NANOS;
      ProducerRebootstrap.resetSteps(connection);
    }
  }

  void handleFetch(KafkaRequest request, RequestHandler handler) {
    if (failedBrokers.isFailoverDeferred(request.getConnection())
        || !isRefusalDue(getState(request.getConnection()), 0)) {
      handler.handle(request);
      return;
    }
    FetchRequestData body = ((FetchRequest) request.getBody()).data();
    FetchResponseData response = new FetchResponseData();
    if (body.sessionEpoch() > 0) {
      // An incremental request omits its partitions; this error causes a full one.
      request.respond(response.setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
      return;
    }
    countRefusal(getState(request.getConnection()));
    // The Java client discards an incomplete response. librdkafka backs off each refused partition.
    int limit = ClientSoftware.isJavaClient(request.getConnection()) ? Integer.MAX_VALUE : 1;
    body.topics().stream()
        .limit(limit)
        .map(topic ->
            new FetchableTopicResponse()
                .setTopic(topic.topic())
                .setTopicId(topic.topicId())
                .setPartitions(
                    topic.partitions().stream()
                        .limit(limit)
                        .map(partition ->
                            FetchResponse.partitionResponse(
                                partition.partition(), Errors.NOT_LEADER_OR_FOLLOWER))
                        .toList()))
        .forEach(response.responses()::add);
    request.respond(response);
  }

  /** Records that the client knows of the last failure. */
  void recordRefresh(Connection connection) {
    // A Java producer also needs its rebootstrap, which a refusal starts.
    if (!failedBrokers.isFailoverDeferred(connection) && !ClientSoftware.isJavaClient(connection)) {
      getState(connection).remainingRefusalCount = 0;
    }
  }

  private State getState(Connection connection) {
    State state = connection.getAttachment(State.class, State::new);
    long failureNanos = failedBrokers.getLastFailureNanos();
    if (state.failureNanos != failureNanos
        && failedBrokers.hasFailedSince(connection.getOpenNanos())) {
      state.failureNanos = failureNanos;
      state.nextRefusalNanos = failureNanos;
      state.remainingRefusalCount = getRefusalCount(connection);
    }
    if (failedBrokers.consumeLeaseExpiry(connection)) {
      state.remainingRefusalCount = getRefusalCount(connection);
      state.nextRefusalNanos = loop.nanoTime();
      ProducerRebootstrap.resetSteps(connection);
    }
    if (state.silenceNanos != failedBrokers.getLastSilenceNanos()) {
      state.silenceNanos = failedBrokers.getLastSilenceNanos();
      // The refresh for a degraded broker has not started the rebootstrap that a silent one needs.
      if (rebootstrap.isDue(connection)) {
        state.remainingRefusalCount = 1;
      }
    }
    return state;
  }

  private static int getRefusalCount(Connection connection) {
    return switch (ClientSoftware.of(connection).getLibrary()) {
      case JAVA -> 1;
      case LIBRDKAFKA -> LIBRDKAFKA_REFUSAL_COUNT;
      // A refresh does not end their wait, and some fail or stall after a refusal.
      case OTHER -> 0;
    };
  }

  private boolean isRefusalDue(State state, long extraDelayNanos) {
    return state.remainingRefusalCount > 0
        && loop.nanoTime() - state.failureNanos >= DELAY_NANOS + extraDelayNanos
        && loop.nanoTime() - state.nextRefusalNanos >= 0;
  }

  private void countRefusal(State state) {
    state.remainingRefusalCount--;
    state.nextRefusalNanos = loop.nanoTime() + REFUSAL_INTERVAL_NANOS;
  }
}
