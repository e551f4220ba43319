package io.stretchlog.partition;

/** The outcome of a partition operation. The ordinals are part of the peer format. */
public enum PartitionError {
  NONE,
  /** Retriable: no leader or no replica answered. Nothing was written. */
  UNAVAILABLE,
  /** Retriable: the write may still take effect. */
  OUTCOME_UNKNOWN,
  /** Retriable: the broker's memory or disk budget is exhausted. Nothing was written. */
  OVERLOADED,
  /** The partition is unknown or was deleted. */
  UNKNOWN_PARTITION,
  OFFSET_OUT_OF_RANGE,
  /** The batch's sequence does not follow the producer's last one. */
  OUT_OF_ORDER_SEQUENCE,
  /** The batch's sequence precedes the producer's last five batches; it was written earlier. */
  DUPLICATE_SEQUENCE,
  /** The producer has already written with a higher epoch. */
  INVALID_PRODUCER_EPOCH,
  /** The producer's state has expired, or never existed, and its sequence is not zero. */
  UNKNOWN_PRODUCER_ID,
  /** The producer may be archived. {@link Partitions#append} handles this, and never reports it. */
  LOOKUP_REQUIRED,
  /** The records are stored with another sequence; see {@link Partitions#recordDisplacement}. */
  RENUMBERED_RETRY,
  /** Retriable: the batch has overtaken the marker of its producer's previous transaction. */
  MARKER_PENDING,
  /** Retriable: the batch may belong to an aborted transaction, and needs its number as a stamp. */
  STAMP_REQUIRED,
  /** The partition has too many aborted transactions to start another. */
  TOO_MANY_ABORTS,
  /** The batch is not part of its transactional producer's current transaction. */
  NOT_IN_TRANSACTION,
  /** The batch's producer id does not belong to its transactional id. */
  UNKNOWN_TRANSACTIONAL_PRODUCER,
  /** The batch's transaction has the maximum number of partitions. */
  TOO_MANY_PARTICIPANTS,
  /** The cluster does not accept transactions. */
  TRANSACTIONS_DISABLED
}
