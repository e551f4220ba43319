package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sizes one loop's requests for chunks, and decodes compressed ones on a worker. Loop-owned. */
final class ChunkClient {
  /** Enough to keep a window full while the next transfers are read from the source's disk. */
  static final int MIN_TRANSFERS_PER_SOURCE = 4;

  private static final Logger LOG = LoggerFactory.getLogger(ChunkClient.class);
  private static final int MAX_TRANSFERS_PER_SOURCE = 16;
  private static final double MAX_RATIO = 4;

  private final Transfers transfers;
  private final EventLoop loop;
  private final Executor worker;
  private final BooleanSupplier acceptsCompression;

  /** Of the last response. Requests grow by it, so that transfers still fill the link. */
  private double ratio = 1;

  ChunkClient(
      Transfers transfers, EventLoop loop, Executor worker, BooleanSupplier acceptsCompression) {
    this.transfers = transfers;
    this.loop = loop;
    this.worker = worker;
    this.acceptsCompression = acceptsCompression;
  }

  /** Returns the size of the next request to a source, before compression. */
  int getTransferBytes(int nodeId) {
    return (int)
        Math.min(TransferServer.MAX_TRANSFER_BYTES, ratio * transfers.getTransferBytes(nodeId));
  }

  /** Returns how many transfers keep the link full. It grows once their size is at its limit. */
  int getTransferCount(int nodeId) {
    double pipelineBytes = 2 * ratio * transfers.getTransferBytes(nodeId);
    return Math.clamp(
        (long) Math.ceil(pipelineBytes / TransferServer.MAX_TRANSFER_BYTES),
        MIN_TRANSFERS_PER_SOURCE,
        MAX_TRANSFERS_PER_SOURCE);
  }

  /** See {@link Transfers#compareSources}. */
  void compareSources(int slowNodeId, List<Integer> nodeIds, Consumer<Boolean> callback) {
    transfers.compareSources(slowNodeId, nodeIds, callback);
  }

  /** See {@link Transfers#recordStalledReader}. */
  void recordStalledReader() {
    transfers.recordStalledReader();
  }

  /** See {@link Transfers#copyRanges}. */
  void copyRanges(
      int nodeId,
      CopyRequest.Builder request,
      boolean isConsumerRead,
      Consumer<@Nullable List<CopiedChunk>> callback) {
    transfers.copyRanges(
        nodeId,
        request.setAcceptsCompression(acceptsCompression.getAsBoolean()).build(),
        isConsumerRead,
        response -> {
          if (response == null) {
            callback.accept(null);
            return;
          }
          long savedBytes = ChunkCodec.countSavedBytes(response);
          ratio =
              Math.min(
                  MAX_RATIO, 1 + (double) savedBytes / Math.max(1, response.getSerializedSize()));
          if (savedBytes == 0) {
            callback.accept(decodeResponse(nodeId, response));
            return;
          }
          worker.execute(() -> {
            List<CopiedChunk> chunks = decodeResponse(nodeId, response);
            loop.execute(() -> callback.accept(chunks));
          });
        });
  }

  private static @Nullable List<CopiedChunk> decodeResponse(int nodeId, CopyResponse response) {
    try {
      return ChunkCodec.decodeChunks(response);
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot decode a transfer from node {}", nodeId, e);
      return null;
    }
  }
}
