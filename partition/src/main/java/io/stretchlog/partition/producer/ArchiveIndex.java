package io.stretchlog.partition.producer;

import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds producers in the log of one archive. It keeps a {@link BlockFilter} of each block that it
 * has read, while the broker's budget lasts; a block without one is read by every search.
 */
public final class ArchiveIndex {
  // These bound the work of one task of the event loop.
  private static final int READ_BYTES = 256 << 10;
  private static final int MAX_FILTER_TEST_COUNT = 8_192;

  private final Executor loop;
  private final PartitionLog log;
  private final MutableLong availableFilterBytes;
  private final NavigableMap<Long, BlockFilter> filtersByOffset = new TreeMap<>();

  /**
   * @param availableFilterBytes the budget that all archives of the event loop share
   */
  public ArchiveIndex(Executor loop, PartitionLog log, MutableLong availableFilterBytes) {
    this.loop = loop;
    this.log = log;
    this.availableFilterBytes = availableFilterBytes;
  }

  /**
   * Passes the latest encoded state below {@code endOffset} of each of {@code producerIds} that has
   * one, or null if a block is missing or damaged.
   */
  public void findStates(
      Set<Long> producerIds, long endOffset, Consumer<@Nullable Map<Long, byte[]>> callback) {
    new Search(producerIds, endOffset, callback).continueFrom(0);
  }

  /** Releases the filters of the blocks that end at or below {@code offset}. */
  public void releaseFiltersBelow(long offset) {
    while (!filtersByOffset.isEmpty()
        && filtersByOffset.firstEntry().getValue().getEndOffset() <= offset) {
      availableFilterBytes.addAndGet(filtersByOffset.pollFirstEntry().getValue().getSizeBytes());
    }
  }

  private void addFilterIfAbsent(StoredBatch block, List<EncodedProducer> producers) {
    long sizeBytes = BlockFilter.estimateBytes(producers.size());
    if (sizeBytes <= availableFilterBytes.get()
        && log.isCovered(block.getEndOffset() - 1)
        && !filtersByOffset.containsKey(block.baseOffset())) {
      availableFilterBytes.addAndGet(-sizeBytes);
      filtersByOffset.put(block.baseOffset(), new BlockFilter(block.getEndOffset(), producers));
    }
  }

  private final class Search {
    private final Set<Long> producerIds;
    private final long endOffset;
    private final Consumer<@Nullable Map<Long, byte[]>> callback;
    private final Map<Long, byte[]> statesById = new HashMap<>();

    Search(Set<Long> producerIds, long endOffset, Consumer<@Nullable Map<Long, byte[]>> callback) {
      this.producerIds = producerIds;
      this.endOffset = endOffset;
      this.callback = callback;
    }

    void continueFrom(long fromOffset) {
      long offset = Math.max(fromOffset, log.getStartOffset());
      for (int count = 0; count < MAX_FILTER_TEST_COUNT; count += producerIds.size()) {
        if (offset >= endOffset) {
          callback.accept(statesById);
          return;
        }
        Map.Entry<Long, BlockFilter> entry = filtersByOffset.floorEntry(offset);
        if (entry == null || !canSkip(entry.getValue(), offset)) {
          readBlocks(offset);
          return;
        }
        offset = entry.getValue().getEndOffset();
      }
      long nextOffset = offset;
      loop.execute(() -> continueFrom(nextOffset));
    }

    private boolean canSkip(BlockFilter filter, long offset) {
      return offset < filter.getEndOffset() && producerIds.stream().noneMatch(filter::mayContain);
    }

    private void readBlocks(long offset) {
      log.read(
          offset,
          endOffset,
          READ_BYTES,
          result -> {
            result.batches().forEach(this::searchBlock);
            if (Math.max(result.nextOffset(), log.getStartOffset()) > offset) {
              continueFrom(result.nextOffset());
            } else {
              callback.accept(null);
            }
          });
    }

    private void searchBlock(StoredBatch block) {
      List<EncodedProducer> producers = ArchiveBlock.decodeBlock(block);
      for (EncodedProducer producer : producers) {
        if (producerIds.contains(producer.id)) {
          statesById.put(producer.id, producer.state);
        }
      }
      addFilterIfAbsent(block, producers);
    }
  }
}
