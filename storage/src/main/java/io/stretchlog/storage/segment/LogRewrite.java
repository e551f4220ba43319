package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.PartitionLog.BatchFilter;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass of a batch filter over the old segments of a log. Each run of adjacent segments that
 * fits one file is copied, then swapped in by a single transaction. The pass ends at a run that
 * cannot be copied or that changed meanwhile: continuing could drop a tombstone and keep the record
 * that it deletes.
 */
final class LogRewrite {
  private static final Logger LOG = LoggerFactory.getLogger(LogRewrite.class);
  private static final int CHUNK_BYTES = 256 << 10;

  private final SegmentContext context;
  private final LogState state;
  private final LogReader reader;
  private final BatchFilter filter;
  private final Consumer<Boolean> onComplete;
  private final ArrayDeque<Segment> remaining = new ArrayDeque<>();

  /** The immutable facts about a source segment that the I/O thread needs. */
  private record Source(
      Segment segment,
      SegmentReader.Source files,
      long fromOffset,
      long position,
      long endPosition) {}

  /** The outcome of copying a run; {@code damage} lies in {@code damaged}. */
  private record Copy(
      boolean isComplete, @Nullable Segment damaged, SegmentReader.@Nullable Damage damage) {}

  LogRewrite(
      SegmentContext context,
      LogState state,
      LogReader reader,
      BatchFilter filter,
      Consumer<Boolean> onComplete) {
    this.context = context;
    this.state = state;
    this.reader = reader;
    this.filter = filter;
    this.onComplete = onComplete;
  }

  void start(long toOffset) {
    for (Segment segment : state.getMap().getSegments()) {
      if (segment.getToOffset() <= toOffset) {
        segment.seal();
        remaining.add(segment);
      }
    }
    context.syncer.sync(state, this::rewriteNextRun);
  }

  private void rewriteNextRun() {
    remaining.removeIf(segment -> segment.getToOffset() <= state.getMap().getStartOffset());
    if (remaining.isEmpty() || remaining.stream().anyMatch(Segment::isRemoved)) {
      onComplete.accept(remaining.isEmpty());
      return;
    }
    List<Source> sources = takeRun();
    Segment target = context.createSegment(state, sources.getFirst().fromOffset());
    sources.forEach(source -> context.extentFiles.retain(source.files().extents()));
    context
        .io
        .scheduler()
        .submit(
            context.io.readExecutor(),
            () -> copyRun(sources, target),
            copy -> swapRun(sources, target, copy));
  }

  private List<Source> takeRun() {
    List<Source> sources = new ArrayList<>();
    long byteCount = 0;
    while (!remaining.isEmpty()) {
      Segment segment = remaining.element();
      long offset = Math.max(segment.getFromOffset(), state.getMap().getStartOffset());
      byteCount += segment.getBytesFrom(offset);
      if (!sources.isEmpty()
          && (byteCount > state.getSegmentBytes()
              || sources.getLast().segment().getToOffset() != offset)) {
        break;
      }
      sources.add(
          new Source(
              remaining.remove(),
              segment.getFile().getSource(),
              offset,
              segment.findReadPosition(offset),
              segment.getEndPosition()));
    }
    return sources;
  }

  /** Runs on an I/O thread, which owns {@code target} meanwhile. */
  private Copy copyRun(List<Source> sources, Segment target) throws IOException {
    Disk disk = context.io.disk();
    SegmentWriter writer = new SegmentWriter(CHUNK_BYTES);
    try (DiskFile file = disk.open(target.getFile().getPath(), Disk.Mode.WRITE)) {
      for (Source source : sources) {
        long position = source.position();
        while (position < source.endPosition()) {
          BatchCollector chunk =
              new BatchCollector(source.fromOffset(), Long.MAX_VALUE, CHUNK_BYTES);
          SegmentReader.Outcome outcome =
              SegmentReader.read(disk, source.files(), position, source.endPosition(), chunk);
          if (outcome.damage() != null) {
            return new Copy(false, source.segment(), outcome.damage());
          }
          long targetPosition = target.getEndPosition();
          List<StoredBatch> keptBatches = filterChunk(chunk.toResult(), target);
          // A rewrite may be what frees a full disk, so it can use half of the reserve.
          long writeBytes = target.getEndPosition() - targetPosition;
          if (writeBytes > 0
              && disk.getFreeBytes() - writeBytes < context.config.minFreeBytes() / 2) {
            throw new DiskFullException(target.getFile().getPath());
          }
          writer.write(file, targetPosition, keptBatches);
          position = outcome.position();
        }
      }
      file.sync();
      return new Copy(true, null, null);
    } catch (DiskFullException e) {
      LOG.warn("Skipped a rewrite of log {}: {}", state.getLogId(), e.getMessage());
      return new Copy(false, null, null);
    } catch (FilterException e) {
      LOG.error("Skipped a rewrite of log {}", state.getLogId(), e);
      return new Copy(false, null, null);
    }
  }

  private List<StoredBatch> filterChunk(ReadResult chunk, Segment target) {
    List<StoredBatch> keptBatches = new ArrayList<>();
    for (StoredBatch batch : chunk.batches()) {
      StoredBatch kept = applyFilter(batch);
      if (kept != null) {
        keptBatches.add(kept);
        target.add(kept, context.config.indexIntervalBytes());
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

  private void swapRun(List<Source> sources, Segment target, Copy copy) {
    sources.forEach(source -> context.extentFiles.release(source.files().extents()));
    SegmentFile file = target.getFile();
    if (copy.isComplete() && sources.stream().noneMatch(source -> source.segment().isRemoved())) {
      sources.forEach(source -> state.remove(source.segment()));
      file.setWrittenBytes(target.getEndPosition());
      file.isCreated = true;
      target.extendTo(sources.getLast().segment().getToOffset());
      target.seal();
      state.add(target);
      context.syncer.sync(state, this::rewriteNextRun);
      return;
    }
    if (copy.damaged() != null && copy.damage() != null) {
      reader.removeDamage(copy.damaged(), copy.damage());
    }
    context
        .io
        .background()
        .execute(
            () -> DamagedFiles.tryDelete(context.io.disk(), file.getPath()),
            () -> onComplete.accept(false));
  }

  private static final class FilterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FilterException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }
}
