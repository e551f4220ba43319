package io.stretchlog.partition;

import io.stretchlog.records.BatchRecords;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one offset lookup from a local replica, after the leader's confirmation. If a gap could
 * change the answer, the error is {@code UNAVAILABLE}.
 */
final class OffsetFinder {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetFinder.class);
  private static final OffsetResult NOT_FOUND = OffsetResult.createForOffset(Partitions.UNKNOWN);
  private static final OffsetResult UNAVAILABLE =
      OffsetResult.createFailure(PartitionError.UNAVAILABLE);

  private final PartitionReplica replica;
  private final PartitionReplica.Services services;

  /** Detects a gap that opened, and possibly closed, during the lookup. */
  private final int startGapEpoch;

  private final long startGapFreeOffset;
  private final boolean hadGaps;

  /** The consumer sees no record from this offset. */
  private final long limitOffset;

  private final Consumer<OffsetResult> callback;

  private OffsetFinder(
      PartitionReplica replica, IsolationLevel isolation, Consumer<OffsetResult> callback) {
    this.replica = replica;
    services = replica.getServices();
    this.callback = callback;
    startGapEpoch = replica.getCompaction().getGapEpoch();
    startGapFreeOffset = replica.getReplicaLog().getGapFreeOffset();
    hadGaps = replica.hasGaps();
    limitOffset =
        isolation == IsolationLevel.READ_COMMITTED ? replica.getLastStableOffset() : Long.MAX_VALUE;
  }

  /**
   * See {@link Partitions#listOffset}.
   *
   * @param onUnconfirmed runs instead of {@code callback} if the replica may be outdated
   */
  static void listOffset(
      Groups groups,
      PartitionReplica replica,
      long timestamp,
      IsolationLevel isolation,
      Runnable onUnconfirmed,
      Consumer<OffsetResult> callback) {
    groups.confirmRead(
        replica.getGroupId(),
        isConfirmed -> {
          if (isConfirmed) {
            new OffsetFinder(replica, isolation, callback).findOffset(timestamp);
          } else {
            onUnconfirmed.run();
          }
        });
  }

  private void findOffset(long timestamp) {
    if (timestamp == Partitions.EARLIEST_TIMESTAMP) {
      finishLookup(OffsetResult.createForOffset(replica.getLogStartOffset()), true);
    } else if (timestamp == Partitions.LATEST_TIMESTAMP) {
      finishLookup(
          OffsetResult.createForOffset(Math.min(replica.getEndOffset(), limitOffset)), true);
    } else if (timestamp == Partitions.MAX_TIMESTAMP) {
      long maxTimestamp = replica.getLog().getMaxTimestamp();
      searchMaxTimestamp(NOT_FOUND, 0, maxTimestamp, maxTimestamp);
    } else {
      queueSearch(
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
    queueSearch(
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

  /** Each search takes its own turn in the queue, so that a bisection blocks no other lookup. */
  private void queueSearch(long timestamp, Consumer<OffsetResult> consumer) {
    // A bucket that hangs must not delay the lookups of other topics.
    LookupQueue lookups =
        replica.getReplicaLog().findTier() == null ? services.lookups() : services.remoteLookups();
    Consumer<OffsetResult> finish =
        result -> {
          lookups.finishLookup();
          if (result.error() == PartitionError.NONE) {
            consumer.accept(result.offset() < limitOffset ? result : NOT_FOUND);
          } else {
            callback.accept(result);
          }
        };
    lookups.submitLookup(
        () -> findFirstRecord(0, timestamp, finish), () -> callback.accept(UNAVAILABLE));
  }

  private void findFirstRecord(long fromOffset, long timestamp, Consumer<OffsetResult> consumer) {
    replica
        .getLog()
        .findBatchByTimestamp(
            fromOffset,
            timestamp,
            batch -> {
              if (batch == null) {
                consumer.accept(NOT_FOUND);
              } else {
                scanBatch(batch, timestamp, consumer);
              }
            },
            () -> consumer.accept(UNAVAILABLE));
  }

  /** Continues past {@code batch} only if its matching records precede the log start. */
  private void scanBatch(StoredBatch batch, long timestamp, Consumer<OffsetResult> consumer) {
    long logStartOffset = replica.getLogStartOffset();
    EventLoop loop = services.loop();
    // A batch can decompress to 64 MiB, which would stall the loop.
    services
        .worker()
        .execute(() -> {
          try {
            BatchRecords.TimestampedOffset record =
                BatchRecords.findRecord(batch, logStartOffset, timestamp);
            loop.execute(() -> {
              if (record != null) {
                consumer.accept(
                    new OffsetResult(PartitionError.NONE, record.offset(), record.timestamp()));
              } else {
                findFirstRecord(batch.getEndOffset(), timestamp, consumer);
              }
            });
          } catch (RuntimeException e) {
            LOG.error(
                "cannot search group {} for timestamp {}", replica.getGroupId(), timestamp, e);
            loop.execute(() -> consumer.accept(UNAVAILABLE));
          }
        });
  }

  private boolean hasSeenWholeLog() {
    return !hadGaps && isGapEpochUnchanged();
  }

  private boolean isGapEpochUnchanged() {
    return replica.getCompaction().getGapEpoch() == startGapEpoch;
  }

  private void finishLookup(OffsetResult result, boolean isFinal) {
    callback.accept(isFinal && !replica.isDeleted() ? result : UNAVAILABLE);
  }
}
