package io.stretchlog.metadata;

import io.stretchlog.raft.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The placement of one Raft group: a topic's partition, or the controller group.
 *
 * @param replicas one per region, ordered by region; includes the source of a move until it ends
 * @param initialVoters the replicas that the group was created with
 * @param generation the highest {@link ReplicaId#generation} ever assigned in this group
 * @param recoveryGeneration the generation of the last recovery from a single copy, or 0. A replica
 *     of this or a later generation must not reuse data from before that recovery.
 */
public record Partition(
    long groupId,
    UUID topicId,
    int partitionIndex,
    List<ReplicaId> replicas,
    int preferredLeaderNodeId,
    List<ReplicaId> initialVoters,
    int generation,
    int recoveryGeneration,
    @Nullable Move move) {

  public static final long CONTROLLER_GROUP_ID = 0;

  /** The number of regions, and so of voters in each group. */
  public static final int REPLICA_COUNT = 3;

  /**
   * A recovery of the controllers can add this to {@link #generation}. It exceeds the number of a
   * partition's moves.
   */
  public static final int SKIPPED_GENERATION_COUNT = 1 << 20;

  public Partition {
    replicas = List.copyOf(replicas);
    initialVoters = List.copyOf(initialVoters);
    if (!hasOnePerRegion(replicas)) {
      throw new IllegalArgumentException(
          "group "
              + groupId
              + " needs exactly one replica in each of 3 regions, but has "
              + replicas);
    }
    if (move != null && !replicas.contains(move.source())) {
      throw new IllegalArgumentException("group " + groupId + " has no replica " + move.source());
    }
  }

  /** Returns a new group's placement. */
  public static Partition create(
      long groupId,
      UUID topicId,
      int partitionIndex,
      List<ReplicaId> replicas,
      int preferredLeaderNodeId) {
    List<ReplicaId> voters =
        List.copyOf(replicas.stream().sorted(Comparator.comparing(ReplicaId::region)).toList());
    return new Partition(
        groupId, topicId, partitionIndex, voters, preferredLeaderNodeId, voters, 0, 0, null);
  }

  /** Returns whether {@code voters} are three replicas in three regions. */
  public static boolean hasOnePerRegion(List<ReplicaId> voters) {
    return voters.size() == REPLICA_COUNT
        && !voters.get(0).region().equals(voters.get(1).region())
        && !voters.get(0).region().equals(voters.get(2).region())
        && !voters.get(1).region().equals(voters.get(2).region());
  }

  /** Returns the replica in {@code region}, or null for an unknown region. */
  public @Nullable ReplicaId findReplicaInRegion(String region) {
    for (ReplicaId replica : replicas) {
      if (replica.region().equals(region)) {
        return replica;
      }
    }
    return null;
  }

  /** Returns the replicas and the target of a move. */
  public List<ReplicaId> getMembers() {
    return move == null
        ? replicas
        : Stream.concat(replicas.stream(), Stream.of(move.target())).toList();
  }

  /** Returns whether any member is on the node, whatever its disk. */
  public boolean hasMemberOn(int nodeId) {
    for (ReplicaId member : getMembers()) {
      if (member.nodeId() == nodeId) {
        return true;
      }
    }
    return false;
  }

  /** Returns the member on the given node and disk, or null. */
  public @Nullable ReplicaId findMember(int nodeId, long diskId) {
    for (ReplicaId member : getMembers()) {
      if (member.nodeId() == nodeId && member.diskId() == diskId) {
        return member;
      }
    }
    return null;
  }

  /** Returns the voters once the move, if any, has completed. */
  public List<ReplicaId> getTargetVoters() {
    Move current = move;
    return current == null
        ? replicas
        : replicas.stream()
            .map(replica -> replica.equals(current.source()) ? current.target() : replica)
            .toList();
  }

  /** Returns the nodes of the replicas, preferred leader first. */
  public List<Integer> getReplicaNodeIds() {
    List<Integer> nodeIds = new ArrayList<>(REPLICA_COUNT);
    for (ReplicaId replica : replicas) {
      nodeIds.add(replica.nodeId() == preferredLeaderNodeId ? 0 : nodeIds.size(), replica.nodeId());
    }
    return nodeIds;
  }

  /** Returns this placement with {@code newMove}; null abandons the current move. */
  public Partition withMove(@Nullable Move newMove) {
    int newGeneration =
        newMove == null ? generation : Math.max(generation, newMove.target().generation());
    return new Partition(
        groupId,
        topicId,
        partitionIndex,
        replicas,
        preferredLeaderNodeId,
        initialVoters,
        newGeneration,
        recoveryGeneration,
        newMove);
  }

  public Partition withPreferredLeader(int nodeId) {
    return new Partition(
        groupId,
        topicId,
        partitionIndex,
        replicas,
        nodeId,
        initialVoters,
        generation,
        recoveryGeneration,
        move);
  }

  /** Returns how many generations up to {@code last} were assigned after the last recovery. */
  public int countGenerationsSinceRecovery(int last) {
    return (last - recoveryGeneration) % SKIPPED_GENERATION_COUNT;
  }

  /** Returns this placement, whose later replicas will exceed {@code minGeneration}. */
  public Partition withMinGeneration(int minGeneration) {
    return new Partition(
        groupId,
        topicId,
        partitionIndex,
        replicas,
        preferredLeaderNodeId,
        initialVoters,
        Math.max(generation, minGeneration),
        recoveryGeneration,
        move);
  }

  /** Returns this placement with other replicas and no move. The preferred region is kept. */
  public Partition withReplicas(List<ReplicaId> newReplicas) {
    int leaderNodeId = preferredLeaderNodeId;
    int newGeneration = generation;
    for (ReplicaId replica : newReplicas) {
      ReplicaId predecessor = findReplicaInRegion(replica.region());
      if (predecessor != null && predecessor.nodeId() == preferredLeaderNodeId) {
        leaderNodeId = replica.nodeId();
      }
      newGeneration = Math.max(newGeneration, replica.generation());
    }
    return new Partition(
        groupId,
        topicId,
        partitionIndex,
        newReplicas,
        leaderNodeId,
        initialVoters,
        newGeneration,
        recoveryGeneration,
        null);
  }

  /** Returns this placement after a recovery from a single copy. The preferred region is kept. */
  public Partition withRecovery(List<ReplicaId> newReplicas) {
    return new Partition(
        groupId,
        topicId,
        partitionIndex,
        newReplicas,
        withReplicas(newReplicas).preferredLeaderNodeId(),
        initialVoters,
        generation + 1,
        generation + 1,
        null);
  }
}
