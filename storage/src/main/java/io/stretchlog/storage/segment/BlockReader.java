package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.Compression;
import io.stretchlog.storage.disk.ReadableFile;
import io.stretchlog.storage.segment.BlockCache.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Presents a compressed segment as the bytes of a raw one. Damage is an {@link IOException} of the
 * read that needs the block. Used by one I/O thread at a time.
 */
final class BlockReader {
  /** A default block of the index, and the batch that ends it. */
  private static final int MIN_READ_AHEAD_BYTES = 576 << 10;

  private static final int MAX_WINDOW_BYTES = BlockHeader.MAX_LOGICAL_BYTES + (64 << 10);

  private final long fileId;
  private final Salt salt;
  private final BlockLayout layout;
  private final @Nullable BlockCache cache;
  private @Nullable PayloadListener payloadListener;
  private @Nullable Block current;

  /** Receives each zstd frame that has been read from the disk and decoded. */
  interface PayloadListener {
    void onPayload(long position, int logicalBytes, byte[] payload);
  }

  /** No other thread may change {@code layout}. */
  BlockReader(long fileId, Salt salt, BlockLayout layout, @Nullable BlockCache cache) {
    this.fileId = fileId;
    this.salt = salt;
    this.layout = layout;
    this.cache = cache;
  }

  void setPayloadListener(PayloadListener listener) {
    payloadListener = listener;
  }

  /**
   * Returns the logical bytes of {@code file}, which has each stored position at that position plus
   * {@code fileDelta}. The thread may use no other file while it reads the view.
   */
  ReadableFile createView(ReadableFile file, long fileDelta) {
    return new View(file, fileDelta);
  }

  private final class View implements ReadableFile {
    private final ReadableFile file;
    private final long fileDelta;

    /** Stored bytes, read ahead so that small blocks share a transfer. */
    private ByteBuffer window = ByteBuffer.allocate(0);

    private long windowPosition;

    /** The logical position up to which the caller expects to read. */
    private long expectedEndPosition;

    View(ReadableFile file, long fileDelta) {
      this.file = file;
      this.fileDelta = fileDelta;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      long endPosition = position + target.remaining();
      while (target.hasRemaining()) {
        target.put(readWindow(endPosition - target.remaining(), target.remaining()));
      }
    }

    @Override
    public ByteBuffer readWindow(long position, int length) throws IOException {
      expectedEndPosition = position + length;
      if (expectedEndPosition > layout.getEndPosition()) {
        throw new IOException(
            "a batch ends after the last block, at position " + expectedEndPosition);
      }
      Block block = findBlock(position);
      current = block;
      int start = (int) (position - block.position());
      return block.bytes().slice(start, Math.min(length, block.bytes().limit() - start));
    }

    /** Follows the headers from the nearest known block. */
    private Block findBlock(long position) throws IOException {
      int anchor = layout.findAnchor(position);
      long blockPosition = layout.getAnchorPosition(anchor);
      long storedPosition = layout.getAnchorStoredPosition(anchor);
      Block known =
          current != null && current.position() >= blockPosition && current.position() <= position
              ? current
              : findCachedBlock(storedPosition);
      while (known == null || position >= known.getEndPosition()) {
        if (known != null) {
          blockPosition = known.getEndPosition();
          storedPosition = known.nextStoredPosition();
        } else {
          BlockHeader header = readHeader(blockPosition, storedPosition);
          if (position < blockPosition + header.logicalBytes()) {
            return loadBlock(storedPosition, header);
          }
          blockPosition += header.logicalBytes();
          storedPosition += BlockHeader.BYTES + header.payloadBytes();
        }
        known = findCachedBlock(storedPosition);
      }
      return known;
    }

    private @Nullable Block findCachedBlock(long storedPosition) {
      return cache == null ? null : cache.findBlock(new BlockCache.Key(fileId, storedPosition));
    }

    private BlockHeader readHeader(long blockPosition, long storedPosition) throws IOException {
      BlockHeader header =
          BlockHeader.parse(
              readBytes(blockPosition, storedPosition, BlockHeader.BYTES),
              salt.computeMask(storedPosition));
      if (header.logicalPosition() != blockPosition) {
        throw new IOException("expected logicalPosition=" + blockPosition + " in " + header);
      }
      return header;
    }

    private Block loadBlock(long storedPosition, BlockHeader header) throws IOException {
      long position = header.logicalPosition();
      long payloadPosition = storedPosition + BlockHeader.BYTES;
      byte[] payload = readBytes(position, payloadPosition, header.payloadBytes());
      if (BatchFormat.computeChecksum(payload, 0, payload.length) != header.payloadChecksum()) {
        throw new IOException(
            "the block from offset " + header.fromOffset() + " fails its checksum");
      }
      byte[] bytes = payload;
      if (header.codec() == BlockHeader.CODEC_ZSTD) {
        bytes = Compression.decompress(payload, header.logicalBytes());
        if (payloadListener != null) {
          payloadListener.onPayload(position, bytes.length, payload);
        }
      }
      Block block = new Block(position, ByteBuffer.wrap(bytes), payloadPosition + payload.length);
      if (cache != null) {
        cache.addBlock(new BlockCache.Key(fileId, storedPosition), block);
      }
      return block;
    }

    /** Returns stored bytes of the block at the logical {@code blockPosition}. */
    private byte[] readBytes(long blockPosition, long storedPosition, int length)
        throws IOException {
      if (storedPosition < windowPosition
          || storedPosition + length > windowPosition + window.limit()) {
        long windowBytes = estimateRemainingBytes(blockPosition, storedPosition);
        window =
            file.readWindow(
                storedPosition + fileDelta, Math.clamp(windowBytes, length, MAX_WINDOW_BYTES));
        windowPosition = storedPosition;
        if (window.limit() < length) {
          throw new IOException("the file is truncated");
        }
      }
      byte[] bytes = new byte[length];
      window.get((int) (storedPosition - windowPosition), bytes);
      return bytes;
    }

    /** Returns the stored size of the expected blocks: exactly, if an anchor follows them soon. */
    private long estimateRemainingBytes(long blockPosition, long storedPosition) {
      int endAnchor = layout.findAnchor(expectedEndPosition - 1) + 1;
      long storedBytes = layout.getAnchorStoredPosition(endAnchor) - storedPosition;
      long logicalBytes = layout.getAnchorPosition(endAnchor) - blockPosition;
      long expectedBytes = expectedEndPosition - blockPosition + MIN_READ_AHEAD_BYTES;
      return (long) (storedBytes * Math.min(1, (double) expectedBytes / logicalBytes));
    }
  }
}
