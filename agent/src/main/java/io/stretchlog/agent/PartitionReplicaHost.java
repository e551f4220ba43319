package io.stretchlog.agent;

import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.partition.PartitionSettings;
import io.stretchlog.partition.Partitions;
import io.stretchlog.raft.ReplicaId;
import java.util.List;

/** Hosts the replicas of ordinary topics in {@link Partitions}. */
public record PartitionReplicaHost(Partitions partitions) implements ReplicaHost {
  @Override
  public void openReplica(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      TopicConfig config) {
    partitions.openPartition(
        groupId,
        self,
        initialVoters,
        preferredLeaderNodeId,
        PartitionSettings.parseTopicConfig(config.overrides()));
  }

  @Override
  public void deleteReplica(long groupId) {
    partitions.deletePartition(groupId);
  }

  @Override
  public void updateConfig(long groupId, TopicConfig config) {
    partitions.updateSettings(groupId, PartitionSettings.parseTopicConfig(config.overrides()));
  }
}
