package io.stretchlog.partition.cleanup;

import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.proto.PartitionProto.TombstoneMark;
import io.stretchlog.transport.FeatureLevel;

/**
 * The component of a partition's replicated state that bounds what any replica may have compacted.
 * Invariant: {@code tombstoneHorizon <= tombstoneMark.offset}. No offset decreases or passes the
 * partition's end. See journal/compaction-intent.md.
 */
public final class CleanupState {
  private long tombstoneHorizon;
  private TombstoneMark tombstoneMark;
  private long compactionOffset;
  private long unrecordedEndOffset;

  public CleanupState(PartitionSnapshot snapshot) {
    tombstoneHorizon = snapshot.getTombstoneHorizon();
    tombstoneMark = snapshot.getTombstoneMark();
    compactionOffset = snapshot.getCleanupSection().getCompactionOffset();
    unrecordedEndOffset = snapshot.getCleanupSection().getUnrecordedEndOffset();
  }

  public void checkInvariants(long endOffset) {
    if (tombstoneHorizon < 0
        || tombstoneHorizon > tombstoneMark.getOffset()
        || tombstoneMark.getOffset() > endOffset
        || compactionOffset > endOffset) {
      throw new IllegalArgumentException(
          "offsets are out of order: horizon %d, mark %d, compaction %d, end %d"
              .formatted(tombstoneHorizon, tombstoneMark.getOffset(), compactionOffset, endOffset));
    }
  }

  public void writeSnapshot(PartitionSnapshot.Builder snapshot, int featureLevel) {
    snapshot.setTombstoneHorizon(tombstoneHorizon).setTombstoneMark(tombstoneMark);
    if (featureLevel >= FeatureLevel.LEVEL_2) {
      snapshot
          .getCleanupSectionBuilder()
          .setCompactionOffset(compactionOffset)
          .setUnrecordedEndOffset(unrecordedEndOffset);
    }
  }

  /** The partition reaches feature level 2 at {@code endOffset}. */
  public void startRecording(long endOffset) {
    unrecordedEndOffset = endOffset;
  }

  /** Applies a command of this component, which the entry at {@code index} holds. */
  public void applyCommand(long index, ControlCommand command, long endOffset) {
    switch (command.getCommandCase()) {
      case MARK_TOMBSTONES -> {
        // A pending mark stays, or steady writes would postpone the horizon forever.
        if (!hasPendingTombstoneMark()) {
          TombstoneMark mark = command.getMarkTombstones();
          long offset = Math.clamp(mark.getOffset(), tombstoneHorizon, endOffset);
          tombstoneMark = mark.toBuilder().setOffset(offset).setIndex(index).build();
        }
      }
      case ADVANCE_TOMBSTONE_HORIZON ->
          tombstoneHorizon =
              Math.clamp(
                  command.getAdvanceTombstoneHorizon(),
                  tombstoneHorizon,
                  tombstoneMark.getOffset());
      case COMPACT_THROUGH ->
          compactionOffset = Math.clamp(command.getCompactThrough(), compactionOffset, endOffset);
      default -> throw new IllegalArgumentException("not a cleanup command: " + command);
    }
  }

  /**
   * Returns whether no replica can have compacted the range from {@code fromOffset} further than
   * one whose {@link CompactionProgress} has {@code compactedOffset} and {@code purgedHorizon}.
   */
  public boolean isFullyCompacted(long fromOffset, long compactedOffset, long purgedHorizon) {
    return Math.max(fromOffset, compactedOffset) >= compactionOffset
        && Math.max(fromOffset, purgedHorizon) >= Math.min(tombstoneHorizon, compactionOffset);
  }

  /** Returns the offset from which no record has superseded another since feature level 2. */
  public long getCompactionOffset() {
    return compactionOffset;
  }

  /** Returns the end of the range that a committed pass or a tombstone mark covers. */
  public long getCompactedEndOffset() {
    return Math.max(compactionOffset, tombstoneMark.getOffset());
  }

  /** Returns the end of the range that replicas may have compacted before feature level 2. */
  public long getUnrecordedEndOffset() {
    return unrecordedEndOffset;
  }

  public long getTombstoneHorizon() {
    return tombstoneHorizon;
  }

  public boolean hasPendingTombstoneMark() {
    return tombstoneMark.getOffset() > tombstoneHorizon;
  }

  public TombstoneMark getTombstoneMark() {
    return tombstoneMark;
  }
}
