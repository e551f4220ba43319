package io.stretchlog.storage.segment;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.proto.LogRecord;
import io.stretchlog.storage.proto.Mutation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Changes the segments of one log, and tracks what of that is not yet durable. Loop-owned. */
final class LogState {
  private static final int MAX_INCOMPRESSIBLE_BYTES = 64 << 10;

  private final long logId;
  private final SegmentContext context;
  private final LogReader reader;
  private final SegmentMap map = new SegmentMap();
  private final LinkedHashSet<Segment> dirtySegments = new LinkedHashSet<>();

  /** What removed segments and changed catalog pages leave to do; null if there are none. */
  private @Nullable SyncPlan removals;

  /** By page id; null until the log has one. */
  private @Nullable Map<Long, ByteString> catalogPages;

  /** The number of running passes of {@link LogRewrite}. */
  int rewriteCount;

  /** The size of the latest compressed writes that have hardly shrunk. */
  private long incompressibleBytes;

  private int segmentBytes;
  private long lostEndOffset;
  private long compactedEndOffset;

  /** Whether the log's record, which also holds those two offsets, has changed. */
  private boolean isStartDirty;

  private boolean isSyncing;
  private boolean isSyncingBatches;
  private boolean isDeleted;

  LogState(long logId, SegmentContext context, Runnable onDamage) {
    this.logId = logId;
    this.context = context;
    reader = new LogReader(context, this, onDamage);
  }

  LogReader getReader() {
    return reader;
  }

  void setSegmentBytes(int segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  int getSegmentBytes() {
    return segmentBytes > 0 ? segmentBytes : context.config.segmentBytes();
  }

  /** Records the result of compressing a write or a sample. */
  void recordCompression(long logicalBytes, long storedBytes) {
    boolean hasShrunk = storedBytes <= CompressionSample.MAX_SIZE_RATIO * logicalBytes;
    incompressibleBytes = hasShrunk ? 0 : incompressibleBytes + logicalBytes;
  }

  /** Returns whether new batches should go to a compressed file. */
  boolean shouldCompressWrites() {
    return incompressibleBytes < MAX_INCOMPRESSIBLE_BYTES && context.shouldCompress();
  }

  SegmentContext getContext() {
    return context;
  }

  long getLogId() {
    return logId;
  }

  SegmentMap getMap() {
    return map;
  }

  void loadRecord(LogRecord record) {
    map.setStartOffset(record.getStartOffset());
    lostEndOffset = record.getLostEndOffset();
    compactedEndOffset = record.getCompactedEndOffset();
  }

  Mutation toMutation() {
    LogRecord record =
        LogRecord.newBuilder()
            .setStartOffset(map.getStartOffset())
            .setLostEndOffset(lostEndOffset)
            .setCompactedEndOffset(compactedEndOffset)
            .build();
    return CheckpointKey.LOG.put(logId, record.toByteString());
  }

  /** Notes that all or part of the segment that ended at {@code endOffset} is lost. */
  void recordLoss(long endOffset) {
    lostEndOffset = Math.max(lostEndOffset, endOffset);
    isStartDirty = true;
  }

  long getLostEndOffset() {
    return lostEndOffset;
  }

  void raiseCompactedEndOffset(long offset) {
    if (!isDeleted && offset > compactedEndOffset) {
      compactedEndOffset = offset;
      isStartDirty = true;
    }
  }

  long getCompactedEndOffset() {
    return compactedEndOffset;
  }

  /** Adds a segment that the checkpoint file already has. */
  void addDurable(Segment segment) {
    map.add(segment);
    context.totals.segmentCount.incrementAndGet();
    segment.getFile().segmentCount++;
    context.indexFiles.checkLog(this);
    context.compressor.checkLog(this);
  }

  void add(Segment segment) {
    addDurable(segment);
    markDirty(segment);
  }

  void markDirty(Segment segment) {
    if (!segment.isDirty) {
      segment.isDirty = true;
      dirtySegments.add(segment);
    }
  }

  /** Removes {@code segment}, and its file unless another segment uses that. */
  void remove(Segment segment) {
    map.remove(segment);
    context.totals.segmentCount.decrementAndGet();
    segment.markRemoved();
    dirtySegments.remove(segment);
    getRemovals().addMutation(CheckpointKey.SEGMENT.delete(segment.getId()));
    if (segment.hasIndexFile()) {
      addObsoletePath(IndexFiles.getPath(segment));
    }
    SegmentFile file = segment.getFile();
    if (--file.segmentCount == 0) {
      context.writeBuffer.discard(file);
      context.merger.removeExtents(file, file.extents.size(), getRemovals());
      addObsoletePath(file.getPath());
    }
  }

  /** Deletes {@code path} once the changes made so far are durable. */
  void addObsoletePath(String path) {
    getRemovals().obsoletePaths.add(path);
  }

  private SyncPlan getRemovals() {
    if (removals == null) {
      removals = new SyncPlan();
    }
    return removals;
  }

  /** Advances the start offset and returns the segments that this removed. */
  List<Segment> deleteBefore(long offset) {
    map.setStartOffset(offset);
    isStartDirty = true;
    return removeSegments(new OffsetRange(offset, offset));
  }

  /** Removes and returns the segments whose retained offsets are all in {@code range}. */
  List<Segment> removeSegments(OffsetRange range) {
    long offset = range.toOffset();
    List<Segment> removed = new ArrayList<>();
    for (Segment segment : map.getSegments()) {
      if (Math.max(segment.getFromOffset(), map.getStartOffset()) < range.fromOffset()) {
        continue;
      }
      if (segment.getToOffset() <= offset) {
        removed.add(segment);
      } else {
        // A partly deleted file stops growing, so that it can be deleted in turn.
        if (segment.getFromOffset() < offset && !segment.isSealed()) {
          segment.seal();
          context.compressor.checkLog(this);
        }
        break;
      }
    }
    removed.forEach(this::remove);
    return removed;
  }

  Collection<ByteString> getCatalogPages() {
    return catalogPages == null ? List.of() : catalogPages.values();
  }

  /** Adds a page that the checkpoint file already has. */
  void loadCatalogPage(long pageId, ByteString page) {
    if (catalogPages == null) {
      catalogPages = new TreeMap<>();
    }
    catalogPages.put(pageId, page);
  }

  void putCatalogPage(long pageId, ByteString page) {
    String name = logId + "/" + pageId;
    if (!page.isEmpty()) {
      loadCatalogPage(pageId, page);
      getRemovals().addMutation(CheckpointKey.CATALOG.put(name, page));
    } else if (catalogPages != null && catalogPages.remove(pageId) != null) {
      getRemovals().addMutation(CheckpointKey.CATALOG.delete(name));
    }
  }

  /** Removes everything, adds that to {@code plan} and returns the removed segments. */
  List<Segment> delete(SyncPlan plan) {
    List<Segment> removed = List.copyOf(map.getSegments());
    removed.forEach(this::remove);
    if (catalogPages != null) {
      List.copyOf(catalogPages.keySet()).forEach(id -> putCatalogPage(id, ByteString.EMPTY));
    }
    isDeleted = true;
    context.compressor.checkLog(this);
    isStartDirty = false;
    drainChanges(plan);
    plan.addMutation(CheckpointKey.LOG.delete(logId));
    return removed;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  boolean isDurable() {
    return !isSyncing && !isStartDirty && dirtySegments.isEmpty() && removals == null;
  }

  boolean hasUnsyncedBatches() {
    return isSyncingBatches || !dirtySegments.isEmpty();
  }

  void setSyncing(boolean syncing) {
    isSyncing = syncing;
    isSyncingBatches &= syncing;
  }

  /** Queues the writes of all buffered batches, and moves all changes into {@code plan}. */
  void drainChanges(SyncPlan plan) {
    isSyncingBatches = !dirtySegments.isEmpty();
    for (Segment segment : dirtySegments) {
      segment.isDirty = false;
      drainFile(segment.getFile(), plan);
      plan.addMutation(segment.captureMutation());
    }
    if (removals != null) {
      plan.addRemovals(removals);
    }
    if (isStartDirty) {
      plan.addMutation(toMutation());
    }
    dirtySegments.clear();
    removals = null;
    isStartDirty = false;
  }

  private void drainFile(SegmentFile file, SyncPlan plan) {
    context.writeBuffer.submit(file);
    plan.files.add(file);
    if (file.unsyncedBytes > 0) {
      plan.dirtyPaths.add(file.getPath());
      plan.dirtyBytes += file.unsyncedBytes;
      file.unsyncedBytes = 0;
    }
    if (file.isCreated && !file.isLinked) {
      plan.hasNewFiles = true;
      file.isLinked = true;
    }
  }
}
