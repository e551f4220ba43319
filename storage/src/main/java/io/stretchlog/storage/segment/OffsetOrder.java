package io.stretchlog.storage.segment;

import java.io.IOException;
import java.util.Arrays;

/**
 * Finds misplaced batches in a file without a {@link Salt}, by their offsets. A batch that does not
 * continue its predecessor is normal in a compacted log, so it is accepted once the end offsets of
 * its whole index block are known to ascend within that block's range. Used by one I/O thread at a
 * time.
 */
final class OffsetOrder {
  private final long[] positions;
  private final long[] offsets;
  private long expectedOffset;
  private int verifiedBlock = -1;

  /** Reads the batch headers between two positions. */
  interface HeaderScanner {
    long[] readEndOffsets(long position, long limitPosition) throws IOException;
  }

  /**
   * The arrays give the start of each index block, then the end of the written bytes.
   *
   * @param expectedOffset the offset at which the batch before the first one to be read ends
   */
  OffsetOrder(long[] positions, long[] offsets, long expectedOffset) {
    this.positions = positions;
    this.offsets = offsets;
    this.expectedOffset = expectedOffset;
  }

  /**
   * Call it for each header that is read, before its offsets are used. Returns whether it has
   * called {@code scanner}.
   */
  boolean verifyBatch(long position, long baseOffset, long endOffset, HeaderScanner scanner)
      throws IOException {
    boolean hasScanned = false;
    if (baseOffset != expectedOffset) {
      int match = Arrays.binarySearch(positions, 0, positions.length - 1, position);
      int block = match >= 0 ? match : -match - 2;
      if (block != verifiedBlock) {
        verifyBlock(block, scanner);
        verifiedBlock = block;
        hasScanned = true;
      }
    }
    expectedOffset = endOffset;
    return hasScanned;
  }

  private void verifyBlock(int block, HeaderScanner scanner) throws IOException {
    long previousEndOffset = offsets[block];
    for (long endOffset : scanner.readEndOffsets(positions[block], positions[block + 1])) {
      if (endOffset <= previousEndOffset || endOffset > offsets[block + 1]) {
        throw new IOException(
            "a batch ends at offset %d; expected above %d and at most %d"
                .formatted(endOffset, previousEndOffset, offsets[block + 1]));
      }
      previousEndOffset = endOffset;
    }
  }
}
