package io.stretchlog.partition.producer;

import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The unit of a producer archive: the evicted states whose last batch starts in one range of
 * offsets. It has the header of a Kafka batch that covers this range, so that a {@code
 * PartitionLog} can store, verify and copy it.
 */
final class ArchiveBlock {
  /** About 200 KB, and at most 800 KB. */
  private static final int MAX_PRODUCER_COUNT = 8_192;

  private ArchiveBlock() {}

  /**
   * Returns adjacent blocks from {@code fromOffset} that hold {@code producers}.
   *
   * @param producers ordered by their last batches, of which none starts below {@code fromOffset}
   */
  static List<StoredBatch> encodeBlocks(long fromOffset, List<EncodedProducer> producers) {
    List<StoredBatch> blocks = new ArrayList<>();
    ProducerState state = new ProducerState();
    long blockOffset = fromOffset;
    int index = 0;
    while (index < producers.size()) {
      int firstIndex = index;
      long limitOffset = blockOffset + Integer.MAX_VALUE;
      long endOffset = limitOffset;
      for (; index < Math.min(producers.size(), firstIndex + MAX_PRODUCER_COUNT); index++) {
        long offset = state.decodeState(producers.get(index).state).getLastBaseOffset();
        if (offset >= limitOffset) {
          break;
        }
        endOffset = offset + 1;
      }
      byte[] bytes =
          EncodedProducer.packProducers(
              StoredBatch.HEADER_BYTES, producers.subList(firstIndex, index));
      BatchHeader.describeOffsets(bytes, (int) (endOffset - blockOffset));
      blocks.add(new StoredBatch(blockOffset, bytes));
      blockOffset = endOffset;
    }
    return blocks;
  }

  static List<EncodedProducer> decodeBlock(StoredBatch block) {
    return EncodedProducer.unpackProducers(
        ByteBuffer.wrap(block.bytes()).position(StoredBatch.HEADER_BYTES));
  }
}
