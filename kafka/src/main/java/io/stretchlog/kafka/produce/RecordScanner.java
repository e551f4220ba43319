package io.stretchlog.kafka.produce;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Walks the records of a batch without allocating, and checks that every length is consistent.
 * Reusable; confined to one thread.
 *
 * <p>Kafka's own skipping iterator does not compare a compressed record's declared size with its
 * fields, so it accepts batches on which every consumer then fails.
 */
final class RecordScanner {
  private static final int WINDOW_BYTES = 16 << 10;
  private static final int MAX_VARINT_BYTES = 5;
  private static final int MAX_VARLONG_BYTES = 10;

  private final byte[] decompressionWindow = new byte[WINDOW_BYTES];
  private byte[] window = decompressionWindow;
  private @Nullable InputStream source;
  private int position;
  private int limit;

  /** The position of {@code window[0]} among the records' bytes. */
  private long windowStart;

  private long recordEnd;
  private long timestampDelta;
  private int offsetDelta;
  private boolean hasKey;
  private @Nullable CRC32C checksum;

  /** Starts on the uncompressed records in {@code batch}. */
  void startArray(byte[] batch) {
    start(batch, null, DefaultRecordBatch.RECORD_BATCH_OVERHEAD, batch.length);
  }

  void startStream(InputStream decompressed) {
    start(decompressionWindow, decompressed, 0, 0);
  }

  private void start(byte[] bytes, @Nullable InputStream stream, int start, int end) {
    window = bytes;
    source = stream;
    position = start;
    limit = end;
    windowStart = -start;
  }

  boolean hasRemaining() throws IOException {
    if (position == limit && source != null) {
      windowStart += limit;
      position = 0;
      limit = source.readNBytes(window, 0, window.length);
    }
    return position < limit;
  }

  /** Reads the next record's size, and returns the size of all records up to its end. */
  long readRecordSize() throws IOException {
    int size = readLength(0);
    recordEnd = getPosition() + size;
    return recordEnd;
  }

  /** Returns the size that {@link #readRecordSize} has just read. */
  long getBodyBytes() {
    return recordEnd - getPosition();
  }

  /** Reads the rest of the record whose size has just been read. */
  void readRecordBody() throws IOException {
    readByte(); // Attributes, which are unused.
    timestampDelta = readZigZag(MAX_VARLONG_BYTES);
    offsetDelta = readLength(0);
    hasKey = skipField(-1);
    skipField(-1);
    for (int headerCount = readLength(0); headerCount > 0; headerCount--) {
      skipField(0);
      skipField(-1);
    }
    if (getPosition() != recordEnd) {
      throw new InvalidRecordException("A record's fields do not add up to its size");
    }
  }

  /** Like {@link #readRecordBody}, and returns the CRC of the key, value and headers. */
  long readRecordChecksum() throws IOException {
    CRC32C crc = new CRC32C();
    checksum = crc;
    try {
      readRecordBody();
    } finally {
      checksum = null;
    }
    return crc.getValue();
  }

  long getTimestampDelta() {
    return timestampDelta;
  }

  int getOffsetDelta() {
    return offsetDelta;
  }

  boolean hasKey() {
    return hasKey;
  }

  private long getPosition() {
    return windowStart + position;
  }

  /** Skips a length and its bytes. Returns false for a null field. */
  private boolean skipField(int minLength) throws IOException {
    int length = readLength(minLength);
    if (Math.max(length, 0) > recordEnd - getPosition()) {
      throw new InvalidRecordException("A field of " + length + " bytes exceeds its record");
    }
    for (int remaining = length; remaining > 0; ) {
      requireRemaining();
      int count = Math.min(remaining, limit - position);
      if (checksum != null) {
        checksum.update(window, position, count);
      }
      position += count;
      remaining -= count;
    }
    if (checksum != null) {
      checksum.update(length);
    }
    return length >= 0;
  }

  private int readLength(int minLength) throws IOException {
    long length = readZigZag(MAX_VARINT_BYTES);
    if (length < minLength || length > Integer.MAX_VALUE) {
      throw new InvalidRecordException("A record has the length, count or offset delta " + length);
    }
    return (int) length;
  }

  private long readZigZag(int maxBytes) throws IOException {
    long value = 0;
    for (int index = 0; index < maxBytes; index++) {
      byte next = readByte();
      value |= (next & 0x7fL) << (7 * index);
      if (next >= 0) {
        return (value >>> 1) ^ -(value & 1);
      }
    }
    throw new InvalidRecordException("A varint is longer than " + maxBytes + " bytes");
  }

  private byte readByte() throws IOException {
    requireRemaining();
    return window[position++];
  }

  private void requireRemaining() throws IOException {
    if (!hasRemaining()) {
      throw new InvalidRecordException("The batch ends inside a record");
    }
  }
}
