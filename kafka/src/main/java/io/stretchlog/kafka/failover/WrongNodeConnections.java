package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Handles the connections that a client has opened for another broker of this cluster, as behind a
 * load balancer or at a reused address. They are served, because REBOOTSTRAP_REQUIRED can make the
 * client's {@code poll} throw. But the client never replaces an open connection, so once the
 * expected broker is a gateway, the refresh that follows a refusal closes it.
 */
final class WrongNodeConnections {
  private static final class State implements Connection.Attachment {
    int expectedNodeId = -1;
  }

  private final ClusterView view;

  WrongNodeConnections(ClusterView view) {
    this.view = view;
  }

  /** Call it for every request, after its handler has started. */
  void observeRequest(KafkaRequest request) {
    if (request.getBody() instanceof ApiVersionsRequest body) {
      getState(request).expectedNodeId = body.data().nodeId();
    } else if (request.getBody() instanceof MetadataRequest && isForOtherGateway(request)) {
      request.getConnection().closeWhenIdle();
    }
  }

  private boolean isForOtherGateway(KafkaRequest request) {
    int expectedNodeId = getState(request).expectedNodeId;
    return expectedNodeId != view.getSelf().id()
        && view.getAdvertisedBrokers(request.getClientRegion()).stream()
            .anyMatch(gateway -> gateway.id() == expectedNodeId);
  }

  private static State getState(KafkaRequest request) {
    return request.getConnection().getAttachment(State.class, State::new);
  }
}
