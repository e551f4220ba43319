package io.stretchlog.replication.api;

import io.stretchlog.raft.ReplicaId;
import java.util.List;

/**
 * One replica's view of its group.
 *
 * @param isLeader whether this replica leads and has committed an entry of its term
 * @param outgoingVoters the old voters of a joint configuration, otherwise empty
 * @param configurationIndex index of the latest configuration entry, which may be uncommitted
 * @param replicas the progress of every member, this one included; empty unless {@code isLeader}
 */
public record GroupStatus(
    long term,
    int leaderNodeId,
    boolean isLeader,
    long lastIndex,
    long lastTerm,
    long commitIndex,
    List<ReplicaId> voters,
    List<ReplicaId> outgoingVoters,
    List<ReplicaId> learners,
    long configurationIndex,
    List<ReplicaProgress> replicas) {

  /**
   * A member as its leader sees it.
   *
   * @param isConnected whether it has answered in this term, in the current peer session
   * @param incarnation the process incarnation of that session
   * @param matchIndex the highest index that it has durably acknowledged
   * @param gapFreeIndex the highest index up to which it holds all data; at most {@code matchIndex}
   */
  public record ReplicaProgress(
      ReplicaId replica,
      boolean isConnected,
      long incarnation,
      long matchIndex,
      long gapFreeIndex) {}
}
