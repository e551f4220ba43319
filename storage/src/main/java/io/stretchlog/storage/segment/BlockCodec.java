package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.Compression;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.ReadableFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between batches and the blocks of a compressed segment, in memory. CPU-bound. */
public final class BlockCodec {
  /** The largest logical size of a block. */
  public static final int MAX_BLOCK_BYTES = BlockHeader.MAX_LOGICAL_BYTES;

  private BlockCodec() {}

  /** Returns the size of {@code batch} in a raw segment. */
  public static int getLogicalBytes(StoredBatch batch) {
    return BatchFormat.getStoredBytes(batch);
  }

  /** Returns {@code batches} as one block, or as several if they exceed the size of one. */
  public static byte[] encodeBatches(List<StoredBatch> batches) {
    ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    BlockWriter.Output output = (_, block) -> blocks.write(block.array(), 0, block.limit());
    BlockWriter writer = new BlockWriter(MAX_BLOCK_BYTES, Salt.NONE);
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
   * Compresses adjacent batches of at most {@link #MAX_BLOCK_BYTES} into one block.
   *
   * @return null if they hardly shrink
   */
  public static @Nullable CompressedBlock compressBlock(List<StoredBatch> batches) {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(BatchFormat.getStoredBytes(batches)));
    batches.forEach(batch -> BatchFormat.encode(batch, /* mask= */ 0, bytes));
    byte[] payload = Compression.compress(bytes.array(), bytes.capacity());
    return payload == null || payload.length > CompressionSample.MAX_SIZE_RATIO * bytes.capacity()
        ? null
        : new CompressedBlock(batches, payload);
  }

  /**
   * Decodes the payload of a {@link CompressedBlock} from another node, and verifies every
   * checksum.
   *
   * @throws IOException if it is damaged or has another size; before an excessive allocation
   */
  public static CompressedBlock decodeBlock(byte[] payload, int logicalBytes) throws IOException {
    if (logicalBytes <= payload.length || logicalBytes > MAX_BLOCK_BYTES) {
      throw new IOException(
          "logicalBytes=%d; expected above %d and at most %d"
              .formatted(logicalBytes, payload.length, MAX_BLOCK_BYTES));
    }
    ByteBuffer bytes = ByteBuffer.wrap(Compression.decompress(payload, logicalBytes));
    return new CompressedBlock(readBatches(wrapBytes(bytes), logicalBytes), payload);
  }

  /**
   * Decodes a result of {@link #encodeBatches}, and verifies every checksum.
   *
   * @throws IOException if {@code blocks} is damaged, or has fewer than {@code logicalBytes}
   */
  public static List<StoredBatch> decodeBatches(ByteBuffer blocks, int logicalBytes)
      throws IOException {
    BlockLayout layout =
        new BlockLayout(new long[] {0, logicalBytes}, new long[] {0, blocks.limit()});
    return readBatches(
        new BlockReader(0, Salt.NONE, layout, null).createView(wrapBytes(blocks), 0), logicalBytes);
  }

  private static ReadableFile wrapBytes(ByteBuffer bytes) {
    return new ReadableFile() {
      @Override
      public void read(long position, ByteBuffer target) {
        target.put(readWindow(position, target.remaining()));
      }

      @Override
      public ByteBuffer readWindow(long position, int length) {
        int start = (int) Math.min(position, bytes.limit());
        return bytes.slice(start, Math.min(length, bytes.limit() - start));
      }
    };
  }

  private static List<StoredBatch> readBatches(ReadableFile file, int logicalBytes)
      throws IOException {
    BatchCollector collector = new BatchCollector(0, Long.MAX_VALUE, Integer.MAX_VALUE);
    SegmentReader.Damage damage = SegmentReader.readFile(file, logicalBytes, collector).damage();
    if (damage != null) {
      throw new IOException(damage.cause());
    }
    List<StoredBatch> batches = collector.toResult().batches();
    if (BatchFormat.getStoredBytes(batches) != logicalBytes) {
      throw new IOException("a batch has an invalid offset");
    }
    return batches;
  }
}
