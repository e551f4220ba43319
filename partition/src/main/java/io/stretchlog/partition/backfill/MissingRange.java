package io.stretchlog.partition.backfill;

/**
 * Offsets of a gap that every other replica has answered not to have; {@code toOffset} is
 * exclusive.
 */
public record MissingRange(long logId, long fromOffset, long toOffset) {}
