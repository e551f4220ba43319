package io.stretchlog.records;

import io.stretchlog.storage.api.StoredBatch;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Encodes every batch whose records a broker compresses itself. Thread-safe. */
public final class BatchEncoder {
  private static final int CHUNK_BYTES = 4 << 10;

  /** Writes uncompressed records. {@code encodedBytes} gives the size of the batch so far. */
  interface RecordWriter {
    void writeRecords(DataOutputStream output, IntSupplier encodedBytes) throws IOException;
  }

  private BatchEncoder() {}

  /**
   * Returns the valid {@code batch} with compression {@code type}.
   *
   * @param records the decompressed records of {@code batch}
   * @throws RecordTooLargeException if the result exceeds {@code maxBytes}
   */
  public static byte[] recompressBatch(
      byte[] batch, InputStream records, CompressionType type, int maxBytes) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    byte[] result =
        encodeBatch(
            batch,
            type,
            (output, encodedBytes) -> {
              int length;
              while (encodedBytes.getAsInt() <= maxBytes && (length = records.read(chunk)) >= 0) {
                output.write(chunk, 0, length);
              }
            });
    if (result.length > maxBytes) {
      throw new RecordTooLargeException(
          "With compression " + type + " the batch exceeds max.message.bytes (" + maxBytes + ")");
    }
    BatchHeader.describeRecords(
        result, BatchHeader.getRecordCount(batch), BatchHeader.getMaxTimestamp(batch));
    return result;
  }

  /**
   * Returns the header of {@code original} followed by the compressed records. The caller completes
   * the header with {@link BatchHeader#describeRecords}. It uses the codec's default level, because
   * the highest levels take seconds per batch.
   */
  static byte[] encodeBatch(byte[] original, CompressionType type, RecordWriter writer)
      throws IOException {
    ByteBufferOutputStream output = new ByteBufferOutputStream(original.length);
    output.write(original, 0, StoredBatch.HEADER_BYTES);
    int decompressedBytes;
    try (DataOutputStream compressor =
        new DataOutputStream(
            Compression.of(type).build().wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2))) {
      writer.writeRecords(compressor, output::position);
      decompressedBytes = compressor.size();
    }
    byte[] batch = Arrays.copyOf(output.buffer().array(), output.position());
    BatchHeader.setCompressionType(batch, type);
    return type == CompressionType.ZSTD
        ? ZstdFrameHeader.addContentSize(batch, StoredBatch.HEADER_BYTES, decompressedBytes)
        : batch;
  }
}
