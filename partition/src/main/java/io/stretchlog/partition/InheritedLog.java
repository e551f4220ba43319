package io.stretchlog.partition;

/**
 * Discards the records that a joining replica found on its disk or has replayed, once tombstones
 * have been marked for removal. The mark did not wait for that copy, so it may hold values whose
 * tombstones no member has any more. A replica that has never voted holds no copy that a commit
 * counted on.
 */
final class InheritedLog {
  private final PartitionReplica replica;

  /** Whether the log may hold records that no tombstone mark has waited for. */
  private boolean isUnchecked = true;

  /** The last tombstone mark for which {@link #discardIfUnsafe} has checked the log. */
  private long checkedMarkOffset;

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
    if (replica.getLog().getSizeBytes() > 0 && replica.isJoining()) {
      replica.getReplicaLog().replaceLog(state.getLogStartOffset());
    }
  }
}
