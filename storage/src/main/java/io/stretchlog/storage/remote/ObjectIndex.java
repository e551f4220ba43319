package io.stretchlog.storage.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.segment.BlockCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The end of a {@link RemoteObject}: an entry for each block, then a CRC32C of the object's name
 * and those entries. So the name identifies the index, and the index each block.
 */
public record ObjectIndex(List<Block> blocks) {
  private static final int ENTRY_BYTES = 28;

  /** All batches from the previous block's {@code toOffset}, as {@link BlockCodec} encodes them. */
  public record Block(
      long toOffset,
      long maxTimestamp,
      int position,
      int storedBytes,
      int logicalBytes,
      int checksum) {
    public int getEndPosition() {
      return position + storedBytes;
    }

    /**
     * Decodes this block from {@code bytes}, which start at {@code startPosition} of the object.
     *
     * @throws IOException if the block is damaged
     */
    public List<StoredBatch> decodeBatches(byte[] bytes, int startPosition) throws IOException {
      int start = position - startPosition;
      if (start + storedBytes > bytes.length
          || computeChecksum(ByteBuffer.wrap(bytes, start, storedBytes)) != checksum) {
        throw new IOException("the block at position " + position + " fails its checksum");
      }
      return BlockCodec.decodeBatches(
          ByteBuffer.wrap(bytes).slice(start, storedBytes), logicalBytes);
    }
  }

  static long computeSizeBytes(int blockCount) {
    return (long) blockCount * ENTRY_BYTES + Integer.BYTES;
  }

  /**
   * Parses the last {@link RemoteObject#getIndexBytes} of {@code object}.
   *
   * @throws IOException if they are damaged, or those of another object
   */
  public static ObjectIndex parse(RemoteObject object, byte[] bytes) throws IOException {
    ByteBuffer source = ByteBuffer.wrap(bytes);
    if (bytes.length != object.getIndexBytes()
        || source.getInt(bytes.length - Integer.BYTES) != computeIndexChecksum(object, bytes)) {
      throw new IOException("the index fails its checksum");
    }
    List<Block> blocks = new ArrayList<>(object.blockCount());
    while (blocks.size() < object.blockCount()) {
      blocks.add(
          new Block(
              source.getLong(),
              source.getLong(),
              blocks.isEmpty() ? 0 : blocks.getLast().getEndPosition(),
              source.getInt(),
              source.getInt(),
              source.getInt()));
    }
    return new ObjectIndex(blocks);
  }

  /** Returns the index of the block that holds {@code offset}, which must be in the object. */
  public int findBlockIndex(long offset) {
    int index = 0;
    while (blocks.get(index).toOffset <= offset) {
      index++;
    }
    return index;
  }

  byte[] encode(RemoteObject object) {
    ByteBuffer target = ByteBuffer.allocate(object.getIndexBytes());
    for (Block block : blocks) {
      target.putLong(block.toOffset).putLong(block.maxTimestamp);
      target.putInt(block.storedBytes).putInt(block.logicalBytes).putInt(block.checksum);
    }
    return target.putInt(computeIndexChecksum(object, target.array())).array();
  }

  private static int computeIndexChecksum(RemoteObject object, byte[] index) {
    return computeChecksum(
        ByteBuffer.wrap(object.formatName().getBytes(UTF_8)),
        ByteBuffer.wrap(index, 0, index.length - Integer.BYTES));
  }

  static int computeChecksum(ByteBuffer... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer part : parts) {
      checksum.update(part);
    }
    return (int) checksum.getValue();
  }
}
