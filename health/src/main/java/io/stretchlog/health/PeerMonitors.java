package io.stretchlog.health;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import io.stretchlog.health.proto.HealthReport;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Compares the peers with one another, and combines their suspicions with this node's. */
final class PeerMonitors {
  /** A level that no node's delay exceeds. */
  private static final int INCOMPARABLE_LEVEL = 1_000;

  private static final Comparator<Reason> STRONGEST_FIRST =
      Comparator.comparing((Reason reason) -> reason == Reason.NONE)
          .thenComparing(Comparator.naturalOrder());

  private final Transport transport;
  private final HealthTimeouts timeouts;
  private final NodeInfo self;

  /** Every node that has had a session with this one. */
  private final NavigableMap<Integer, PeerMonitor> peers = new TreeMap<>();

  /** By other region, its connected peers; only the active ones if there are any. */
  private final Map<String, List<PeerMonitor>> referencesByRegion = new TreeMap<>();

  /** By suspect, and then by the region of the nodes that suspect it. */
  private final Map<Integer, Map<String, Reason>> suspicions = new HashMap<>();

  /** Whether this node or an unimpaired peer has reported an overload at the last tick. */
  private boolean isClusterOverloaded;

  PeerMonitors(Transport transport, HealthTimeouts timeouts) {
    this.transport = transport;
    this.timeouts = timeouts;
    self = transport.getLocalNode();
  }

  Collection<PeerMonitor> getAll() {
    return peers.values();
  }

  @Nullable PeerMonitor find(int nodeId) {
    return peers.get(nodeId);
  }

  PeerMonitor getOrCreate(NodeInfo peer) {
    return peers.computeIfAbsent(peer.nodeId(), _ -> new PeerMonitor(peer, timeouts));
  }

  boolean isLocal(PeerMonitor peer) {
    return peer.region.equals(self.region());
  }

  /** Call it when a session has started or ended, or a peer has become active or idle. */
  void updateReferences() {
    referencesByRegion.clear();
    for (PeerMonitor peer : peers.values()) {
      if (peer.isConnected() && !isLocal(peer)) {
        referencesByRegion.computeIfAbsent(peer.region, _ -> new ArrayList<>()).add(peer);
      }
    }
    for (List<PeerMonitor> references : referencesByRegion.values()) {
      if (references.stream().anyMatch(peer -> peer.isActive)) {
        references.removeIf(peer -> !peer.isActive);
      }
    }
  }

  /** Samples every session, and returns the sum of {@link PeerMonitor#getNewProcessedBytes}. */
  long sampleSessions(boolean hasOverloadedLink, long nowNanos) {
    int activeCount = (int) peers.values().stream().filter(peer -> peer.isActive).count();
    long newBytes = 0;
    for (PeerMonitor peer : peers.values()) {
      peer.sampleSession(transport, hasOverloadedLink, Math.max(2, activeCount), nowNanos);
      newBytes += peer.getNewProcessedBytes();
    }
    return newBytes;
  }

  /** Updates this node's suspicions. {@code isOverloaded} is about this node alone. */
  void judgePeers(boolean isOverloaded, IntFunction<NodeStatus> statuses, long nowNanos) {
    // The load of other brokers delays this node's connections too, if they share a link.
    isClusterOverloaded = isOverloaded;
    long peakQueueingNanos = 0;
    for (PeerMonitor peer : peers.values()) {
      isClusterOverloaded |=
          peer.report.getIsOverloaded() && !statuses.apply(peer.nodeId).isImpaired();
      peakQueueingNanos = Math.max(peakQueueingNanos, peer.load.getPeakQueueingNanos());
      if (isUnimpairedNeighbor(peer, statuses)) {
        recordResponses(peer, nowNanos);
      }
    }
    transport.setOverloaded(isClusterOverloaded);
    List<PeerMonitor> references = new ArrayList<>();
    for (List<PeerMonitor> candidates : referencesByRegion.values()) {
      // A region that is reconnecting misses some sessions, which would confirm any suspicion.
      if (!candidates.stream().allMatch(peer -> peer.hasJustReconnected(nowNanos))) {
        references.add(selectMedian(candidates, peer -> peer.getPeakLagNanos(nowNanos)));
      }
    }
    references.sort(Comparator.comparingLong(peer -> peer.getPeakLagNanos(nowNanos)));
    for (PeerMonitor peer : peers.values()) {
      PeerMonitor reference = findOutsideRegion(references, peer.region);
      if (reference != null && !isLocal(peer)) {
        peer.compareWith(reference, peakQueueingNanos, isClusterOverloaded, nowNanos);
      } else if (reference != null
          && listAccusingRegions(peer).stream().anyMatch(region -> !region.equals(peer.region))) {
        // Without a second region, the fault could be this node's own packet loss.
        if (!hasBetterProber(peer, statuses)) {
          peer.checkResponsiveness(reference, nowNanos);
        }
      }
    }
  }

  /**
   * A degraded broker's own delays would count against its successor. The ring skips it, so its
   * predecessor probes that one too.
   */
  private boolean hasBetterProber(PeerMonitor suspect, IntFunction<NodeStatus> statuses) {
    return statuses.apply(self.nodeId()).isDegraded()
        && peers.values().stream()
            .anyMatch(peer -> !peer.equals(suspect) && isUnimpairedNeighbor(peer, statuses));
  }

  private boolean isUnimpairedNeighbor(PeerMonitor peer, IntFunction<NodeStatus> statuses) {
    return isLocal(peer)
        && peer.hasFlag(PeerFlags.SERVING_CLIENTS)
        && !statuses.apply(peer.nodeId).isImpaired();
  }

  private void recordResponses(PeerMonitor neighbor, long nowNanos) {
    for (int nodeId : neighbor.report.getResponsiveNodeIdsList()) {
      PeerMonitor peer = peers.get(nodeId);
      if (peer != null) {
        peer.recordNeighborResponse(nowNanos);
      }
    }
  }

  /** Summarizes the connections to the active peers that have no fault. */
  LinkLoad measureLinkLoad(IntFunction<NodeStatus> statuses, long nowNanos) {
    boolean isAnyOverloaded = false;
    long maxLeaderLagNanos = 0;
    for (PeerMonitor peer : peers.values()) {
      NodeStatus status = statuses.apply(peer.nodeId);
      if (!peer.isActive || status.isImpaired() || peer.hasLinkFault(nowNanos)) {
        continue;
      }
      isAnyOverloaded |= peer.load.isOverloaded();
      if (RoutingPolicy.shouldCampaign(status)) {
        maxLeaderLagNanos = Math.max(maxLeaderLagNanos, peer.getRecentLagNanos(nowNanos));
      }
    }
    // No write waits for a peer that has just returned, so none yields to its catch-up.
    return isAnyOverloaded
        ? new LinkLoad(true, true, maxLeaderLagNanos)
        : new LinkLoad(false, isClusterOverloaded, 0);
  }

  /** Returns the typical level, in the bits of {@code mask}, of the slower other region. */
  int getPeerLevel(int mask) {
    int maxLevel = referencesByRegion.size() < 2 ? INCOMPARABLE_LEVEL : 0;
    for (List<PeerMonitor> references : referencesByRegion.values()) {
      PeerMonitor median = selectMedian(references, peer -> peer.flags & mask);
      maxLevel = Math.max(maxLevel, PeerFlags.decodeLevel(mask, median.flags));
    }
    return maxLevel;
  }

  /** Like {@link #getPeerLevel}, for the other brokers of this region; 0 if there are none. */
  int getNeighborLevel(int mask) {
    List<PeerMonitor> neighbors = new ArrayList<>(peers.values());
    neighbors.removeIf(peer -> !isLocal(peer) || !peer.hasFlag(PeerFlags.SERVING_CLIENTS));
    return neighbors.isEmpty()
        ? 0
        : PeerFlags.decodeLevel(mask, selectMedian(neighbors, peer -> peer.flags & mask).flags);
  }

  /**
   * Returns the brokers of this region that this one probes. They form a ring by node id, in which
   * each probes its successors up to the first that is neither suspected nor degraded.
   */
  List<PeerMonitor> listRingSuccessors(long nowNanos) {
    List<PeerMonitor> ring = new ArrayList<>(peers.tailMap(self.nodeId()).values());
    ring.addAll(peers.headMap(self.nodeId()).values());
    List<PeerMonitor> successors = new ArrayList<>();
    for (PeerMonitor peer : ring) {
      if (isLocal(peer) && peer.hasFlag(PeerFlags.SERVING_CLIENTS)) {
        successors.add(peer);
        if (peer.getSuspicion(nowNanos) == Reason.NONE && !peer.hasFlag(PeerFlags.DEGRADED)) {
          break;
        }
      }
    }
    return successors;
  }

  /** Returns the last time at which another region was heard; 0 is the start of this node. */
  long getLastRemoteContactNanos() {
    long contactNanos = 0;
    for (PeerMonitor peer : peers.values()) {
      contactNanos = Math.max(contactNanos, isLocal(peer) ? 0 : peer.getLastHeardNanos());
    }
    return contactNanos;
  }

  /** Collects all suspicions for {@link #findVerdict}, and adds this node's to {@code report}. */
  void collectSuspicions(HealthReport.Builder report, long nowNanos) {
    suspicions.clear();
    for (PeerMonitor peer : peers.values()) {
      if (peer.report.getSuspicionsCount() > 0) {
        for (int nodeId : peer.report.getSuspicionsMap().keySet()) {
          addSuspicion(nodeId, peer.region, peer.getReportedSuspicion(nodeId));
        }
      }
    }
    for (PeerMonitor peer : peers.values()) {
      peer.setAccused(suspicions.containsKey(peer.nodeId), nowNanos);
      // A full link can lose 500 ms of one session's packets. A dead peer is silent to all nodes.
      transport.setHeartbeatTimeoutExtended(peer.nodeId, isClusterOverloaded && !peer.isAccused());
      if (peer.contradictsAccusation(nowNanos)) {
        report.addResponsiveNodeIds(peer.nodeId);
      }
      Reason reason = peer.getSuspicion(nowNanos);
      boolean confirmsSilence =
          !peer.isConnected() && !isLocal(peer) && listAccusingRegions(peer).contains(peer.region);
      if (reason != Reason.NONE
          || peer.isResponseOverdue(isClusterOverloaded, nowNanos)
          || confirmsSilence) {
        report.putSuspicions(peer.nodeId, reason.ordinal());
        addSuspicion(peer.nodeId, self.region(), reason);
      }
      if (peer.isActive && !peer.isConnected()) {
        // The peer reports the same of this node, but cannot tell it.
        addSuspicion(self.nodeId(), peer.region, Reason.NO_SESSION);
      }
    }
  }

  /**
   * Returns the node's condition in the judgement of others. An impairment takes either both other
   * regions, or the broker of its own region that probes it.
   */
  Condition findVerdict(int nodeId, String region) {
    Map<String, Reason> reasons = suspicions.get(nodeId);
    if (reasons == null) {
      return Condition.HEALTHY;
    }
    if (reasons.get(region) == Reason.UNRESPONSIVE) {
      return Condition.of(State.DEGRADED, Reason.UNRESPONSIVE);
    }
    List<Reason> remoteReasons =
        reasons.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(region) && entry.getValue() != Reason.NONE)
            .map(Map.Entry::getValue)
            .sorted(STRONGEST_FIRST)
            .toList();
    Reason reason = remoteReasons.size() < 2 ? Reason.NONE : remoteReasons.getFirst();
    return switch (reason) {
      case NO_SESSION -> Condition.HEALTHY;
      case INTERRUPTIONS ->
          remoteReasons.contains(Reason.NO_SESSION)
              ? Condition.HEALTHY
              : Condition.of(State.SLOW, reason);
      default -> Condition.of(State.DEGRADED, reason);
    };
  }

  /** Includes the regions that only wait for an overdue response. */
  private Set<String> listAccusingRegions(PeerMonitor peer) {
    return suspicions.getOrDefault(peer.nodeId, Map.of()).keySet();
  }

  private void addSuspicion(int nodeId, String observerRegion, Reason reason) {
    suspicions
        .computeIfAbsent(nodeId, _ -> new TreeMap<>())
        .merge(observerRegion, reason, BinaryOperator.minBy(STRONGEST_FIRST));
  }

  private static @Nullable PeerMonitor findOutsideRegion(List<PeerMonitor> peers, String region) {
    for (PeerMonitor peer : peers) {
      if (!peer.region.equals(region)) {
        return peer;
      }
    }
    return null;
  }

  private static PeerMonitor selectMedian(
      List<PeerMonitor> peers, ToLongFunction<PeerMonitor> key) {
    peers.sort(Comparator.comparingLong(key));
    return peers.get((peers.size() - 1) / 2);
  }
}
