package io.stretchlog.storage.api;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed batches of one partition, by offset. The log covers a set of offset ranges; the
 * rest are gaps.
 *
 * <p>Methods run on the loop and never block. Callbacks run later on the loop, never inside the
 * call, also after {@link #delete}; after a storage failure they do not run. The caller bounds the
 * number of its outstanding operations. Batches must have a valid length field and CRC.
 */
public interface PartitionLog {
  /**
   * Adds a committed batch. Does nothing if its offsets are covered or deleted, so entries may be
   * applied again after recovery. A {@code baseOffset} past the end leaves a gap. The batch is
   * durable through the WAL until a checkpoint has synced it.
   */
  void append(long baseOffset, byte[] batch);

  /**
   * Covers {@code [fromOffset, toOffset)}, whose complete content is {@code batches}, in offset
   * order. Parts that are already covered or deleted are skipped. {@link #getGaps} reports the
   * range until it is durable, which is when {@code onDurable} runs.
   *
   * @throws IllegalArgumentException if a batch is corrupt, out of order or outside the range
   */
  default void backfill(
      long fromOffset, long toOffset, List<StoredBatch> batches, Runnable onDurable) {
    backfill(fromOffset, toOffset, batches, List.of(), onDurable);
  }

  /** As above. {@code blocks} hold some of {@code batches}, which then need no compression. */
  void backfill(
      long fromOffset,
      long toOffset,
      List<StoredBatch> batches,
      List<CompressedBlock> blocks,
      Runnable onDurable);

  /** Returns whether every batch is durable in a segment; if not, starts to make it so. */
  boolean syncBatches();

  /** Returns the offset below which everything is deleted. */
  long getStartOffset();

  /** Returns the end of the last covered range, at least the start offset. */
  long getEndOffset();

  /** Returns the end offset that the log would have if no segment had been damaged or lost. */
  long getUndamagedEndOffset();

  /** Raises {@link #getCompactedEndOffset}, durably no later than any later change of the log. */
  void raiseCompactedEndOffset(long offset);

  /** Returns the end of the range that compaction may have changed, here or in another replica. */
  long getCompactedEndOffset();

  /**
   * Returns the ascending ranges between the start offset and {@code toOffset} that are missing.
   */
  List<OffsetRange> getGaps(long toOffset);

  /** Returns whether {@link #read} can serve {@code offset}. */
  boolean isCovered(long offset);

  /** Sets the callback for when a read or a scrub has turned a damaged range into a gap. */
  void setDamageListener(Runnable listener);

  /** As {@link #read}, from memory. Returns null if {@code offset} is not in the memory tail. */
  @Nullable ReadResult readTail(long offset, long toOffset, int maxBytes);

  /**
   * Like {@link #readTail}, on any thread, but ignores the start offset. The log's loop must have
   * published {@code toOffset} to that thread after appending it. Only the result's batches are
   * valid.
   */
  @Nullable ReadResult readPublishedTail(long offset, long toOffset, int maxBytes);

  /**
   * Reads consecutive batches from the one that holds {@code offset}, up to {@code maxBytes} but at
   * least one, and none that starts at or after {@code toOffset}. May return less than is
   * available. Checksums are verified.
   */
  void read(long offset, long toOffset, int maxBytes, Consumer<ReadResult> callback);

  /**
   * As {@link #read}, for a copy to another log. It also passes the stored blocks that hold only
   * batches of the result, and may end the result early, with the last of them.
   */
  void readBlocks(
      long offset,
      long toOffset,
      int maxBytes,
      BiConsumer<ReadResult, List<CompressedBlock>> callback);

  /** Announces reads of {@code [offset, toOffset)}, so that slow requests for it can overlap. */
  default void prefetchRange(long offset, long toOffset) {}

  /**
   * Finds the first retained batch from {@code fromOffset} whose maximum timestamp is at least
   * {@code timestamp}, or null. Gaps are skipped, so check {@link #getGaps} in the callback.
   *
   * @param onUnavailable runs instead of {@code callback} if a covered range cannot be read now
   */
  void findBatchByTimestamp(
      long fromOffset,
      long timestamp,
      Consumer<@Nullable StoredBatch> callback,
      Runnable onUnavailable);

  /** Returns the highest batch timestamp, or -1. It may belong to a recently deleted batch. */
  long getMaxTimestamp();

  /** Returns the size of the retained batches, rounded up to an index interval. */
  long getSizeBytes();

  /** As {@link #getSizeBytes}, after compression. It differs between replicas. */
  long getStoredBytes();

  /** Sets the size at which a segment file is closed; 0 selects {@link StorageConfig}'s. */
  void setSegmentBytes(int segmentBytes);

  /**
   * Returns the offset to which retention may advance the start: everything before it is older than
   * {@code minTimestamp}, or is followed by at least {@code maxBytes}. Pass a negative value to
   * disable either limit. The result is a batch boundary, and never passes a gap that could hold
   * retained data.
   */
  long findRetentionOffset(long minTimestamp, long maxBytes);

  /** Advances the start offset, possibly past the end. Files are deleted in the background. */
  void deleteBefore(long offset);

  /** Deletes the log. This object then covers nothing and ignores writes. */
  void delete();

  /**
   * Verifies about {@code maxBytes} on disk from {@code fromOffset}; damaged ranges become gaps.
   */
  void verify(long fromOffset, int maxBytes, Consumer<VerifyResult> callback);

  /**
   * Rewrites the segments that end at or before {@code toOffset}, each atomically, keeping their
   * coverage. {@code filter} runs on an I/O thread, in offset order; it returns its argument, a
   * smaller batch with the same base and end offset, or null to drop the batch. The pass stops
   * early on damage, a concurrent change or a full disk, so it always rewrites a prefix. That
   * prefix is durable when {@code onComplete} runs, which receives whether the pass finished.
   */
  void rewrite(long toOffset, BatchFilter filter, Consumer<Boolean> onComplete);

  /** Decides what remains of a batch in {@link #rewrite}. */
  interface BatchFilter {
    @Nullable StoredBatch filter(StoredBatch batch);
  }
}
