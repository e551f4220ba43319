package io.stretchlog.controller.gate;

import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The conditions under which a node may stop, and under which its permit is released. All fail
 * closed.
 */
final class StopGate {
  private final NodeReports reports;
  private final int maxStoppedPercent;

  /** The newest request at the last time when no permit was active. */
  private long lastBatchPermitId;

  StopGate(NodeReports reports, int maxStoppedPercent) {
    this.reports = reports;
    this.maxStoppedPercent = maxStoppedPercent;
  }

  /** Returns whether stopping the node changes nothing: it is dead, and its data stays. */
  boolean isExempt(MetadataImage image, Permit permit) {
    return !permit.wipesDisk() && reports.isDead(image.getNode(permit.nodeId()));
  }

  /** Returns how many brokers of the region may hold active permits at once. */
  int getConcurrencyLimit(MetadataImage image, String region) {
    return Math.max(1, image.getBrokers(region).size() * maxStoppedPercent / 100);
  }

  /**
   * Lets the next region that gets a permit execute all its present requests before it yields. In
   * strict order, the interleaved requests of three schedulers would run one at a time.
   */
  void startBatch(MetadataImage image) {
    lastBatchPermitId =
        image.getOpenPermits().isEmpty() ? 0 : image.getOpenPermits().getLast().permitId();
  }

  /** Checks whether a waiting permit may start to drain, given the other permits. */
  void checkAdmission(MetadataImage image, Permit permit, BlockerList blockers) {
    List<Permit> open = image.getOpenPermits();
    if (!listStoppedNodes(image, permit).isEmpty() && permit.permitId() > lastBatchPermitId) {
      // Without this, a region that keeps asking would starve the others.
      open.stream()
          .filter(other ->
              other.state() == Permit.State.WAITING
                  && other.permitId() < permit.permitId()
                  && !other.region().equals(permit.region()))
          .findFirst()
          .ifPresent(other ->
              blockers.addNode(
                  other.nodeId(), "asked first, with permit " + other.permitId(), null));
    }
    checkCapacity(image, permit, false, blockers);
  }

  /** Returns the region's other nodes whose active permits go before {@code permit}. */
  private static List<Node> listStoppedNodes(MetadataImage image, Permit permit) {
    return image.getOpenPermits().stream()
        .filter(other ->
            other.state().isActive()
                && other.region().equals(permit.region())
                && other.nodeId() != permit.nodeId()
                && !hasPrecedence(permit, other))
        .map(other -> image.getNode(other.nodeId()))
        .toList();
  }

  /**
   * Checks that the region keeps enough brokers for its clients.
   *
   * @param isIrrevocable see {@link #checkDegradedPeers}
   */
  void checkCapacity(
      MetadataImage image, Permit permit, boolean isIrrevocable, BlockerList blockers) {
    Node node = image.getNode(permit.nodeId());
    if (!node.isBroker() || node.state() == Node.State.DECOMMISSIONED || reports.isDead(node)) {
      return;
    }
    int limit = getConcurrencyLimit(image, permit.region());
    List<Node> stoppedNodes = listStoppedNodes(image, permit);
    // The moves off a failed broker wait for an active permit, which then must not wait for it.
    List<Node> others =
        image.getBrokers(permit.region()).stream()
            .filter(other ->
                other.nodeId() != node.nodeId()
                    && (!permit.state().isActive()
                        || other.state() == Node.State.ACTIVE
                        || reports.canReceiveReplicas(other.nodeId())))
            .toList();
    // Permits that have passed count each other, and the limit can have shrunk since.
    if (!hasPassedGate(permit) && others.stream().filter(stoppedNodes::contains).count() >= limit) {
      blockers.add(
          "region "
              + permit.region()
              + " has reached its limit of "
              + limit
              + " brokers with permits",
          Groups.NO_NODE,
          null);
    } else if (!others.isEmpty()
        && others.stream()
            .noneMatch(other ->
                reports.isUp(other.nodeId())
                    && !mustAwaitRepair(image, other.nodeId(), permit, isIrrevocable)
                    && !stoppedNodes.contains(other))) {
      blockers.add(
          "no other broker could serve the clients of region " + permit.region(),
          Groups.NO_NODE,
          null);
    }
  }

  /** Checks that no other region is disrupted by a permit or an outage. */
  void checkOtherRegions(MetadataImage image, Permit permit, BlockerList blockers) {
    for (Permit other : image.getOpenPermits()) {
      if (other.state().isActive()
          && !other.region().equals(permit.region())
          && !hasPrecedence(permit, other)) {
        blockers.addNode(
            other.nodeId(),
            "holds permit " + other.permitId() + ", which is " + other.state(),
            null);
      }
    }
    for (String region : image.getRegions()) {
      if (!region.equals(permit.region())
          && image.getBrokers(region).stream()
              .noneMatch(broker -> reports.isReachable(broker.nodeId()))) {
        blockers.add("region " + region + " has no reachable broker", Groups.NO_NODE, null);
      }
    }
  }

  /**
   * Grants conflict only if one was for a dead node that has revived. A permit that has passed its
   * last check goes first, then one whose scheduler is stopping it as exempt, then the older.
   */
  private static boolean hasPrecedence(Permit permit, Permit other) {
    if (!permit.needsLastCheck()
        || hasPassedGate(other)
        || !(other.needsLastCheck() || other.state() == Permit.State.DRAINING)) {
      return false;
    }
    return hasPassedGate(permit)
        || (permit.isExempt() == other.isExempt()
            ? permit.permitId() < other.permitId()
            : permit.isExempt());
  }

  private static boolean hasPassedGate(Permit permit) {
    return permit.state() == Permit.State.STOPPING && !permit.isExempt();
  }

  /** Finds, without a probe, the nodes that could not answer one. */
  void checkReachability(
      MetadataImage image,
      Permit permit,
      PlacementIndex.NodeGroups nodeGroups,
      BlockerList blockers) {
    if (!reports.isReachable(permit.nodeId()) && !reports.isDead(image.getNode(permit.nodeId()))) {
      blockers.addNode(permit.nodeId(), "is unreachable, but not known to be dead", null);
    }
    nodeGroups
        .groupsByPeerId()
        .forEach((peerId, groups) -> {
          if (!reports.isReachable(peerId)) {
            blockers.addNodeForAll(peerId, "is unreachable", groups);
          }
        });
  }

  /**
   * Blocks while every write would have to wait for a degraded peer.
   *
   * @param isIrrevocable whether {@code permit} is active and cannot return to {@code WAITING}. The
   *     peer's restart or decommission then waits for it, so it must not wait for those.
   */
  void checkDegradedPeers(
      MetadataImage image,
      Permit permit,
      boolean isIrrevocable,
      PlacementIndex.NodeGroups nodeGroups,
      BlockerList blockers) {
    nodeGroups
        .groupsByPeerId()
        .forEach((peerId, groups) -> {
          if (mustAwaitRepair(image, peerId, permit, isIrrevocable)) {
            String reason = reports.getStatus(peerId).reason().getDescription();
            blockers.addNodeForAll(peerId, "is degraded (" + reason + ")", groups);
          }
        });
  }

  /** A degraded node may always restart, so that two of them cannot block each other's repair. */
  private boolean mustAwaitRepair(
      MetadataImage image, int nodeId, Permit permit, boolean isIrrevocable) {
    boolean blocksRepair =
        isIrrevocable
            && (image.findOpenPermit(nodeId) != null
                || image.getNode(nodeId).state() != Node.State.ACTIVE);
    return reports.getStatus(nodeId).isDegraded()
        && !blocksRepair
        && !reports.getStatus(permit.nodeId()).state().isWorseThan(NodeStatus.State.SLOW);
  }

  /**
   * Checks that each of the node's groups can commit without it: in every voter set, the voters of
   * both other regions are in sync, can append, and reach each other.
   */
  void checkEvidence(
      MetadataImage image,
      Permit permit,
      List<Partition> partitions,
      Evidence evidence,
      BlockerList blockers) {
    Wire.AgentResponse response = evidence.findResponse(permit.nodeId());
    if (response == null
        ? !reports.isDead(image.getNode(permit.nodeId()))
        : response.getIncarnation() != permit.incarnation()) {
      blockers.addNode(
          permit.nodeId(), "did not answer the probe as the process that the permit names", null);
    }
    for (Partition partition : partitions) {
      GroupView view = blockers.requireView(evidence, partition);
      if (view != null) {
        boolean isBehind =
            view.voters().stream()
                .anyMatch(voter -> voter.nodeId() == permit.nodeId() && !view.isInSync(voter));
        Set<ReplicaId> required =
            new LinkedHashSet<>(
                listCountedMembers(partition, permit.state().isActive() || isBehind));
        required.addAll(view.voters());
        required.addAll(view.outgoingVoters());
        required.removeIf(member -> member.region().equals(permit.region()));
        if (blockers.requireInSync(evidence, partition, view, required)) {
          checkRemainingVoters(permit, partition, view, evidence, blockers);
          // As with full disks, two regions without buckets must not block each other's repair.
          if (permit.wipesDisk() || !reports.lacksBucket(permit.nodeId())) {
            blockers.requireReadableObjects(
                evidence, partition, required, reports::getObjectAvailability);
          }
        }
      }
    }
    checkRelay(image, permit, blockers);
  }

  private void checkRemainingVoters(
      Permit permit, Partition partition, GroupView view, Evidence evidence, BlockerList blockers) {
    List<ReplicaId> voters =
        Stream.concat(view.voters().stream(), view.outgoingVoters().stream())
            .filter(voter -> !voter.region().equals(permit.region()))
            .distinct()
            .toList();
    for (ReplicaId voter : voters) {
      if (!reports.isReachable(voter.nodeId())) {
        blockers.addNode(voter.nodeId(), "is unreachable", partition);
      }
      // No permit need name it: the reservation under which it passed may have ended.
      Wire.AgentResponse voterResponse = evidence.findResponse(voter.nodeId());
      if (voterResponse != null && voterResponse.getIsStopping()) {
        blockers.addNode(voter.nodeId(), "is stopping", partition);
      }
      // A full node adds nothing to a quorum, and two of them must not block each other's repair.
      if (reports.isDiskFull(voter.nodeId()) && !reports.isDiskFull(permit.nodeId())) {
        blockers.addNode(voter.nodeId(), "cannot append, because its disk is full", partition);
      }
      for (ReplicaId peer : voters) {
        if (voter.region().compareTo(peer.region()) < 0
            && evidence.lacksSession(voter.nodeId(), peer.nodeId())) {
          blockers.addNode(voter.nodeId(), "has no session with node " + peer.nodeId(), partition);
        }
      }
    }
  }

  /** Any node of the region can relay, so one that stays is enough. None stays in a region stop. */
  private void checkRelay(MetadataImage image, Permit permit, BlockerList blockers) {
    if (!reports.isRelay(permit.region())) {
      return;
    }
    boolean isRegionStop = SignalledStops.isRegionStop(image, permit);
    for (Node node : image.getNodes()) {
      Permit open = image.findOpenPermit(node.nodeId());
      if (!isRegionStop
          && node.region().equals(permit.region())
          && node.nodeId() != permit.nodeId()
          && reports.isUp(node.nodeId())
          && (open == null
              || !open.state().isActive()
              || open.state() == Permit.State.RECOVERING)) {
        return;
      }
    }
    blockers.addNode(permit.nodeId(), "is the last relay between the two other regions", null);
  }

  /**
   * A move's target counts, unless the move is still copying and waits for the permit's node, whose
   * permit is active or which is out of sync. The permit must then not wait for that move.
   */
  private static List<ReplicaId> listCountedMembers(Partition partition, boolean delaysMove) {
    Move move = partition.move();
    return move != null && move.phase() == Move.Phase.COPYING && delaysMove
        ? partition.replicas()
        : partition.getMembers();
  }

  /** Checks that the node's new process serves, and is in sync in every group in which it votes. */
  void checkRelease(
      MetadataImage image,
      Permit permit,
      List<Partition> partitions,
      Evidence evidence,
      BlockerList blockers) {
    Node node = image.getNode(permit.nodeId());
    Wire.AgentResponse response = evidence.findResponse(node.nodeId());
    if (response == null
        || response.getIncarnation() != node.incarnation()
        || !response.getIsServing()) {
      blockers.addNode(node.nodeId(), "has not finished starting", null);
      return;
    }
    for (Partition partition : partitions) {
      for (ReplicaId member : listCountedMembers(partition, permit.state().isActive())) {
        if (member.nodeId() == node.nodeId()) {
          checkRecovery(image, partition, member, evidence, blockers);
        }
      }
    }
  }

  /**
   * A move's target votes before the placement says so, and only its leader can tell since when.
   */
  private static void checkRecovery(
      MetadataImage image,
      Partition partition,
      ReplicaId member,
      Evidence evidence,
      BlockerList blockers) {
    GroupView view = blockers.requireView(evidence, partition);
    if (!partition.replicas().contains(member)
        && (view == null || !view.voters().contains(member))) {
      return;
    }
    if (image.isLost(member)) {
      blockers.addNode(member.nodeId(), "is rebuilding its replicas on a new disk", partition);
    } else if (view != null) {
      blockers.requireInSync(evidence, partition, view, List.of(member));
    }
  }
}
