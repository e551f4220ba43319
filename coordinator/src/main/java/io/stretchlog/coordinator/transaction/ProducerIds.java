package io.stretchlog.coordinator.transaction;

/** The ids and epochs of transactional producers. An id's low bits are the index of its shard. */
public final class ProducerIds {
  /** The last epoch that a producer gets. Its markers need one more. */
  static final int MAX_EPOCH = Short.MAX_VALUE - 1;

  /** Covers the maximum of {@code controller.offsets_partition_count}. */
  private static final long SHARD_INDEX_MASK = (1 << 10) - 1;

  private ProducerIds() {}

  public static long createId(long randomBits, int shardIndex) {
    return (randomBits & Long.MAX_VALUE & ~SHARD_INDEX_MASK) | shardIndex;
  }

  public static int getShardIndex(long producerId) {
    return (int) (producerId & SHARD_INDEX_MASK);
  }

  /** Returns the id that follows {@link #MAX_EPOCH} of {@code producerId}. Replicas must agree. */
  public static long getSuccessorId(long producerId) {
    long bits = (producerId + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 32)) * 0xD6E8FEB86659FD93L;
    return createId(bits ^ (bits >>> 32), getShardIndex(producerId));
  }

  /** Returns another id of the same shard, which is random if {@code seed} is. */
  static long getReplacementId(long producerId, long seed) {
    return createId(producerId ^ seed, getShardIndex(producerId));
  }
}
