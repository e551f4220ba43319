package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Pauses the connections whose batches decompress to far more than the bytes that the window and
 * the quotas count, so that together they take at most half of a loop's time. Confined to that
 * loop.
 */
final class DecompressionPacer {
  /** Up to this ratio, the Produce window bounds the time. */
  private static final int MAX_UNPACED_RATIO = 32;

  /** More than gzip takes. Beyond it, the process was paused or had no processor. */
  private static final long MAX_NANOS_PER_BYTE = 5;

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final class UnpacedTime implements Connection.Attachment {
    long nanos;
  }

  private final EventLoop loop;

  /** When the connection that was paused last will have taken as long again. */
  private long busyUntilNanos;

  DecompressionPacer(EventLoop loop) {
    this.loop = loop;
    busyUntilNanos = loop.nanoTime();
  }

  /** Records a request whose validation began at {@code startNanos} and has just ended. */
  void recordRequest(
      Connection connection, long wireBytes, long decompressedBytes, long startNanos) {
    if (decompressedBytes <= MAX_UNPACED_RATIO * wireBytes) {
      return;
    }
    long nowNanos = loop.nanoTime();
    UnpacedTime unpaced = connection.getAttachment(UnpacedTime.class, UnpacedTime::new);
    unpaced.nanos += Math.min(nowNanos - startNanos, decompressedBytes * MAX_NANOS_PER_BYTE);
    if (unpaced.nanos >= MIN_PAUSE_NANOS) {
      long pauseNanos = Math.max(0, busyUntilNanos - nowNanos) + unpaced.nanos;
      busyUntilNanos = nowNanos + pauseNanos + unpaced.nanos;
      unpaced.nanos = 0;
      connection.pause((int) TimeUnit.NANOSECONDS.toMillis(pauseNanos));
    }
  }
}
