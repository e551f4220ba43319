package io.stretchlog.storage.segment;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.api.BatchRange;
import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.VerifyResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link LocalLog} on segment files. Loop-owned. */
final class SegmentedLog implements LocalLog {
  private final SegmentContext context;
  private final LogState state;
  private final SegmentMap map;
  private final LogReader reader;
  private final Runnable onDelete;

  /** Backfilled ranges that are covered, but that no WAL record or sync protects yet. */
  private final List<OffsetRange> unsyncedBackfills = new ArrayList<>();

  private volatile TailCache.@Nullable Chunk tail;
  private Runnable damageListener = () -> {};

  SegmentedLog(SegmentContext context, long logId, Runnable onDelete) {
    this.context = context;
    this.onDelete = onDelete;
    state = new LogState(logId, context, this::reportDamage);
    map = state.getMap();
    reader = state.getReader();
  }

  LogState getState() {
    return state;
  }

  private void reportDamage() {
    tail = null;
    damageListener.run();
  }

  @Override
  public void append(long baseOffset, byte[] bytes) {
    if (baseOffset < 0 || !StoredBatch.hasValidHeader(bytes)) {
      throw new IllegalArgumentException(
          "Log %d: batch of %d bytes at baseOffset %d has an invalid header"
              .formatted(state.getLogId(), bytes.length, baseOffset));
    }
    StoredBatch batch = new StoredBatch(baseOffset, bytes);
    if (state.isDeleted()) {
      return;
    }
    if (baseOffset >= map.getEndOffset()) {
      addBatch(getSegmentEndingAt(baseOffset), batch, context.config.indexIntervalBytes());
      context.writeBuffer.submitDueFiles();
      TailCache.Chunk newest = context.tailCache.add(tail, batch);
      if (newest != tail) {
        tail = newest;
      }
    } else {
      coverRange(baseOffset, batch.getEndOffset(), List.of(batch), List.of());
    }
  }

  @Override
  public void backfill(
      long fromOffset,
      long toOffset,
      List<StoredBatch> batches,
      List<CompressedBlock> blocks,
      Runnable onDurable) {
    validateBackfill(fromOffset, toOffset, batches);
    List<OffsetRange> added =
        state.isDeleted() ? List.of() : coverRange(fromOffset, toOffset, batches, blocks);
    unsyncedBackfills.addAll(added);
    // A segment that has reached the next one stops growing.
    context.compressor.checkLog(state);
    context.syncer.sync(
        state,
        () -> {
          added.forEach(unsyncedBackfills::remove);
          onDurable.run();
        });
  }

  private void validateBackfill(long fromOffset, long toOffset, List<StoredBatch> batches) {
    long previousEndOffset = 0;
    for (StoredBatch batch : batches) {
      if (!BatchFormat.isValid(batch.bytes())
          || batch.baseOffset() < previousEndOffset
          || batch.getEndOffset() <= fromOffset
          || batch.getEndOffset() > toOffset) {
        throw new IllegalArgumentException(
            "Log %d: the batch at offset %d is corrupt, out of order or outside [%d, %d)"
                .formatted(state.getLogId(), batch.baseOffset(), fromOffset, toOffset));
      }
      previousEndOffset = batch.getEndOffset();
    }
  }

  /** Stores the uncovered parts of a range whose content is {@code batches}, and returns them. */
  private List<OffsetRange> coverRange(
      long fromOffset, long toOffset, List<StoredBatch> batches, List<CompressedBlock> blocks) {
    Map<Long, CompressedBlock> blocksByBaseOffset = new HashMap<>();
    blocks.forEach(block -> blocksByBaseOffset.put(block.batches().getFirst().baseOffset(), block));
    List<OffsetRange> ranges = map.findUncovered(fromOffset, toOffset);
    for (OffsetRange range : ranges) {
      long offset = addBatches(range, batches, blocksByBaseOffset);
      if (offset < range.toOffset()) {
        getSegmentEndingAt(offset).extendTo(range.toOffset());
      }
    }
    return ranges;
  }

  /** Adds the batches that end in the uncovered {@code range}, and returns where the last ends. */
  private long addBatches(
      OffsetRange range, List<StoredBatch> batches, Map<Long, CompressedBlock> blocksByBaseOffset) {
    long offset = range.fromOffset();
    long blockEndOffset = offset;
    for (StoredBatch batch : batches) {
      if (batch.getEndOffset() > offset && batch.getEndOffset() <= range.toOffset()) {
        Segment segment = getSegmentEndingAt(offset);
        // A received block stays usable if neither a block of the index nor a write divides it.
        int indexIntervalBytes =
            offset < blockEndOffset ? Integer.MAX_VALUE : context.config.indexIntervalBytes();
        CompressedBlock block = blocksByBaseOffset.get(batch.baseOffset());
        if (block != null && segment.isCompressed()) {
          segment.getFile().startReceivedBlock(block);
          blockEndOffset = Math.min(range.toOffset(), block.batches().getLast().getEndOffset());
        }
        addBatch(segment, batch, indexIntervalBytes);
        offset = batch.getEndOffset();
        if (offset >= blockEndOffset) {
          context.writeBuffer.submitDueFiles();
        }
      }
    }
    return offset;
  }

  private void addBatch(Segment segment, StoredBatch batch, int indexIntervalBytes) {
    if (segment.add(batch, indexIntervalBytes)) {
      segment.getFile().startIndexBlock();
    }
    context.writeBuffer.append(segment.getFile(), batch);
  }

  /** Returns a dirty segment that can grow from the uncovered {@code offset}. */
  private Segment getSegmentEndingAt(long offset) {
    Segment segment = map.findFloor(offset);
    if (segment != null && segment.getToOffset() == offset && canGrow(segment)) {
      state.markDirty(segment);
      return segment;
    }
    Segment created =
        context.createSegment(
            state, offset, state.shouldCompressWrites() ? new BlockLayout() : null);
    state.add(created);
    return created;
  }

  private boolean canGrow(Segment segment) {
    boolean hasCurrentFormat =
        segment.isCompressed()
            ? state.shouldCompressWrites()
            : segment.getFile().salt.isPresent() || !context.shouldSalt();
    return hasCurrentFormat
        && !segment.isSealed()
        && segment.getEndPosition() < state.getSegmentBytes();
  }

  @Override
  public void setSegmentBytes(int segmentBytes) {
    state.setSegmentBytes(segmentBytes);
  }

  @Override
  public boolean syncBatches() {
    if (state.hasUnsyncedBatches()) {
      context.syncer.requestSync(state);
    }
    return !state.hasUnsyncedBatches();
  }

  @Override
  public long getStartOffset() {
    return map.getStartOffset();
  }

  @Override
  public long getEndOffset() {
    return map.getEndOffset();
  }

  @Override
  public long getUndamagedEndOffset() {
    return Math.max(map.getEndOffset(), state.getLostEndOffset());
  }

  @Override
  public void raiseCompactedEndOffset(long offset) {
    state.raiseCompactedEndOffset(offset);
  }

  @Override
  public long getCompactedEndOffset() {
    return state.getCompactedEndOffset();
  }

  @Override
  public List<OffsetRange> getGaps(long toOffset) {
    return OffsetRange.intersectRanges(
        OffsetRange.uniteRanges(map.findUncovered(0, toOffset), unsyncedBackfills),
        List.of(new OffsetRange(map.getStartOffset(), toOffset)));
  }

  @Override
  public boolean isCovered(long offset) {
    return map.findCovering(offset) != null;
  }

  @Override
  public void setDamageListener(Runnable listener) {
    damageListener = listener;
  }

  @Override
  public @Nullable ReadResult readTail(long offset, long toOffset, int maxBytes) {
    return offset < map.getStartOffset() ? null : readPublishedTail(offset, toOffset, maxBytes);
  }

  @Override
  public @Nullable ReadResult readPublishedTail(long offset, long toOffset, int maxBytes) {
    TailCache.Chunk newest = tail;
    return newest == null ? null : newest.read(offset, toOffset, maxBytes);
  }

  @Override
  public void read(long offset, long toOffset, int maxBytes, Consumer<ReadResult> callback) {
    ReadResult cached = readTail(offset, toOffset, maxBytes);
    if (cached == null) {
      reader.read(offset, toOffset, maxBytes, callback);
    } else {
      context.io.scheduler().defer(() -> callback.accept(cached));
    }
  }

  @Override
  public void readBlocks(
      long offset,
      long toOffset,
      int maxBytes,
      BiConsumer<ReadResult, List<CompressedBlock>> callback) {
    reader.readBlocks(offset, toOffset, maxBytes, callback);
  }

  @Override
  public void findBatchByTimestamp(
      long fromOffset, long timestamp, Consumer<@Nullable StoredBatch> callback) {
    reader.findBatchByTimestamp(fromOffset, timestamp, callback);
  }

  @Override
  public long getMaxTimestamp() {
    return map.getMaxTimestamp();
  }

  @Override
  public long getSizeBytes() {
    return map.getSizeBytes();
  }

  @Override
  public long getStoredBytes() {
    return map.getStoredBytes();
  }

  @Override
  public long findRetentionOffset(long minTimestamp, long maxBytes) {
    return Math.max(
        minTimestamp < 0 ? map.getStartOffset() : map.findExpiredOffset(minTimestamp),
        maxBytes < 0 ? map.getStartOffset() : map.findOversizeOffset(maxBytes));
  }

  @Override
  public void deleteBefore(long offset) {
    if (!state.isDeleted() && offset > map.getStartOffset()) {
      context.syncer.deleteBefore(state, offset);
    }
  }

  @Override
  public List<BatchRange> listBlocks() {
    List<BatchRange> blocks = new ArrayList<>();
    for (Segment segment : map.getSegments()) {
      for (int i = segment.findBlockByOffset(getStartOffset()); i < segment.getBlockCount(); i++) {
        blocks.add(
            new BatchRange(
                segment.getBlockOffset(i),
                segment.getBlockEndOffset(i),
                segment.getBlockMaxTimestamp(i),
                segment.getBlockBytes(i)));
      }
    }
    return blocks;
  }

  @Override
  public List<OffsetRange> listSegments() {
    return map.getSegments().stream()
        .map(segment -> new OffsetRange(segment.getFromOffset(), segment.getToOffset()))
        .toList();
  }

  @Override
  public void evictSegments(OffsetRange range) {
    context.syncer.syncRemovals(state, state.removeSegments(range));
  }

  @Override
  public Collection<ByteString> getCatalogPages() {
    return state.getCatalogPages();
  }

  @Override
  public void putCatalogPage(long pageId, ByteString page) {
    if (!state.isDeleted()) {
      state.putCatalogPage(pageId, page);
      context.syncer.requestSync(state);
    }
  }

  @Override
  public void delete() {
    if (!state.isDeleted()) {
      tail = null;
      context.syncer.delete(state);
      onDelete.run();
    }
  }

  @Override
  public void verify(long fromOffset, int maxBytes, Consumer<VerifyResult> callback) {
    reader.verify(fromOffset, maxBytes, callback);
  }

  @Override
  public void rewrite(long toOffset, BatchFilter filter, Consumer<Boolean> onComplete) {
    // The cache must not keep serving batches that the filter drops.
    tail = null;
    new LogRewrite(state, filter, onComplete).start(toOffset);
  }
}
