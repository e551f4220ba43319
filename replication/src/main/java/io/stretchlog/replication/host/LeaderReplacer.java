package io.stretchlog.replication.host;

import io.stretchlog.health.NodeStatus;
import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.health.RoutingPolicy;
import io.stretchlog.health.RoutingPolicy.Voter;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.proto.GroupMessage;
import io.stretchlog.transport.FeatureLevel;
import java.util.Collection;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * Lets two followers replace an impaired leader without its help. One asks the other. If that one
 * agrees, both treat the leader as disconnected until they have elected a new one. To Raft this is
 * only message loss, and a follower that is alone in its judgement keeps following.
 */
public final class LeaderReplacer {
  /** In election timeouts: how long a leader is ignored at most. */
  private static final int ATTEMPT_PERIOD_COUNT = 2;

  /** In election timeouts: the pause after an attempt that has elected nobody. */
  private static final int BACKOFF_PERIOD_COUNT = 75;

  private static final int MAX_REQUEST_COUNT = 1000;

  private final LoopContext context;
  private final ReplicaHealth health;

  /** The groups with a recent attempt. */
  private final LongHashSet attemptedGroupIds = new LongHashSet();

  LeaderReplacer(LoopContext context) {
    this.context = context;
    health = context.health();
  }

  /** Asks the other follower of each group whose leader should be replaced. */
  public void requestReplacements(Collection<Replica> replicas) {
    if (!health.hasImpairedNode() || context.sessions().getFeatureLevel() < FeatureLevel.LEVEL_1) {
      return;
    }
    replicas.stream()
        .filter(this::shouldReplaceLeader)
        .limit(MAX_REQUEST_COUNT)
        .forEach(this::sendRequest);
  }

  private void sendRequest(Replica replica) {
    GroupMessage request =
        createEnvelope(replica).setReplacementRequestTerm(replica.getRaft().getTerm()).build();
    listFollowers(replica).forEach(voter -> context.links().send(voter.nodeId(), request));
  }

  public void handleRequest(int senderNodeId, Replica replica, long term) {
    RaftNode raft = replica.getRaft();
    boolean hasLostLeader =
        raft.getLeader() == null
            && raft.getTerm() == term
            && replica.hasCaughtUp()
            && raft.getConfiguration().isVoter(raft.getSelf());
    boolean agrees =
        isFromOtherFollower(senderNodeId, replica, term) && shouldReplaceLeader(replica);
    if (hasLostLeader || agrees) {
      context
          .links()
          .send(senderNodeId, createEnvelope(replica).setReplacementStartTerm(term).build());
    }
    if (agrees) {
      startElection(replica);
    }
  }

  public void handleStart(int senderNodeId, Replica replica, long term) {
    if (isFromOtherFollower(senderNodeId, replica, term)) {
      startElection(replica);
    }
  }

  private void startElection(Replica replica) {
    long groupId = replica.getGroupId();
    long periodMillis = context.options().raft().electionTimeoutMillis();
    attemptedGroupIds.add(groupId);
    replica.ignoreLeader();
    Runnable endAttempt =
        () -> {
          long backoffMillis = replica.stopIgnoringNode() ? BACKOFF_PERIOD_COUNT * periodMillis : 0;
          context.loop().scheduleMillis(backoffMillis, () -> attemptedGroupIds.remove(groupId));
        };
    context.loop().scheduleMillis(ATTEMPT_PERIOD_COUNT * periodMillis, endAttempt);
  }

  private boolean isFromOtherFollower(int senderNodeId, Replica replica, long term) {
    return isVotingFollower(replica)
        && replica.getRaft().getTerm() == term
        && listFollowers(replica).stream().anyMatch(voter -> voter.nodeId() == senderNodeId);
  }

  private boolean shouldReplaceLeader(Replica replica) {
    int leaderNodeId = replica.getLeaderNodeId();
    NodeStatus status = health.getStatus(leaderNodeId);
    // A node that reports a fault of its disk transfers its leaderships, which is faster.
    return status.isImpaired()
        && status.reason() != Reason.SLOW_DISK
        && status.reason() != Reason.DISK_FULL
        && isVotingFollower(replica)
        && replica.hasCaughtUp()
        && !attemptedGroupIds.contains(replica.getGroupId())
        && RoutingPolicy.hasFasterQuorum(describeVoter(leaderNodeId), listFollowers(replica));
  }

  private static boolean isVotingFollower(Replica replica) {
    RaftNode raft = replica.getRaft();
    return raft.getLeader() != null
        && !raft.isLeader()
        && !raft.getConfiguration().isJoint()
        && raft.getConfiguration().isVoter(raft.getSelf());
  }

  /** Returns this replica and the connected voters other than the leader. */
  private List<Voter> listFollowers(Replica replica) {
    return replica.getRaft().getConfiguration().voters().stream()
        .map(ReplicaId::nodeId)
        .filter(nodeId -> nodeId != replica.getLeaderNodeId())
        .filter(nodeId -> nodeId == context.nodeId() || replica.isPeerConnected(nodeId))
        .map(this::describeVoter)
        .toList();
  }

  private Voter describeVoter(int nodeId) {
    return new Voter(nodeId, health.getStatus(nodeId), health.hasLinkFault(nodeId), false);
  }

  private static GroupMessage.Builder createEnvelope(Replica replica) {
    return GroupMessage.newBuilder().setGroupId(replica.getGroupId());
  }
}
