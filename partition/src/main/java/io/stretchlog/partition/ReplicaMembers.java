package io.stretchlog.partition;

import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a group's membership from its status, which is null unless the group is open. */
final class ReplicaMembers {
  private ReplicaMembers() {}

  static List<ReplicaId> listMembers(GroupStatus status) {
    return Stream.of(status.voters(), status.outgoingVoters(), status.learners())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  static List<Integer> listOtherNodeIds(@Nullable GroupStatus status, ReplicaId self) {
    if (status == null) {
      return List.of();
    }
    return listMembers(status).stream()
        .map(ReplicaId::nodeId)
        .filter(nodeId -> nodeId != self.nodeId())
        .distinct()
        .toList();
  }

  /** A replica's generation exceeds that of each voter that preceded it in its region. */
  static boolean isJoining(@Nullable GroupStatus status, ReplicaId self) {
    return status != null
        && Stream.concat(status.voters().stream(), status.outgoingVoters().stream())
            .noneMatch(voter ->
                voter.region().equals(self.region()) && voter.generation() >= self.generation());
  }
}
