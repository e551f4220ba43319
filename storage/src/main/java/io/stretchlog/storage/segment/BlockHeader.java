package io.stretchlog.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Precedes each block of a compressed segment file. The payloads decode to the bytes of a raw
 * segment file; a <b>logical</b> position or size refers to those.
 *
 * @param fromOffset the base offset of the first batch with bytes in the block
 * @param toOffset the end offset of the last such batch
 */
record BlockHeader(
    byte codec,
    int payloadChecksum,
    int payloadBytes,
    int logicalBytes,
    long logicalPosition,
    long fromOffset,
    long toOffset,
    long maxTimestamp) {
  static final int BYTES = 49;
  static final int MAX_LOGICAL_BYTES = 1 << 20;
  static final byte CODEC_NONE = 0;
  static final byte CODEC_ZSTD = 1;
  private static final int LOGICAL_BYTES_POSITION = 13;

  /** Returns the header, followed by {@code payload}. {@code mask} is from the {@link Salt}. */
  ByteBuffer encodeBlock(byte[] payload, int mask) {
    ByteBuffer block = ByteBuffer.allocate(BYTES + payloadBytes);
    block.putInt(0).put(codec).putInt(payloadChecksum).putInt(payloadBytes).putInt(logicalBytes);
    block.putLong(logicalPosition).putLong(fromOffset).putLong(toOffset).putLong(maxTimestamp);
    return block
        .putInt(0, mask ^ computeChecksum(block.array()))
        .put(payload, 0, payloadBytes)
        .flip();
  }

  /** Changes the mask of a result of {@link #encodeBlock} from 0 to {@code mask}. */
  static void applyMask(ByteBuffer block, int mask) {
    block.putInt(0, block.getInt(0) ^ mask);
  }

  /** Reads a field of a result of {@link #encodeBlock}. */
  static int readLogicalBytes(ByteBuffer block) {
    return block.getInt(LOGICAL_BYTES_POSITION);
  }

  /** Verifies the checksum and the sizes, so that the caller can allocate them. */
  static BlockHeader parse(byte[] bytes, int mask) throws IOException {
    ByteBuffer source = ByteBuffer.wrap(bytes);
    if (source.getInt() != (mask ^ computeChecksum(bytes))) {
      throw new IOException("a block header fails its checksum");
    }
    BlockHeader header =
        new BlockHeader(
            source.get(),
            source.getInt(),
            source.getInt(),
            source.getInt(),
            source.getLong(),
            source.getLong(),
            source.getLong(),
            source.getLong());
    boolean matchesCodec =
        header.codec == CODEC_ZSTD
            ? header.payloadBytes < header.logicalBytes
            : header.codec == CODEC_NONE && header.payloadBytes == header.logicalBytes;
    if (!matchesCodec || header.payloadBytes <= 0 || header.logicalBytes > MAX_LOGICAL_BYTES) {
      throw new IOException("invalid codec or size in " + header);
    }
    return header;
  }

  private static int computeChecksum(byte[] header) {
    return BatchFormat.computeChecksum(header, Integer.BYTES, BYTES - Integer.BYTES);
  }
}
