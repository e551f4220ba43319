package io.stretchlog.transport.session;

import java.util.concurrent.TimeUnit;

/**
 * Limits the unacknowledged chunks of a session, so that they fill the path but not its queues,
 * which live traffic and heartbeats share. See journal/snapshot-transfer.md.
 */
final class ChunkWindow {
  private static final int MIN_CHUNK_BYTES = 2 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int CHUNKS_PER_WINDOW = 16;
  private static final long MIN_BYTES = 4 << 10;
  private static final long MAX_BYTES = 8 << 20;
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long NOISY_TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  private long limitBytes = MIN_BYTES;
  private long inFlightBytes;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long targetDelayNanos = TARGET_DELAY_NANOS;
  private boolean hasExceededTarget;

  boolean hasCapacity() {
    return inFlightBytes < limitBytes;
  }

  int getChunkBytes() {
    return Math.clamp(limitBytes / CHUNKS_PER_WINDOW, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
  }

  void onSent(int sizeBytes) {
    inFlightBytes += sizeBytes;
  }

  /** In each round trip the limit shrinks by 1/4 or grows by 1/8; at first it doubles. */
  void onAcknowledged(int sizeBytes, long roundTripNanos) {
    inFlightBytes -= sizeBytes;
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    if (roundTripNanos - minRoundTripNanos <= targetDelayNanos) {
      limitBytes += hasExceededTarget ? sizeBytes / 8 : sizeBytes;
    } else if (limitBytes == MIN_BYTES && targetDelayNanos == NOISY_TARGET_DELAY_NANOS) {
      // The smallest window has not ended the delay, so it belongs to the path.
      minRoundTripNanos = roundTripNanos;
    } else if (limitBytes > 4 * MIN_BYTES || targetDelayNanos == NOISY_TARGET_DELAY_NANOS) {
      hasExceededTarget = true;
      limitBytes -= sizeBytes / 4;
    } else {
      // So few chunks fill no queue: the delay is jitter, or a busy event loop.
      targetDelayNanos = NOISY_TARGET_DELAY_NANOS;
      hasExceededTarget = false;
    }
    limitBytes = Math.clamp(limitBytes, MIN_BYTES, MAX_BYTES);
  }
}
