package io.stretchlog.partition.transaction;

/**
 * The coordinator's decision on one transaction, as each participant receives it.
 *
 * @param epoch the epoch of the transaction's writes
 * @param nextEpoch the lowest epoch that may write afterwards; at least {@code epoch}
 * @param number at least 1, and higher for each transaction of {@code producerId}
 * @param timeMillis the timestamp of the control batch
 */
public record TransactionMarker(
    long producerId,
    short epoch,
    short nextEpoch,
    long number,
    boolean isCommit,
    long timeMillis) {}
