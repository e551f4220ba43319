package io.stretchlog.replication.partition;

import io.stretchlog.replication.Groups;
import io.stretchlog.storage.StoredBatch;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one offset lookup from a local replica. An answer that later records or a gap could
 * change is given only after the leader's confirmation and without gaps; otherwise the error is
 * {@code UNAVAILABLE}.
 */
final class OffsetFinder {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetFinder.class);
  private static final int SCAN_BYTES = 256 << 10;
  private static final OffsetResult NOT_FOUND = OffsetResult.createForOffset(Partitions.UNKNOWN);
  private static final OffsetResult UNAVAILABLE =
      OffsetResult.createFailure(PartitionError.UNAVAILABLE);

  private final PartitionReplica replica;
  private final PartitionReplica.Services services;
  private final boolean isConfirmed;

  /** Detects a gap that opened, and possibly closed, during the lookup. */
  private final int startGapEpoch;

  private final long startGapFreeOffset;
  private final boolean hadGaps;
  private final Consumer<OffsetResult> callback;

  private OffsetFinder(
      PartitionReplica replica, boolean isConfirmed, Consumer<OffsetResult> callback) {
    this.replica = replica;
    services = replica.getServices();
    this.isConfirmed = isConfirmed;
    this.callback = callback;
    startGapEpoch = replica.getCompaction().getGapEpoch();
    startGapFreeOffset = replica.getGapFreeOffset();
    hadGaps = replica.hasGaps();
  }

  /** See {@link Partitions#listOffset}. */
  static void listOffset(
      Groups groups, PartitionReplica replica, long timestamp, Consumer<OffsetResult> callback) {
    groups.confirmRead(
        replica.getGroupId(),
        isConfirmed -> new OffsetFinder(replica, isConfirmed, callback).findOffset(timestamp));
  }

  private void findOffset(long timestamp) {
    if (timestamp == Partitions.EARLIEST_TIMESTAMP) {
      // A stale log start cannot make a consumer skip records, so an isolated region serves it.
      finishLookup(OffsetResult.createForOffset(replica.getLogStartOffset()), true);
    } else if (timestamp == Partitions.LATEST_TIMESTAMP) {
      finishLookup(OffsetResult.createForOffset(replica.getEndOffset()), isConfirmed);
    } else if (timestamp == Partitions.MAX_TIMESTAMP) {
      long maxTimestamp = replica.getLog().getMaxTimestamp();
      searchMaxTimestamp(NOT_FOUND, 0, maxTimestamp, maxTimestamp);
    } else {
      findFirstRecord(
          timestamp,
          result ->
              finishLookup(
                  result,
                  result.offset() == Partitions.UNKNOWN
                      ? hasSeenWholeLog()
                      : isGapEpochUnchanged() && result.offset() < startGapFreeOffset));
    }
  }

  /**
   * Bisects {@code [low, high]} for the largest retained timestamp. The first probe normally hits;
   * it misses if the record with the log's maximum has been deleted.
   */
  private void searchMaxTimestamp(OffsetResult best, long low, long high, long probe) {
    if (low > high) {
      finishLookup(best, hasSeenWholeLog());
      return;
    }
    findFirstRecord(
        probe,
        result -> {
          boolean isFound = result.offset() != Partitions.UNKNOWN;
          if (isFound && result.timestamp() >= high) {
            finishLookup(result, hasSeenWholeLog());
            return;
          }
          long nextLow = isFound ? result.timestamp() + 1 : low;
          long nextHigh = isFound ? high : probe - 1;
          searchMaxTimestamp(
              isFound ? result : best, nextLow, nextHigh, nextLow + (nextHigh - nextLow) / 2);
        });
  }

  private void findFirstRecord(long timestamp, Consumer<OffsetResult> consumer) {
    replica
        .getLog()
        .findBatchByTimestamp(
            timestamp,
            batch -> {
              if (batch == null) {
                consumer.accept(NOT_FOUND);
              } else {
                scanBatches(List.of(batch), batch.getEndOffset(), timestamp, consumer);
              }
            });
  }

  /** Continues past {@code batches} only if the matching records precede the log start. */
  private void scanBatches(
      List<StoredBatch> batches, long nextOffset, long timestamp, Consumer<OffsetResult> consumer) {
    long logStartOffset = replica.getLogStartOffset();
    // A batch can decompress to 64 MiB, which would stall the loop.
    services
        .worker()
        .execute(() -> {
          try {
            OffsetResult record = findRecord(batches, logStartOffset, timestamp);
            services
                .loop()
                .execute(() -> {
                  if (record != null) {
                    consumer.accept(record);
                  } else {
                    scanFrom(
                        Math.max(nextOffset, replica.getLogStartOffset()), timestamp, consumer);
                  }
                });
          } catch (RuntimeException e) {
            LOG.error(
                "cannot search group {} for timestamp {}", replica.getGroupId(), timestamp, e);
            services.loop().execute(() -> callback.accept(UNAVAILABLE));
          }
        });
  }

  private static @Nullable OffsetResult findRecord(
      List<StoredBatch> batches, long minOffset, long minTimestamp) {
    return batches.stream()
        .filter(batch -> batch.getMaxTimestamp() >= minTimestamp)
        .map(batch -> BatchRecords.findRecord(batch, minOffset, minTimestamp))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void scanFrom(long offset, long timestamp, Consumer<OffsetResult> consumer) {
    if (!replica.getLog().isCovered(offset)) {
      consumer.accept(NOT_FOUND);
      return;
    }
    replica
        .getLog()
        .read(
            offset,
            Long.MAX_VALUE,
            SCAN_BYTES,
            result -> scanBatches(result.batches(), result.nextOffset(), timestamp, consumer));
  }

  private boolean hasSeenWholeLog() {
    return isConfirmed && !hadGaps && isGapEpochUnchanged();
  }

  private boolean isGapEpochUnchanged() {
    return replica.getCompaction().getGapEpoch() == startGapEpoch;
  }

  private void finishLookup(OffsetResult result, boolean isFinal) {
    callback.accept(isFinal && !replica.isDeleted() ? result : UNAVAILABLE);
  }
}
