package io.stretchlog.agent;

import io.stretchlog.raft.ReplicaId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas that are open on this node. */
public interface LocalReplicas {
  /** Returns the ids of the open groups, as a copy. */
  List<Long> listGroupIds();

  /** Returns this node's identity in the group, or null if the group is not open. */
  @Nullable ReplicaId findIdentity(long groupId);

  /** Returns whether every change of the current image has been processed. */
  default boolean isIdle() {
    return true;
  }
}
