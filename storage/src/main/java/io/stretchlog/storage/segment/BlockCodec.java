package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.ReadableFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Converts between batches and the blocks of a compressed segment, in memory. CPU-bound. */
public final class BlockCodec {
  private static final int BLOCK_BYTES = BlockHeader.MAX_LOGICAL_BYTES;

  private BlockCodec() {}

  /** Returns the size of {@code batch} in a raw segment. */
  public static int getLogicalBytes(StoredBatch batch) {
    return BatchFormat.getStoredBytes(batch);
  }

  /** Returns {@code batches} as one block, or as several if they exceed the size of one. */
  public static byte[] encodeBatches(List<StoredBatch> batches) {
    ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    BlockWriter.Output output = (_, block) -> blocks.write(block.array(), 0, block.limit());
    BlockWriter writer = new BlockWriter(BLOCK_BYTES, Salt.NONE);
    try {
      for (StoredBatch batch : batches) {
        writer.addBatch(output, batch);
      }
      writer.endIndexBlock(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return blocks.toByteArray();
  }

  /** Applies the limits of a read to {@code batches}, which are all up to {@code limitOffset}. */
  public static ReadResult selectBatches(
      List<StoredBatch> batches, long offset, long limitOffset, int maxBytes) {
    return new BatchCollector(offset, limitOffset, maxBytes).collect(batches);
  }

  /**
   * Decodes a result of {@link #encodeBatches}, and verifies every checksum.
   *
   * @throws IOException if {@code blocks} is damaged, or has fewer than {@code logicalBytes}
   */
  public static List<StoredBatch> decodeBatches(ByteBuffer blocks, int logicalBytes)
      throws IOException {
    ReadableFile file =
        (position, target) ->
            target.put(
                blocks.slice(
                    (int) Math.min(position, blocks.limit()),
                    Math.clamp(blocks.limit() - position, 0, target.remaining())));
    BatchCollector collector = new BatchCollector(0, Long.MAX_VALUE, Integer.MAX_VALUE);
    SegmentReader.Damage damage =
        SegmentReader.readFile(
                new BlockReader(0, Salt.NONE, new long[] {0}, new long[] {0}, null)
                    .createView(file),
                logicalBytes,
                collector)
            .damage();
    if (damage != null) {
      throw new IOException(damage.cause());
    }
    return collector.toResult().batches();
  }
}
