package io.stretchlog.replication;

import static io.stretchlog.replication.Groups.NO_NODE;

import io.stretchlog.raft.MemberStatus;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.health.NodeHealth;
import io.stretchlog.replication.health.NodeStatus;
import io.stretchlog.replication.health.RoutingPolicy;
import io.stretchlog.replication.health.RoutingPolicy.Voter;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Transfers this node's leaderships to the nodes that {@link RoutingPolicy} selects: quickly when
 * this node should not lead, and gradually to a preferred leader. It needs no controller.
 */
final class LeaderBalancer {
  /** Transfers per call. Each pauses one partition's writes for about two round trips. */
  private static final int MAX_RETURN_COUNT = 100;

  private static final int MAX_HANDOVER_COUNT = 1000;

  private final HostContext context;
  private final NodeHealth health;

  LeaderBalancer(HostContext context) {
    this.context = context;
    health = context.health();
  }

  /** Transfers the groups that this node should not lead, if there can be any. */
  void handOverLeaderships(Collection<Replica> replicas) {
    NodeStatus status = health.getStatus(context.nodeId());
    if (status.isImpaired() || status.isDraining() || health.hasAnyLinkFault()) {
      startTransfers(replicas, MAX_HANDOVER_COUNT, false);
    }
  }

  void returnLeaderships(Collection<Replica> replicas) {
    startTransfers(replicas, MAX_RETURN_COUNT, true);
  }

  private void startTransfers(Collection<Replica> replicas, int maxCount, boolean usesPreference) {
    int remainingCount = maxCount;
    for (Replica replica : replicas) {
      RaftNode raft = replica.getRaft();
      if (raft.canPropose()
          && raft.isLeaderReady()
          && startTransfer(
              replica, usesPreference ? replica.getPreferredLeaderNodeId() : NO_NODE)) {
        context.stats().leadershipTransferCount++;
        if (--remainingCount == 0) {
          return;
        }
      }
    }
  }

  private boolean startTransfer(Replica replica, int preferredNodeId) {
    int nodeId = context.nodeId();
    if (preferredNodeId == nodeId) {
      return false;
    }
    RaftNode raft = replica.getRaft();
    // A large snapshot slows whichever link it takes, and at level 0 it is not known to be in
    // flight.
    boolean hasLinkFault =
        !replica.isSendingSnapshot()
            && context.transport().getFeatureLevel() >= FeatureLevel.LEVEL_1
            && raft.getConfiguration().voters().stream()
                .anyMatch(voter -> health.hasLinkFault(voter.nodeId()));
    List<Voter> followers = listFollowers(raft);
    int targetNodeId =
        RoutingPolicy.selectLeader(
            replica.getGroupId(),
            new Voter(nodeId, health.getStatus(nodeId), hasLinkFault, false),
            followers,
            preferredNodeId);
    if (targetNodeId == nodeId) {
      return false;
    }
    // Without this node's unsynced entries, the target needs the vote of the other follower.
    return health.hasImpairedDisk() && followers.size() >= 2
        ? replica.modifyRaft().transferLeadershipWithoutSync(targetNodeId)
        : replica.modifyRaft().transferLeadership(targetNodeId);
  }

  private List<Voter> listFollowers(RaftNode raft) {
    List<ReplicaId> voters = raft.getConfiguration().voters();
    List<Voter> followers = new ArrayList<>();
    for (MemberStatus member : raft.listMemberStatuses()) {
      int nodeId = member.replica().nodeId();
      // A follower that still needs a snapshot would prolong the pause of a transfer.
      if (nodeId != context.nodeId()
          && member.isConnected()
          && voters.contains(member.replica())
          && !needsSnapshot(member, raft)) {
        followers.add(
            new Voter(
                nodeId,
                health.getStatus(nodeId),
                health.hasLinkFault(nodeId)
                    || voters.stream().anyMatch(voter -> hasLinkFault(nodeId, voter.nodeId())),
                member.gapFreeIndex() < member.matchIndex()));
      }
    }
    return followers;
  }

  private static boolean needsSnapshot(MemberStatus member, RaftNode raft) {
    return member.matchIndex() + 1 < raft.getFirstRetainedIndex();
  }

  /** Returns whether a follower suspects a voter that is known to serve other nodes well. */
  private boolean hasLinkFault(int followerNodeId, int voterNodeId) {
    return health.isSuspectedBy(followerNodeId, voterNodeId)
        && (health.hasLinkFault(voterNodeId) || !health.getStatus(voterNodeId).isImpaired());
  }
}
