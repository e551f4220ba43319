package io.stretchlog.bench.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * The count and order-independent digest of a partition's acknowledged (offset, id) pairs.
 *
 * @param endOffset a lower bound of the end offset of the log
 * @param idsWithoutOffset included in {@code count}, but not in {@code digest}
 */
public record AckDigest(long count, long digest, long endOffset, List<Long> idsWithoutOffset) {
  public static final AckDigest EMPTY = new AckDigest(0, 0, 0, List.of());

  /** Any negative {@code offset} is unknown: Java reports -1, and librdkafka also -1001. */
  public static AckDigest ofAck(long offset, long id) {
    return offset < 0
        ? new AckDigest(1, 0, 1, List.of(id))
        : new AckDigest(1, Payload.hashRecord(offset, id), offset + 1, List.of());
  }

  public AckDigest plus(AckDigest other) {
    return new AckDigest(
        count + other.count,
        digest + other.digest,
        Math.max(count + other.count, Math.max(endOffset, other.endOffset)),
        other.idsWithoutOffset.isEmpty()
            ? idsWithoutOffset
            : Stream.concat(idsWithoutOffset.stream(), other.idsWithoutOffset.stream()).toList());
  }
}
