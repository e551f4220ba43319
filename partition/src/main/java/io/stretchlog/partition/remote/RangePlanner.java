package io.stretchlog.partition.remote;

import io.stretchlog.partition.remote.RangeCache.Range;
import io.stretchlog.storage.remote.ObjectIndex.Block;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Chooses the runs of whole blocks that are requested from the bucket. The objects that are being
 * read share the cache equally, so that no reader evicts the ranges that another has yet to use.
 */
final class RangePlanner {
  /** The ranges that are requested ahead of a sequential reader. */
  private static final int READ_AHEAD_COUNT = 2;

  /** Those, the current one, and as many used ones, which the cache can evict later than those. */
  private static final int RANGE_COUNT_PER_READER = 2 * (READ_AHEAD_COUNT + 1);

  private static final long READER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final RangeCache cache;
  private final long cacheBytes;
  private final int maxRangeBytes;
  private final LongSupplier nanoClock;

  /** The time of the last read of each object that has not been read to its end, oldest first. */
  private final SequencedMap<String, Long> readNanosByKey = new LinkedHashMap<>();

  RangePlanner(RangeCache cache, long cacheBytes, int maxRangeBytes, LongSupplier nanoClock) {
    this.cache = cache;
    this.cacheBytes = cacheBytes;
    this.maxRangeBytes = maxRangeBytes;
    this.nanoClock = nanoClock;
  }

  /** Returns whether a read from {@code position} probably continues another. */
  boolean isSequential(String key, int position) {
    return position == 0
        || cache.findRange(key, position) != null
        || cache.findRange(key, position - 1) != null;
  }

  /**
   * Returns a range with the block at {@code position}, for a read of {@code maxBytes} of batches.
   */
  Range selectRange(
      String key, List<Block> blocks, int position, boolean isSequential, int maxBytes) {
    Range required =
        createRange(key, blocks, position, Block::logicalBytes, maxBytes - maxBytes / 4);
    recordRead(key, required.getEndPosition() == blocks.getLast().getEndPosition());
    Range cached = cache.findRange(key, position);
    if (cached != null) {
      return cached;
    }
    return isSequential && required.length() < computeRangeBytes()
        ? createRange(key, blocks, position, Block::storedBytes, computeRangeBytes())
        : required;
  }

  /** Returns the missing ranges that a sequential reader of {@code current} needs next. */
  List<Range> listRangesAhead(Range current, List<Block> blocks) {
    List<Range> missingRanges = new ArrayList<>();
    int position = current.getEndPosition();
    for (int count = 0;
        count < READ_AHEAD_COUNT && position < blocks.getLast().getEndPosition();
        count++) {
      Range range = cache.findRange(current.key(), position);
      if (range == null) {
        range =
            createRange(current.key(), blocks, position, Block::storedBytes, computeRangeBytes());
        if (range.length() > 2L * computeRangeBytes()) {
          // One block exceeds this reader's share.
          break;
        }
        missingRanges.add(range);
      }
      position = range.getEndPosition();
    }
    return missingRanges;
  }

  private void recordRead(String key, boolean isLastRead) {
    long nowNanos = nanoClock.getAsLong();
    readNanosByKey.putLast(key, nowNanos);
    while (nowNanos - readNanosByKey.firstEntry().getValue() > READER_TIMEOUT_NANOS) {
      readNanosByKey.pollFirstEntry();
    }
    if (isLastRead) {
      readNanosByKey.remove(key);
    }
  }

  private int computeRangeBytes() {
    long shareBytes = cacheBytes / Math.max(1, readNanosByKey.size());
    return (int) Math.min(maxRangeBytes, shareBytes / RANGE_COUNT_PER_READER);
  }

  /**
   * Returns the blocks from {@code position}, up to the one that takes their sizes to {@code
   * minBytes}.
   */
  private static Range createRange(
      String key, List<Block> blocks, int position, ToIntFunction<Block> getBytes, int minBytes) {
    int endPosition = position;
    long byteCount = 0;
    for (Block block : blocks) {
      if (block.position() >= position) {
        endPosition = block.getEndPosition();
        byteCount += getBytes.applyAsInt(block);
        if (byteCount >= minBytes) {
          break;
        }
      }
    }
    return new Range(key, position, endPosition - position);
  }
}
