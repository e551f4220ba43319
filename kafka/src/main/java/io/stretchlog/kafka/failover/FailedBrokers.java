package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.replication.health.HealthView;
import io.stretchlog.replication.health.NodeStatus;
import io.stretchlog.transport.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The brokers of this region that are no longer gateways, but that clients may be waiting for. */
final class FailedBrokers {
  private static final Logger LOG = LoggerFactory.getLogger(FailedBrokers.class);

  /** By then every client's own default request timeout has ended its wait. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final EventLoop loop;
  private final ClusterView view;
  private final HealthView health;
  private final Map<Integer, Long> failureNanosByNodeId = new TreeMap<>();
  private List<Integer> gatewayIds = List.of();
  private long lastFailureNanos;

  FailedBrokers(EventLoop loop, ClusterView view, HealthView health) {
    this.loop = loop;
    this.view = view;
    this.health = health;
    view.addListener(this::updateFailures);
  }

  private void updateFailures() {
    List<Integer> previousIds = gatewayIds;
    gatewayIds = view.getAdvertisedBrokers(view.getSelf().rack()).stream().map(Node::id).toList();
    gatewayIds.forEach(failureNanosByNodeId::remove);
    for (int nodeId : previousIds) {
      NodeStatus status = health.getStatus(nodeId);
      // A draining broker redirects its clients, and one that has exited has disconnected them.
      if (!gatewayIds.contains(nodeId)
          && nodeId != view.getSelf().id()
          && status.isImpaired()
          && status.reason() != NodeStatus.Reason.NO_SESSION) {
        LOG.info(
            "Moving the clients of broker {}, because {}",
            nodeId,
            status.reason().getDescription());
        lastFailureNanos = loop.nanoTime();
        Long failureNanos = lastFailureNanos;
        failureNanosByNodeId.put(nodeId, failureNanos);
        loop.scheduleNanos(
            RETENTION_NANOS, () -> failureNanosByNodeId.remove(nodeId, failureNanos));
      }
    }
  }

  boolean isEmpty() {
    return failureNanosByNodeId.isEmpty();
  }

  Collection<Integer> getNodeIds() {
    return failureNanosByNodeId.keySet();
  }

  /** Returns the failed brokers from which no response is expected. */
  List<Integer> listSilentNodeIds() {
    return getNodeIds().stream().filter(this::isSilent).toList();
  }

  private boolean isSilent(int nodeId) {
    NodeStatus status = health.getStatus(nodeId);
    return !status.isReachable() || status.reason() == NodeStatus.Reason.UNRESPONSIVE;
  }

  boolean hasFailedSince(long startNanos) {
    return !isEmpty() && lastFailureNanos - startNanos > 0;
  }

  /** Valid unless {@link #isEmpty}. */
  long getLastFailureNanos() {
    return lastFailureNanos;
  }
}
