package io.stretchlog.replication.host;

import static io.stretchlog.replication.api.Groups.NO_NODE;

import io.stretchlog.health.NodeStatus;
import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.health.RoutingPolicy;
import io.stretchlog.health.RoutingPolicy.Voter;
import io.stretchlog.raft.MemberStatus;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Transfers this node's leaderships to the nodes that {@link RoutingPolicy} selects: quickly when
 * this node should not lead, and gradually to a preferred leader. It needs no controller.
 */
public final class LeaderBalancer {
  /** Transfers per call. Each pauses one partition's writes for about two round trips. */
  private static final int MAX_RETURN_COUNT = 100;

  private static final int MIN_RETURN_COUNT = 8;
  private static final int MAX_HANDOVER_COUNT = 1000;

  private final LoopContext context;
  private final ReplicaHealth health;
  private int lastReturnCount;

  LeaderBalancer(LoopContext context) {
    this.context = context;
    health = context.health();
  }

  /** Transfers the groups that this node should not lead, if there can be any. */
  public void handOverLeaderships(Collection<Replica> replicas) {
    NodeStatus status = health.getStatus(context.nodeId());
    if (status.isImpaired() || status.isDraining() || health.hasAnyLinkFault()) {
      int remainingCount = MAX_HANDOVER_COUNT / context.loopCount();
      for (Replica replica : replicas) {
        if (startTransfer(replica, NO_NODE) && --remainingCount == 0) {
          return;
        }
      }
    }
  }

  /**
   * Starts transfers to preferred leaders, spread over {@code periodMillis} so that few writes are
   * paused at once. Their number doubles per call, because a restarted target's code is still cold.
   */
  public void returnLeaderships(Collection<Replica> replicas, long periodMillis) {
    List<Replica> dueReplicas =
        replicas.stream()
            .filter(replica -> selectTarget(replica, replica.getPreferredLeaderNodeId()) != NO_NODE)
            // A new leader would start the transfer of a large batch again.
            .filter(replica -> !context.links().isTransferring(replica.getGroupId()))
            .limit(
                Math.clamp(
                    2L * lastReturnCount,
                    Math.ceilDiv(MIN_RETURN_COUNT, context.loopCount()),
                    MAX_RETURN_COUNT / context.loopCount()))
            .toList();
    lastReturnCount = dueReplicas.size();
    for (int i = 0; i < lastReturnCount; i++) {
      Replica replica = dueReplicas.get(i);
      context
          .loop()
          .scheduleMillis(
              periodMillis * i / lastReturnCount,
              () -> startTransfer(replica, replica.getPreferredLeaderNodeId()));
    }
  }

  private boolean startTransfer(Replica replica, int preferredNodeId) {
    int targetNodeId = selectTarget(replica, preferredNodeId);
    if (targetNodeId == NO_NODE) {
      return false;
    }
    // Without this node's unsynced entries, the target needs the vote of the other follower.
    boolean isStarted =
        health.hasImpairedDisk() && listFollowers(replica.getRaft(), preferredNodeId).size() >= 2
            ? replica.modifyRaft().transferLeadershipWithoutSync(targetNodeId)
            : replica.modifyRaft().transferLeadership(targetNodeId);
    if (isStarted) {
      context.stats().leadershipTransferCount++;
    }
    return isStarted;
  }

  /** Returns the node that should replace this one as the group's leader, or {@code NO_NODE}. */
  private int selectTarget(Replica replica, int preferredNodeId) {
    int nodeId = context.nodeId();
    RaftNode raft = replica.getRaft();
    if (preferredNodeId == nodeId
        || replica.isClosed()
        || !raft.canPropose()
        || !raft.isLeaderReady()) {
      return NO_NODE;
    }
    // A large snapshot slows whichever link it takes, and at level 0 it is not known to be in
    // flight.
    boolean hasLinkFault =
        !replica.isSendingSnapshot()
            && context.sessions().getFeatureLevel() >= FeatureLevel.LEVEL_1
            && raft.getConfiguration().voters().stream()
                .anyMatch(voter -> health.hasLinkFault(voter.nodeId()));
    boolean isCatchingUp =
        health.isBackfilling()
            && replica.getPreferredLeaderNodeId() != nodeId
            && !health.shouldCampaign();
    List<Voter> followers = listFollowers(raft, preferredNodeId);
    int targetNodeId =
        RoutingPolicy.selectLeader(
            replica.getGroupId(),
            new Voter(nodeId, health.getStatus(nodeId), hasLinkFault, isCatchingUp),
            followers,
            preferredNodeId);
    return targetNodeId == nodeId ? NO_NODE : targetNodeId;
  }

  private List<Voter> listFollowers(RaftNode raft, int preferredNodeId) {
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
                isCatchingUp(member, preferredNodeId)));
      }
    }
    return followers;
  }

  /**
   * A backfilling follower counts as healthy only if it is {@code preferredNodeId} and its link has
   * no queue. Writes do not wait for a follower behind a queue, but they would wait for a leader.
   */
  private boolean isCatchingUp(MemberStatus member, int preferredNodeId) {
    int nodeId = member.replica().nodeId();
    boolean hasGaps = member.gapFreeIndex() < member.matchIndex();
    // An overload stalls the backfill, and then the follower does not report it.
    boolean isBackfilling =
        health.getStatus(nodeId).reason() == NodeStatus.Reason.BACKFILLING
            || (hasGaps && health.getLinkLoad().isOverloaded());
    return isBackfilling ? nodeId != preferredNodeId || health.isCongested(nodeId) : hasGaps;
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
