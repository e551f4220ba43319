package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.Compression;
import io.stretchlog.storage.disk.ReadableFile;
import io.stretchlog.storage.segment.BlockCache.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Presents a compressed segment as the bytes of a raw one. Damage is an {@link IOException} of the
 * read that needs the block. Used by one I/O thread at a time.
 */
final class BlockReader {
  private final long fileId;
  private final Salt salt;
  private final long[] positions;
  private final long[] filePositions;
  private final @Nullable BlockCache cache;
  private @Nullable Block current;

  /** The arrays give the logical and the file position of each block of an index or a summary. */
  BlockReader(
      long fileId, Salt salt, long[] positions, long[] filePositions, @Nullable BlockCache cache) {
    this.fileId = fileId;
    this.salt = salt;
    this.positions = positions;
    this.filePositions = filePositions;
    this.cache = cache;
  }

  /** Returns the logical bytes of {@code file}. Reads must stay within the segment. */
  ReadableFile createView(ReadableFile file) {
    return new ReadableFile() {
      @Override
      public void read(long position, ByteBuffer target) throws IOException {
        long endPosition = position + target.remaining();
        while (target.hasRemaining()) {
          target.put(readWindow(endPosition - target.remaining(), target.remaining()));
        }
      }

      @Override
      public ByteBuffer readWindow(long position, int length) throws IOException {
        Block block = findBlock(file, position);
        current = block;
        int start = (int) (position - block.position());
        return block.bytes().slice(start, Math.min(length, block.bytes().limit() - start));
      }
    };
  }

  /** Follows the headers from the nearest known block. */
  private Block findBlock(ReadableFile file, long position) throws IOException {
    int match = Arrays.binarySearch(positions, position);
    int index = match >= 0 ? match : -match - 2;
    long blockPosition = positions[index];
    long filePosition = filePositions[index];
    if (current != null && current.position() >= blockPosition && current.position() <= position) {
      if (position < current.getEndPosition()) {
        return current;
      }
      blockPosition = current.getEndPosition();
      filePosition = current.nextFilePosition();
    }
    while (true) {
      BlockCache.Key key = new BlockCache.Key(fileId, filePosition);
      Block cached = cache == null ? null : cache.findBlock(key);
      if (cached != null && position < cached.getEndPosition()) {
        return cached;
      }
      BlockHeader header =
          BlockHeader.parse(
              readBytes(file, filePosition, BlockHeader.BYTES), salt.computeMask(filePosition));
      if (header.logicalPosition() != blockPosition) {
        throw new IOException("expected logicalPosition=" + blockPosition + " in " + header);
      }
      blockPosition += header.logicalBytes();
      if (position < blockPosition) {
        Block block = decodeBlock(file, filePosition + BlockHeader.BYTES, header);
        if (cache != null) {
          cache.addBlock(key, block);
        }
        return block;
      }
      filePosition += BlockHeader.BYTES + header.payloadBytes();
    }
  }

  private static Block decodeBlock(ReadableFile file, long payloadPosition, BlockHeader header)
      throws IOException {
    byte[] payload = readBytes(file, payloadPosition, header.payloadBytes());
    if (BatchFormat.computeChecksum(payload, 0, payload.length) != header.payloadChecksum()) {
      throw new IOException("the block from offset " + header.fromOffset() + " fails its checksum");
    }
    byte[] bytes =
        header.codec() == BlockHeader.CODEC_NONE
            ? payload
            : Compression.decompress(payload, header.logicalBytes());
    return new Block(
        header.logicalPosition(), ByteBuffer.wrap(bytes), payloadPosition + payload.length);
  }

  private static byte[] readBytes(ReadableFile file, long filePosition, int length)
      throws IOException {
    ByteBuffer target = ByteBuffer.allocate(length);
    file.read(filePosition, target);
    if (target.hasRemaining()) {
      throw new IOException("the file is truncated");
    }
    return target.array();
  }
}
