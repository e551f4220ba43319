package io.stretchlog.replication.api;

import java.util.List;

/** Finds the replicas of a group that has none on this node. */
@FunctionalInterface
public interface GroupLocator {
  /** Returns the nodes that host the group, preferred leader first; empty if it is unknown. */
  List<Integer> getReplicaNodeIds(long groupId);

  /** Returns the brokers of {@code region} that are not decommissioned, up or not. */
  default List<Integer> getBrokerNodeIds(String region) {
    return List.of();
  }

  /** Returns whether the placements include every change from before this process started. */
  default boolean isCurrent() {
    return true;
  }

  /** Returns whether the placements name a replica of the group on this node's present disk. */
  default boolean isAssigned(long groupId) {
    return true;
  }

  /**
   * Returns whether the group has not been deleted, and {@link #isAbandoned} covers every recovery
   * from this node, also from its former disks.
   */
  default boolean canConfirmPlacement(long groupId) {
    return true;
  }

  /** Returns whether the node's replica of that generation was left out of a forced recovery. */
  default boolean isAbandoned(long groupId, int nodeId, int generation) {
    return false;
  }

  /** Returns whether no recovery can have abandoned an open replica of this node. */
  default boolean holdsWriteLease() {
    return true;
  }
}
