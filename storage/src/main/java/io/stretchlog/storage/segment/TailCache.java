package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.LoopTotal;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The most recently appended batches of one loop's logs. Each log has a linked list of small
 * chunks, which are evicted whole and in creation order, so an append and a read at the end touch
 * only the newest chunk. See journal/cpu-per-message.md. Loop-owned, except for {@link Chunk#read}.
 * The caches of all loops share the limits.
 */
final class TailCache {
  /** Object headers and references of one cached batch. */
  private static final int BATCH_OVERHEAD_BYTES = 64;

  /** Small batches fill the cache with objects that every young collection must trace and copy. */
  private static final int MIN_BATCH_LIMIT = 32_768;

  private static final int CACHE_BYTES_PER_BATCH = 4_096;

  private static final int CHUNK_BATCH_COUNT = 16;

  /** A chunk grows only during this fraction of its lifetime, so its last batch lives long. */
  private static final int GROWTH_PERIOD_DIVISOR = 4;

  private final SegmentTotals totals;
  private final long maxBytes;
  private final long maxBatchCount;
  private final int growthDivisor;
  private final LoopTotal.Part cachedBytes;
  private final LoopTotal.Part cachedCount;
  private final ArrayDeque<Chunk> evictionOrder = new ArrayDeque<>();
  private long addedBytes;
  private long addedCount;

  TailCache(long maxBytes, SegmentTotals totals, int loopIndex) {
    this.totals = totals;
    this.maxBytes = maxBytes;
    maxBatchCount = Math.max(MIN_BATCH_LIMIT, maxBytes / CACHE_BYTES_PER_BATCH);
    growthDivisor = GROWTH_PERIOD_DIVISOR * totals.loopCount;
    cachedBytes = totals.tailCacheBytes.createPart(loopIndex);
    cachedCount = totals.tailCacheBatchCount.createPart(loopIndex);
  }

  /** Caches {@code batch}, and returns the chunk that replaces {@code newest} as its log's last. */
  Chunk add(@Nullable Chunk newest, StoredBatch batch) {
    Chunk previous = newest != null && newest.isContinuedBy(batch) ? newest : null;
    Chunk target = previous != null && canGrow(previous) ? previous : createChunk(previous, batch);
    int batchBytes = batch.bytes().length + BATCH_OVERHEAD_BYTES;
    Objects.requireNonNull(target.batches)[target.batchCount++] = batch;
    target.endOffset = batch.getEndOffset();
    target.byteCount += batchBytes;
    addedBytes += batchBytes;
    addedCount++;
    cachedBytes.addValue(batchBytes);
    cachedCount.addValue(1);
    evictExcess();
    return target;
  }

  /** Evicts what the caches of other loops have displaced. */
  void enforceLimit() {
    cachedBytes.refreshOtherParts();
    cachedCount.refreshOtherParts();
    evictExcess();
  }

  private void evictExcess() {
    long limitBytes = getLimitBytes();
    while (cachedBytes.exceedsShare(limitBytes) || cachedCount.exceedsShare(maxBatchCount)) {
      evict(evictionOrder.remove());
    }
  }

  private long getLimitBytes() {
    return Math.min(maxBytes, totals.tailCacheLimitBytes);
  }

  long getByteCount() {
    return cachedBytes.getValue();
  }

  private boolean canGrow(Chunk chunk) {
    return chunk.batchCount < CHUNK_BATCH_COUNT
        && addedBytes < chunk.closingAddedBytes
        && addedCount < chunk.closingAddedCount;
  }

  private Chunk createChunk(@Nullable Chunk previous, StoredBatch first) {
    Chunk chunk =
        new Chunk(
            first.baseOffset(),
            addedBytes + getLimitBytes() / growthDivisor,
            addedCount + maxBatchCount / growthDivisor);
    chunk.previous = previous;
    if (previous != null) {
      previous.next = chunk;
    }
    evictionOrder.add(chunk);
    return chunk;
  }

  private void evict(Chunk chunk) {
    cachedBytes.addValue(-chunk.byteCount);
    cachedCount.addValue(-chunk.batchCount);
    chunk.batches = null;
    if (chunk.next != null) {
      chunk.next.previous = null;
      chunk.next = null;
    }
  }

  /**
   * Cached batches of one log. Linked chunks have consecutive offsets.
   *
   * <p>Other threads read without synchronization, but only below an offset that the owner has
   * published after adding it. Each field that they need was written before that, and changes only
   * by growing or by becoming null, so they load it once and treat null as the end.
   */
  static final class Chunk {
    private final long baseOffset;

    /** The cache's totals at which this chunk stops growing. */
    private final long closingAddedBytes;

    private final long closingAddedCount;

    /** Filled from index 0; null after the eviction. */
    private StoredBatch @Nullable [] batches = new StoredBatch[CHUNK_BATCH_COUNT];

    private int batchCount;
    private @Nullable Chunk previous;
    private @Nullable Chunk next;
    private long endOffset;
    private long byteCount;

    private Chunk(long baseOffset, long closingAddedBytes, long closingAddedCount) {
      this.baseOffset = baseOffset;
      this.closingAddedBytes = closingAddedBytes;
      this.closingAddedCount = closingAddedCount;
    }

    private boolean isContinuedBy(StoredBatch batch) {
      return endOffset == batch.baseOffset() && batches != null;
    }

    /** Reads from this chunk, which is its log's newest, and its predecessors; null on a miss. */
    @Nullable ReadResult read(long offset, long toOffset, int maxBytes) {
      Chunk chunk = this;
      while (chunk != null && offset < chunk.baseOffset) {
        chunk = chunk.previous;
      }
      StoredBatch[] chunkBatches = chunk == null ? null : chunk.batches;
      long limitOffset = Math.min(toOffset, endOffset);
      if (chunk == null || chunkBatches == null || offset >= limitOffset) {
        return null;
      }
      int index = chunk.batchCount - 1;
      while (startsAfter(chunkBatches[index], offset)) {
        index--;
      }
      BatchCollector collector = new BatchCollector(offset, limitOffset, maxBytes);
      while (chunk != null
          && chunkBatches != null
          && offerBatches(chunkBatches, index, collector)) {
        chunk = chunk.next;
        chunkBatches = chunk == null ? null : chunk.batches;
        index = 0;
      }
      ReadResult result = collector.toResult();
      // An eviction on the owner's thread can unlink the chunks that this read has yet to visit.
      return result.nextOffset() == result.batches().getLast().getEndOffset() ? result : null;
    }

    /** A batch that is counted but not yet visible to this thread is beyond the read. */
    private static boolean startsAfter(@Nullable StoredBatch batch, long offset) {
      return batch == null || batch.baseOffset() > offset;
    }

    /** Returns whether {@code collector} has admitted every batch from {@code fromIndex} on. */
    private static boolean offerBatches(
        StoredBatch[] batches, int fromIndex, BatchCollector collector) {
      for (int index = fromIndex; index < batches.length; index++) {
        StoredBatch batch = batches[index];
        if (batch == null) {
          return true;
        }
        if (!collector.admit(batch.baseOffset(), batch.bytes().length)) {
          return false;
        }
        collector.add(batch);
      }
      return true;
    }
  }
}
