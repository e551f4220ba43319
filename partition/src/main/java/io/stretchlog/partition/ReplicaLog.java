package io.stretchlog.partition;

import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.transport.FeatureLevel;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens, replaces and deletes one replica's log, and extends it by its objects once it may have
 * any.
 */
final class ReplicaLog {
  private final PartitionReplica replica;
  private PartitionLog log;

  /** Null unless the log may have objects. */
  private @Nullable ReplicaTier tier;

  ReplicaLog(PartitionReplica replica) {
    this.replica = replica;
    log = openLog(replica);
  }

  private static PartitionLog openLog(PartitionReplica replica) {
    PartitionLog opened = replica.getServices().segments().openLog(replica.getGroupId());
    opened.setSegmentBytes(replica.getSettings().getSegmentFileBytes());
    opened.setDamageListener(replica.getGapTracker()::handleNewGaps);
    return opened;
  }

  PartitionLog getLog() {
    return log;
  }

  @Nullable ReplicaTier findTier() {
    return tier;
  }

  /**
   * Returns whether objects may hold formerly compacted records. No pass can rewrite those, so the
   * replicas keep their different sizes. Release 0.3.0 would count such a pass as complete.
   */
  boolean mayUploadCompactedRange() {
    return tier != null
        && replica.getServices().clusterFeatureLevel().getAsInt() >= FeatureLevel.LEVEL_3;
  }

  /** Call it whenever the replica's settings or upload epochs may have changed. */
  void openTierIfNeeded() {
    if (log instanceof LocalLog local
        && !replica.isDeleted()
        && ReplicaTier.isNeeded(replica, local)) {
      tier = new ReplicaTier(replica, local);
      log = tier.getLog();
    }
  }

  void deleteLog() {
    replica.getServices().backfill().cancelGaps(replica.getGroupId());
    log.delete();
    if (tier != null) {
      tier.close();
      tier = null;
    }
  }

  /**
   * Stores with the log how far the partition may be compacted, which the state of a replay learns
   * only after the batches. The log's end is the limit, because a recovery can reuse later offsets.
   */
  void storeCompactedEndOffset() {
    long offset = replica.getState().getCleanup().getCompactedEndOffset();
    log.raiseCompactedEndOffset(Math.min(offset, log.getUndamagedEndOffset()));
  }

  /**
   * Entries that are applied again hold uncompacted batches. Stored in place of a lost or evicted
   * file, they could restore values and aborted records whose tombstones and markers the later
   * files no longer have, so that range stays a gap.
   */
  void storeBatch(long baseOffset, byte[] batch) {
    boolean mayBeCompacted =
        baseOffset < log.getCompactedEndOffset()
            || (baseOffset < log.getUndamagedEndOffset() && replica.mayBeCompacted());
    if (!mayBeCompacted || baseOffset < log.getStartOffset() || log.isCovered(baseOffset)) {
      log.append(baseOffset, batch);
    } else {
      replica.getGapTracker().scheduleCheck();
    }
  }

  /**
   * A full disk under 0.1.0 or 0.2.0 can have left an empty log that starts after the state's end.
   * Replay or catch-up normally ends that, but after a single-copy recovery the log would drop the
   * new batches.
   */
  void lowerLogStartToStateEnd() {
    if (log.getStartOffset() > replica.getState().getEndOffset()
        && log.getEndOffset() == log.getStartOffset()
        && replica.getServices().groups().hasCaughtUpWithLeader(replica.getGroupId())) {
      replaceLog(replica.getState().getEndOffset());
    }
  }

  void replaceLog(long startOffset) {
    deleteLog();
    log = openLog(replica);
    openTierIfNeeded();
    log.deleteBefore(startOffset);
    replica.getGapTracker().handleNewGaps();
  }

  /** Returns the gaps that a recovery may abandon. */
  List<OffsetRange> getProvenGaps() {
    return tier == null ? replica.getLogGaps() : tier.excludeUnprovenGaps(replica.getLogGaps());
  }

  List<OffsetRange> getGapsToCopy() {
    return tier == null ? replica.getLogGaps() : tier.excludeDeferredGaps(replica.getLogGaps());
  }

  /** Returns the end of the gap-free prefix of the committed log. */
  long getGapFreeOffset() {
    List<OffsetRange> ranges = replica.hasGaps() ? replica.getLogGaps() : List.of();
    return Math.min(
        replica.getEndOffset(), ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().fromOffset());
  }

  /**
   * Passes an offset below which the log has no gap, and only timestamps below {@code timestamp}.
   */
  void findOffsetByTimestamp(long timestamp, LongConsumer callback) {
    long searchedOffset = getGapFreeOffset();
    log.findBatchByTimestamp(
        0,
        timestamp,
        batch -> {
          // The search skips the damage that it finds.
          long offset = Math.min(searchedOffset, getGapFreeOffset());
          callback.accept(batch == null ? offset : Math.min(offset, batch.baseOffset()));
        },
        () -> callback.accept(0));
  }

  /**
   * As {@link #findOffsetByTimestamp}, but the offset can follow gaps, if an older record that the
   * log holds follows them too.
   */
  void findHeldOffsetByTimestamp(long timestamp, LongConsumer callback) {
    long endOffset = replica.getEndOffset();
    List<OffsetRange> skippedGaps = replica.getLogGaps();
    log.findBatchByTimestamp(
        0,
        timestamp,
        batch ->
            callback.accept(
                excludeTrailingGap(
                    batch == null ? endOffset : Math.min(endOffset, batch.baseOffset()),
                    OffsetRange.uniteRanges(skippedGaps, replica.getLogGaps()))),
        () -> callback.accept(0));
  }

  /** Returns the start of the gap that has {@code endOffset - 1}, or else {@code endOffset}. */
  long excludeTrailingGap(long endOffset) {
    return replica.hasGaps() ? excludeTrailingGap(endOffset, replica.getLogGaps()) : endOffset;
  }

  private static long excludeTrailingGap(long endOffset, List<OffsetRange> gaps) {
    return gaps.stream()
        .filter(gap -> gap.fromOffset() < endOffset && endOffset <= gap.toOffset())
        .mapToLong(OffsetRange::fromOffset)
        .findFirst()
        .orElse(endOffset);
  }

  /** Returns the offset that {@code retention.bytes} follow in this log, or else its start. */
  long findOversizeOffset() {
    PartitionSettings settings = replica.getSettings();
    return log.findRetentionOffset(-1, settings.isDeleteEnabled() ? settings.retentionBytes() : -1);
  }
}
