package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.Compression;
import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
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

  /** Starts a file. */
  BlockWriter(int indexIntervalBytes, Salt salt) {
    this(
        ByteBuffer.allocate(
            Math.clamp(2L * indexIntervalBytes, MIN_BUFFER_BYTES, BlockHeader.MAX_LOGICAL_BYTES)),
        salt,
        0);
  }

  /**
   * Starts at {@code logicalPosition}. File positions are relative to that.
   *
   * @param buffer empty, at the start of its array, and as large as the largest block
   */
  BlockWriter(ByteBuffer buffer, Salt salt, long logicalPosition) {
    this.salt = salt;
    this.logicalPosition = logicalPosition;
    this.buffer = buffer;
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

  long getLogicalPosition() {
    return logicalPosition;
  }

  long getFileBytes() {
    return filePosition;
  }

  /** Writes the batches that have been added since the last block, if any. */
  void flushBlock(Output output) throws IOException {
    int logicalBytes = buffer.position();
    if (logicalBytes > 0) {
      byte[] compressed = compressBuffer();
      if (compressed == null) {
        writeBlock(output, buffer.array(), logicalBytes, logicalBytes);
      } else {
        writeBlock(output, compressed, compressed.length, logicalBytes);
      }
      buffer.clear();
    }
  }

  /** Writes {@code block} without compressing it again. */
  void addBlock(Output output, CompressedBlock block) throws IOException {
    flushBlock(output);
    List<StoredBatch> batches = block.batches();
    fromOffset = batches.getFirst().baseOffset();
    toOffset = batches.getLast().getEndOffset();
    maxTimestamp = batches.stream().mapToLong(StoredBatch::getMaxTimestamp).max().orElseThrow();
    int logicalBytes = Math.toIntExact(BatchFormat.getStoredBytes(batches));
    writeBlock(output, block.payload(), block.payload().length, logicalBytes);
  }

  private void writeBlock(Output output, byte[] payload, int payloadBytes, int logicalBytes)
      throws IOException {
    BlockHeader header =
        new BlockHeader(
            payloadBytes < logicalBytes ? BlockHeader.CODEC_ZSTD : BlockHeader.CODEC_NONE,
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
  }

  /** Every replica would repeat a defect of the codec, so its output is decoded and compared. */
  private byte @Nullable [] compressBuffer() {
    int length = buffer.position();
    byte[] compressed = Compression.compress(buffer.array(), length);
    try {
      if (compressed != null) {
        Compression.verifyCompression(compressed, buffer.array(), length);
      }
      return compressed;
    } catch (IOException e) {
      LOG.error("The block from offset {} stays uncompressed", fromOffset, e);
      return null;
    }
  }
}
