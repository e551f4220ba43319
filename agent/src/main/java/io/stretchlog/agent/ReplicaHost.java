package io.stretchlog.agent;

import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import java.util.List;

/** Opens and deletes the local replicas of one kind of group, for the {@link BrokerAgent}. */
public interface ReplicaHost {
  /** Opens the replica. See {@link Groups#openGroup} for the parameters. */
  void openReplica(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      TopicConfig config);

  /** Stops the replica, if it is open, and deletes its state. */
  void deleteReplica(long groupId);

  /** The settings of an open replica's topic have changed. */
  default void updateConfig(long groupId, TopicConfig config) {}
}
