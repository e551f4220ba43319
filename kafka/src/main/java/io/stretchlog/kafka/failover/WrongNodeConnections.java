package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.routing.ClusterView;
import org.apache.kafka.common.message.ApiVersionsRequestData;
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

  /**
   * Refuses Java and librdkafka at the backup of a {@code pinned_client_port}, so that they refresh
   * their metadata. They would pipeline their writes there, and reorder them at the failback.
   */
  static void handleApiVersions(KafkaRequest request, RequestHandler handler) {
    ApiVersionsRequestData body = ((ApiVersionsRequest) request.getBody()).data();
    if (request.getConnection().isPinnedProxyFallback()) {
      ClientSoftware software = new ClientSoftware();
      software.setIdentity(body.clientSoftwareName(), body.clientSoftwareVersion());
      if (software.pipelinesBatches()) {
        request.getConnection().closeWhenIdle();
        request.completeWithoutResponse();
        return;
      }
    }
    handler.handle(request);
  }

  /** Call it for every request, after its handler has started. */
  void observeRequest(KafkaRequest request) {
    if (request.getBody() instanceof ApiVersionsRequest body) {
      getState(request).expectedNodeId = body.data().nodeId();
    } else if (request.getBody() instanceof MetadataRequest && isForOtherGateway(request)) {
      request.getConnection().closeWhenIdle();
    }
  }

  /** Returns whether the client has addressed another broker. Java names it from version 4.4. */
  boolean isForOtherBroker(KafkaRequest request) {
    int expectedNodeId = getState(request).expectedNodeId;
    return request.getConnection().isProxyFallback()
        || (expectedNodeId != view.getSelf().id()
            && view.getImage().findNode(expectedNodeId) != null);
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
