package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.Compression;
import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes batches as a compressed segment file. Each block of the index starts a block in the file,
 * and needs several only for a large batch. No batch header spans two blocks. Used by one I/O
 * thread at a time.
 */
final class BlockWriter {
  private static final Logger LOG = LoggerFactory.getLogger(BlockWriter.class);
  private static final int MIN_BUFFER_BYTES = 1024;

  private final Salt salt;
  private final ByteBuffer buffer;
  private final LongStream.Builder indexFilePositions = LongStream.builder().add(0);
  private long logicalPosition;
  private long filePosition;
  private long fromOffset;
  private long toOffset;
  private long maxTimestamp;

  /** Receives each encoded block. */
  interface Output {
    void write(long filePosition, ByteBuffer block) throws IOException;
  }

  BlockWriter(int indexIntervalBytes, Salt salt) {
    this.salt = salt;
    buffer =
        ByteBuffer.allocate(
            Math.clamp(2L * indexIntervalBytes, MIN_BUFFER_BYTES, BlockHeader.MAX_LOGICAL_BYTES));
  }

  void addBatch(Output output, StoredBatch batch) throws IOException {
    int byteCount = BatchFormat.getStoredBytes(batch);
    if (byteCount > buffer.remaining()) {
      flushBlock(output);
    }
    if (buffer.position() == 0) {
      fromOffset = batch.baseOffset();
      maxTimestamp = batch.getMaxTimestamp();
    }
    toOffset = batch.getEndOffset();
    maxTimestamp = Math.max(maxTimestamp, batch.getMaxTimestamp());
    BatchFormat.encodeHeader(batch, /* mask= */ 0, buffer);
    for (int start = StoredBatch.HEADER_BYTES; start < batch.bytes().length; ) {
      if (!buffer.hasRemaining()) {
        flushBlock(output);
      }
      int length = Math.min(buffer.remaining(), batch.bytes().length - start);
      buffer.put(batch.bytes(), start, length);
      start += length;
    }
  }

  /** Call it after the last batch of each block of the index. */
  void endIndexBlock(Output output) throws IOException {
    flushBlock(output);
    indexFilePositions.add(filePosition);
  }

  /** Returns the file position of each block of the index, then the file's size. Call it once. */
  long[] buildFilePositions() {
    return indexFilePositions.build().toArray();
  }

  long getLogicalBytes() {
    return logicalPosition;
  }

  long getFileBytes() {
    return filePosition;
  }

  private void flushBlock(Output output) throws IOException {
    int logicalBytes = buffer.position();
    if (logicalBytes == 0) {
      return;
    }
    byte[] compressed = compressBuffer();
    byte[] payload = compressed == null ? buffer.array() : compressed;
    int payloadBytes = compressed == null ? logicalBytes : compressed.length;
    BlockHeader header =
        new BlockHeader(
            compressed == null ? BlockHeader.CODEC_NONE : BlockHeader.CODEC_ZSTD,
            BatchFormat.computeChecksum(payload, 0, payloadBytes),
            payloadBytes,
            logicalBytes,
            logicalPosition,
            fromOffset,
            toOffset,
            maxTimestamp);
    output.write(filePosition, header.encodeBlock(payload, salt.computeMask(filePosition)));
    filePosition += BlockHeader.BYTES + payloadBytes;
    logicalPosition += logicalBytes;
    buffer.clear();
  }

  /** Every replica would repeat a defect of the codec, so its output is decoded and compared. */
  private byte @Nullable [] compressBuffer() {
    int length = buffer.position();
    byte[] compressed = Compression.compress(buffer.array(), length);
    try {
      if (compressed != null
          && !Arrays.equals(
              Compression.decompress(compressed, length), 0, length, buffer.array(), 0, length)) {
        throw new IOException("the decoded bytes differ");
      }
      return compressed;
    } catch (IOException e) {
      LOG.error("The block from offset {} stays uncompressed", fromOffset, e);
      return null;
    }
  }
}
