package io.stretchlog.partition;

/**
 * The outcome of an offset lookup or a record deletion.
 *
 * @param offset {@link Partitions#UNKNOWN} with an error, or if no record matches
 * @param timestamp the record's timestamp for a lookup by time, else {@link Partitions#UNKNOWN}
 */
public record OffsetResult(PartitionError error, long offset, long timestamp) {
  public static OffsetResult createFailure(PartitionError error) {
    return new OffsetResult(error, Partitions.UNKNOWN, Partitions.UNKNOWN);
  }

  public static OffsetResult createForOffset(long offset) {
    return new OffsetResult(PartitionError.NONE, offset, Partitions.UNKNOWN);
  }
}
