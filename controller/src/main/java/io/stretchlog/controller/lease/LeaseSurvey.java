package io.stretchlog.controller.lease;

import io.stretchlog.agent.lease.LeaseKind;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * The nodes that have confirmed one lease version, and their grants of earlier versions. A node
 * that has not confirmed may be running, and granting, where no controller can reach it.
 */
final class LeaseSurvey {
  private record Holder(int nodeId, long diskId) {}

  private final EventLoop loop;
  private final MetadataImage image;
  private final long startNanos;
  private final Map<Integer, Long> confirmedDiskIds = new HashMap<>();

  /** The time of the last grant to each holder, relative to {@link #startNanos}. */
  private final Map<Holder, Long> lastGrantNanos = new HashMap<>();

  /** The last start of a grantor, before which it may have granted to anyone. Also relative. */
  private long lastRestartNanos = -LeaseKind.WRITE.getExpiryAgeNanos();

  LeaseSurvey(EventLoop loop, MetadataImage image) {
    this.loop = loop;
    this.image = image;
    startNanos = loop.nanoTime();
  }

  void addConfirmation(int nodeId, Wire.AgentResponse response) {
    Wire.LeaseState state = response.getLeaseState();
    confirmedDiskIds.put(nodeId, response.getDiskId());
    lastRestartNanos = Math.max(lastRestartNanos, convertAge(state.getUptimeMillis()));
    for (Wire.LeaseState.Grant grant : state.getGrantsList()) {
      lastGrantNanos.merge(
          new Holder(grant.getNodeId(), grant.getDiskId()),
          convertAge(grant.getAgeMillis()),
          Math::max);
    }
  }

  boolean isConfirmed(int nodeId) {
    return confirmedDiskIds.containsKey(nodeId);
  }

  /** A decommissioned broker counts only until its last known grant has expired. */
  List<Node> listUnconfirmedNodes() {
    return image.getNodes().stream()
        .filter(node -> !isConfirmed(node.nodeId()))
        .filter(node ->
            node.state() != Node.State.DECOMMISSIONED
                || getKnownWaitNanos(LeaseKind.WRITE, nodeId -> nodeId == node.nodeId()) > 0)
        .toList();
  }

  /**
   * Returns how long a broker that {@code brokerIds} accepts can still use a confirmed node's grant
   * without having confirmed itself; 0 if none can.
   */
  long getWaitNanos(LeaseKind kind, IntPredicate brokerIds) {
    boolean hasUnconfirmedBroker =
        listUnconfirmedNodes().stream()
            .anyMatch(node -> node.isBroker() && brokerIds.test(node.nodeId()));
    return Math.max(
        getKnownWaitNanos(kind, brokerIds),
        hasUnconfirmedBroker ? getRemainingNanos(kind, lastRestartNanos) : 0);
  }

  long getElapsedNanos() {
    return loop.nanoTime() - startNanos;
  }

  /** The process on a broker's former disk may still run, so its grants count too. */
  private long getKnownWaitNanos(LeaseKind kind, IntPredicate brokerIds) {
    return lastGrantNanos.entrySet().stream()
        .filter(grant -> brokerIds.test(grant.getKey().nodeId()) && !hasConfirmed(grant.getKey()))
        .mapToLong(grant -> getRemainingNanos(kind, grant.getValue()))
        .reduce(0, Math::max);
  }

  private boolean hasConfirmed(Holder holder) {
    Long diskId = confirmedDiskIds.get(holder.nodeId());
    return diskId != null && diskId == holder.diskId();
  }

  private long getRemainingNanos(LeaseKind kind, long grantNanos) {
    return grantNanos + kind.getExpiryAgeNanos() - getElapsedNanos();
  }

  private long convertAge(long ageMillis) {
    return getElapsedNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
  }
}
