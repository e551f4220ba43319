package io.stretchlog.health;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/**
 * Chooses gateways, leaders and replica paths from node statuses. The functions are pure, so nodes
 * with the same statuses agree without a message. None avoids a node unless there is a better one.
 */
public final class RoutingPolicy {
  /** Consecutive partitions get the same substitute, so that a client needs few new connections. */
  private static final int ROUTING_RANGE_SIZE = 8;

  /** However small a region is, its clients leave this many degraded brokers for a healthy one. */
  private static final int MIN_AVOIDED_COUNT = 2;

  /**
   * A voter of a group.
   *
   * @param hasLinkFault whether its link to another voter is cut or slow
   * @param isCatchingUp whether its gaps or its backfill make it a worse leader of the group
   */
  public record Voter(int nodeId, NodeStatus status, boolean hasLinkFault, boolean isCatchingUp) {}

  /** How suitable a voter is as the leader, from best to worst. */
  private enum LeaderRank {
    HEALTHY,
    RECENTLY_FAILED,
    LINK_FAULT,
    CATCHING_UP,
    SLOW,
    DEGRADED,
    UNAVAILABLE
  }

  private RoutingPolicy() {}

  /**
   * Returns those of a region's serving brokers that clients may use, in the same order.
   *
   * @param brokerCount the number of {@code brokerIds}, plus that of the brokers that are
   *     restarting
   */
  public static List<Integer> selectGatewayCandidates(
      List<Integer> brokerIds, int brokerCount, IntFunction<NodeStatus> statuses) {
    Set<Integer> retainedIds = selectRetainedSuspects(brokerIds, statuses);
    // The brokers of a region share its links, and a substitute needs more of them.
    boolean hasSlowLinks =
        brokerIds.stream().anyMatch(id -> statuses.apply(id).reason() == Reason.SLOW_LINK);
    List<Integer> healthyIds =
        brokerIds.stream()
            .filter(id ->
                !statuses.apply(id).isDegraded()
                    || retainedIds.contains(id)
                    || (hasSlowLinks && statuses.apply(id).reason().concernsLinks()))
            .toList();
    if (healthyIds.size() * 2 >= brokerCount) {
      return healthyIds;
    }
    // If most brokers restart or lack CPU time, their clients would overload the few others too.
    List<Integer> usableIds =
        brokerIds.stream()
            .filter(id ->
                healthyIds.isEmpty()
                    ? canWrite(statuses.apply(id))
                    : healthyIds.contains(id) || mayLackCpuTime(statuses.apply(id)))
            .toList();
    return usableIds.isEmpty() ? brokerIds : usableIds;
  }

  /**
   * Returns the brokers that keep their clients although they are degraded for a reason that load
   * can cause. The clients of the others add at most a quarter to the healthy brokers' load; more
   * would degrade those too. See journal/health-at-scale.md.
   */
  private static Set<Integer> selectRetainedSuspects(
      List<Integer> brokerIds, IntFunction<NodeStatus> statuses) {
    long healthyCount = brokerIds.stream().filter(id -> !statuses.apply(id).isDegraded()).count();
    return brokerIds.stream()
        .filter(id ->
            statuses.apply(id).isDegraded() && statuses.apply(id).reason().canResultFromLoad())
        .skip(healthyCount == 0 ? Long.MAX_VALUE : Math.max(MIN_AVOIDED_COUNT, healthyCount / 4))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the gateway of a group: its replica if that is a candidate, otherwise a substitute.
   *
   * @param candidateIds a result of {@link #selectGatewayCandidates} that is not empty
   */
  public static int selectGateway(
      long groupId,
      List<Integer> replicaNodeIds,
      List<Integer> candidateIds,
      IntFunction<NodeStatus> statuses) {
    for (int nodeId : replicaNodeIds) {
      if (candidateIds.contains(nodeId) && !statuses.apply(nodeId).withholdsGroup(groupId)) {
        return nodeId;
      }
    }
    // Rendezvous hashing: a change to one broker moves only the groups that involve it.
    return Collections.max(
        candidateIds,
        Comparator.<Integer, Boolean>comparing(id -> !statuses.apply(id).withholdsGroup(groupId))
            .thenComparingLong(id -> computeWeight(groupId, id)));
  }

  /**
   * Returns the gateway of a client that uses one broker for all groups, by rendezvous hashing. A
   * restarted broker gets such clients last, because it would get all their groups at once.
   *
   * @param candidateIds a result of {@link #selectGatewayCandidates} that is not empty
   */
  public static int selectClientGateway(
      int clientHash, List<Integer> candidateIds, IntFunction<NodeStatus> statuses) {
    return Collections.max(
        candidateIds,
        Comparator.<Integer, Boolean>comparing(id -> statuses.apply(id).withheldShareCount() == 0)
            .thenComparingLong(id -> computeWeight((long) clientHash * ROUTING_RANGE_SIZE, id)));
  }

  /**
   * Returns the node that should lead a group, which may be the present leader.
   *
   * @param followers the other voters that could take over at once
   */
  public static int selectLeader(
      long groupId, Voter leader, List<Voter> followers, int preferredNodeId) {
    LeaderRank leaderRank = rankLeader(leader);
    LeaderRank bestRank =
        followers.stream()
            .map(RoutingPolicy::rankLeader)
            .min(Comparator.naturalOrder())
            .orElse(LeaderRank.UNAVAILABLE);
    List<Integer> bestNodeIds =
        followers.stream()
            .filter(voter -> rankLeader(voter) == bestRank)
            .map(Voter::nodeId)
            .toList();
    if (bestRank == LeaderRank.HEALTHY && bestNodeIds.contains(preferredNodeId)) {
      return preferredNodeId;
    }
    boolean shouldMove =
        switch (leaderRank) {
          case HEALTHY, RECENTLY_FAILED -> false;
          case SLOW, DEGRADED -> hasFasterQuorum(leader, followers);
          // A node that is catching up still wins an election if it has the longest log.
          case LINK_FAULT, CATCHING_UP -> bestRank == LeaderRank.HEALTHY;
          case UNAVAILABLE -> true;
        };
    return shouldMove && bestRank.compareTo(leaderRank) < 0
        ? bestNodeIds.get(Math.floorMod(groupId / 3, bestNodeIds.size()))
        : leader.nodeId();
  }

  /** Returns false for a node that should win an election only if no other voter can. */
  public static boolean shouldCampaign(NodeStatus status) {
    return isFitToLead(status) && !status.isDraining();
  }

  /**
   * Returns the replicas to which a node sends a request that it cannot serve itself, in the order
   * in which it tries them: the reachable ones, with degraded ones last, before them those that
   * have not taken the clients of {@code groupId} since their start, and otherwise the nearest
   * first. Ties keep the order of {@code replicaNodeIds}.
   */
  public static List<Integer> selectReplicaPath(
      long groupId,
      List<Integer> replicaNodeIds,
      IntFunction<NodeStatus> statuses,
      IntToLongFunction distances) {
    return replicaNodeIds.stream()
        .filter(id -> statuses.apply(id).isReachable())
        .sorted(
            Comparator.<Integer, Boolean>comparing(id -> statuses.apply(id).isDegraded())
                .thenComparing(id ->
                    !statuses.apply(id).isServingClients()
                        || statuses.apply(id).withholdsGroup(groupId))
                .thenComparingLong(distances::applyAsLong))
        .toList();
  }

  /** Returns whether the followers can commit without a node that is as impaired as the leader. */
  public static boolean hasFasterQuorum(Voter leader, List<Voter> followers) {
    return followers.stream()
            .filter(voter -> leader.status().state().isWorseThan(voter.status().state()))
            .filter(voter -> !voter.hasLinkFault())
            .count()
        >= 2;
  }

  private static LeaderRank rankLeader(Voter voter) {
    NodeStatus status = voter.status();
    if (!status.isReachable() || status.isDraining() || status.reason() == Reason.DISK_FULL) {
      return LeaderRank.UNAVAILABLE;
    }
    if (status.isImpaired()) {
      return status.state() == State.SLOW ? LeaderRank.SLOW : LeaderRank.DEGRADED;
    }
    if (voter.isCatchingUp()) {
      return LeaderRank.CATCHING_UP;
    }
    if (voter.hasLinkFault()) {
      return LeaderRank.LINK_FAULT;
    }
    return isFitToLead(status) ? LeaderRank.HEALTHY : LeaderRank.RECENTLY_FAILED;
  }

  /**
   * A backfilling node leads its share of the groups. If one region led all of them, each of its
   * links would carry up to all produced bytes.
   */
  private static boolean isFitToLead(NodeStatus status) {
    return status.state() == State.HEALTHY || status.reason() == Reason.BACKFILLING;
  }

  private static boolean mayLackCpuTime(NodeStatus status) {
    return status.reason() == Reason.SLOW_PROCESS || status.reason() == Reason.LATE_RESPONSES;
  }

  private static boolean canWrite(NodeStatus status) {
    return status.reason() != Reason.DISK_FULL && status.reason() != Reason.UNRESPONSIVE;
  }

  private static long computeWeight(long groupId, int nodeId) {
    return new SplittableRandom((groupId / ROUTING_RANGE_SIZE) << Integer.SIZE ^ nodeId).nextLong();
  }
}
