package io.stretchlog.metadata;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.ReplicaSyncState.OnlineNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which replicas are in sync, according to the reports that one controller had a few seconds ago.
 * It is for display, and is not evidence for the gate.
 *
 * @param laggingGroupIdsByNodeId has an entry for each node that is online
 */
public record ReplicaSyncState(Map<Integer, Set<Long>> laggingGroupIdsByNodeId) {
  /** Summarizes the current reports, which are keyed by node id. */
  public static Wire.ReplicaSyncState encodeReports(Map<Integer, Wire.NodeReport> reports) {
    Wire.ReplicaSyncState.Builder state = Wire.ReplicaSyncState.newBuilder();
    Map<Integer, OnlineNode.Builder> nodes = new HashMap<>();
    reports
        .keySet()
        .forEach(nodeId -> nodes.put(nodeId, state.addOnlineNodesBuilder().setNodeId(nodeId)));
    for (Wire.NodeReport report : reports.values()) {
      for (Wire.LaggingGroup group : report.getLaggingGroupsList()) {
        for (int nodeId : group.getNodeIdsList()) {
          OnlineNode.Builder node = nodes.get(nodeId);
          if (node != null) {
            node.addLaggingGroupIds(group.getGroupId());
          }
        }
      }
    }
    return state.build();
  }

  public static ReplicaSyncState decodeState(Wire.ReplicaSyncState state) {
    return new ReplicaSyncState(
        state.getOnlineNodesList().stream()
            .collect(
                Collectors.toMap(
                    OnlineNode::getNodeId, node -> new HashSet<>(node.getLaggingGroupIdsList()))));
  }

  public boolean isOnline(int nodeId) {
    return laggingGroupIdsByNodeId.containsKey(nodeId);
  }

  public boolean isLagging(int nodeId, long groupId) {
    return laggingGroupIdsByNodeId.getOrDefault(nodeId, Set.of()).contains(groupId);
  }
}
