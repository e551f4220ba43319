package io.stretchlog.partition;

/**
 * The outcome of a lookup of an idempotent producer's last batch.
 *
 * @param firstSequence -1 with an error
 * @param baseOffset {@link Partitions#UNKNOWN} with an error
 */
public record ProducerBatch(PartitionError error, int firstSequence, long baseOffset) {
  public static ProducerBatch createFailure(PartitionError error) {
    return new ProducerBatch(error, -1, Partitions.UNKNOWN);
  }
}
