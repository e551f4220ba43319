package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of a segment file: each Kafka batch is preceded by a CRC32C of its header, because the
 * batch's own CRC leaves out the base offset and the length. It is XORed with a mask from the
 * file's {@link Salt}.
 */
final class BatchFormat {
  static final int CHECKSUM_BYTES = 4;
  static final int LENGTH_POSITION = 8;
  static final int LAST_OFFSET_DELTA_POSITION = 23;

  /** The length field counts the bytes after itself. */
  static final int LENGTH_END = 12;

  private static final int CRC_POSITION = 17;
  private static final int CRC_END = 21;

  private BatchFormat() {}

  static int getStoredBytes(StoredBatch batch) {
    return CHECKSUM_BYTES + batch.bytes().length;
  }

  static long getStoredBytes(List<StoredBatch> batches) {
    return batches.stream().mapToLong(BatchFormat::getStoredBytes).sum();
  }

  /** Appends {@code batch} to the heap buffer {@code target}. */
  static void encode(StoredBatch batch, int mask, ByteBuffer target) {
    encodeHeader(batch, mask, target);
    int recordBytes = batch.bytes().length - StoredBatch.HEADER_BYTES;
    target.put(batch.bytes(), StoredBatch.HEADER_BYTES, recordBytes);
  }

  /** Appends the part of {@link #encode} that precedes the records. */
  static void encodeHeader(StoredBatch batch, int mask, ByteBuffer target) {
    int start = target.position();
    target.putInt(0).putLong(batch.baseOffset());
    target.put(batch.bytes(), Long.BYTES, StoredBatch.HEADER_BYTES - Long.BYTES);
    target.putInt(start, mask ^ computeHeaderChecksum(target.array(), start + CHECKSUM_BYTES));
  }

  static int computeHeaderChecksum(byte[] bytes, int batchStart) {
    return computeChecksum(bytes, batchStart, StoredBatch.HEADER_BYTES);
  }

  static boolean isValid(byte[] batch) {
    return StoredBatch.hasValidHeader(batch)
        && ByteBuffer.wrap(batch).getInt(CRC_POSITION)
            == computeChecksum(batch, CRC_END, batch.length - CRC_END);
  }

  static int computeChecksum(byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }
}
