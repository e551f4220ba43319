package io.stretchlog.kafka.produce;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import io.stretchlog.records.BatchHeader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Converts a valid batch to its topic's {@code compression.type}. Confined to one thread. */
final class BatchRecompressor {
  private static final int COMPRESSION_POSITION = 22;
  private static final int COMPRESSION_MASK = 0x07;

  private final BufferSupplier buffers;
  private final byte[] chunk = new byte[16 << 10];

  BatchRecompressor(BufferSupplier buffers) {
    this.buffers = buffers;
  }

  /** Uses the codec's default level: the highest levels would stall the event loop for seconds. */
  byte[] recompressBatch(DefaultRecordBatch batch, byte[] bytes, CompressionType type, int maxBytes)
      throws IOException {
    ByteBufferOutputStream output = new ByteBufferOutputStream(bytes.length);
    output.write(bytes, 0, RECORD_BATCH_OVERHEAD);
    try (InputStream records = batch.recordInputStream(buffers);
        OutputStream compressor =
            Compression.of(type).build().wrapForOutput(output, batch.magic())) {
      int length;
      while (output.position() <= maxBytes && (length = records.read(chunk)) >= 0) {
        compressor.write(chunk, 0, length);
      }
    }
    if (output.position() > maxBytes) {
      throw new RecordTooLargeException(
          "With compression " + type + " the batch exceeds max.message.bytes (" + maxBytes + ")");
    }
    byte[] result = Arrays.copyOf(output.buffer().array(), output.position());
    ByteBuffer.wrap(result).putInt(Records.SIZE_OFFSET, result.length - Records.LOG_OVERHEAD);
    result[COMPRESSION_POSITION] =
        (byte) ((result[COMPRESSION_POSITION] & ~COMPRESSION_MASK) | type.id);
    BatchHeader.updateCrc(result);
    return result;
  }
}
