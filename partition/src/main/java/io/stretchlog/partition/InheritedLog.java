package io.stretchlog.partition;

import io.stretchlog.replication.api.Groups;

/**
 * Discards the records that a joining replica found on its disk or has replayed, once tombstones
 * have been marked for removal. The mark did not wait for that copy, so it may hold values whose
 * tombstones no member has any more. The records stay until a leader has added the replica, which
 * needs two other complete copies. Until then they serve nobody, but a former disk id may need
 * them.
 */
final class InheritedLog {
  private final PartitionReplica replica;

  /** Whether the log may hold records that no tombstone mark has waited for. */
  private boolean isUnchecked = true;

  /** The last tombstone mark for which {@link #discardIfUnsafe} has checked the log. */
  private long checkedMarkOffset;

  private boolean isDiscardDue;

  InheritedLog(PartitionReplica replica) {
    this.replica = replica;
  }

  /** Entries that were inherited in the WAL may have been applied since the last check. */
  void markUnchecked() {
    isUnchecked = true;
  }

  void discardIfUnsafe() {
    PartitionState state = replica.getState();
    long markOffset = state.getCleanup().getTombstoneMark().getOffset();
    boolean isReplayedMark =
        markOffset > checkedMarkOffset
            && !replica.getServices().groups().hasCaughtUp(replica.getGroupId());
    if (!(isUnchecked || isReplayedMark) || markOffset <= state.getLogStartOffset()) {
      return;
    }
    checkedMarkOffset = markOffset;
    isUnchecked = false;
    isDiscardDue = replica.getLog().getSizeBytes() > 0 && replica.isJoining();
    discardIfDue();
  }

  /** Call it before the replica's state is published. */
  void discardIfDue() {
    if (isDiscardDue && hasBeenAdded()) {
      isDiscardDue = false;
      if (replica.isJoining()) {
        replica.getReplicaLog().replaceLog(replica.getState().getLogStartOffset());
      }
    }
  }

  private boolean hasBeenAdded() {
    Groups groups = replica.getServices().groups();
    long groupId = replica.getGroupId();
    return groups.getLeaderNodeId(groupId) != Groups.NO_NODE || groups.hasCaughtUp(groupId);
  }
}
