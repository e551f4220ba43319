package io.stretchlog.partition;

import io.stretchlog.partition.producer.BatchRefusal;

/** Encodes the outcome of a command in one long: an offset, or a negated error ordinal. */
final class ApplyResult {
  private static final PartitionError[] ERRORS = PartitionError.values();

  private static final long RESUMED_EPOCH_FLAG = 1L << 62;

  private ApplyResult() {}

  /** See {@link AppendCallback#onStoredInResumedEpoch}. */
  static long encodeResumedOffset(long offset) {
    return offset | RESUMED_EPOCH_FLAG;
  }

  static boolean isInResumedEpoch(long result) {
    return result >= RESUMED_EPOCH_FLAG;
  }

  static long encodeError(PartitionError error) {
    return -error.ordinal();
  }

  static long encodeRefusal(BatchRefusal refusal) {
    return encodeError(
        switch (refusal) {
          case OUT_OF_ORDER_SEQUENCE -> PartitionError.OUT_OF_ORDER_SEQUENCE;
          case DUPLICATE_SEQUENCE -> PartitionError.DUPLICATE_SEQUENCE;
          case INVALID_PRODUCER_EPOCH -> PartitionError.INVALID_PRODUCER_EPOCH;
          case UNKNOWN_PRODUCER_ID -> PartitionError.UNKNOWN_PRODUCER_ID;
          case LOOKUP_REQUIRED -> PartitionError.LOOKUP_REQUIRED;
          case RENUMBERED_RETRY -> PartitionError.RENUMBERED_RETRY;
          case MARKER_PENDING -> PartitionError.MARKER_PENDING;
          case STAMP_REQUIRED -> PartitionError.STAMP_REQUIRED;
          case TOO_MANY_PRODUCERS -> PartitionError.OVERLOADED;
          case TOO_MANY_ABORTS -> PartitionError.TOO_MANY_ABORTS;
        });
  }

  static PartitionError decodeError(long result) {
    return result >= 0 ? PartitionError.NONE : getErrorByOrdinal((int) -result);
  }

  static long decodeOffset(long result) {
    return result >= 0 ? result & ~RESUMED_EPOCH_FLAG : Partitions.UNKNOWN;
  }

  /** Returns the error with {@code ordinal}; an error of a newer peer counts as unavailability. */
  static PartitionError getErrorByOrdinal(int ordinal) {
    return ordinal >= 0 && ordinal < ERRORS.length ? ERRORS[ordinal] : PartitionError.UNAVAILABLE;
  }
}
