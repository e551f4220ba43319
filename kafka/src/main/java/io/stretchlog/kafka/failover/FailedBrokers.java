package io.stretchlog.kafka.failover;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.pinning.PinnedRouting;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.transport.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The brokers of this region that are no longer gateways, but that clients may be waiting for. */
final class FailedBrokers {
  private static final Logger LOG = LoggerFactory.getLogger(FailedBrokers.class);

  /** By then every client's own default request timeout has ended its wait. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final Set<NodeStatus.Reason> STALL_REASONS =
      Set.of(
          NodeStatus.Reason.LATE_RESPONSES,
          NodeStatus.Reason.FLAPPING,
          NodeStatus.Reason.SLOW_PROCESS);

  private final EventLoop loop;
  private final ClusterView view;
  private final HealthView health;
  private final PinnedRouting pinnedRouting;
  private final Map<Integer, Long> failureNanosByNodeId = new TreeMap<>();
  private List<Integer> gatewayIds = List.of();
  private long lastFailureNanos;
  private long lastSilenceNanos;

  /** The former gateways that have not been silent since. */
  private final Set<Integer> formerGatewayIds = new TreeSet<>();

  FailedBrokers(EventLoop loop, ClusterView view, HealthView health, PinnedRouting pinnedRouting) {
    this.pinnedRouting = pinnedRouting;
    this.loop = loop;
    this.view = view;
    this.health = health;
    view.addListener(this::updateFailures);
  }

  private void updateFailures() {
    List<Integer> previousIds = gatewayIds;
    gatewayIds = view.getAdvertisedBrokers(view.getSelf().rack()).stream().map(Node::id).toList();
    gatewayIds.forEach(failureNanosByNodeId::remove);
    formerGatewayIds.addAll(previousIds);
    gatewayIds.forEach(formerGatewayIds::remove);
    formerGatewayIds.remove(view.getSelf().id());
    for (int nodeId : List.copyOf(formerGatewayIds)) {
      NodeStatus status = health.getStatus(nodeId);
      if (status.reason() == NodeStatus.Reason.UNRESPONSIVE) {
        // Also if it had begun to drain, or had lost its session before that verdict.
        formerGatewayIds.remove(nodeId);
        lastSilenceNanos = loop.nanoTime();
        recordFailure(nodeId, status);
      } else if (previousIds.contains(nodeId) && needsFailover(status)) {
        recordFailure(nodeId, status);
      }
    }
  }

  /**
   * A failover makes clients resend their batches in flight, which duplicates the stored ones. So a
   * draining broker hands its clients over itself, even if it is impaired. One that has exited has
   * disconnected them.
   */
  private static boolean needsFailover(NodeStatus status) {
    return status.reason() != NodeStatus.Reason.NO_SESSION
        && (!status.isReachable() || (status.isDegraded() && !status.isDraining()));
  }

  private void recordFailure(int nodeId, NodeStatus status) {
    Long failureNanos = loop.nanoTime();
    if (failureNanosByNodeId.put(nodeId, failureNanos) == null) {
      LOG.info(
          "Moving the clients of broker {}, because {}", nodeId, status.reason().getDescription());
      lastFailureNanos = failureNanos;
    }
    loop.scheduleNanos(RETENTION_NANOS, () -> failureNanosByNodeId.remove(nodeId, failureNanos));
  }

  /** Returns a value that changes whenever a broker goes silent. */
  long getLastSilenceNanos() {
    return lastSilenceNanos;
  }

  boolean isEmpty() {
    return failureNanosByNodeId.isEmpty();
  }

  Collection<Integer> getNodeIds() {
    return failureNanosByNodeId.keySet();
  }

  /** Returns the failed brokers from which no response is expected. */
  List<Integer> listSilentNodeIds() {
    return getNodeIds().stream().filter(view::isSilent).toList();
  }

  /**
   * Returns the failed brokers that lose packets or lack CPU time. TCP's backoff or one slow loop
   * can silence a connection for seconds while the others work.
   */
  List<Integer> listStallingNodeIds() {
    return getNodeIds().stream()
        .filter(nodeId -> STALL_REASONS.contains(health.getStatus(nodeId).reason()))
        .toList();
  }

  /**
   * Returns whether a failover would not help the client of {@code connection}, or would make it
   * abandon writes that a failed broker may still answer.
   */
  boolean isFailoverDeferred(Connection connection) {
    if (isEmpty()) {
      return true;
    }
    boolean isPinnedToAll = true;
    for (int nodeId : getNodeIds()) {
      boolean isPinned = pinnedRouting.isPinnedTo(connection, nodeId);
      if (isPinned && view.isSilent(nodeId)) {
        return true;
      }
      isPinnedToAll &= isPinned;
    }
    return isPinnedToAll;
  }

  /** See {@link PinnedRouting#consumeLeaseExpiry}. */
  boolean consumeLeaseExpiry(Connection connection) {
    return !isEmpty() && pinnedRouting.consumeLeaseExpiry(connection, getNodeIds());
  }

  boolean hasFailedSince(long startNanos) {
    return !isEmpty() && lastFailureNanos - startNanos > 0;
  }

  /** Valid unless {@link #isEmpty}. */
  long getLastFailureNanos() {
    return lastFailureNanos;
  }
}
