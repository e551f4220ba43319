package io.stretchlog.partition;

import io.stretchlog.partition.KeyOffsetMap.KeyDigest;
import io.stretchlog.partition.cleanup.CompactionProgress;
import io.stretchlog.partition.transaction.AbortedRanges;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.records.RecordCursor;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts one replica once: indexes the keys of the range that is not compacted yet, then rewrites
 * the log without superseded records, aborted batches, transaction markers, and tombstones below
 * the replicated horizon.
 *
 * <p>On a full disk the log can have gaps. The pass then indexes the records that it holds and the
 * tombstones in the gaps, and keeps the tombstones and markers behind a gap, because backfill may
 * yet add what they end. See journal/bugs/gap-keeps-compacted-disk-full.md.
 *
 * <p>Records are decoded on worker threads. The steps never overlap, and each hand-off goes through
 * an executor, so the fields need no lock.
 */
final class CompactionPass {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionPass.class);

  private static final int READ_BYTES = 1 << 20;

  /** Without space for the rewrite, each sweep would transfer the same records again. */
  private static final long GAP_RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final EventLoop loop;
  private final Executor worker;
  private final PartitionReplica replica;
  private final PartitionSettings settings;
  private final PartitionLog log;
  private final Runnable onFinished;
  private final KeyOffsetMap latestOffsets = new KeyOffsetMap();
  private final long limitOffset;
  private final long logEndOffset;
  private final long tombstoneHorizon;
  private final AbortedRanges abortedRanges;

  /** The gaps at the start of the pass. */
  private final List<OffsetRange> gaps;

  /** The pass can advance the compacted offset no further than this. */
  private final long gapFreeLimitOffset;

  /** The keys of the held records from {@link #getStartOffset} up to this offset are indexed. */
  private long indexedOffset;

  /** The tombstones in the gaps below this offset are indexed. */
  private long gapIndexedOffset;

  private long indexedBytes;

  /** Whether the settings changed during the rewrite, which then keeps all further records. */
  private boolean isCancelled;

  /** {@code limitOffset} must not exceed the replica's last stable offset. */
  CompactionPass(
      EventLoop loop,
      Executor worker,
      PartitionReplica replica,
      PartitionSettings settings,
      long limitOffset,
      Runnable onFinished) {
    this.loop = loop;
    this.worker = worker;
    this.replica = replica;
    this.settings = settings;
    this.limitOffset = limitOffset;
    this.onFinished = onFinished;
    log = replica.getLog();
    replica.getCompaction().startPass();
    logEndOffset = replica.getEndOffset();
    tombstoneHorizon = replica.getPurgeableOffset();
    abortedRanges = replica.getState().getTransactionView().abortedRanges();
    gaps = replica.hasGaps() ? replica.getLogGaps() : List.of();
    indexedOffset = getStartOffset(replica);
    long cleanOffset = getCleanOffset(replica);
    gapFreeLimitOffset =
        indexedOffset > cleanOffset
            ? cleanOffset
            : Math.min(limitOffset, replica.getReplicaLog().getGapFreeOffset());
  }

  /** Returns the first offset that the next pass of {@code replica} indexes. */
  static long getStartOffset(PartitionReplica replica) {
    boolean hasLogGaps = replica.getReplicaLog().getGapFreeOffset() < replica.getEndOffset();
    long heldOffset = hasLogGaps ? replica.getCompaction().getHeldIndexedOffset() : 0;
    return Math.max(getCleanOffset(replica), heldOffset);
  }

  private static long getCleanOffset(PartitionReplica replica) {
    return Math.max(replica.getCompaction().getCompactedOffset(), replica.getLogStartOffset());
  }

  void indexNextBatches() {
    indexedOffset = Math.max(indexedOffset, log.getStartOffset());
    for (OffsetRange gap : gaps) {
      if (gap.fromOffset() <= indexedOffset) {
        indexedOffset = Math.max(indexedOffset, Math.min(gap.toOffset(), limitOffset));
      }
    }
    if (isStale()) {
      onFinished.run();
    } else if (indexedOffset >= limitOffset || latestOffsets.isFull()) {
      new GapTombstoneReader(
              replica,
              latestOffsets,
              this::hasCommittedRecords,
              Math.min(indexedOffset, limitOffset),
              this::rewriteLog)
          .readNextBatches();
    } else {
      log.read(
          indexedOffset,
          limitOffset,
          READ_BYTES,
          result -> {
            if (result.nextOffset() > indexedOffset) {
              worker.execute(() -> indexBatches(result.batches(), result.nextOffset()));
            } else {
              onFinished.run();
            }
          });
    }
  }

  private boolean isStale() {
    return !replica.isOpenWith(settings)
        || replica.getCompaction().hasNewGapBelow(gapFreeLimitOffset);
  }

  private void rewriteLog(long gapOffset) {
    gapIndexedOffset = gapOffset;
    if (isStale()) {
      onFinished.run();
    } else if (!gaps.isEmpty() && indexedBytes == 0 && latestOffsets.isEmpty()) {
      finishPass(/* isRewritten= */ true);
    } else {
      log.rewrite(log.getEndOffset(), this::filterBatch, this::finishPass);
    }
  }

  private void indexBatches(List<StoredBatch> batches, long nextOffset) {
    try {
      for (StoredBatch batch : batches) {
        if (!latestOffsets.isFull()) {
          if (hasCommittedRecords(batch)) {
            BatchRecords.forEachRecord(batch, this::indexRecord);
          }
          indexedBytes += batch.bytes().length;
        }
      }
      if (!latestOffsets.isFull()) {
        indexedOffset = Math.min(nextOffset, limitOffset);
      }
      loop.execute(this::indexNextBatches);
    } catch (RuntimeException e) {
      LOG.error("cannot compact group {} from offset {}", replica.getGroupId(), indexedOffset, e);
      loop.execute(onFinished);
    }
  }

  /** The index can fill up inside a batch, since one batch can hold millions of keys. */
  private void indexRecord(long offset, RecordCursor cursor) throws IOException {
    if (latestOffsets.isFull() || offset < indexedOffset || offset >= limitOffset) {
      return;
    }
    KeyDigest key = latestOffsets.readKey(cursor);
    if (key != null) {
      latestOffsets.putOffset(key, offset);
    }
    if (latestOffsets.isFull()) {
      indexedOffset = offset + 1;
    }
  }

  private @Nullable StoredBatch filterBatch(StoredBatch batch) {
    isCancelled |= !replica.isOpenWith(settings);
    if (isCancelled || batch.baseOffset() >= indexedOffset) {
      return batch;
    }
    if (hasCommittedRecords(batch)) {
      return BatchRecords.filterRecords(batch, this::isRetained);
    }
    if (isBehindGap(batch.baseOffset()) && BatchHeader.isControlBatch(batch.bytes())) {
      return batch;
    }
    // The log's last batch stays. It is not an aborted one, because a marker follows that.
    return batch.getEndOffset() >= logEndOffset ? batch : null;
  }

  private boolean hasCommittedRecords(StoredBatch batch) {
    return !BatchHeader.isControlBatch(batch.bytes()) && !abortedRanges.isAborted(batch);
  }

  private boolean isRetained(long offset, RecordCursor cursor) throws IOException {
    // The last record stays, so that a consumer always reaches the end offset. A tombstone that is
    // not indexed has not removed its key's values yet.
    if (offset >= logEndOffset - 1 || offset >= indexedOffset) {
      return true;
    }
    KeyDigest key = latestOffsets.readKey(cursor);
    if (key == null) {
      return true;
    }
    boolean isSuperseded = latestOffsets.isSuperseded(key, offset);
    if (isBehindGap(offset)) {
      return !isSuperseded || cursor.readIsTombstone();
    }
    boolean isExpiredTombstone = offset < tombstoneHorizon && cursor.readIsTombstone();
    return !isExpiredTombstone && !isSuperseded;
  }

  private boolean isBehindGap(long offset) {
    return !gaps.isEmpty() && offset >= gaps.getFirst().fromOffset();
  }

  private void finishPass(boolean isRewritten) {
    CompactionProgress progress = replica.getCompaction();
    if (isRewritten && !isCancelled) {
      long compactedOffset =
          gaps.isEmpty() ? indexedOffset : Math.min(indexedOffset, gapFreeLimitOffset);
      progress.recordPass(
          compactedOffset, Math.min(tombstoneHorizon, compactedOffset), indexedBytes);
      if (!gaps.isEmpty()) {
        progress.recordPassWithGaps(indexedOffset, gapIndexedOffset);
      }
    } else if (gapIndexedOffset > progress.getGapIndexedOffset()) {
      progress.postponeGapReads(loop.nanoTime() + GAP_RETRY_NANOS);
    }
    onFinished.run();
  }
}
