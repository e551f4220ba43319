package io.stretchlog.partition;

import io.stretchlog.partition.KeyOffsetMap.KeyDigest;
import io.stretchlog.partition.transaction.AbortedRanges;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.records.RecordCursor;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts one replica once: indexes the keys of the range that is not compacted yet, then rewrites
 * the log without superseded records, aborted batches, transaction markers, and tombstones below
 * the replicated horizon.
 *
 * <p>Records are decoded on worker threads. The steps never overlap, and each hand-off goes through
 * an executor, so the fields need no lock.
 */
final class CompactionPass {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionPass.class);

  /** About 40 MB of heap. A range with more keys takes several passes. */
  private static final int MAX_KEY_COUNT = 500_000;

  private static final int READ_BYTES = 1 << 20;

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

  /** The keys of the records from the compacted offset up to this one are indexed. */
  private long indexedOffset;

  private long indexedBytes;
  private boolean isIndexFull;

  /** Whether the settings changed during the rewrite, which then keeps all further records. */
  private boolean isCancelled;

  /** {@code limitOffset} must not exceed the replica's gap-free and last stable offsets. */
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
    indexedOffset = replica.getCompaction().getCompactedOffset();
  }

  void indexNextBatches() {
    indexedOffset = Math.max(indexedOffset, log.getStartOffset());
    if (!replica.isOpenWith(settings) || replica.getCompaction().hasNewGapBelow(limitOffset)) {
      onFinished.run();
    } else if (indexedOffset >= limitOffset || isIndexFull) {
      log.rewrite(log.getEndOffset(), this::filterBatch, this::finishPass);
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

  private void indexBatches(List<StoredBatch> batches, long nextOffset) {
    try {
      for (StoredBatch batch : batches) {
        if (!isIndexFull) {
          if (hasCommittedRecords(batch)) {
            BatchRecords.forEachRecord(batch, this::indexRecord);
          }
          indexedBytes += batch.bytes().length;
        }
      }
      if (!isIndexFull) {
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
    if (isIndexFull || offset < indexedOffset || offset >= limitOffset) {
      return;
    }
    KeyDigest key = latestOffsets.readKey(cursor);
    if (key != null) {
      latestOffsets.putOffset(key, offset);
    }
    if (latestOffsets.getKeyCount() >= MAX_KEY_COUNT) {
      isIndexFull = true;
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
    boolean isExpiredTombstone = offset < tombstoneHorizon && cursor.readIsTombstone();
    return !isExpiredTombstone && !latestOffsets.isSuperseded(key, offset);
  }

  private void finishPass(boolean isRewritten) {
    if (isRewritten && !isCancelled) {
      long purgedHorizon = Math.min(tombstoneHorizon, indexedOffset);
      replica.getCompaction().recordPass(indexedOffset, purgedHorizon, indexedBytes);
    }
    onFinished.run();
  }
}
