package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.SessionView;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Raises a partition's feature level to the cluster's, by an entry ahead of its next batch. So the
 * first batch of a new partition already follows the current rules, and an idle one costs nothing.
 */
final class FeatureLevelProposer {
  private final SessionView transport;
  private final Groups groups;

  /** The levels whose proposal is pending or has succeeded. */
  private final Long2LongHashMap proposedLevelsByGroupId =
      new Long2LongHashMap(FeatureLevel.INITIAL);

  FeatureLevelProposer(SessionView transport, Groups groups) {
    this.transport = transport;
    this.groups = groups;
  }

  int getClusterLevel() {
    return transport.getFeatureLevel();
  }

  void proposeIfNeeded(long groupId, @Nullable PartitionReplica localReplica) {
    int level = getClusterLevel();
    if ((localReplica != null && localReplica.getState().getFeatureLevel() >= level)
        || proposedLevelsByGroupId.get(groupId) >= level) {
      return;
    }
    proposedLevelsByGroupId.put(groupId, level);
    groups.propose(
        groupId,
        ControlCommand.newBuilder().setRaiseFeatureLevel(level).build().toByteArray(),
        new ProposalAdapter((error, _) -> {
          if (error != PartitionError.NONE) {
            forgetPartition(groupId);
          }
        }));
  }

  void forgetPartition(long groupId) {
    proposedLevelsByGroupId.remove(groupId);
  }
}
