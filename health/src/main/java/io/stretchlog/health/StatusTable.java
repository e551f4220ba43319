package io.stretchlog.health;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Combines the evidence about each node into its {@link NodeStatus}. Confined to the core loop. */
final class StatusTable {
  private static final Logger LOG = LoggerFactory.getLogger(StatusTable.class);

  private final NodeInfo self;
  private final HealthTimeouts timeouts;
  private final PeerMonitors peers;
  private final RegionAgreement regionAgreement;
  private final Int2ObjectHashMap<NodeStatus> statuses = new Int2ObjectHashMap<>();
  private boolean hasChanged;

  StatusTable(NodeInfo self, HealthTimeouts timeouts, PeerMonitors peers) {
    this.self = self;
    this.timeouts = timeouts;
    this.peers = peers;
    regionAgreement = new RegionAgreement(timeouts);
    statuses.put(self.nodeId(), createStatus(Condition.HEALTHY, 0));
  }

  NodeStatus getStatus(int nodeId) {
    return statuses.getOrDefault(nodeId, NodeStatus.UNREACHABLE);
  }

  Map<Integer, NodeStatus> getAll() {
    return statuses;
  }

  /**
   * Judges every peer, and returns whether any status has changed.
   *
   * @param ownCondition the result of {@link #combineEvidence} for this node and {@code ownFlags}
   */
  boolean updateStatuses(Condition ownCondition, int ownFlags, long nowNanos) {
    hasChanged = false;
    Map<Integer, Condition> regionConditions = new TreeMap<>(Map.of(self.nodeId(), ownCondition));
    for (PeerMonitor peer : peers.getAll()) {
      if (peers.isLocal(peer) && peer.hasFlag(PeerFlags.SERVING_CLIENTS)) {
        regionConditions.put(peer.nodeId, judgePeer(peer, nowNanos));
      } else {
        setStatus(peer.nodeId, createStatus(judgePeer(peer, nowNanos), peer.flags));
      }
    }
    regionAgreement.adjustConditions(regionConditions, nowNanos);
    regionConditions.forEach((nodeId, condition) -> {
      PeerMonitor peer = peers.find(nodeId);
      setStatus(nodeId, createStatus(condition, peer == null ? ownFlags : peer.flags));
    });
    return hasChanged;
  }

  /** Returns the status of another region, if this node is not isolated. */
  RegionStatus judgeRegion(String region, long nowNanos) {
    RegionStatus status = RegionStatus.UNREACHABLE;
    int drainedCount = 0;
    boolean isHeard = false;
    for (PeerMonitor peer : peers.getAll()) {
      if (!peer.region.equals(region)) {
        continue;
      }
      boolean isServing = peer.isHeard(nowNanos) && peer.hasFlag(PeerFlags.SERVING_CLIENTS);
      if (isServing && !delaysConsumers(peer, nowNanos) && !peer.isUnproven(nowNanos)) {
        return RegionStatus.HEALTHY;
      }
      status = isServing ? RegionStatus.DEGRADED : status;
      drainedCount += peer.hasDrained ? 1 : 0;
      isHeard |= peer.isHeard(nowNanos);
    }
    // This node has sessions with only a few brokers, and the gate never stops all of a region's.
    return status == RegionStatus.UNREACHABLE && isHeard && drainedCount > 1
        ? RegionStatus.HEALTHY
        : status;
  }

  /** A busy broker that still answers promptly serves group members sooner than a rebalance. */
  private boolean delaysConsumers(PeerMonitor peer, long nowNanos) {
    NodeStatus status = getStatus(peer.nodeId);
    return status.isDegraded()
        && (status.reason() != Reason.SLOW_PROCESS
            || peer.getPeakLagNanos(nowNanos) > timeouts.impairmentNanos() / 2);
  }

  private Condition judgePeer(PeerMonitor peer, long nowNanos) {
    if (!peer.isConnected()) {
      boolean wasSilent =
          getStatus(peer.nodeId).reason() == Reason.UNRESPONSIVE
              || (peers.isLocal(peer)
                  && peers.findVerdict(peer.nodeId, peer.region).reason() == Reason.UNRESPONSIVE);
      return Condition.of(State.UNREACHABLE, wasSilent ? Reason.UNRESPONSIVE : Reason.NO_SESSION);
    }
    Condition condition =
        combineEvidence(peer.nodeId, peer.region, peer.flags, peer.getReportedCondition());
    if (condition.state().isWorseThan(State.RECOVERING)) {
      peer.recordImpairment(nowNanos);
    }
    peer.hasBeenStable |= peer.isStable(nowNanos);
    return peer.isStable(nowNanos)
        ? condition
        : Condition.of(State.RECOVERING, Reason.RECENT_FAILURE).selectWorse(condition);
  }

  /** Among equally bad conditions, the node's own explains the most, unless it is out of date. */
  Condition combineEvidence(int nodeId, String region, int flags, Condition ownCondition) {
    Condition verdict = peers.findVerdict(nodeId, region);
    if (verdict.reason() == Reason.UNRESPONSIVE) {
      return verdict;
    }
    return decodeFlag(flags, PeerFlags.DISK_FULL, State.DEGRADED, Reason.DISK_FULL)
        .selectWorse(decodeFlag(flags, PeerFlags.ISOLATED, State.DEGRADED, Reason.ISOLATED))
        .selectWorse(ownCondition)
        .selectWorse(verdict)
        .selectWorse(decodeFlag(flags, PeerFlags.DEGRADED, State.DEGRADED, Reason.SLOW_DISK))
        .selectWorse(
            decodeFlag(flags, PeerFlags.BACKFILLING, State.RECOVERING, Reason.BACKFILLING));
  }

  private static Condition decodeFlag(int flags, int flag, State state, Reason reason) {
    return (flags & flag) == 0 ? Condition.HEALTHY : Condition.of(state, reason);
  }

  private static NodeStatus createStatus(Condition condition, int flags) {
    return new NodeStatus(
        condition.state(),
        condition.reason(),
        (flags & PeerFlags.SERVING_CLIENTS) != 0,
        (flags & PeerFlags.DRAINING) != 0,
        Integer.bitCount(flags & PeerFlags.WITHHELD_SHARES));
  }

  private void setStatus(int nodeId, NodeStatus status) {
    NodeStatus previous = getStatus(nodeId);
    if (status.equals(previous)) {
      return;
    }
    statuses.put(nodeId, status);
    hasChanged = true;
    if (previous.isImpaired() && previous.isReachable() && !status.isImpaired()) {
      LOG.info("Node {} judges node {} no longer impaired", self.nodeId(), nodeId);
    } else if (status.state() != previous.state() && status.isImpaired() && status.isReachable()) {
      LOG.info(
          "Node {} judges node {} {}: {}",
          self.nodeId(),
          nodeId,
          status.state().name().toLowerCase(Locale.ROOT),
          status.reason().getDescription());
    }
  }
}
