package io.stretchlog.replication;

import static io.stretchlog.replication.Groups.NO_NODE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stretchlog.raft.MemberStatus;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.transport.PeerFlags;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Hands leaderships over: quickly when this node must not lead, and gradually to a preferred leader
 * that has been stable. It needs no controller.
 */
final class LeaderBalancer {
  /** Transfers per call. Each pauses one partition's writes for about two round trips. */
  private static final int MAX_RETURN_COUNT = 100;

  private static final int MAX_EVACUATION_COUNT = 1000;
  private static final int MAX_DELAY_DOUBLINGS = 4;
  private static final long FLAP_MEMORY_NANOS = MILLISECONDS.toNanos(600_000);

  private static final int UNAVAILABLE_FLAGS = PeerFlags.DRAINING | PeerFlags.DISK_FULL;

  private static final class PeerStability {
    long changedNanos;
    int disconnectionCount;
  }

  private final HostContext context;
  private final Int2ObjectHashMap<PeerStability> peers = new Int2ObjectHashMap<>();

  LeaderBalancer(HostContext context) {
    this.context = context;
  }

  void onPeerConnected(int nodeId) {
    getStability(nodeId).changedNanos = context.loop().nanoTime();
  }

  void onPeerDisconnected(int nodeId) {
    PeerStability peer = getStability(nodeId);
    boolean wasStable = context.loop().nanoTime() - peer.changedNanos > FLAP_MEMORY_NANOS;
    peer.disconnectionCount = wasStable ? 1 : peer.disconnectionCount + 1;
  }

  /** Hands over the groups that have a faster quorum, or all groups if {@code mustEvacuate}. */
  void handOverLeaderships(Collection<Replica> replicas, boolean mustEvacuate) {
    startTransfers(
        replicas,
        MAX_EVACUATION_COUNT,
        replica ->
            transferToFasterNode(replica)
                || (mustEvacuate && transferTo(replica, findEvacuationTarget(replica))));
  }

  void returnLeaderships(Collection<Replica> replicas) {
    startTransfers(
        replicas, MAX_RETURN_COUNT, replica -> transferTo(replica, findReturnTarget(replica)));
  }

  private void startTransfers(
      Collection<Replica> replicas, int maxCount, Predicate<Replica> startTransfer) {
    int remainingCount = maxCount;
    for (Replica replica : replicas) {
      RaftNode raft = replica.getRaft();
      if (raft.canPropose() && raft.isLeaderReady() && startTransfer.test(replica)) {
        context.stats().leadershipTransferCount++;
        if (--remainingCount == 0) {
          return;
        }
      }
    }
  }

  private boolean transferToFasterNode(Replica replica) {
    if (!context.slowDisk().shouldHandOver(replica.getRaft())) {
      return false;
    }
    List<MemberStatus> candidates = listCandidates(replica, UNAVAILABLE_FLAGS);
    // The target needs the vote of the other follower.
    return candidates.size() >= 2
        && replica.modifyRaft().transferLeadershipWithoutSync(chooseSuccessor(replica, candidates));
  }

  private static boolean transferTo(Replica replica, int targetNodeId) {
    return targetNodeId != NO_NODE && replica.modifyRaft().transferLeadership(targetNodeId);
  }

  private int findEvacuationTarget(Replica replica) {
    List<MemberStatus> candidates = listCandidates(replica, UNAVAILABLE_FLAGS);
    List<MemberStatus> fastCandidates =
        candidates.stream()
            .filter(member -> !context.slowDisk().isPeerSlow(member.replica().nodeId()))
            .toList();
    return chooseSuccessor(replica, fastCandidates.isEmpty() ? candidates : fastCandidates);
  }

  private int findReturnTarget(Replica replica) {
    int nodeId = replica.getPreferredLeaderNodeId();
    if (nodeId == context.nodeId() || !isStable(nodeId) || context.slowDisk().isPeerSlow(nodeId)) {
      return NO_NODE;
    }
    // A transfer delays all responses of a client connection. One per filled gap would spread those
    // delays over the whole backfill; see journal/backfill-pacing.md.
    return listCandidates(replica, UNAVAILABLE_FLAGS | PeerFlags.BACKFILLING).stream()
            .anyMatch(member -> member.replica().nodeId() == nodeId && isGapFree(member))
        ? nodeId
        : NO_NODE;
  }

  private static int chooseSuccessor(Replica replica, List<MemberStatus> candidates) {
    if (candidates.isEmpty()) {
      return NO_NODE;
    }
    int index = Math.floorMod(replica.getGroupId() / 3, candidates.size());
    return candidates.get(index).replica().nodeId();
  }

  private List<MemberStatus> listCandidates(Replica replica, int excludedFlags) {
    RaftNode raft = replica.getRaft();
    List<MemberStatus> candidates = new ArrayList<>();
    for (MemberStatus member : raft.listMemberStatuses()) {
      int nodeId = member.replica().nodeId();
      if (nodeId != context.nodeId()
          && member.isConnected()
          && raft.getConfiguration().voters().contains(member.replica())
          && isCurrent(member, raft)
          && (context.transport().getPeerFlags(nodeId) & excludedFlags) == 0) {
        candidates.add(member);
      }
    }
    return candidates;
  }

  /** A follower that still needs a snapshot would prolong the pause of a transfer. */
  private static boolean isCurrent(MemberStatus member, RaftNode raft) {
    return member.matchIndex() + 1 >= raft.getFirstRetainedIndex();
  }

  private static boolean isGapFree(MemberStatus member) {
    return member.gapFreeIndex() >= member.matchIndex();
  }

  private boolean isStable(int nodeId) {
    PeerStability peer = peers.get(nodeId);
    if (peer == null || !context.links().isConnected(nodeId)) {
      return false;
    }
    int doublings = Math.clamp(peer.disconnectionCount - 1, 0, MAX_DELAY_DOUBLINGS);
    return context.loop().nanoTime() - peer.changedNanos
        >= MILLISECONDS.toNanos(context.options().leaderReturnDelayMillis() << doublings);
  }

  private PeerStability getStability(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new PeerStability());
  }
}
