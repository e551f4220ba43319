package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers one {@link CopyRequest} from the local logs, with one disk read at a time. */
final class RangeReader {
  private final LongFunction<@Nullable BackfillReplica> replicas;
  private final CopyRequest request;
  private final Consumer<CopyResponse> callback;
  private final CopyResponse.Builder response = CopyResponse.newBuilder();
  private int remainingBytes;

  RangeReader(
      LongFunction<@Nullable BackfillReplica> replicas,
      CopyRequest request,
      int maxBytes,
      Consumer<CopyResponse> callback) {
    this.replicas = replicas;
    this.request = request;
    this.callback = callback;
    remainingBytes = maxBytes;
  }

  void readRemainingRanges() {
    while (remainingBytes > 0 && response.getChunksCount() < request.getRangesCount()) {
      CopyRequest.Range range = request.getRanges(response.getChunksCount());
      CopyResponse.Chunk.Builder chunk =
          response.addChunksBuilder().setEndOffset(range.getStartOffset());
      BackfillReplica replica = replicas.apply(range.getGroupId());
      if (replica == null || !replica.canServePeers(range.getMinGeneration())) {
        continue;
      }
      if (request.getRequiresReadLease() && replica.needsReadLease()) {
        replica.renewReadLease(this::continueAfterRenewal);
        return;
      }
      PartitionLog log = replica.getLog();
      if (log.isCovered(range.getStartOffset())) {
        int maxBytes = range.getMaxBytes() > 0 ? range.getMaxBytes() : remainingBytes;
        readChunk(log, range.getEndOffset(), maxBytes, chunk);
        return;
      }
      chunk.setNextHeldOffset(findNextHeldOffset(log, range.getStartOffset()));
    }
    callback.accept(response.build());
  }

  /** The replica may have changed during the renewal, so its range is started again. */
  private void continueAfterRenewal(boolean isLeaseHeld) {
    if (isLeaseHeld) {
      response.removeChunks(response.getChunksCount() - 1);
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

  private void readChunk(
      PartitionLog log, long endOffset, int maxBytes, CopyResponse.Chunk.Builder chunk) {
    long offset = chunk.getEndOffset();
    log.read(
        offset,
        endOffset,
        Math.min(maxBytes, remainingBytes),
        result -> {
          int readBytes = addBatches(result, chunk);
          // A read that used most of the budget is not followed by a small one.
          boolean isBudgetUsed = remainingBytes < readBytes / 8;
          if (isBudgetUsed) {
            remainingBytes = 0;
          }
          if (remainingBytes > 0
              && maxBytes - readBytes > readBytes / 8
              && result.nextOffset() > offset
              && result.nextOffset() < endOffset) {
            readChunk(log, endOffset, maxBytes - readBytes, chunk);
          } else {
            readRemainingRanges();
          }
        });
  }

  private int addBatches(ReadResult result, CopyResponse.Chunk.Builder chunk) {
    int readBytes = 0;
    for (StoredBatch batch : result.batches()) {
      chunk.addBatches(BatchCodec.encodeBatch(batch));
      readBytes += batch.bytes().length;
    }
    chunk.setEndOffset(result.nextOffset());
    remainingBytes -= readBytes;
    return readBytes;
  }
}
