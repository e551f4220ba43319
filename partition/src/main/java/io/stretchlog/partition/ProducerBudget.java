package io.stretchlog.partition;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a broker's limit on producer states, or on transaction index entries, among the
 * partitions of all its loops. Thread-safe.
 */
final class ProducerBudget {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** Of the limit, after an eviction; so the next sweep need not evict again. */
  private static final int TARGET_PERCENT = 90;

  private static final Logger LOG = LoggerFactory.getLogger(ProducerBudget.class);

  private final String entryName;
  private final long maxProducerCount;

  /** By loop index, the number of producers in each partition at that loop's last sweep. */
  private final AtomicReferenceArray<int[]> countsByLoop;

  /** {@code entryName} is the plural for what is counted. */
  ProducerBudget(String entryName, long maxProducerCount, int loopCount) {
    this.entryName = entryName;
    this.maxProducerCount = maxProducerCount;
    int[][] emptyCounts = new int[loopCount][0];
    countsByLoop = new AtomicReferenceArray<>(emptyCounts);
  }

  /**
   * Replaces the counts of a loop, and returns how many producers each of its partitions may keep.
   * The caller must not change {@code partitionCounts} afterwards.
   */
  long updateCounts(int loopIndex, int[] partitionCounts) {
    countsByLoop.set(loopIndex, partitionCounts);
    int[] counts =
        IntStream.range(0, countsByLoop.length())
            .flatMap(index -> Arrays.stream(countsByLoop.get(index)))
            .toArray();
    long producerCount = Arrays.stream(counts).asLongStream().sum();
    if (producerCount <= maxProducerCount) {
      return UNLIMITED;
    }
    long fairShare = computeFairShare(counts, maxProducerCount * TARGET_PERCENT / 100);
    if (Arrays.stream(partitionCounts).anyMatch(count -> count > fairShare)) {
      LOG.warn(
          "{} {} exceed this heap's limit of {}; limiting each partition to {}",
          producerCount,
          entryName,
          maxProducerCount,
          fairShare);
    }
    return fairShare;
  }

  /** Returns the limit on each of {@code counts} at which they add up to {@code totalCount}. */
  private static long computeFairShare(int[] counts, long totalCount) {
    Arrays.sort(counts);
    long remainingCount = totalCount;
    int index = 0;
    while (counts[index] <= remainingCount / (counts.length - index)) {
      remainingCount -= counts[index++];
    }
    return Math.max(1, remainingCount / (counts.length - index));
  }
}
