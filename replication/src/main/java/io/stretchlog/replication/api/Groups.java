package io.stretchlog.replication.api;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.storage.api.OffsetRange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The Raft groups that one loop owns, as the layers above use them. Every method must be called on
 * that loop, and every callback runs there, possibly before the method returns.
 */
public interface Groups extends GroupClient {
  /** Value of a node id when no node is known. */
  int NO_NODE = -1;

  /**
   * Starts the local replica from its stored state, if it has any.
   *
   * @param initialVoters the voters that the group was created with; empty for a replica that a
   *     move added, which learns the configuration from the leader
   * @param preferredLeaderNodeId the replica that campaigns first in a new group
   */
  void openGroup(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      StateMachine stateMachine);

  /** Returns the groups whose local replica a peer has contradicted; those are detached. */
  List<Long> listStoppedGroupIds();

  /** Changes the node to which the leadership of an open group gradually returns. */
  void setPreferredLeader(long groupId, int nodeId);

  /** Stops the local replica, if it is open, and deletes its Raft state. */
  void deleteGroup(long groupId);

  /** Returns the ids of the open groups, ascending. */
  List<Long> listOpenGroupIds();

  /** Returns this node's identity in the group, or null if the group is not open. */
  @Nullable ReplicaId findIdentity(long groupId);

  /** Returns the ids of the groups that are open or have stored state. */
  List<Long> listStoredGroupIds();

  /**
   * Returns at least the groups that were opened or deleted, or whose {@link #getStatus} has
   * changed, since the previous call. A loop has one caller, which owns the result.
   */
  Set<Long> pollChangedGroupIds();

  /**
   * Appends {@code command} only if this replica leads {@code term}; it is never forwarded or
   * resent, so it is applied in that term's sequence or not at all.
   */
  void proposeAsLeader(long groupId, long term, byte[] command, ProposalCallback callback);

  /**
   * Returns whether the local replica receives no entries because it has left the group or has not
   * joined it yet. Proposals then take the path of a node without a replica, and so must reads.
   */
  boolean isDetached(long groupId);

  /** Returns whether {@link #hasCaughtUpWithLeader} has held since the replica was opened. */
  boolean hasCaughtUp(long groupId);

  /**
   * Returns whether the local replica has a leader, and has applied every entry that was committed
   * when it last found that leader. False from each loss or change of the leader until then.
   */
  boolean hasCaughtUpWithLeader(long groupId);

  /** Returns the node that leads the group as far as this node knows, or {@link #NO_NODE}. */
  int getLeaderNodeId(long groupId);

  /** Returns the local replica's view of the group, or null if the group is not open. */
  @Nullable GroupStatus getStatus(long groupId);

  /** Starts a leadership transfer. Returns false unless this replica leads and the target votes. */
  boolean transferLeadership(long groupId, int targetNodeId);

  /**
   * Takes the next step towards the given membership: a learner change directly, a voter change by
   * joint consensus. Idempotent; call it again until {@link #getStatus} shows the result.
   *
   * @return null if a step was started or none is needed, otherwise the reason for the refusal
   */
  @Nullable String changeMembership(long groupId, List<ReplicaId> voters, List<ReplicaId> learners);

  /**
   * Last resort after a majority is lost for good: see {@link
   * io.stretchlog.raft.RaftNode#forceConfiguration}.
   *
   * @return null on success, otherwise the reason for the refusal
   */
  @Nullable String forceVoters(long groupId, List<ReplicaId> voters);

  /** Returns whether the local replica is open and lacks committed data. */
  boolean hasGaps(long groupId);

  /** See {@link StateMachine#getGaps}. The group must be open. */
  List<OffsetRange> getGaps(long groupId);

  /** See {@link StateMachine#abandonGaps}. The group must be open. */
  void abandonGaps(long groupId, List<OffsetRange> ranges, Runnable onDurable);

  /** Reports that {@link StateMachine#getGapFreeIndex} has changed. */
  void onGapsChanged(long groupId);

  /** Returns this loop's view of the nodes' health. */
  ReplicaHealth getReplicaHealth();

  /** See {@link NodeGroups#getHealth}. Only the core loop may call it. */
  NodeHealth getHealth();

  /** See {@link NodeGroups#getCongestionMonitor}. Only the core loop may call it. */
  CongestionMonitor getCongestionMonitor();
}
