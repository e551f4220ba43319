package io.stretchlog.partition.backfill;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.SliceRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferResponse;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.RpcHandler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The source's side of paced transfers: keeps responses in bounded memory while they are pulled.
 */
final class TransferServer implements RpcHandler<TransferRequest, TransferResponse> {
  static final int MAX_TRANSFER_BYTES = 2 << 20;

  private static final long MAX_STAGED_BYTES = 48 << 20;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final TransferResponse REFUSAL =
      TransferResponse.newBuilder().setIsRefused(true).build();

  /** Reads the ranges of a request, up to about {@code maxBytes}. */
  interface RangeSource {
    void readRanges(CopyRequest request, int maxBytes, Consumer<CopyResponse> callback);
  }

  private static final class StagedResponse {
    final int nodeId;
    final byte[] bytes;
    long lastUseNanos;

    StagedResponse(int nodeId, byte[] bytes, long nowNanos) {
      this.nodeId = nodeId;
      this.bytes = bytes;
      lastUseNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final RangeSource source;
  private final BooleanSupplier isDiskCongested;
  private final Map<Long, StagedResponse> stagedById = new LinkedHashMap<>();

  /** The staged responses, plus the limits of those that are being read. */
  private long reservedBytes;

  private long servedBytes;

  TransferServer(EventLoop loop, RangeSource source, BooleanSupplier isDiskCongested) {
    this.loop = loop;
    this.source = source;
    this.isDiskCongested = isDiskCongested;
  }

  long getServedBytes() {
    return servedBytes;
  }

  @Override
  public void onRequest(
      NodeInfo peer, TransferRequest request, Consumer<TransferResponse> responder) {
    switch (request.getRequestCase()) {
      case STAGE -> stageResponse(peer.nodeId(), request.getStage(), responder);
      case SLICE -> responder.accept(takeSlice(peer.nodeId(), request.getSlice()));
      case REQUEST_NOT_SET -> responder.accept(REFUSAL);
    }
  }

  void discardResponsesOfNode(int nodeId) {
    discardResponses(staged -> staged.nodeId == nodeId);
  }

  void discardIdleResponses() {
    long nowNanos = loop.nanoTime();
    discardResponses(staged -> nowNanos - staged.lastUseNanos > IDLE_TIMEOUT_NANOS);
  }

  private void discardResponses(Predicate<StagedResponse> isDiscarded) {
    for (var iterator = stagedById.values().iterator(); iterator.hasNext(); ) {
      StagedResponse staged = iterator.next();
      if (isDiscarded.test(staged)) {
        reservedBytes -= staged.bytes.length;
        iterator.remove();
      }
    }
  }

  private void stageResponse(
      int nodeId, CopyRequest request, Consumer<TransferResponse> responder) {
    int maxBytes = Math.clamp(request.getMaxBytes(), 1, MAX_TRANSFER_BYTES);
    if (reservedBytes + maxBytes > MAX_STAGED_BYTES) {
      responder.accept(REFUSAL);
      return;
    }
    reservedBytes += maxBytes;
    source.readRanges(
        request,
        maxBytes,
        response -> {
          reservedBytes -= maxBytes;
          // The first batch can exceed maxBytes. One response is staged at any size.
          boolean hasMemory =
              stagedById.isEmpty()
                  || reservedBytes + response.getSerializedSize() <= MAX_STAGED_BYTES;
          responder.accept(hasMemory ? createHeader(nodeId, response.toByteArray()) : REFUSAL);
        });
  }

  private TransferResponse createHeader(int nodeId, byte[] bytes) {
    TransferResponse.Builder header =
        TransferResponse.newBuilder()
            .setSize(bytes.length)
            .setChecksum(Transfer.computeChecksum(bytes));
    if (bytes.length <= TransferWindow.MIN_SLICE_BYTES) {
      servedBytes += bytes.length;
      return header.setData(UnsafeByteOperations.unsafeWrap(bytes)).build();
    }
    // Random, so that an id from before a restart names no other response.
    long transferId = loop.getRandom().nextLong();
    stagedById.put(transferId, new StagedResponse(nodeId, bytes, loop.nanoTime()));
    reservedBytes += bytes.length;
    return header.setTransferId(transferId).build();
  }

  private TransferResponse takeSlice(int nodeId, SliceRequest slice) {
    StagedResponse staged = stagedById.get(slice.getTransferId());
    long endPosition = (long) slice.getPosition() + slice.getLength();
    if (staged == null
        || staged.nodeId != nodeId
        || slice.getPosition() < 0
        || slice.getLength() < 0
        || endPosition > staged.bytes.length) {
      return REFUSAL;
    }
    staged.lastUseNanos = loop.nanoTime();
    if (endPosition == staged.bytes.length) {
      stagedById.remove(slice.getTransferId());
      reservedBytes -= staged.bytes.length;
    }
    servedBytes += slice.getLength();
    return TransferResponse.newBuilder()
        .setData(
            UnsafeByteOperations.unsafeWrap(staged.bytes, slice.getPosition(), slice.getLength()))
        .setIsDiskCongested(isDiskCongested.getAsBoolean())
        .build();
  }
}
