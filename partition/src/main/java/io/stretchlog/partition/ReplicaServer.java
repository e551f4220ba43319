package io.stretchlog.partition;

import io.stretchlog.partition.backfill.BatchCodec;
import io.stretchlog.partition.proto.PartitionProto.ReplicaRequest;
import io.stretchlog.partition.proto.PartitionProto.ReplicaResponse;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.RpcHandler;
import io.stretchlog.transport.SessionView;
import java.util.Map;
import java.util.function.Consumer;

/** Answers the requests of other brokers from the local replicas. */
final class ReplicaServer implements RpcHandler<ReplicaRequest, ReplicaResponse> {
  /** Responses share the live channel with replication, so they stay small. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private final SessionView transport;
  private final Groups groups;
  private final GroupLocator locator;
  private final Map<Long, PartitionReplica> replicas;
  private final ReplicaReader reader;

  ReplicaServer(
      SessionView transport,
      Groups groups,
      GroupLocator locator,
      Map<Long, PartitionReplica> replicas,
      ReplicaReader reader) {
    this.transport = transport;
    this.groups = groups;
    this.locator = locator;
    this.replicas = replicas;
    this.reader = reader;
  }

  @Override
  public void onRequest(
      NodeInfo peer, ReplicaRequest request, Consumer<ReplicaResponse> responder) {
    PartitionReplica replica = replicas.get(request.getGroupId());
    if (replica == null || !replica.canServePeers(request.getMinGeneration())) {
      responder.accept(
          createResponse(PartitionError.UNKNOWN_PARTITION)
              .setHasNoReplica(replica == null && locator.isCurrent())
              .build());
      return;
    }
    switch (request.getRequestCase()) {
      case READ -> serveRead(peer.nodeId(), replica, request.getRead(), responder);
      case LIST_OFFSET_TIMESTAMP ->
          OffsetFinder.listOffset(
              groups,
              replica,
              request.getListOffsetTimestamp(),
              () -> responder.accept(createResponse(PartitionError.UNAVAILABLE).build()),
              result -> finishLookup(replica, request, result, responder));
      case GET_COMPACTED_OFFSET ->
          responder.accept(
              createResponse(PartitionError.NONE)
                  .setOffset(replica.getCompaction().getCompactedOffset())
                  .setDiskId(replica.getSelf().diskId())
                  .setGeneration(replica.getSelf().generation())
                  .build());
      case FIND_OVERSIZE_OFFSET ->
          serveOversizeOffset(replica, request.getFindOversizeOffset(), responder);
      case REQUEST_NOT_SET -> responder.accept(createResponse(PartitionError.UNAVAILABLE).build());
    }
  }

  private static void finishLookup(
      PartitionReplica replica,
      ReplicaRequest request,
      OffsetResult result,
      Consumer<ReplicaResponse> responder) {
    ReplicaResponse.Builder response =
        createResponse(result.error()).setOffset(result.offset()).setTimestamp(result.timestamp());
    if (request.hasProducerId()) {
      replica.findProducer(
          request.getProducerId(), lookup -> responder.accept(lookup.encodeResponse(response)));
    } else {
      responder.accept(response.build());
    }
  }

  private void serveOversizeOffset(
      PartitionReplica replica,
      ReplicaRequest.SizeLimit limit,
      Consumer<ReplicaResponse> responder) {
    Runnable sendResponse =
        () -> {
          ReplicaResponse.Builder response = createResponse(PartitionError.UNAVAILABLE);
          if (!replica.isDeleted()) {
            long offset = replica.getLog().findRetentionOffset(-1, limit.getMaxBytes());
            if (replica.getGapFreeOffset() >= limit.getEndOffset()) {
              response = createResponse(PartitionError.NONE).setOffset(offset);
            } else {
              response.setMinOversizeOffset(offset).setIsFullFollower(replica.isFullFollower());
            }
          }
          responder.accept(response.build());
        };
    if (replica.getEndOffset() >= limit.getEndOffset() || replica.isFullFollower()) {
      sendResponse.run();
    } else {
      groups.confirmRead(replica.getGroupId(), _ -> sendResponse.run());
    }
  }

  private void serveRead(
      int nodeId,
      PartitionReplica replica,
      ReplicaRequest.Read read,
      Consumer<ReplicaResponse> responder) {
    Consumer<ReplicaResponse.Builder> finish =
        response -> responder.accept(response.setIsEndOutdated(!replica.isEndCurrent()).build());
    long offset = read.getOffset();
    if (isHistory(nodeId, replica, offset)) {
      finish.accept(createTransferResponse(replica.getLogStartOffset(), replica.getEndOffset()));
      return;
    }
    reader.read(
        replica,
        offset,
        Math.min(read.getMaxBytes(), MAX_RESPONSE_BYTES),
        Math.min(read.getMaxWaitMillis(), ReplicaClient.MAX_WAIT_MILLIS),
        result -> finish.accept(encodeResult(result)));
  }

  /** Returns whether {@code offset} is in a gap, or would cross regions from disk. */
  private boolean isHistory(int nodeId, PartitionReplica replica, long offset) {
    if (offset < replica.getLogStartOffset() || offset >= replica.getEndOffset()) {
      return false;
    }
    return NodeOrder.isInLocalRegion(transport, nodeId)
        ? !replica.getLog().isCovered(offset)
        : ReplicaReader.readFromMemory(replica, offset, 1) == null;
  }

  private static ReplicaResponse.Builder encodeResult(ReadResult result) {
    ReplicaResponse.Builder response =
        createResponse(result.error())
            .setLogStartOffset(result.logStartOffset())
            .setEndOffset(result.endOffset());
    for (StoredBatch batch : result.batches()) {
      response.addBatches(BatchCodec.encodeBatch(batch));
    }
    return response;
  }

  private static ReplicaResponse.Builder createTransferResponse(
      long logStartOffset, long endOffset) {
    return createResponse(PartitionError.NONE)
        .setRequiresTransfer(true)
        .setLogStartOffset(logStartOffset)
        .setEndOffset(endOffset);
  }

  private static ReplicaResponse.Builder createResponse(PartitionError error) {
    return ReplicaResponse.newBuilder().setError(error.ordinal());
  }
}
