package io.stretchlog.storage;

import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.zip.CRC32C;

/** Builds Kafka v2 batches with a valid header and CRC, and arbitrary bytes as records. */
public final class TestBatches {
  private TestBatches() {}

  /** Returns a batch of {@code bodyBytes} plus a header, with content derived from {@code seed}. */
  public static byte[] create(int recordCount, long maxTimestamp, int bodyBytes, long seed) {
    byte[] bytes = new byte[StoredBatch.HEADER_BYTES + bodyBytes];
    new Random(seed).nextBytes(bytes);
    return completeHeader(bytes, recordCount, maxTimestamp);
  }

  /** As {@link #create}, but only every sixteenth byte is random. */
  public static byte[] createCompressible(
      int recordCount, long maxTimestamp, int bodyBytes, long seed) {
    byte[] bytes = new byte[StoredBatch.HEADER_BYTES + bodyBytes];
    Random random = new Random(seed);
    for (int i = 0; i < bytes.length; i += 16) {
      bytes[i] = (byte) random.nextInt();
    }
    return completeHeader(bytes, recordCount, maxTimestamp);
  }

  private static byte[] completeHeader(byte[] bytes, int recordCount, long maxTimestamp) {
    ByteBuffer batch = ByteBuffer.wrap(bytes);
    batch.putInt(8, bytes.length - 12).put(16, (byte) 2).putInt(23, recordCount - 1);
    batch.putLong(35, maxTimestamp).putInt(57, recordCount);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 21, bytes.length - 21);
    batch.putInt(17, (int) checksum.getValue());
    return bytes;
  }

  /** Returns the bytes that a consumer would receive for {@code batch}. */
  public static byte[] serialize(StoredBatch batch) {
    ByteBuffer buffer = ByteBuffer.allocate(batch.bytes().length);
    batch.copyTo(buffer);
    return buffer.array();
  }
}
