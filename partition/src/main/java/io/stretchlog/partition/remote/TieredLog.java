package io.stretchlog.partition.remote;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.VerifyResult;
import io.stretchlog.storage.remote.ObjectCatalog;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's log as the union of its segments and the objects of its catalog. Writes go to the
 * disk, and reads prefer it. While the bucket does not answer, its offsets are not covered, so
 * reads go to another region; but they are no gap.
 */
public final class TieredLog implements PartitionLog {
  /** About one block. */
  private static final int SEARCH_BYTES = 512 << 10;

  private static final int MAX_PREFETCHED_OBJECT_COUNT = 8;

  private final LocalLog local;
  private final ObjectCatalog catalog;

  /** Null if the region has no bucket. */
  private @Nullable ObjectSource source;

  private boolean isDeleted;

  /** Reads the objects of the catalog. */
  interface ObjectSource {
    boolean isAvailable();

    /** See {@link ObjectReader#prefetchObject}. */
    boolean prefetchObject(RemoteObject object);

    /**
     * See {@link ObjectReader#readBatches}. {@code onFailure} runs after a lost object has left the
     * catalog.
     */
    void readBatches(
        RemoteObject object,
        OffsetRange offsets,
        long minTimestamp,
        int maxBytes,
        Consumer<ReadResult> callback,
        Runnable onFailure);
  }

  public TieredLog(LocalLog local) {
    this.local = local;
    catalog = new ObjectCatalog(local);
    // The log start can be less durable than a page, and the reverse.
    catalog.removeObjectsBefore(local.getStartOffset());
  }

  void setSource(ObjectSource source) {
    this.source = source;
  }

  /** Turns the evicted records into gaps. A listing can adopt their objects again. */
  public void clearCatalog() {
    catalog.removeObjectsBefore(Long.MAX_VALUE);
  }

  LocalLog getLocalLog() {
    return local;
  }

  ObjectCatalog getCatalog() {
    return catalog;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  /** Returns whether a read of {@code offset} goes to the bucket. */
  public boolean isOnlyRemote(long offset) {
    return !local.isCovered(offset) && findReadableObject(offset) != null;
  }

  private @Nullable RemoteObject findReadableObject(long offset) {
    return source != null && source.isAvailable() && offset >= getStartOffset()
        ? catalog.findObject(offset)
        : null;
  }

  @Override
  public boolean isCovered(long offset) {
    return local.isCovered(offset) || findReadableObject(offset) != null;
  }

  @Override
  public void raiseCompactedEndOffset(long offset) {
    local.raiseCompactedEndOffset(offset);
  }

  @Override
  public long getCompactedEndOffset() {
    return local.getCompactedEndOffset();
  }

  @Override
  public List<OffsetRange> getGaps(long toOffset) {
    return OffsetRange.subtractRanges(local.getGaps(toOffset), catalog.getCoveredRanges());
  }

  @Override
  public void read(long offset, long toOffset, int maxBytes, Consumer<ReadResult> callback) {
    // The segment may be evicted, or prove damaged, during the read.
    local.read(
        offset,
        toOffset,
        maxBytes,
        result -> {
          RemoteObject object = findReadableObject(offset);
          if (result.nextOffset() > offset || offset >= toOffset || object == null) {
            callback.accept(result);
            return;
          }
          Objects.requireNonNull(source)
              .readBatches(
                  object,
                  new OffsetRange(offset, toOffset),
                  Long.MIN_VALUE,
                  maxBytes,
                  callback,
                  () -> callback.accept(result));
        });
  }

  @Override
  public void prefetchRange(long offset, long toOffset) {
    long nextOffset = offset;
    for (int count = 0; count < MAX_PREFETCHED_OBJECT_COUNT && nextOffset < toOffset; count++) {
      RemoteObject object = local.isCovered(nextOffset) ? null : findReadableObject(nextOffset);
      if (object == null || !Objects.requireNonNull(source).prefetchObject(object)) {
        return;
      }
      nextOffset = object.toOffset();
    }
  }

  @Override
  public void findBatchByTimestamp(
      long fromOffset,
      long timestamp,
      Consumer<@Nullable StoredBatch> callback,
      Runnable onUnavailable) {
    // The search of the disk skips what it lacks at any moment: at its start, or at its end.
    List<OffsetRange> skippedAtStart = local.getGaps(Long.MAX_VALUE);
    local.findBatchByTimestamp(
        fromOffset,
        timestamp,
        localBatch -> {
          List<OffsetRange> skipped =
              OffsetRange.intersectRanges(
                  OffsetRange.uniteRanges(skippedAtStart, local.getGaps(Long.MAX_VALUE)),
                  List.of(
                      new OffsetRange(
                          fromOffset,
                          localBatch == null ? Long.MAX_VALUE : localBatch.baseOffset())));
          searchObjects(
              skipped,
              timestamp,
              batch -> callback.accept(batch == null ? localBatch : batch),
              onUnavailable);
        });
  }

  /** Passes the first batch that an object has in {@code ranges} with the timestamp, or null. */
  private void searchObjects(
      List<OffsetRange> ranges,
      long timestamp,
      Consumer<@Nullable StoredBatch> callback,
      Runnable onUnavailable) {
    for (OffsetRange range : ranges) {
      long fromOffset = Math.max(range.fromOffset(), getStartOffset());
      for (RemoteObject object : catalog.getObjectsFrom(fromOffset)) {
        OffsetRange offsets =
            new OffsetRange(Math.max(fromOffset, object.fromOffset()), range.toOffset());
        if (offsets.fromOffset() >= offsets.toOffset()) {
          break;
        }
        if (object.maxTimestamp() >= timestamp) {
          searchObject(object, offsets, ranges, timestamp, callback, onUnavailable);
          return;
        }
      }
    }
    callback.accept(null);
  }

  private void searchObject(
      RemoteObject object,
      OffsetRange offsets,
      List<OffsetRange> ranges,
      long timestamp,
      Consumer<@Nullable StoredBatch> callback,
      Runnable onUnavailable) {
    if (source == null) {
      onUnavailable.run();
      return;
    }
    source.readBatches(
        object,
        offsets,
        timestamp,
        SEARCH_BYTES,
        result -> {
          for (StoredBatch batch : result.batches()) {
            if (batch.getMaxTimestamp() >= timestamp) {
              callback.accept(batch);
              return;
            }
          }
          List<OffsetRange> remaining =
              OffsetRange.subtractRanges(ranges, List.of(new OffsetRange(0, result.nextOffset())));
          searchObjects(remaining, timestamp, callback, onUnavailable);
        },
        onUnavailable);
  }

  @Override
  public long getMaxTimestamp() {
    return catalog.getObjects().stream()
        .mapToLong(RemoteObject::maxTimestamp)
        .reduce(local.getMaxTimestamp(), Math::max);
  }

  @Override
  public long findRetentionOffset(long minTimestamp, long maxBytes) {
    return Math.max(
        minTimestamp < 0
            ? getStartOffset()
            : TieredRetention.findExpiredOffset(local, catalog, minTimestamp),
        maxBytes < 0
            ? getStartOffset()
            : TieredRetention.findOversizeOffset(local, catalog, maxBytes));
  }

  @Override
  public void deleteBefore(long offset) {
    local.deleteBefore(offset);
    catalog.removeObjectsBefore(getStartOffset());
  }

  /** Leaves the objects, on which the replica's successor may rely. */
  @Override
  public void delete() {
    isDeleted = true;
    local.delete();
    clearCatalog();
  }

  @Override
  public long getEndOffset() {
    return Math.max(local.getEndOffset(), catalog.getEndOffset());
  }

  @Override
  public long getUndamagedEndOffset() {
    return Math.max(local.getUndamagedEndOffset(), catalog.getEndOffset());
  }

  /** Counts only the segments, as do the other sizes. */
  @Override
  public long getSizeBytes() {
    return local.getSizeBytes();
  }

  @Override
  public long getStoredBytes() {
    return local.getStoredBytes();
  }

  @Override
  public long getStartOffset() {
    return local.getStartOffset();
  }

  /**
   * Skips a batch that an object covers. After a restart, the WAL can hold evicted records that
   * compaction had removed together with their tombstones or abort markers.
   */
  @Override
  public void append(long baseOffset, byte[] batch) {
    if (baseOffset >= catalog.getEndOffset() || catalog.findObject(baseOffset) == null) {
      local.append(baseOffset, batch);
    }
  }

  @Override
  public void backfill(
      long fromOffset,
      long toOffset,
      List<StoredBatch> batches,
      List<CompressedBlock> blocks,
      Runnable onDurable) {
    local.backfill(fromOffset, toOffset, batches, blocks, onDurable);
  }

  @Override
  public void readBlocks(
      long offset,
      long toOffset,
      int maxBytes,
      BiConsumer<ReadResult, List<CompressedBlock>> callback) {
    local.readBlocks(
        offset,
        toOffset,
        maxBytes,
        (result, blocks) -> {
          if (result.nextOffset() > offset) {
            callback.accept(result, blocks);
          } else {
            read(offset, toOffset, maxBytes, remote -> callback.accept(remote, List.of()));
          }
        });
  }

  @Override
  public boolean syncBatches() {
    return local.syncBatches();
  }

  @Override
  public void setDamageListener(Runnable listener) {
    local.setDamageListener(listener);
  }

  @Override
  public @Nullable ReadResult readTail(long offset, long toOffset, int maxBytes) {
    return local.readTail(offset, toOffset, maxBytes);
  }

  @Override
  public @Nullable ReadResult readPublishedTail(long offset, long toOffset, int maxBytes) {
    return local.readPublishedTail(offset, toOffset, maxBytes);
  }

  @Override
  public void setSegmentBytes(int segmentBytes) {
    local.setSegmentBytes(segmentBytes);
  }

  @Override
  public void verify(long fromOffset, int maxBytes, Consumer<VerifyResult> callback) {
    local.verify(fromOffset, maxBytes, callback);
  }

  @Override
  public void rewrite(long toOffset, BatchFilter filter, Consumer<Boolean> onComplete) {
    local.rewrite(toOffset, filter, onComplete);
  }
}
