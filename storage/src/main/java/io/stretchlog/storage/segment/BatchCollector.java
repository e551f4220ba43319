package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Applies the offset and size limits of one read to ascending batches. */
final class BatchCollector {
  private static final Comparator<StoredBatch> BY_BASE_OFFSET =
      Comparator.comparingLong(StoredBatch::baseOffset);

  private final long offset;
  private final int maxBytes;
  private final List<StoredBatch> batches = new ArrayList<>();
  private long nextOffset;
  private long byteCount;

  /** The source holds every batch from {@code offset} up to {@code limitOffset}. */
  BatchCollector(long offset, long limitOffset, int maxBytes) {
    this.offset = offset;
    this.nextOffset = limitOffset;
    this.maxBytes = maxBytes;
  }

  /** Returns whether a batch that ends at {@code endOffset} precedes the read. */
  boolean isSkipped(long endOffset) {
    return endOffset <= offset;
  }

  /** Returns whether the next batch belongs to the result. If not, the read ends before it. */
  boolean admit(long baseOffset, int batchBytes) {
    if (baseOffset >= nextOffset || (!batches.isEmpty() && byteCount + batchBytes > maxBytes)) {
      nextOffset = Math.min(nextOffset, baseOffset);
      return false;
    }
    return true;
  }

  /** Returns the bytes by which the result may still grow, which may be negative. */
  long getRemainingBytes() {
    return maxBytes - byteCount;
  }

  void add(StoredBatch batch) {
    batches.add(batch);
    byteCount += batch.bytes().length;
  }

  ReadResult collect(List<StoredBatch> source) {
    int index =
        Collections.binarySearch(source, new StoredBatch(offset, new byte[0]), BY_BASE_OFFSET);
    int firstIndex = index >= 0 ? index : Math.max(0, -index - 2);
    for (StoredBatch batch : source.subList(firstIndex, source.size())) {
      if (!isSkipped(batch.getEndOffset())) {
        if (!admit(batch.baseOffset(), batch.bytes().length)) {
          break;
        }
        add(batch);
      }
    }
    return toResult();
  }

  ReadResult toResult() {
    long lastEndOffset = batches.isEmpty() ? offset : batches.getLast().getEndOffset();
    return new ReadResult(batches, Math.max(nextOffset, lastEndOffset));
  }
}
