package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.LocalProgress;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.StoredBatch;
import java.util.List;

/**
 * Has a replica's gaps filled or abandoned, and tells Raft up to which index there is none. Gaps
 * are never stored: they are the committed offsets that the log does not cover, which stays correct
 * after any crash.
 */
final class ReplicaGaps {
  private final PartitionReplica replica;
  private boolean isCheckScheduled;

  /** The last index applied without a gap, and the end offset at that index. */
  private long lastGapFreeIndex;

  private long lastGapFreeOffset;

  ReplicaGaps(PartitionReplica replica) {
    this.replica = replica;
  }

  void writeProgress(LocalProgress.Builder progress) {
    progress.setGapFreeIndex(lastGapFreeIndex).setGapFreeOffset(lastGapFreeOffset);
  }

  /** The replica has had no gap at {@code index}, where its log ended at {@code endOffset}. */
  void recordGapFreePosition(long index, long endOffset) {
    lastGapFreeIndex = index;
    lastGapFreeOffset = endOffset;
  }

  /** Calls {@link #handleNewGaps} once for all entries of a replay. */
  void scheduleCheck() {
    if (isCheckScheduled) {
      return;
    }
    isCheckScheduled = true;
    updateGapFreeIndex();
    replica
        .getServices()
        .loop()
        .execute(() -> {
          isCheckScheduled = false;
          handleNewGaps();
        });
  }

  void handleNewGaps() {
    if (replica.isDeleted()) {
      return;
    }
    List<OffsetRange> gaps = replica.getLogGaps();
    if (!gaps.isEmpty()) {
      replica.getCompaction().recordGap(gaps.getFirst().fromOffset());
      ReplicaTier tier = replica.getReplicaLog().findTier();
      if (tier != null) {
        tier.handleNewGaps();
      }
      replica.getServices().backfill().scheduleGaps(replica);
    }
    ProducerArchive archive = replica.findArchive();
    if (archive != null) {
      replica.getServices().backfill().scheduleGaps(archive);
    }
    updateGapFreeIndex();
  }

  void updateGapFreeIndex() {
    List<OffsetRange> gaps = replica.getLogGaps();
    ProducerArchive archive = replica.findArchive();
    long index = Long.MAX_VALUE;
    if (archive != null && !archive.getLogGaps().isEmpty()) {
      index = 0;
    } else if (!gaps.isEmpty()) {
      // The index of an arbitrary offset is not known, so damage to older data counts as index 0.
      index = gaps.getFirst().fromOffset() >= lastGapFreeOffset ? lastGapFreeIndex : 0;
    }
    replica.setGapFreeIndex(index);
  }

  /** Covers the gaps without records, like a compacted range. The other replicas copy that. */
  void abandonLogGaps(List<OffsetRange> ranges, Runnable onDurable) {
    List<OffsetRange> lost = OffsetRange.intersectRanges(replica.getLogGaps(), ranges);
    if (replica.isDeleted() || lost.isEmpty()) {
      onDurable.run();
      return;
    }
    OffsetRange gap = lost.getFirst();
    // Without a last batch, a consumer would never reach the end offset.
    List<StoredBatch> batches =
        gap.toOffset() == replica.getState().getEndOffset()
            ? List.of(BatchRecords.createEmptyBatch(gap.toOffset() - 1))
            : List.of();
    replica
        .getLog()
        .backfill(
            gap.fromOffset(),
            gap.toOffset(),
            batches,
            () -> {
              if (!replica.isDeleted()) {
                replica.getServices().backfill().cancelGaps(replica.getGroupId());
                handleNewGaps();
              }
              abandonLogGaps(lost.subList(1, lost.size()), onDurable);
            });
  }
}
