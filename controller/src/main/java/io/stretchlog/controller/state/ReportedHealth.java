package io.stretchlog.controller.state;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;

/**
 * The state of every group according to the nodes' recent reports. It is not evidence for the gate.
 */
public final class ReportedHealth {
  private final Map<Long, Integer> leaderNodeIds = new HashMap<>();
  private final Map<Long, List<Integer>> laggingNodeIds = new HashMap<>();
  private final Set<Long> groupIdsWithVoterBehindTail = new HashSet<>();
  private final MetadataImage image;
  private final Map<Integer, Set<Integer>> peerIdsByReportingNodeId = new HashMap<>();

  public ReportedHealth(MetadataImage image, SortedMap<Integer, Wire.NodeReport> reports) {
    this.image = image;
    reports.forEach((nodeId, report) -> {
      peerIdsByReportingNodeId.put(nodeId, new HashSet<>(report.getConnectedNodeIdsList()));
      report.getLedGroupIdsList().forEach(groupId -> leaderNodeIds.put(groupId, nodeId));
      report.getHandedOverGroupsMap().forEach(leaderNodeIds::putIfAbsent);
      // A former leader and its successor may both report a group.
      for (Wire.LaggingGroup group : report.getLaggingGroupsList()) {
        laggingNodeIds
            .computeIfAbsent(group.getGroupId(), _ -> new ArrayList<>())
            .addAll(group.getNodeIdsList());
        if (!group.getIsOnlyBackfilling()) {
          groupIdsWithVoterBehindTail.add(group.getGroupId());
        }
      }
    });
  }

  /** Returns the node that reports that it leads the group, or {@link Groups#NO_NODE}. */
  public int getLeaderNodeId(long groupId) {
    return leaderNodeIds.getOrDefault(groupId, Groups.NO_NODE);
  }

  /** Returns the replicas that are not known to be in sync: all of them if there is no leader. */
  public List<ReplicaId> listOutOfSyncReplicas(Partition partition) {
    if (!leaderNodeIds.containsKey(partition.groupId())) {
      return partition.replicas();
    }
    List<Integer> lagging = laggingNodeIds.getOrDefault(partition.groupId(), List.of());
    List<ReplicaId> outOfSync = new ArrayList<>(0);
    for (ReplicaId replica : partition.replicas()) {
      if (isAnyPossibleVoter(
          partition, replica, voter -> lagging.contains(voter.nodeId()) || isAbsent(voter))) {
        outOfSync.add(replica);
      }
    }
    return outOfSync;
  }

  /** Returns whether the group has a leader and all its voters count in quorums, gaps or not. */
  public boolean hasAllVoters(Partition partition) {
    return leaderNodeIds.containsKey(partition.groupId())
        && !groupIdsWithVoterBehindTail.contains(partition.groupId())
        && partition.replicas().stream()
            .noneMatch(replica -> isAnyPossibleVoter(partition, replica, this::isAbsent));
  }

  private boolean isAbsent(ReplicaId voter) {
    return !peerIdsByReportingNodeId.containsKey(voter.nodeId()) || image.isLost(voter);
  }

  /** Returns whether either node reports a session with the other. */
  public boolean hasSession(int nodeId, int peerId) {
    return peerIdsByReportingNodeId.getOrDefault(nodeId, Set.of()).contains(peerId)
        || peerIdsByReportingNodeId.getOrDefault(peerId, Set.of()).contains(nodeId);
  }

  /** Tests {@code replica}, and the target of its move if that may already vote in its place. */
  public static boolean isAnyPossibleVoter(
      Partition partition, ReplicaId replica, Predicate<ReplicaId> condition) {
    Move move = partition.move();
    return condition.test(replica)
        || (move != null
            && move.phase() != Move.Phase.COPYING
            && move.source().equals(replica)
            && condition.test(move.target()));
  }
}
