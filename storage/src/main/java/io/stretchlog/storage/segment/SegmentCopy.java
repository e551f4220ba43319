package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.PartitionLog.BatchFilter;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies adjacent, sealed and synced segments through a filter into one new file, which a single
 * transaction swaps in. Until that is durable, recovery keeps the sources and deletes the copy.
 * Loop-owned, except that an I/O thread owns the target and the progress during a step.
 */
final class SegmentCopy {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCopy.class);
  private static final int CHUNK_BYTES = 256 << 10;

  private final SegmentContext context;
  private final LogState state;
  private final BatchFilter filter;
  private final List<Source> sources = new ArrayList<>();
  private final Segment target;

  /** Null if the target is raw. */
  private final @Nullable BlockWriter blockWriter;

  private int sourceIndex;
  private long position;
  private SegmentReader.@Nullable Damage damage;

  enum Status {
    INCOMPLETE,
    COMPLETE,
    FAILED
  }

  /** The immutable facts about a source segment that the I/O thread needs. */
  private record Source(
      Segment segment,
      SegmentReader.Source files,
      long fromOffset,
      long position,
      long endPosition) {}

  /** End the copy with {@link #swapIn} or {@link #discard}. */
  SegmentCopy(LogState state, List<Segment> segments, BatchFilter filter) {
    this.context = state.getContext();
    this.state = state;
    this.filter = filter;
    for (Segment segment : segments) {
      long offset = Math.max(segment.getFromOffset(), state.getMap().getStartOffset());
      SegmentReader.Source files = segment.createSource(offset, null);
      context.extentFiles.retain(files.extents());
      sources.add(
          new Source(
              segment, files, offset, segment.findReadPosition(offset), segment.getEndPosition()));
    }
    position = sources.getFirst().position();
    target = context.createSegment(state, sources.getFirst().fromOffset(), /* layout= */ null);
    blockWriter =
        context.shouldCompress()
            ? new BlockWriter(context.config.indexIntervalBytes(), target.getFile().salt)
            : null;
  }

  /** Copies about {@code maxBytes} more of the sources, and syncs the target. */
  void runStep(long maxBytes, Consumer<Status> callback) {
    context.io.scheduler().submit(context.io.readExecutor(), () -> copyChunks(maxBytes), callback);
  }

  /** Returns whether a source has left the log, so that the copy must be discarded. */
  boolean isStale() {
    return sources.stream().anyMatch(source -> source.segment().isRemoved());
  }

  private Status copyChunks(long maxBytes) throws IOException {
    try (DiskFile file = context.io.disk().open(target.getFile().getPath(), Disk.Mode.WRITE)) {
      SegmentWriter rawWriter = new SegmentWriter(blockWriter == null ? CHUNK_BYTES : 0);
      for (long byteCount = 0; byteCount < maxBytes && sourceIndex < sources.size(); ) {
        Source source = sources.get(sourceIndex);
        BatchCollector chunk = new BatchCollector(source.fromOffset(), Long.MAX_VALUE, CHUNK_BYTES);
        SegmentReader.Outcome outcome =
            SegmentReader.read(
                context.io.disk(), source.files(), position, source.endPosition(), chunk);
        damage = outcome.damage();
        if (damage != null) {
          return Status.FAILED;
        }
        writeBatches(file, rawWriter, filterBatches(chunk.toResult().batches()));
        byteCount += outcome.position() - position;
        position = outcome.position();
        if (position >= source.endPosition() && ++sourceIndex < sources.size()) {
          position = sources.get(sourceIndex).position();
        }
      }
      boolean isComplete = sourceIndex == sources.size();
      if (isComplete && blockWriter != null) {
        blockWriter.endIndexBlock(file::write);
        target.setStoredPositions(blockWriter.buildFilePositions());
        target.markIncompressible();
      }
      file.sync();
      return isComplete ? Status.COMPLETE : Status.INCOMPLETE;
    } catch (DiskFullException e) {
      LOG.warn("Skipped a rewrite of log {}: {}", state.getLogId(), e.getMessage());
      return Status.FAILED;
    } catch (FilterException e) {
      LOG.error("Skipped a rewrite of log {}", state.getLogId(), e);
      return Status.FAILED;
    }
  }

  private void writeBatches(DiskFile file, SegmentWriter rawWriter, List<StoredBatch> batches)
      throws IOException {
    // A rewrite may be what frees a full disk, so it can use half of the reserve.
    long writeBytes = BatchFormat.getStoredBytes(batches);
    if (writeBytes > 0
        && context.io.disk().getFreeBytes() - writeBytes < context.config.minFreeBytes() / 2) {
      throw new DiskFullException(target.getFile().getPath());
    }
    if (blockWriter == null) {
      long end = target.getEndPosition();
      rawWriter.write(
          file, end, List.of(new SegmentWriter.RawRun(target.getFile().salt, end, batches)));
    }
    for (StoredBatch batch : batches) {
      int blockCount = target.getBlockCount();
      target.add(batch, context.config.indexIntervalBytes());
      if (blockWriter != null) {
        if (target.getBlockCount() > blockCount) {
          blockWriter.endIndexBlock(file::write);
        }
        blockWriter.addBatch(file::write, batch);
      }
    }
  }

  private List<StoredBatch> filterBatches(List<StoredBatch> batches) {
    List<StoredBatch> keptBatches = new ArrayList<>();
    for (StoredBatch batch : batches) {
      StoredBatch kept = applyFilter(batch);
      if (kept != null) {
        keptBatches.add(kept);
      }
    }
    return keptBatches;
  }

  /** A batch that the filter cannot handle must not stop the node. */
  private @Nullable StoredBatch applyFilter(StoredBatch batch) {
    StoredBatch kept;
    try {
      kept = filter.filter(batch);
    } catch (RuntimeException e) {
      throw new FilterException("The filter failed at offset " + batch.baseOffset(), e);
    }
    if (kept != null
        && !(BatchFormat.isValid(kept.bytes())
            && kept.baseOffset() >= batch.baseOffset()
            && kept.getEndOffset() <= batch.getEndOffset())) {
      throw new FilterException(
          "The filter returned an invalid batch for offset " + batch.baseOffset(), null);
    }
    return kept;
  }

  /** Replaces the sources of a complete copy that is not stale. */
  void swapIn(Runnable onDurable) {
    releaseExtents();
    sources.forEach(source -> state.remove(source.segment()));
    SegmentFile file = target.getFile();
    file.setWrittenBytes(target.getEndPosition());
    file.isCreated = true;
    target.extendTo(sources.getLast().segment().getToOffset());
    target.seal();
    state.add(target);
    if (blockWriter != null) {
      context.totals.compressionInputBytes.addAndGet(blockWriter.getLogicalPosition());
      context.totals.compressionOutputBytes.addAndGet(blockWriter.getFileBytes());
    }
    context.syncer.sync(state, onDurable);
  }

  /** Deletes the target, and turns the damage that the copy has found into a gap. */
  void discard(Runnable onDeleted) {
    releaseExtents();
    if (damage == null) {
      deleteTarget(onDeleted);
    } else {
      state
          .getReader()
          .removeDamagePrecisely(
              sources.get(sourceIndex).segment(), damage, () -> deleteTarget(onDeleted));
    }
  }

  /** Not on the background queue, which a full disk blocks. Only this copy knows the target. */
  private void deleteTarget(Runnable onDeleted) {
    context
        .io
        .scheduler()
        .submit(
            context.io.readExecutor(),
            () -> DamagedFiles.tryDelete(context.io.disk(), target.getFile().getPath()),
            _ -> onDeleted.run());
  }

  private void releaseExtents() {
    sources.forEach(source -> context.extentFiles.release(source.files().extents()));
  }

  private static final class FilterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FilterException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }
}
