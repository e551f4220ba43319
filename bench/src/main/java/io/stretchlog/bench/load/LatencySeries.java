package io.stretchlog.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * One histogram for the measured window and one per second, both selected by the start time of the
 * operation. Thread-safe.
 */
public final class LatencySeries {
  private static final long MAX_MICROS = 3_600_000_000L;

  /** Compressed histograms; seconds count from the end of the warm-up. */
  public record Encoded(byte[] window, Map<Integer, byte[]> seconds) {}

  private final RunClock clock;
  private final Histogram window = new AtomicHistogram(MAX_MICROS, 3);
  private final Map<Integer, Histogram> seconds = new ConcurrentHashMap<>();

  LatencySeries(RunClock clock) {
    this.clock = clock;
  }

  void recordLatency(long startMicros, long endMicros) {
    long latencyMicros = Math.clamp(endMicros - startMicros, 0, MAX_MICROS);
    if (clock.isInWindow(startMicros)) {
      window.recordValue(latencyMicros);
    }
    seconds
        .computeIfAbsent(
            clock.toWindowSecond(startMicros), key -> new AtomicHistogram(MAX_MICROS, 2))
        .recordValue(latencyMicros);
  }

  Encoded encodeHistograms() {
    Map<Integer, byte[]> encodedSeconds = new TreeMap<>();
    seconds.forEach((second, histogram) -> encodedSeconds.put(second, encodeHistogram(histogram)));
    return new Encoded(encodeHistogram(window), encodedSeconds);
  }

  public static Histogram decodeHistogram(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), MAX_MICROS);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("invalid histogram encoding", e);
    }
  }

  private static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity() + 1024);
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }
}
