package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.routing.TopicRoute;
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
 * answering one request with NOT_LEADER_OR_FOLLOWER. The protocol has no other way to ask for that.
 */
public final class MetadataRefreshTrigger {
  /** The client may ask any broker, so all must have noticed the failure. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * librdkafka may send its Metadata request to the failed broker, and then needs another error.
   */
  private static final int LIBRDKAFKA_REFUSAL_COUNT = 10;

  private static final long REFUSAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Longer than a round trip within a region, and shorter than the clients' retry backoff. */
  private static final long PIPELINE_MILLIS = 40;

  private static final class State implements Connection.Attachment {
    long failureNanos;
    int remainingRefusalCount;
    long nextRefusalNanos;
    long refusedGroupId = TopicRoute.NO_GROUP;
  }

  private final EventLoop loop;
  private final FailedBrokers failedBrokers;
  private final ProducerRebootstrap rebootstrap;

  MetadataRefreshTrigger(
      EventLoop loop, FailedBrokers failedBrokers, ProducerRebootstrap rebootstrap) {
    this.loop = loop;
    this.failedBrokers = failedBrokers;
    this.rebootstrap = rebootstrap;
  }

  /** Returns whether a batch of a Produce request that expects a response must be refused. */
  public boolean shouldRefuseBatch(
      KafkaRequest request, TopicRoute route, long groupId, boolean isIdempotent) {
    if (failedBrokers.isEmpty()) {
      return false;
    }
    Connection connection = request.getConnection();
    State state = getState(connection);
    if (groupId == state.refusedGroupId) {
      // It would overtake the retry of the refused batch.
      return true;
    }
    // Without idempotence, abandoning requests that can still be answered would duplicate them.
    if (!isRefusalDue(state)
        || !(isIdempotent || route.hasLocalReplicaOn(failedBrokers::isSilent))) {
      return false;
    }
    countRefusal(state);
    state.refusedGroupId = groupId;
    rebootstrap.recordRefusal(connection);
    request.runWhenSent(() ->
        loop.scheduleMillis(PIPELINE_MILLIS, () -> state.refusedGroupId = TopicRoute.NO_GROUP));
    return true;
  }

  void handleFetch(KafkaRequest request, RequestHandler handler) {
    if (failedBrokers.isEmpty() || !isRefusalDue(getState(request.getConnection()))) {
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

  void recordMetadataRequest(Connection connection) {
    // A Java producer also needs its rebootstrap, which a refusal starts.
    if (!failedBrokers.isEmpty() && !ClientSoftware.isJavaClient(connection)) {
      getState(connection).remainingRefusalCount = 0;
    }
  }

  private State getState(Connection connection) {
    State state = connection.getAttachment(State.class, State::new);
    long failureNanos = failedBrokers.getLastFailureNanos();
    if (state.failureNanos != failureNanos
        && failedBrokers.hasFailedSince(connection.getOpenNanos())) {
      state.failureNanos = failureNanos;
      state.nextRefusalNanos = failureNanos + DELAY_NANOS;
      state.remainingRefusalCount =
          switch (ClientSoftware.of(connection).getLibrary()) {
            case JAVA -> 1;
            case LIBRDKAFKA -> LIBRDKAFKA_REFUSAL_COUNT;
            // A refresh does not end their wait, and some fail or stall after a refusal.
            case OTHER -> 0;
          };
    }
    return state;
  }

  private boolean isRefusalDue(State state) {
    return state.remainingRefusalCount > 0
        && state.refusedGroupId == TopicRoute.NO_GROUP
        && loop.nanoTime() - state.nextRefusalNanos >= 0;
  }

  private void countRefusal(State state) {
    state.remainingRefusalCount--;
    state.nextRefusalNanos = loop.nanoTime() + REFUSAL_INTERVAL_NANOS;
  }
}
