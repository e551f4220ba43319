package io.stretchlog.bench.check;

import java.util.Map;

/** An interval in which {@code region} certainly could not exchange messages with another. */
public record IsolationWindow(String region, long startEpochMs, long endEpochMs) {
  /** Shorter than a round trip, so that a write right after the cut counts too. */
  private static final long SEND_BUCKET_MILLIS = 10;

  private static final long ACK_BUCKET_MILLIS = 100;
  private static final long BUCKET_RADIX = 10_000_000;

  /** Combines the time buckets of a send and its acknowledgement, from the start of the run. */
  public static long createAckTimeKey(long sendMicros, long ackMicros) {
    return sendMicros / 1000 / SEND_BUCKET_MILLIS * BUCKET_RADIX
        + ackMicros / 1000 / ACK_BUCKET_MILLIS;
  }

  /**
   * Returns the number of messages that were both sent and acknowledged inside this window.
   *
   * @param ackCounts by {@link #createAckTimeKey}
   */
  public long countAcks(Map<Long, Long> ackCounts, long runStartEpochMs) {
    return ackCounts.entrySet().stream()
        .filter(entry ->
            runStartEpochMs + entry.getKey() / BUCKET_RADIX * SEND_BUCKET_MILLIS >= startEpochMs
                && runStartEpochMs + (entry.getKey() % BUCKET_RADIX + 1) * ACK_BUCKET_MILLIS
                    <= endEpochMs)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
