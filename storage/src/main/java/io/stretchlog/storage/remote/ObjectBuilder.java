package io.stretchlog.storage.remote;

import io.stretchlog.storage.api.BatchRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.segment.BlockCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes consecutive batches as a {@link RemoteObject}, in memory, so that a node with a full disk
 * can upload. CPU-bound; used by one thread at a time.
 */
public final class ObjectBuilder {
  /** Bounds the index of an object whose batches compress extremely well. */
  private static final int MAX_BLOCK_COUNT = 1024;

  /** An object and its content. */
  public record EncodedObject(RemoteObject object, List<byte[]> parts) {}

  private final long fromOffset;
  private final int blockBytes;
  private final List<byte[]> parts = new ArrayList<>();
  private final List<ObjectIndex.Block> blocks = new ArrayList<>();
  private final List<StoredBatch> pendingBatches = new ArrayList<>();
  private int pendingBytes;
  private int storedBytes;
  private long toOffset;

  /** A block ends with the batch that takes it to {@code blockBytes} before compression. */
  public ObjectBuilder(long fromOffset, int blockBytes) {
    this.fromOffset = fromOffset;
    this.blockBytes = blockBytes;
    toOffset = fromOffset;
  }

  /** Adds the result of a read from {@link #getToOffset}. */
  public ObjectBuilder addBatches(ReadResult result) {
    for (StoredBatch batch : result.batches()) {
      pendingBatches.add(batch);
      pendingBytes += BlockCodec.getLogicalBytes(batch);
      if (pendingBytes >= blockBytes) {
        endBlock(batch.getEndOffset());
      }
    }
    toOffset = result.nextOffset();
    return this;
  }

  public long getToOffset() {
    return toOffset;
  }

  public boolean isFull(int maxStoredBytes) {
    return storedBytes >= maxStoredBytes || blocks.size() >= MAX_BLOCK_COUNT;
  }

  /** Call it once, after at least one offset has been added. */
  public EncodedObject buildObject(long epochId, long uploadId) {
    if (blocks.isEmpty() || blocks.getLast().toOffset() < toOffset) {
      endBlock(toOffset);
    }
    RemoteObject object =
        new RemoteObject(
            fromOffset,
            toOffset,
            blocks.stream().mapToLong(ObjectIndex.Block::maxTimestamp).max().orElseThrow(),
            blocks.stream().mapToLong(ObjectIndex.Block::logicalBytes).sum(),
            storedBytes + (int) ObjectIndex.computeSizeBytes(blocks.size()),
            blocks.size(),
            epochId,
            uploadId);
    parts.add(new ObjectIndex(blocks).encode(object));
    return new EncodedObject(object, parts);
  }

  private void endBlock(long blockEndOffset) {
    byte[] encoded = BlockCodec.encodeBatches(pendingBatches);
    parts.add(encoded);
    blocks.add(
        new ObjectIndex.Block(
            blockEndOffset,
            pendingBatches.stream()
                .mapToLong(StoredBatch::getMaxTimestamp)
                .reduce(BatchRange.NO_TIMESTAMP, Math::max),
            storedBytes,
            encoded.length,
            pendingBytes,
            ObjectIndex.computeChecksum(ByteBuffer.wrap(encoded))));
    storedBytes += encoded.length;
    pendingBatches.clear();
    pendingBytes = 0;
  }
}
