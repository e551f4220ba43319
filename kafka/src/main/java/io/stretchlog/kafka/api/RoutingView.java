package io.stretchlog.kafka.api;

import java.util.List;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** Decides which broker a client is told to use. Confined to one event loop. */
public interface RoutingView {
  /**
   * Returns the gateway of a Raft group for clients of {@code clientRegion}: that region's replica
   * if it is live and not draining, otherwise another such broker of the region, chosen by {@code
   * groupId} so that all brokers agree. Returns null if the region has no usable broker.
   */
  @Nullable Node findGateway(String clientRegion, long groupId, List<Integer> replicaNodeIds);

  /** Returns the brokers that a client may connect to. */
  List<Node> getAdvertisedBrokers(String clientRegion);

  /** Returns the {@code pinned_client_port} of {@code broker} if in effect, or its client port. */
  default int getAdvertisedPort(Node broker) {
    return broker.port();
  }

  /** Returns the draining brokers that may still answer a client's requests in flight. */
  List<Node> listDrainingBrokers(String clientRegion);

  /**
   * Returns the draining brokers that Metadata lists to the client of {@code request}, because it
   * would otherwise disconnect from them, and resend the batches that they are storing.
   */
  default List<Node> listVisibleDrainingBrokers(KafkaRequest request) {
    return ClientSoftware.of(request.getConnection()).disconnectsFromUnlistedBrokers()
        ? listDrainingBrokers(request.getClientRegion())
        : List.of();
  }

  /**
   * Returns whether this broker should send the client elsewhere, with NOT_LEADER_OR_FOLLOWER or
   * NOT_COORDINATOR, instead of serving it: this broker is draining, is cut off or is outside the
   * client's region, and another broker can take the client.
   */
  boolean shouldRedirect(String clientRegion);

  /**
   * Returns whether this broker has been silent since a request can have been sent on {@code
   * connection}, so that its client may have repeated it at another broker of the region.
   */
  boolean mayBeAbandoned(Connection connection);
}
