package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adjacent batches of one segment file on their way to the disk. A worker compresses them, the loop
 * assigns their stored position, and the background queue writes them, each after the other.
 */
final class SegmentWrite {
  /** Only the few workers compress. */
  private static final ThreadLocal<ByteBuffer> BLOCK_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(BlockHeader.MAX_LOGICAL_BYTES));

  final SegmentFile file;
  final long position;
  final long byteCount;
  final List<StoredBatch> batches;

  /** Null if the file is raw. */
  private final @Nullable BlockLayout layout;

  private final Set<Long> indexBlockPositions;
  private final Map<Long, CompressedBlock> receivedBlocks;
  private final List<ByteBuffer> blocks = new ArrayList<>();
  private long storedPosition;
  private long storedBytes;

  /** Takes the batches of {@code file} that are not yet submitted. */
  SegmentWrite(SegmentFile file) {
    this.file = file;
    position = file.submittedBytes;
    byteCount = file.getBufferedBytes();
    batches = List.copyOf(file.unwritten.subList(file.submittedCount, file.unwritten.size()));
    layout = file.layout;
    indexBlockPositions = file.takeIndexBlockPositions();
    receivedBlocks = file.takeReceivedBlocks();
    file.submittedCount += batches.size();
    file.submittedBytes = file.appendedBytes;
  }

  boolean isCompressed() {
    return layout != null;
  }

  /**
   * Call it before the batches are encoded. They have left the processor's caches, and the misses
   * of this short loop overlap, whereas those of the encoder would occur one after the other.
   */
  void checkByteCount() {
    long actualBytes = 0;
    for (int index = 0; index < batches.size(); index++) {
      actualBytes += BatchFormat.getStoredBytes(batches.get(index));
    }
    if (actualBytes != byteCount) {
      throw new IllegalStateException(
          "the batches of a write have %d bytes, expected %d".formatted(actualBytes, byteCount));
    }
  }

  /** Runs on a worker, for a compressed file. */
  void compressBatches() throws IOException {
    checkByteCount();
    BlockWriter writer = new BlockWriter(BLOCK_BUFFER.get().clear(), Salt.NONE, position);
    BlockWriter.Output output = (_, block) -> blocks.add(block);
    long batchPosition = position;
    int index = 0;
    while (index < batches.size()) {
      if (indexBlockPositions.contains(batchPosition)) {
        writer.flushBlock(output);
      }
      CompressedBlock received = receivedBlocks.get(batchPosition);
      if (received != null && canReuse(received, index, batchPosition)) {
        writer.addBlock(output, received);
        batchPosition = writer.getLogicalPosition();
        index += received.batches().size();
      } else {
        writer.addBatch(output, batches.get(index));
        batchPosition += BatchFormat.getStoredBytes(batches.get(index++));
      }
    }
    writer.flushBlock(output);
  }

  /** The block must hold exactly the next batches, all in one block of the index. */
  private boolean canReuse(CompressedBlock block, int index, long blockPosition) {
    int endIndex = index + block.batches().size();
    long endPosition = blockPosition + BatchFormat.getStoredBytes(block.batches());
    return endIndex <= batches.size()
        && batches.subList(index, endIndex).equals(block.batches())
        && indexBlockPositions.stream()
            .noneMatch(start -> start > blockPosition && start < endPosition);
  }

  /** Runs on the loop, in the order of the file's writes. */
  void assignStoredPosition() {
    if (layout == null) {
      storedPosition = position;
      storedBytes = byteCount;
      return;
    }
    storedPosition = layout.getStoredEndPosition();
    long blockPosition = position;
    for (ByteBuffer block : blocks) {
      int logicalBytes = BlockHeader.readLogicalBytes(block);
      BlockHeader.applyMask(block, file.salt.computeMask(layout.getStoredEndPosition()));
      layout.addBlock(indexBlockPositions.contains(blockPosition), logicalBytes, block.limit());
      blockPosition += logicalBytes;
    }
    storedBytes = layout.getStoredEndPosition() - storedPosition;
  }

  long getStoredPosition() {
    return storedPosition;
  }

  long getStoredBytes() {
    return storedBytes;
  }

  SegmentWriter.Run toRun() {
    if (layout != null) {
      return new SegmentWriter.BlockRun(blocks);
    }
    checkByteCount();
    return new SegmentWriter.RawRun(file.salt, position, batches);
  }
}
