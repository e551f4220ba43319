package io.stretchlog.records;

import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Streams the records of a validated batch in memory that does not depend on their size or header
 * count. Kafka's iterator allocates about 50 times the encoded size of a small header. After each
 * {@link #advance}, the record's content can be read once. Used by one thread at a time.
 */
public final class RecordCursor implements AutoCloseable {
  private static final int CHUNK_BYTES = 4 << 10;

  private final DefaultRecordBatch header;
  private final InputStream records;
  private final InputStream body = new BodyStream();
  private final byte[] chunk;
  private int remainingRecordCount;

  /** The unread bytes of the current record. */
  private int remainingBytes;

  private int attributes;
  private long timestampDelta;
  private int offsetDelta;

  RecordCursor(byte[] batch) {
    header =
        (DefaultRecordBatch)
            MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).batchIterator().next();
    remainingRecordCount = BatchHeader.getRecordCount(batch);
    records = header.recordInputStream(BufferSupplier.NO_CACHING);
    chunk = new byte[header.isCompressed() ? CHUNK_BYTES : Math.min(batch.length, CHUNK_BYTES)];
  }

  /** Moves to the next record. Returns false after the last one. */
  boolean advance() throws IOException {
    if (remainingRecordCount <= 0) {
      return false;
    }
    remainingRecordCount--;
    records.skipNBytes(remainingBytes);
    remainingBytes = ByteUtils.readVarint(records);
    attributes = body.read();
    timestampDelta = ByteUtils.readVarlong(body);
    offsetDelta = ByteUtils.readVarint(body);
    return true;
  }

  DefaultRecordBatch getHeader() {
    return header;
  }

  int getOffsetDelta() {
    return offsetDelta;
  }

  /** Returns the timestamp that a consumer sees. */
  public long getTimestamp() {
    return switch (header.timestampType()) {
      case LOG_APPEND_TIME -> header.maxTimestamp();
      case CREATE_TIME, NO_TIMESTAMP_TYPE -> header.baseTimestamp() + timestampDelta;
    };
  }

  /** Adds the key to {@code digest}. Returns false if the key is null. */
  public boolean digestKey(MessageDigest digest) throws IOException {
    int length = ByteUtils.readVarint(body);
    copyBytes(length, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return length >= 0;
  }

  /** Returns whether the value is null. Call it once, after {@link #digestKey}. */
  public boolean readIsTombstone() throws IOException {
    return ByteUtils.readVarint(body) < 0;
  }

  /** Returns the digest of the encoded key, value and headers. */
  byte[] digestContent(MessageDigest digest) throws IOException {
    copyBytes(remainingBytes, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return digest.digest();
  }

  /** Writes the whole record, with the deltas that it has in its batch. */
  void copyRecord(DataOutputStream output) throws IOException {
    int prefixBytes =
        1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(offsetDelta);
    ByteUtils.writeVarint(prefixBytes + remainingBytes, output);
    output.write(attributes);
    ByteUtils.writeVarlong(timestampDelta, output);
    ByteUtils.writeVarint(offsetDelta, output);
    copyBytes(remainingBytes, output);
  }

  @Override
  public void close() throws IOException {
    records.close();
  }

  private void copyBytes(int length, OutputStream output) throws IOException {
    for (int remaining = length; remaining > 0; ) {
      int count = body.read(chunk, 0, Math.min(remaining, chunk.length));
      output.write(chunk, 0, count);
      remaining -= count;
    }
  }

  /** The rest of the current record. A read past its end throws. */
  private final class BodyStream extends InputStream {
    @Override
    public int read() throws IOException {
      int value = records.read();
      consumeBytes(1, value >= 0);
      return value;
    }

    @Override
    public int read(byte[] target, int position, int length) throws IOException {
      consumeBytes(length, records.readNBytes(target, position, length) == length);
      return length;
    }

    private void consumeBytes(int length, boolean isComplete) throws EOFException {
      if (!isComplete || length > remainingBytes) {
        throw new EOFException("a field of " + length + " bytes exceeds its record or batch");
      }
      remainingBytes -= length;
    }
  }
}
