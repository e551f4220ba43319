package io.stretchlog.partition.backfill;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.StoredBatch;
import java.util.List;

/**
 * The decoded form of {@link BackfillProto.CopyResponse.Chunk}.
 *
 * @param batches all batches, in offset order
 * @param blocks those runs of {@code batches} that have a compressed form, in offset order
 */
record CopiedChunk(
    long endOffset, long nextHeldOffset, List<StoredBatch> batches, List<CompressedBlock> blocks) {
  /** Returns the answer of a source that does not hold {@code startOffset}. */
  static CopiedChunk createEmpty(long startOffset, long nextHeldOffset) {
    return new CopiedChunk(startOffset, nextHeldOffset, List.of(), List.of());
  }

  long countBytes() {
    return batches.stream().mapToLong(batch -> batch.bytes().length).sum();
  }
}
