package io.stretchlog.partition;

import io.stretchlog.partition.PartitionProto.ControlCommand;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Advances a partition's log start by {@code retention.ms} and {@code retention.bytes}. */
final class Retention {
  private final Groups groups;
  private final ReplicaClient client;
  private final SettingsConfirmer confirmer;
  private final BooleanSupplier isDiskFull;

  Retention(
      Groups groups,
      ReplicaClient client,
      SettingsConfirmer confirmer,
      BooleanSupplier isDiskFull) {
    this.groups = groups;
    this.client = client;
    this.confirmer = confirmer;
    this.isDiskFull = isDiskFull;
  }

  void deleteExpiredRecords(PartitionReplica replica, long confirmedTimeMillis) {
    if (!mayPropose(replica)) {
      return;
    }
    PartitionSettings settings = replica.getSettings();
    long minTimestamp =
        settings.retentionMillis() < 0 ? -1 : confirmedTimeMillis - settings.retentionMillis();
    long offset = replica.getLog().findRetentionOffset(minTimestamp, -1);
    if (offset > replica.getState().getLogStartOffset()) {
      requestLogStart(replica, settings, offset);
    } else if (minTimestamp > 0) {
      deleteFromFirstBlock(replica, minTimestamp);
    }
    if (settings.retentionBytes() >= 0 && replica.getLeaderTerm() != PartitionReplica.NO_TERM) {
      deleteBySize(replica);
    }
  }

  /**
   * A replica that has missed a compaction, also one under an earlier {@code cleanup.policy}, is
   * larger than the others. So a record stays while any complete log has it within the limit.
   */
  private void deleteBySize(PartitionReplica leader) {
    PartitionSettings settings = leader.getSettings();
    long localOffset = leader.getLog().findRetentionOffset(-1, settings.retentionBytes());
    // A full disk fills no gap, so only the other replicas can count its bytes.
    long maxOffset = leader.hasGaps() && isDiskFull.getAsBoolean() ? Long.MAX_VALUE : localOffset;
    if (maxOffset <= leader.getState().getLogStartOffset()) {
      return;
    }
    client.findOversizeOffset(
        leader.getGroupId(),
        listOtherVoters(leader),
        settings.retentionBytes(),
        leader.getEndOffset(),
        offset ->
            requestLogStart(
                leader,
                settings,
                offset == Long.MAX_VALUE ? localOffset : Math.min(offset, maxOffset)));
  }

  private List<Integer> listOtherVoters(PartitionReplica leader) {
    GroupStatus status = groups.getStatus(leader.getGroupId());
    return status == null
        ? List.of()
        : Stream.concat(status.voters().stream(), status.outgoingVoters().stream())
            .map(ReplicaId::nodeId)
            .filter(nodeId -> nodeId != leader.getSelf().nodeId())
            .distinct()
            .toList();
  }

  /**
   * A leader's retention stops at its gap, and a full disk stops the backfill of that gap. So when
   * disks are full, each replica proposes what it knows to have expired.
   */
  private boolean mayPropose(PartitionReplica replica) {
    return replica.getLeaderTerm() != PartitionReplica.NO_TERM
        || (isDiskFull.getAsBoolean()
            && replica.isTrusted()
            && groups.hasCaughtUpWithLeader(replica.getGroupId()));
  }

  /**
   * The log's index expires whole blocks, and a slow topic can take months to fill one. Expired
   * records wait for the rest of their block only for {@code segment.ms}.
   */
  private void deleteFromFirstBlock(PartitionReplica replica, long minTimestamp) {
    PartitionSettings settings = replica.getSettings();
    long maxOffset =
        Math.min(
            replica.getGapFreeOffset(),
            replica.getTimeline().findOffsetOlderThan(settings.segmentMillis(), minTimestamp));
    if (maxOffset <= replica.getLogStartOffset()) {
      return;
    }
    replica.findOffsetByTimestamp(
        minTimestamp, offset -> requestLogStart(replica, settings, Math.min(offset, maxOffset)));
  }

  private void requestLogStart(PartitionReplica replica, PartitionSettings settings, long offset) {
    long startOffset = Math.min(offset, replica.getState().getEndOffset());
    if (startOffset > replica.getState().getLogStartOffset()) {
      confirmer.runIfConfirmed(replica, settings, () -> proposeLogStart(replica, startOffset));
    }
  }

  private void proposeLogStart(PartitionReplica replica, long startOffset) {
    if (startOffset <= replica.getState().getLogStartOffset() || !mayPropose(replica)) {
      return;
    }
    byte[] command =
        ControlCommand.newBuilder().setAdvanceLogStart(startOffset).build().toByteArray();
    long term = replica.getLeaderTerm();
    if (term == PartitionReplica.NO_TERM) {
      groups.propose(replica.getGroupId(), command, ProposalAdapter.IGNORE_OUTCOME);
    } else {
      groups.proposeAsLeader(replica.getGroupId(), term, command, ProposalAdapter.IGNORE_OUTCOME);
    }
  }
}
