package io.stretchlog.partition;

/** Encodes the outcome of a command in one long: an offset, or a negated error ordinal. */
final class ApplyResult {
  private static final PartitionError[] ERRORS = PartitionError.values();

  private ApplyResult() {}

  static long encodeError(PartitionError error) {
    return -error.ordinal();
  }

  static PartitionError decodeError(long result) {
    return result >= 0 ? PartitionError.NONE : getErrorByOrdinal((int) -result);
  }

  static long decodeOffset(long result) {
    return result >= 0 ? result : Partitions.UNKNOWN;
  }

  /** Returns the error with {@code ordinal}; an error of a newer peer counts as unavailability. */
  static PartitionError getErrorByOrdinal(int ordinal) {
    return ordinal >= 0 && ordinal < ERRORS.length ? ERRORS[ordinal] : PartitionError.UNAVAILABLE;
  }
}
