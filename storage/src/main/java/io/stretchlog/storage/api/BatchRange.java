package io.stretchlog.storage.api;

/**
 * Summarizes all batches of the offsets from {@code fromOffset} up to {@code toOffset}.
 *
 * @param maxTimestamp {@link #NO_TIMESTAMP} if no batch has one
 * @param sizeBytes the size in a raw segment
 */
public record BatchRange(long fromOffset, long toOffset, long maxTimestamp, long sizeBytes) {
  public static final long NO_TIMESTAMP = -1;
}
