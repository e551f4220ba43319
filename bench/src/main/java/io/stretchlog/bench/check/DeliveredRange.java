package io.stretchlog.bench.check;

/**
 * Consecutive offsets that one group member received, with the digest of their (offset, id) pairs.
 *
 * @param endOffset exclusive
 * @param delayLevel of the oldest record in each poll of the range: see {@link #computeDelayLevel}
 */
public record DeliveredRange(
    int group, int partitionIndex, long startOffset, long endOffset, long digest, int delayLevel) {
  private static final long LATE_MICROS = 2_000_000;

  /** Returns 0 for a delay below 2 s, and one more for each doubling. */
  public static int computeDelayLevel(long delayMicros) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, delayMicros) / LATE_MICROS);
  }

  public static DeliveredRange createEmpty(
      int group, int partitionIndex, long offset, int delayLevel) {
    return new DeliveredRange(group, partitionIndex, offset, offset, 0, delayLevel);
  }

  public DeliveredRange withNextRecord(long id) {
    return new DeliveredRange(
        group,
        partitionIndex,
        startOffset,
        endOffset + 1,
        digest + Payload.hashRecord(endOffset, id),
        delayLevel);
  }
}
