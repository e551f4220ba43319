package io.stretchlog.partition.producer;

import java.util.List;

/** Why the producer state does not admit a batch. A result holds one in place of an offset. */
public enum BatchRefusal {
  OUT_OF_ORDER_SEQUENCE,
  DUPLICATE_SEQUENCE,
  INVALID_PRODUCER_EPOCH,
  UNKNOWN_PRODUCER_ID,
  LOOKUP_REQUIRED,
  RENUMBERED_RETRY,
  MARKER_PENDING,
  STAMP_REQUIRED,
  TOO_MANY_PRODUCERS,
  TOO_MANY_ABORTS;

  private static final List<BatchRefusal> VALUES = List.of(values());

  /** {@code result} must be negative. */
  public static BatchRefusal decodeResult(long result) {
    return VALUES.get((int) ~result);
  }

  public long encodeResult() {
    return ~ordinal();
  }
}
