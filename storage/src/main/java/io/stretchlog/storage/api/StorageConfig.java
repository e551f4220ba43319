package io.stretchlog.storage.api;

/**
 * Sizes and limits of one node's storage.
 *
 * @param walFileBytes size of one preallocated WAL file, a multiple of 4096
 * @param checkpointWalBytes WAL bytes written between two checkpoints of a group
 * @param segmentBytes size at which a segment file is closed
 * @param indexIntervalBytes distance between sparse index entries
 * @param tailCacheBytes node-wide memory for the most recent batches
 * @param writeBufferBytes node-wide memory for batches that are not yet in a segment file
 * @param minFreeBytes free space below which the disk counts as full
 */
public record StorageConfig(
    int walFileBytes,
    long checkpointWalBytes,
    int segmentBytes,
    int indexIntervalBytes,
    long tailCacheBytes,
    long writeBufferBytes,
    long minFreeBytes) {
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;

  /** For a broker with a heap of 1 GiB. */
  public static final StorageConfig DEFAULT = createForHeap(1L << 30);

  /** Tiny sizes, so that simulations roll files, checkpoint and evict after a few records. */
  public static final StorageConfig SIMULATION =
      new StorageConfig(64 * KIB, 128 * KIB, 8 * KIB, KIB, 16 * KIB, 16 * KIB, 256 * KIB);

  public StorageConfig {
    requirePositive("walFileBytes", walFileBytes);
    requirePositive("checkpointWalBytes", checkpointWalBytes);
    requirePositive("segmentBytes", segmentBytes);
    requirePositive("indexIntervalBytes", indexIntervalBytes);
    requirePositive("tailCacheBytes", tailCacheBytes);
    requirePositive("writeBufferBytes", writeBufferBytes);
    requirePositive("minFreeBytes", minFreeBytes);
    if (walFileBytes % 4096 != 0) {
      throw new IllegalArgumentException(
          "walFileBytes must be a multiple of 4096, but is " + walFileBytes);
    }
  }

  /** Scales memory, and the WAL that recovery loads into memory, to a heap of {@code heapBytes}. */
  public static StorageConfig createForHeap(long heapBytes) {
    long checkpointWalBytes = Math.clamp(heapBytes / 8, 16 * MIB, 256 * MIB);
    return new StorageConfig(
        16 * MIB,
        checkpointWalBytes,
        128 * MIB,
        512 * KIB,
        heapBytes / 8,
        Math.min(heapBytes / 16, 384 * MIB),
        512 * MIB);
  }

  /**
   * Returns the limit to which large snapshots raise {@code checkpointWalBytes}. Recovery loads the
   * WAL while the tail cache is empty, so it can use that memory.
   */
  public long getMaxCheckpointWalBytes() {
    return Math.clamp(tailCacheBytes, checkpointWalBytes, 4 * checkpointWalBytes);
  }

  /** Returns the average size of a merge of extents. Half of it is written without an extent. */
  public int getMergeBytes() {
    return Math.min(512 * KIB, Math.ceilDiv(segmentBytes, 2));
  }

  /** Returns the node-wide memory for decoded blocks of compressed segments. */
  public long getBlockCacheBytes() {
    return Math.min(tailCacheBytes / 4, 128 * MIB);
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
