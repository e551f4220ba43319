package io.stretchlog.partition;

import io.stretchlog.partition.cleanup.CompactionProgress;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.SizeRetention;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.FeatureLevel;
import java.util.function.BooleanSupplier;

/**
 * Advances a partition's log start by {@code retention.ms} and {@code retention.bytes}, but not
 * into an open transaction.
 */
final class Retention {
  private final Groups groups;
  private final VoterSizePoll voterSizes;
  private final SettingsConfirmer confirmer;
  private final BooleanSupplier isDiskFull;

  Retention(
      Groups groups,
      VoterSizePoll voterSizes,
      SettingsConfirmer confirmer,
      BooleanSupplier isDiskFull) {
    this.groups = groups;
    this.voterSizes = voterSizes;
    this.confirmer = confirmer;
    this.isDiskFull = isDiskFull;
  }

  void deleteExpiredRecords(PartitionReplica replica, long confirmedTimeMillis) {
    if (mayPropose(replica)) {
      deleteByTime(replica, confirmedTimeMillis);
      deleteBySize(replica);
    } else if (replica.getSettings().isCompactEnabled() && isCurrentMember(replica)) {
      // A follower's passes can keep the leader from ever being fully compacted.
      deleteBySize(replica);
    }
  }

  private void deleteByTime(PartitionReplica replica, long confirmedTimeMillis) {
    PartitionSettings settings = replica.getSettings();
    long minTimestamp =
        settings.retentionMillis() < 0 ? -1 : confirmedTimeMillis - settings.retentionMillis();
    long offset = replica.getLog().findRetentionOffset(minTimestamp, -1);
    if (offset > replica.getState().getLogStartOffset()) {
      requestLogStart(replica, settings, offset);
    } else if (minTimestamp > 0) {
      deleteFromFirstBlock(replica, minTimestamp);
    }
  }

  /** Counts no bytes that another replica may have compacted. */
  private void deleteBySize(PartitionReplica replica) {
    PartitionSettings settings = replica.getSettings();
    if (settings.retentionBytes() < 0) {
      return;
    }
    PartitionState state = replica.getState();
    CompactionProgress progress = replica.getCompaction();
    long offset =
        Math.min(replica.getReplicaLog().findOversizeOffset(), replica.getLastStableOffset());
    boolean countsUnrecordedRange =
        state.getFeatureLevel() < FeatureLevel.LEVEL_2
            || Math.max(offset, progress.getCompactedOffset())
                < state.getCleanup().getUnrecordedEndOffset();
    boolean countsUploadedCompactedRange =
        replica.getReplicaLog().mayUploadCompactedRange()
            && offset < state.getCleanup().getCompactionOffset();
    if (countsUnrecordedRange || countsUploadedCompactedRange) {
      if (replica.getLeaderTerm() != PartitionReplica.NO_TERM) {
        voterSizes.findOversizeOffset(
            replica,
            settings.retentionBytes(),
            agreedOffset -> requestLogStart(replica, settings, agreedOffset));
      }
    } else if (offset > state.getLogStartOffset() && replica.isFullyCompactedFrom(offset)) {
      SizeRetention.Builder retention =
          SizeRetention.newBuilder()
              .setLogStartOffset(offset)
              .setCompactedOffset(progress.getCompactedOffset())
              .setPurgedHorizon(progress.getPurgedHorizon());
      confirmer.runIfConfirmed(
          replica,
          settings,
          () -> proposeCommand(replica, ControlCommand.newBuilder().setDeleteBySize(retention)));
    }
  }

  /**
   * A leader's retention stops at its gap, and a full disk stops the backfill of that gap. So when
   * disks are full, each replica proposes what it knows to have expired.
   */
  private boolean mayPropose(PartitionReplica replica) {
    return replica.getLeaderTerm() != PartitionReplica.NO_TERM
        || (isDiskFull.getAsBoolean() && isCurrentMember(replica));
  }

  private boolean isCurrentMember(PartitionReplica replica) {
    return replica.isTrusted() && groups.hasCaughtUpWithLeader(replica.getGroupId());
  }

  /**
   * The log's index expires whole blocks, and a slow topic can take months to fill one. Expired
   * records wait for the rest of their block only for {@code segment.ms}.
   */
  private void deleteFromFirstBlock(PartitionReplica replica, long minTimestamp) {
    PartitionSettings settings = replica.getSettings();
    long maxOffset =
        Math.min(
            replica.getReplicaLog().getGapFreeOffset(),
            replica.getTimeline().findOffsetOlderThan(settings.segmentMillis(), minTimestamp));
    if (maxOffset <= replica.getLogStartOffset()) {
      return;
    }
    replica
        .getReplicaLog()
        .findOffsetByTimestamp(
            minTimestamp,
            offset -> requestLogStart(replica, settings, Math.min(offset, maxOffset)));
  }

  private void requestLogStart(PartitionReplica replica, PartitionSettings settings, long offset) {
    long startOffset =
        Math.min(
            offset, Math.min(replica.getState().getEndOffset(), replica.getLastStableOffset()));
    if (startOffset > replica.getState().getLogStartOffset()) {
      confirmer.runIfConfirmed(replica, settings, () -> proposeLogStart(replica, startOffset));
    }
  }

  private void proposeLogStart(PartitionReplica replica, long startOffset) {
    if (startOffset > replica.getState().getLogStartOffset() && mayPropose(replica)) {
      proposeCommand(replica, ControlCommand.newBuilder().setAdvanceLogStart(startOffset));
    }
  }

  private void proposeCommand(PartitionReplica replica, ControlCommand.Builder builder) {
    byte[] command = builder.build().toByteArray();
    long term = replica.getLeaderTerm();
    if (term == PartitionReplica.NO_TERM) {
      groups.propose(replica.getGroupId(), command, ProposalAdapter.IGNORE_OUTCOME);
    } else {
      groups.proposeAsLeader(replica.getGroupId(), term, command, ProposalAdapter.IGNORE_OUTCOME);
    }
  }
}
