package io.stretchlog.replication.host;

import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one replica knows while it has no leader: since when, and whether it is still a member. */
final class LeaderTracker {
  private final Replica replica;
  private final LoopContext context;
  private final Forwarder forwarder;
  private LeaderCounts.Leader reportedLeader = LeaderCounts.Leader.NONE;
  private long leaderLostNanos;

  /** Whether a leader has reported that this replica is not a member, since it last had one. */
  private boolean isExcluded;

  LeaderTracker(Replica replica, LoopContext context, Forwarder forwarder) {
    this.replica = replica;
    this.context = context;
    this.forwarder = forwarder;
    leaderLostNanos = context.loop().nanoTime();
  }

  void recordLeader(@Nullable ReplicaId leader) {
    if (leader == null && reportedLeader != LeaderCounts.Leader.NONE) {
      leaderLostNanos = context.loop().nanoTime();
    }
    context.leaderCounts().addReplicas(reportedLeader, -1);
    reportedLeader = LeaderCounts.classifyLeader(leader, context.nodeId());
    context.leaderCounts().addReplicas(reportedLeader, 1);
    isExcluded &= leader == null;
  }

  void close() {
    context.leaderCounts().addReplicas(reportedLeader, -1);
  }

  boolean isExcluded() {
    return isExcluded;
  }

  /**
   * Returns whether the leaderless replica can expect entries again. A leader does not send the
   * entry that removes a replica to that replica, so an outgoing voter assumes its removal.
   */
  boolean expectsLeader() {
    RaftNode raft = replica.getRaft();
    Configuration configuration = raft.getConfiguration();
    return !isExcluded
        && !raft.isStopped()
        && (configuration.voters().contains(raft.getSelf())
            || configuration.learners().contains(raft.getSelf()));
  }

  /** Returns whether the last reported leader was lost before the time that requests are held. */
  boolean isHoldExpired() {
    return reportedLeader == LeaderCounts.Leader.NONE
        && context.loop().nanoTime() - leaderLostNanos
            > TimeUnit.MILLISECONDS.toNanos(context.options().holdMillis());
  }

  /** A replica that was unreachable during its removal learns of it only by asking. */
  void queryMembershipIfLeaderless() {
    if (replica.isHoldExpired() && !isExcluded) {
      replica.getMessenger().sendMembershipQueries();
    }
  }

  /** Changes only the routing of requests, so a stale answer is harmless. */
  void onExcluded() {
    if (replica.getRaft().getLeader() == null) {
      isExcluded = true;
      replica.getStateMachine().onDetached();
      forwarder.reroute(replica.getGroupId());
    }
  }

  /** Two abandoned copies are a majority of their configuration, and would acknowledge writes. */
  void onAbandoned(int generation) {
    RaftNode raft = replica.getRaft();
    if (generation == raft.getSelf().generation() && !raft.isStopped()) {
      replica.modifyRaft().stopAsDiverged("a single-copy recovery has abandoned it");
      onExcluded();
    }
  }
}
