package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link CopyRequest} from the local logs, with one read at a time. After its deadline
 * it answers with the prefix that it has, because each read from a bucket can take 100 ms.
 */
final class RangeReader {
  /** A smaller read rarely holds a whole block of a segment. */
  private static final int MIN_BLOCK_READ_BYTES = 576 << 10;

  private static final int PREFETCHED_RANGE_COUNT = 8;

  private final LongFunction<@Nullable BackfillReplica> replicas;
  private final BooleanSupplier isPastDeadline;
  private final CopyRequest request;
  private final Consumer<List<CopiedChunk>> callback;
  private final List<CopiedChunk> chunks = new ArrayList<>();
  private int remainingBytes;

  RangeReader(
      LongFunction<@Nullable BackfillReplica> replicas,
      CopyRequest request,
      int maxBytes,
      BooleanSupplier isPastDeadline,
      Consumer<List<CopiedChunk>> callback) {
    this.isPastDeadline = isPastDeadline;
    this.replicas = replicas;
    this.request = request;
    this.callback = callback;
    remainingBytes = maxBytes;
  }

  void readRemainingRanges() {
    while (remainingBytes > 0
        && chunks.size() < request.getRangesCount()
        && (chunks.isEmpty() || !isPastDeadline.getAsBoolean())) {
      CopyRequest.Range range = request.getRanges(chunks.size());
      long offset = range.getStartOffset();
      chunks.add(CopiedChunk.createEmpty(offset, 0));
      BackfillReplica replica = replicas.apply(range.getGroupId());
      if (replica == null || !replica.canServePeers(range.getMinGeneration())) {
        continue;
      }
      if (request.getRequiresReadLease() && replica.needsReadLease()) {
        replica.renewReadLease(this::continueAfterRenewal);
        return;
      }
      PartitionLog log = replica.getLog();
      if (log.isCovered(offset)) {
        int maxBytes = range.getMaxBytes() > 0 ? range.getMaxBytes() : remainingBytes;
        chunks.set(
            chunks.size() - 1, new CopiedChunk(offset, 0, new ArrayList<>(), new ArrayList<>()));
        extendLastChunk(log, range.getEndOffset(), maxBytes);
        return;
      }
      chunks.set(
          chunks.size() - 1, CopiedChunk.createEmpty(offset, findNextHeldOffset(log, offset)));
    }
    callback.accept(chunks);
  }

  /** The replica may have changed during the renewal, so its range is started again. */
  private void continueAfterRenewal(boolean isLeaseHeld) {
    if (isLeaseHeld) {
      chunks.removeLast();
    }
    readRemainingRanges();
  }

  private static long findNextHeldOffset(PartitionLog log, long offset) {
    long heldOffset = Math.max(offset, log.getStartOffset());
    for (OffsetRange gap : log.getGaps(log.getEndOffset())) {
      if (gap.fromOffset() <= heldOffset && heldOffset < gap.toOffset()) {
        heldOffset = gap.toOffset();
      }
    }
    return log.isCovered(heldOffset) ? heldOffset : 0;
  }

  private void extendLastChunk(PartitionLog log, long endOffset, int maxBytes) {
    long offset = chunks.getLast().endOffset();
    log.prefetchRange(offset, endOffset);
    prefetchNextRanges();
    int readLimitBytes = Math.min(maxBytes, remainingBytes);
    BiConsumer<ReadResult, List<CompressedBlock>> onRead =
        (result, blocks) -> {
          int readBytes = addBatches(result, blocks);
          boolean hasMore = result.nextOffset() > offset && result.nextOffset() < endOffset;
          // A read that used most of the budget is not followed by a small one, and whole blocks
          // not by a part of one.
          if (remainingBytes < readBytes / 8
              || (hasMore && !blocks.isEmpty() && remainingBytes < MIN_BLOCK_READ_BYTES)) {
            remainingBytes = 0;
          }
          // A consumer cannot advance past a response without batches.
          boolean isLate = isPastDeadline.getAsBoolean() && !chunks.getLast().batches().isEmpty();
          if (remainingBytes > 0 && maxBytes - readBytes > readBytes / 8 && hasMore && !isLate) {
            extendLastChunk(log, endOffset, maxBytes - readBytes);
          } else {
            readRemainingRanges();
          }
        };
    if (request.getAcceptsCompression() && readLimitBytes >= MIN_BLOCK_READ_BYTES) {
      log.readBlocks(offset, endOffset, readLimitBytes, onRead);
    } else {
      log.read(offset, endOffset, readLimitBytes, result -> onRead.accept(result, List.of()));
    }
  }

  private void prefetchNextRanges() {
    int endIndex = Math.min(request.getRangesCount(), chunks.size() + PREFETCHED_RANGE_COUNT);
    for (CopyRequest.Range range : request.getRangesList().subList(chunks.size(), endIndex)) {
      BackfillReplica replica = replicas.apply(range.getGroupId());
      if (replica != null) {
        replica.getLog().prefetchRange(range.getStartOffset(), range.getEndOffset());
      }
    }
  }

  private int addBatches(ReadResult result, List<CompressedBlock> blocks) {
    CopiedChunk chunk = chunks.removeLast();
    chunk.batches().addAll(result.batches());
    chunk.blocks().addAll(blocks);
    chunks.add(new CopiedChunk(result.nextOffset(), 0, chunk.batches(), chunk.blocks()));
    int readBytes = result.batches().stream().mapToInt(batch -> batch.bytes().length).sum();
    remainingBytes -= readBytes;
    return readBytes;
  }
}
