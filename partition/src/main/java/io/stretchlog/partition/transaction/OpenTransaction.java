package io.stretchlog.partition.transaction;

/** A transaction that has batches in a partition, and no marker. */
public record OpenTransaction(long producerId, short epoch, long firstOffset) {}
