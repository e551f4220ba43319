package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** From feature level 2, requests compressed chunks and decodes them on a worker. Loop-owned. */
final class CompressedTransfers implements Transfers {
  private static final Logger LOG = LoggerFactory.getLogger(CompressedTransfers.class);
  private static final double MAX_RATIO = 4;

  private final Transfers transfers;
  private final EventLoop loop;
  private final Executor worker;
  private final LoopStorage storage;

  /** Of the last response. Requests grow by it, so that transfers still fill the link. */
  private double ratio = 1;

  CompressedTransfers(Transfers transfers, EventLoop loop, Executor worker, LoopStorage storage) {
    this.transfers = transfers;
    this.loop = loop;
    this.worker = worker;
    this.storage = storage;
  }

  @Override
  public int getTransferBytes(int nodeId) {
    return (int)
        Math.min(TransferServer.MAX_TRANSFER_BYTES, ratio * transfers.getTransferBytes(nodeId));
  }

  @Override
  public void compareSources(int slowNodeId, List<Integer> nodeIds, Consumer<Boolean> callback) {
    transfers.compareSources(slowNodeId, nodeIds, callback);
  }

  @Override
  public void copyRanges(
      int nodeId,
      CopyRequest request,
      boolean isConsumerRead,
      Consumer<@Nullable CopyResponse> callback) {
    boolean acceptsCompression = storage.getFormatVersion() >= FormatVersion.COMPRESSION;
    transfers.copyRanges(
        nodeId,
        request.toBuilder().setAcceptsCompression(acceptsCompression).build(),
        isConsumerRead,
        response -> {
          if (response != null && ChunkCompression.hasCompressedChunk(response)) {
            worker.execute(() -> decodeResponse(nodeId, response, callback));
          } else {
            ratio = 1;
            callback.accept(response);
          }
        });
  }

  /** Runs on the worker. */
  private void decodeResponse(
      int nodeId, CopyResponse response, Consumer<@Nullable CopyResponse> callback) {
    try {
      CopyResponse decoded = ChunkCompression.decompressChunks(response);
      double responseRatio = (double) decoded.getSerializedSize() / response.getSerializedSize();
      loop.execute(() -> {
        ratio = Math.clamp(responseRatio, 1, MAX_RATIO);
        callback.accept(decoded);
      });
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot decode a transfer from node {}", nodeId, e);
      loop.execute(() -> callback.accept(null));
    }
  }
}
