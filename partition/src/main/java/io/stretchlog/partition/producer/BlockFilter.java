package io.stretchlog.partition.producer;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** A Bloom filter of the producer ids of one {@link ArchiveBlock}. */
final class BlockFilter {
  // One false positive in 100,000, because a search tests every block of its archive.
  private static final int BITS_PER_PRODUCER = 24;
  private static final int HASH_COUNT = 16;

  /** This object, its bit set and its entry in a tree map. */
  private static final int OVERHEAD_BYTES = 160;

  private final long endOffset;
  private final long sizeBytes;
  private final int bitCount;
  private final BitSet bits;

  BlockFilter(long endOffset, List<EncodedProducer> producers) {
    this.endOffset = endOffset;
    sizeBytes = estimateBytes(producers.size());
    bitCount = Math.max(Long.SIZE, producers.size() * BITS_PER_PRODUCER);
    bits = new BitSet(bitCount);
    for (EncodedProducer producer : producers) {
      SplittableRandom hashes = new SplittableRandom(producer.id);
      for (int index = 0; index < HASH_COUNT; index++) {
        bits.set(hashes.nextInt(bitCount));
      }
    }
  }

  static long estimateBytes(int producerCount) {
    return OVERHEAD_BYTES + (long) producerCount * BITS_PER_PRODUCER / Byte.SIZE;
  }

  boolean mayContain(long producerId) {
    SplittableRandom hashes = new SplittableRandom(producerId);
    for (int index = 0; index < HASH_COUNT; index++) {
      if (!bits.get(hashes.nextInt(bitCount))) {
        return false;
      }
    }
    return true;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getSizeBytes() {
    return sizeBytes;
  }
}
