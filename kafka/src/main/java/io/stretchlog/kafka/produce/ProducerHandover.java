package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;

/**
 * Moves a Java producer without idempotence to other brokers while it has no batch in flight. After
 * NOT_LEADER_OR_FOLLOWER it would resend its batches in reverse, to a gateway that cannot know
 * their order. Instead, a throttle time empties its pipeline, and then a closed connection makes it
 * refresh its metadata. See journal/retries-without-idempotence.md.
 */
final class ProducerHandover implements Connection.Attachment {
  /** Lasts until the client has new metadata; each response starts it again. */
  static final int THROTTLE_MILLIS = 1_000;

  /** Lets a request arrive that the client sent before it read the throttle time. */
  private static final long CLOSE_DELAY_MILLIS = 50;

  private final EventLoop loop;
  private long requestCount;

  ProducerHandover(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the index of a new Produce request. */
  long startRequest() {
    return ++requestCount;
  }

  /** Closes the connection if no request follows {@code request}, whose response must throttle. */
  void closeAfterResponse(KafkaRequest request, long requestIndex) {
    Connection connection = request.getConnection();
    request.runWhenSent(() ->
        loop.scheduleMillis(
            CLOSE_DELAY_MILLIS,
            () -> {
              if (requestCount == requestIndex && !connection.hasBacklog()) {
                connection.closeWhenIdle();
              }
            }));
  }
}
