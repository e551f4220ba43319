package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.VerifyResult;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one log from its segments, and turns damaged blocks into gaps. Loop-owned. */
final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);

  private final SegmentContext context;
  private final LogState state;
  private final Runnable onDamage;

  LogReader(SegmentContext context, LogState state, Runnable onDamage) {
    this.context = context;
    this.state = state;
    this.onDamage = onDamage;
  }

  void read(long offset, long toOffset, int maxBytes, Consumer<ReadResult> callback) {
    read(offset, toOffset, maxBytes, context.totals.blockCache, null, callback);
  }

  /** Bypasses the cache, which has no payloads, and which a copy would only flush. */
  void readBlocks(
      long offset,
      long toOffset,
      int maxBytes,
      BiConsumer<ReadResult, List<CompressedBlock>> callback) {
    BlockCollector blocks = new BlockCollector();
    read(
        offset,
        toOffset,
        maxBytes,
        /* cache= */ null,
        blocks,
        result -> callback.accept(blocks.trimResult(result), blocks.getBlocks()));
  }

  private void read(
      long offset,
      long toOffset,
      int maxBytes,
      @Nullable BlockCache cache,
      @Nullable BlockCollector blocks,
      Consumer<ReadResult> callback) {
    Segment segment = state.getMap().findCovering(offset);
    if (segment == null || offset >= toOffset) {
      context.io.scheduler().defer(() -> callback.accept(new ReadResult(List.of(), offset)));
      return;
    }
    SegmentFile file = segment.getFile();
    long limitOffset = Math.min(toOffset, segment.getToOffset());
    if (file.writtenBytes < segment.getEndPosition()) {
      long unwrittenOffset = file.unwritten.getFirst().baseOffset();
      if (offset >= unwrittenOffset) {
        ReadResult result =
            new BatchCollector(offset, limitOffset, maxBytes).collect(file.unwritten);
        context.io.scheduler().defer(() -> callback.accept(result));
        return;
      }
      limitOffset = Math.min(limitOffset, unwrittenOffset);
    }
    Segment index = context.indexFiles.findIndex(segment);
    if (index == null) {
      context.indexFiles.load(
          segment, () -> read(offset, toOffset, maxBytes, cache, blocks, callback));
      return;
    }
    long position = index.findReadPosition(offset);
    int lastBlock = index.findLastBlockOfRead(offset, maxBytes);
    long limitPosition = Math.min(file.writtenBytes, index.getBlockEndPosition(lastBlock));
    BatchCollector collector =
        new BatchCollector(
            offset, Math.min(limitOffset, index.getBlockEndOffset(lastBlock)), maxBytes);
    SegmentReader.Source source = index.createSource(offset, cache);
    context.extentFiles.retain(source.extents());
    context
        .io
        .scheduler()
        .submit(
            context.io.readExecutor(),
            () ->
                blocks == null
                    ? SegmentReader.read(
                        context.io.disk(), source, position, limitPosition, collector)
                    : blocks.read(context.io.disk(), source, position, limitPosition, collector),
            outcome -> {
              context.extentFiles.release(source.extents());
              SegmentReader.Damage damage = outcome.damage();
              if (damage != null) {
                removeDamage(segment, damage);
                read(offset, toOffset, maxBytes, cache, blocks, callback);
                return;
              }
              ReadResult result = collector.toResult();
              context.totals.readBytes.addAndGet(outcome.position() - position);
              index.setCursor(result.nextOffset(), outcome.position());
              callback.accept(result);
            });
  }

  /** Loads the full index first, because a block of the summary is an eighth of the segment. */
  void removeDamagePrecisely(Segment segment, SegmentReader.Damage damage, Runnable onRemoved) {
    if (context.indexFiles.findIndex(segment) == null) {
      context.indexFiles.load(segment, () -> removeDamagePrecisely(segment, damage, onRemoved));
    } else {
      removeDamage(segment, damage);
      onRemoved.run();
    }
  }

  /** Cuts the damaged blocks out of {@code segment}, unless it was removed during the read. */
  private void removeDamage(Segment segment, SegmentReader.Damage damage) {
    if (segment.isRemoved()) {
      return;
    }
    Segment index = Objects.requireNonNullElse(context.indexFiles.findIndex(segment), segment);
    int firstBlock = index.findBlockByPosition(damage.fromPosition());
    int endBlock = index.findBlockByPosition(damage.lastPosition()) + 1;
    LOG.error(
        "Offsets {} to {} of log {} are now a gap: in {} at position {}, {}",
        index.getBlockOffset(firstBlock),
        index.getBlockEndOffset(endBlock - 1) - 1,
        state.getLogId(),
        segment.getFile().getPath(),
        damage.fromPosition(),
        damage.cause());
    // The slices are added first, so that the file stays in use.
    addSlice(index, 0, firstBlock);
    addSlice(index, endBlock, index.getBlockCount());
    state.remove(segment);
    state.recordLoss(segment.getToOffset());
    context.totals.damagedRangeCount.incrementAndGet();
    context.syncer.sync(state, () -> {});
    onDamage.run();
  }

  private void addSlice(Segment segment, int fromBlock, int toBlock) {
    if (fromBlock < toBlock
        && segment.getBlockEndOffset(toBlock - 1) > state.getMap().getStartOffset()) {
      state.add(segment.slice(context.totals.nextSegmentId.getAndIncrement(), fromBlock, toBlock));
    }
  }

  void verify(long fromOffset, int maxBytes, Consumer<VerifyResult> callback) {
    SegmentMap map = state.getMap();
    long offset = map.findNextCovered(fromOffset);
    read(
        offset,
        Long.MAX_VALUE,
        maxBytes,
        /* cache= */ null,
        /* blocks= */ null,
        result ->
            callback.accept(
                new VerifyResult(
                    offset < 0 ? -1 : map.findNextCovered(result.nextOffset()),
                    BatchFormat.getStoredBytes(result.batches()))));
  }

  void findBatchByTimestamp(
      long fromOffset, long timestamp, Consumer<@Nullable StoredBatch> callback) {
    long from = Math.max(fromOffset, state.getMap().getStartOffset());
    Segment segment = state.getMap().findSegmentByTimestamp(from, timestamp);
    if (segment == null) {
      context.io.scheduler().defer(() -> callback.accept(null));
      return;
    }
    Segment index = context.indexFiles.findIndex(segment);
    if (index == null) {
      context.indexFiles.load(segment, () -> findBatchByTimestamp(from, timestamp, callback));
      return;
    }
    OffsetRange block = index.findBlockByTimestamp(from, timestamp);
    if (block == null) {
      findBatchByTimestamp(segment.getToOffset(), timestamp, callback);
      return;
    }
    read(
        block.fromOffset(),
        block.toOffset(),
        context.config.indexIntervalBytes(),
        result -> {
          for (StoredBatch batch : result.batches()) {
            if (batch.getMaxTimestamp() >= timestamp) {
              callback.accept(batch);
              return;
            }
          }
          findBatchByTimestamp(result.nextOffset(), timestamp, callback);
        });
  }
}
