package io.stretchlog.health;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The answers of a {@link ReplicaHealth} at one moment, for other loops.
 *
 * @param suspectsByObserver the result of {@link #isSuspectedBy}, by the observer's node id
 */
record ReplicaHealthSnapshot(
    Map<Integer, NodeStatus> statuses,
    Set<Integer> linkFaultNodeIds,
    Set<Integer> congestedNodeIds,
    Map<Integer, Set<Integer>> suspectsByObserver,
    LinkLoad getLinkLoad,
    boolean hasImpairedDisk,
    boolean hasAnyLinkFault,
    boolean hasImpairedNode,
    boolean shouldCampaign,
    boolean hasDrainingRemotePeer,
    boolean isBackfilling)
    implements ReplicaHealth {
  static ReplicaHealthSnapshot copyFrom(
      ReplicaHealth health,
      Map<Integer, NodeStatus> statuses,
      Map<Integer, Set<Integer>> suspectsByObserver) {
    Map<Integer, Set<Integer>> confirmedSuspects = new HashMap<>();
    suspectsByObserver.forEach((observerId, suspectIds) ->
        confirmedSuspects.put(
            observerId,
            suspectIds.stream()
                .filter(id -> health.isSuspectedBy(observerId, id))
                .collect(Collectors.toSet())));
    return new ReplicaHealthSnapshot(
        Map.copyOf(statuses),
        statuses.keySet().stream().filter(health::hasLinkFault).collect(Collectors.toSet()),
        statuses.keySet().stream().filter(health::isCongested).collect(Collectors.toSet()),
        confirmedSuspects,
        health.getLinkLoad(),
        health.hasImpairedDisk(),
        health.hasAnyLinkFault(),
        health.hasImpairedNode(),
        health.shouldCampaign(),
        health.hasDrainingRemotePeer(),
        health.isBackfilling());
  }

  @Override
  public NodeStatus getStatus(int nodeId) {
    return statuses.getOrDefault(nodeId, NodeStatus.UNREACHABLE);
  }

  @Override
  public boolean hasLinkFault(int nodeId) {
    return linkFaultNodeIds.contains(nodeId);
  }

  @Override
  public boolean isCongested(int nodeId) {
    return congestedNodeIds.contains(nodeId);
  }

  @Override
  public boolean isSuspectedBy(int observerNodeId, int suspectNodeId) {
    return suspectsByObserver.getOrDefault(observerNodeId, Set.of()).contains(suspectNodeId);
  }
}
