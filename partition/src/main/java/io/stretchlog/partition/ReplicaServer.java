package io.stretchlog.partition;

import io.stretchlog.partition.backfill.BatchCodec;
import io.stretchlog.partition.proto.PartitionProto.ProducerQuery;
import io.stretchlog.partition.proto.PartitionProto.ReplicaRequest;
import io.stretchlog.partition.proto.PartitionProto.ReplicaResponse;
import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.RpcHandler;
import io.stretchlog.transport.SessionView;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;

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
      case READ -> serveRead(peer.nodeId(), replica, decodeRead(request), responder);
      case LIST_OFFSET_TIMESTAMP ->
          OffsetFinder.listOffset(
              groups,
              replica,
              request.getListOffsetTimestamp(),
              getIsolation(request),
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
      case DESCRIBE_PRODUCERS -> serveProducers(replica, request.getDescribeProducers(), responder);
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
            if (replica.getReplicaLog().getGapFreeOffset() >= limit.getEndOffset()) {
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

  private void serveProducers(
      PartitionReplica replica, ProducerQuery query, Consumer<ReplicaResponse> responder) {
    groups.confirmRead(
        replica.getGroupId(),
        isConfirmed ->
            responder.accept(
                isConfirmed
                    ? createResponse(PartitionError.NONE)
                        .addAllProducers(
                            ProducerDescriptions.describeProducers(replica.getState(), query))
                        .build()
                    : createResponse(PartitionError.UNAVAILABLE).build()));
  }

  /** Answers a read that has found batches with a transfer instead, which needs their filter. */
  ReplicaResponse deferRead(ReplicaRequest request) {
    PartitionReplica replica = replicas.get(request.getGroupId());
    return replica == null || !replica.canServePeers(request.getMinGeneration())
        ? createResponse(PartitionError.UNKNOWN_PARTITION).build()
        : createTransferResponse(replica, decodeRead(request));
  }

  private static ReadRequest decodeRead(ReplicaRequest request) {
    ReplicaRequest.Read read = request.getRead();
    return new ReadRequest(
        read.getOffset(),
        Math.min(read.getMaxBytes(), MAX_RESPONSE_BYTES),
        Math.min(read.getMaxWaitMillis(), ReplicaClient.MAX_WAIT_MILLIS),
        getIsolation(request));
  }

  private static IsolationLevel getIsolation(ReplicaRequest request) {
    return request.getIsReadCommitted()
        ? IsolationLevel.READ_COMMITTED
        : IsolationLevel.READ_UNCOMMITTED;
  }

  private void serveRead(
      int nodeId, PartitionReplica replica, ReadRequest read, Consumer<ReplicaResponse> responder) {
    if (isHistory(nodeId, replica, read)) {
      responder.accept(createTransferResponse(replica, read));
    } else {
      reader.read(replica, read, result -> responder.accept(encodeResult(replica, result).build()));
    }
  }

  /** Returns whether the offset of {@code read} is in a gap, or would cross regions from disk. */
  private boolean isHistory(int nodeId, PartitionReplica replica, ReadRequest read) {
    long offset = read.offset();
    long endOffset =
        read.isReadCommitted() ? replica.getLastStableOffset() : replica.getEndOffset();
    if (offset < replica.getLogStartOffset() || offset >= endOffset) {
      return false;
    }
    return NodeOrder.isInLocalRegion(transport, nodeId)
        ? !replica.getLog().isCovered(offset)
        : ReplicaReader.readFromMemory(replica, offset, 1) == null;
  }

  private static ReplicaResponse createTransferResponse(
      PartitionReplica replica, ReadRequest read) {
    ReadResult offsets = replica.createView().createResult(List.of());
    ReplicaResponse.Builder response = encodeResult(replica, offsets).setRequiresTransfer(true);
    if (read.isReadCommitted() && !offsets.transactions().equals(TransactionView.NONE)) {
      response.setTransferFilter(offsets.transactions().encodeFilter(read.offset()));
    }
    return response.build();
  }

  private static ReplicaResponse.Builder encodeResult(PartitionReplica replica, ReadResult result) {
    ReplicaResponse.Builder response =
        createResponse(result.error())
            .setLogStartOffset(result.logStartOffset())
            .setEndOffset(result.endOffset())
            .setIsEndOutdated(!replica.isEndCurrent());
    for (StoredBatch batch : result.batches()) {
      response.addBatches(BatchCodec.encodeBatch(batch));
    }
    long firstOpenOffset = result.transactions().firstOpenOffset();
    return firstOpenOffset == Long.MAX_VALUE
        ? response
        : response.setFirstOpenOffset(firstOpenOffset);
  }

  private static ReplicaResponse.Builder createResponse(PartitionError error) {
    return ReplicaResponse.newBuilder().setError(error.ordinal());
  }
}
