package io.stretchlog.partition;

import io.stretchlog.partition.KeyOffsetMap.KeyDigest;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.records.RecordCursor;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the gaps of a full replica from the other replicas, and adds their tombstones to the index
 * of a {@link CompactionPass}. It ignores their values: if this replica became the only one, it
 * would lack a key that was never deleted.
 */
final class GapTombstoneReader {
  private static final Logger LOG = LoggerFactory.getLogger(GapTombstoneReader.class);

  private static final int READ_BYTES = 1 << 20;

  /** The broker's other passes wait, so the reads take at most about as long as the rewrite. */
  private static final long REWRITE_BYTES_PER_SECOND = 100 << 20;

  private static final long MIN_TIMEOUT_SECONDS = 5;

  private final EventLoop loop;
  private final PartitionReplica replica;
  private final KeyOffsetMap latestOffsets;
  private final Predicate<StoredBatch> hasCommittedRecords;
  private final long limitOffset;
  private final LongConsumer onFinished;
  private final long deadlineNanos;

  /** The tombstones in the gaps below this offset are indexed. */
  private long indexedOffset;

  /** {@code onFinished} receives the offset at which the next pass continues. */
  GapTombstoneReader(
      PartitionReplica replica,
      KeyOffsetMap latestOffsets,
      Predicate<StoredBatch> hasCommittedRecords,
      long limitOffset,
      LongConsumer onFinished) {
    this.replica = replica;
    this.latestOffsets = latestOffsets;
    this.hasCommittedRecords = hasCommittedRecords;
    this.limitOffset = limitOffset;
    this.onFinished = onFinished;
    loop = replica.getServices().loop();
    indexedOffset = replica.getCompaction().getGapIndexedOffset();
    long rewriteSeconds = replica.getLog().getSizeBytes() / REWRITE_BYTES_PER_SECOND;
    deadlineNanos =
        loop.nanoTime() + TimeUnit.SECONDS.toNanos(Math.max(MIN_TIMEOUT_SECONDS, rewriteSeconds));
  }

  /** Returns the gaps below {@code limitOffset} that follow a held record and no pass has read. */
  static List<OffsetRange> listUnreadGaps(PartitionReplica replica, long limitOffset) {
    return listGaps(replica, replica.getCompaction().getGapIndexedOffset(), limitOffset);
  }

  private static List<OffsetRange> listGaps(
      PartitionReplica replica, long fromOffset, long toOffset) {
    if (!replica.hasGaps()
        || !replica.getServices().isDiskFull().getAsBoolean()
        || !replica.getCompaction().mayReadGaps(replica.getServices().loop().nanoTime())) {
      return List.of();
    }
    return OffsetRange.intersectRanges(
        replica.getLogGaps().stream()
            .filter(gap -> gap.fromOffset() > replica.getLogStartOffset())
            .toList(),
        List.of(new OffsetRange(fromOffset, toOffset)));
  }

  void readNextBatches() {
    List<OffsetRange> gaps = listGaps(replica, indexedOffset, limitOffset);
    if (gaps.isEmpty()
        || replica.isDeleted()
        || latestOffsets.isFull()
        || loop.nanoTime() - deadlineNanos >= 0) {
      onFinished.accept(indexedOffset);
      return;
    }
    OffsetRange gap = gaps.getFirst();
    indexedOffset = gap.fromOffset();
    replica
        .getServices()
        .backfill()
        .readRemoteRange(
            replica.getGroupId(),
            replica.getSourceNodeIds(),
            gap,
            READ_BYTES,
            result -> {
              if (result.nextOffset() > indexedOffset) {
                replica.getServices().worker().execute(() -> indexBatches(result));
              } else {
                onFinished.accept(indexedOffset);
              }
            });
  }

  private void indexBatches(ReadResult result) {
    try {
      for (StoredBatch batch : result.batches()) {
        if (!latestOffsets.isFull() && hasCommittedRecords.test(batch)) {
          BatchRecords.forEachRecord(batch, this::indexRecord);
        }
      }
      if (!latestOffsets.isFull()) {
        indexedOffset = Math.min(result.nextOffset(), limitOffset);
      }
      loop.execute(this::readNextBatches);
    } catch (RuntimeException e) {
      LOG.error(
          "cannot index the gap of group {} from offset {}",
          replica.getGroupId(),
          indexedOffset,
          e);
      loop.execute(() -> onFinished.accept(indexedOffset));
    }
  }

  private void indexRecord(long offset, RecordCursor cursor) throws IOException {
    if (latestOffsets.isFull() || offset < indexedOffset || offset >= limitOffset) {
      return;
    }
    KeyDigest key = latestOffsets.readKey(cursor);
    if (key != null && cursor.readIsTombstone()) {
      latestOffsets.putOffset(key, offset);
    }
    indexedOffset = offset + 1;
  }
}
