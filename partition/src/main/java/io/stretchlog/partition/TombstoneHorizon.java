package io.stretchlog.partition;

import io.stretchlog.partition.cleanup.CleanupState;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.TombstoneMark;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.ClusterClock;
import java.util.List;

/**
 * The leader's two steps towards removing tombstones. First it marks an offset below which every
 * member has removed all superseded values, so that no copy of a deleted value is left to backfill
 * from. After {@code delete.retention.ms} and the duration of a {@link ReadLease}, and once every
 * member is gap-free past the mark, it advances the horizon to that offset. See
 * journal/tombstone-horizon.md.
 */
final class TombstoneHorizon {
  /** A group's first leader writes the initial voters as the first entry. */
  private static final long INITIAL_CONFIGURATION_INDEX = 1;

  private final ClusterClock clock;
  private final Groups groups;
  private final GroupLocator locator;
  private final ReplicaClient client;
  private final SettingsConfirmer confirmer;

  TombstoneHorizon(
      ClusterClock clock,
      Groups groups,
      GroupLocator locator,
      ReplicaClient client,
      SettingsConfirmer confirmer) {
    this.clock = clock;
    this.groups = groups;
    this.locator = locator;
    this.client = client;
    this.confirmer = confirmer;
  }

  /** Takes the next step if one is due. {@code replica} must lead its group. */
  void advanceIfDue(PartitionReplica replica) {
    CleanupState state = replica.getState().getCleanup();
    long compactedOffset = replica.getCompaction().getCompactedOffset();
    TombstoneMark mark = state.getTombstoneMark();
    boolean isDue =
        state.hasPendingTombstoneMark()
            ? clock.getConfirmedTimeMillis() - mark.getTimeMillis() - ReadLease.DURATION_MILLIS
                >= replica.getSettings().deleteRetentionMillis()
            : compactedOffset > state.getTombstoneHorizon();
    GroupStatus status = isDue ? groups.getStatus(replica.getGroupId()) : null;
    if (status == null || !status.isLeader()) {
      return;
    }
    if (!state.hasPendingTombstoneMark()) {
      List<ReplicaId> otherMembers =
          ReplicaMembers.listMembers(status).stream()
              .filter(member -> !member.equals(replica.getSelf()))
              .toList();
      client.confirmNoReplica(
          replica.getGroupId(),
          mark.getOffset() == 0 ? listPossibleFormerHosts(status) : List.of(),
          () -> pollMembers(replica, status, otherMembers, compactedOffset));
    } else if (isGapFreePastMark(status, mark)) {
      confirmer.runIfConfirmed(replica, replica.getSettings(), () -> advanceToMark(replica, mark));
    }
  }

  /**
   * Returns the brokers without a member if the membership has ever changed; a cancelled move
   * leaves no trace of its region. A replica that left before the first mark may not know that the
   * topic is compacted, and then serves its values without a {@link ReadLease}.
   */
  private List<Integer> listPossibleFormerHosts(GroupStatus status) {
    if (status.configurationIndex() <= INITIAL_CONFIGURATION_INDEX) {
      return List.of();
    }
    List<ReplicaId> members = ReplicaMembers.listMembers(status);
    return members.stream()
        .flatMap(member -> locator.getBrokerNodeIds(member.region()).stream())
        .filter(nodeId -> members.stream().noneMatch(member -> member.nodeId() == nodeId))
        .distinct()
        .toList();
  }

  private static boolean isGapFreePastMark(GroupStatus status, TombstoneMark mark) {
    return status.replicas().stream().allMatch(each -> each.gapFreeIndex() >= mark.getIndex());
  }

  private void advanceToMark(PartitionReplica replica, TombstoneMark mark) {
    GroupStatus status = groups.getStatus(replica.getGroupId());
    if (status != null && status.isLeader() && isGapFreePastMark(status, mark)) {
      proposeCommand(
          replica,
          status,
          ControlCommand.newBuilder().setAdvanceTombstoneHorizon(mark.getOffset()));
    }
  }

  private void pollMembers(
      PartitionReplica replica, GroupStatus status, List<ReplicaId> members, long minOffset) {
    if (minOffset <= replica.getState().getCleanup().getTombstoneHorizon()) {
      return;
    }
    if (!members.isEmpty()) {
      List<ReplicaId> rest = members.subList(1, members.size());
      client.getCompactedOffset(
          replica.getGroupId(),
          members.getFirst(),
          offset -> pollMembers(replica, status, rest, Math.min(minOffset, offset)));
      return;
    }
    GroupStatus current = groups.getStatus(replica.getGroupId());
    if (current != null && current.configurationIndex() == status.configurationIndex()) {
      TombstoneMark.Builder mark =
          TombstoneMark.newBuilder().setOffset(minOffset).setTimeMillis(clock.getTimeMillis());
      proposeCommand(replica, status, ControlCommand.newBuilder().setMarkTombstones(mark));
    }
  }

  private void proposeCommand(
      PartitionReplica replica, GroupStatus status, ControlCommand.Builder command) {
    groups.proposeAsLeader(
        replica.getGroupId(),
        status.term(),
        command.build().toByteArray(),
        ProposalAdapter.IGNORE_OUTCOME);
  }
}
