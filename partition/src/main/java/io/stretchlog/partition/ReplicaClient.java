package io.stretchlog.partition;

import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.partition.backfill.Backfill;
import io.stretchlog.partition.backfill.BatchCodec;
import io.stretchlog.partition.backfill.NullOnFailure;
import io.stretchlog.partition.backfill.SourceGenerations;
import io.stretchlog.partition.proto.PartitionProto.ProducerDescription;
import io.stretchlog.partition.proto.PartitionProto.ProducerQuery;
import io.stretchlog.partition.proto.PartitionProto.ReplicaRequest;
import io.stretchlog.partition.proto.PartitionProto.ReplicaResponse;
import io.stretchlog.partition.transaction.AbortedRanges;
import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.OnDemandSessions;
import io.stretchlog.transport.RpcCaller;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionKeeper;
import io.stretchlog.transport.SessionView;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/** Sends reads and lookups to the replicas on other brokers, the nearest first. */
final class ReplicaClient {
  /** The longest poll that is forwarded; a longer wait returns empty after this time. */
  static final int MAX_WAIT_MILLIS = 5_000;

  /** Exceeds the time that a replica may wait for its leader's confirmation. */
  private static final long RESPONSE_TIMEOUT_MILLIS = 5_000;

  private static final long CONNECT_POLL_MILLIS = 25;
  private static final int CONNECT_POLL_COUNT = 20;
  private static final long SESSION_PERIOD_MILLIS = 1_500;

  private interface ResponseCallback {
    /** {@code remainingNodeIds} are the node that has answered, and those that were not asked. */
    void onResponse(@Nullable ReplicaResponse response, List<Integer> remainingNodeIds);
  }

  private final EventLoop loop;
  private final SessionView transport;
  private final RpcCaller<ReplicaRequest, ReplicaResponse> rpc;
  private final ReplicaHealth health;
  private final Backfill backfill;
  private final SourceGenerations generations;
  private final SessionKeeper sessions;
  private long forwardedReadCount;

  ReplicaClient(
      EventLoop loop,
      SessionView transport,
      ReplicaHealth health,
      RpcCaller<ReplicaRequest, ReplicaResponse> rpc,
      Backfill backfill,
      SourceGenerations generations,
      SessionKeeper sessions) {
    this.loop = loop;
    this.transport = transport;
    this.health = health;
    this.rpc = rpc;
    this.backfill = backfill;
    this.generations = generations;
    this.sessions = sessions;
  }

  /** Creates the node's sessions for these requests. */
  static OnDemandSessions createSessions(EventLoop loop, Transport transport) {
    return new OnDemandSessions(
        loop,
        transport,
        Service.PARTITION_READ,
        SESSION_PERIOD_MILLIS,
        MAX_WAIT_MILLIS + RESPONSE_TIMEOUT_MILLIS);
  }

  /** As {@link Partitions#read}, from one of {@code nodeIds}. */
  void read(long groupId, List<Integer> nodeIds, ReadRequest read, Consumer<ReadResult> callback) {
    forwardedReadCount++;
    ReplicaRequest.Builder request = ReplicaRequest.newBuilder().setGroupId(groupId);
    request
        .setIsReadCommitted(read.isReadCommitted())
        .getReadBuilder()
        .setOffset(read.offset())
        .setMaxBytes(read.maxBytes())
        .setMaxWaitMillis(Math.clamp(read.maxWaitMillis(), 0, MAX_WAIT_MILLIS));
    callReplicas(
        nodeIds,
        request.build(),
        (response, remainingNodeIds) -> {
          if (response == null) {
            callback.accept(ReadResult.createFailure(PartitionError.NONE));
          } else if (response.getRequiresTransfer()) {
            TransactionView filter =
                response.hasTransferFilter()
                    ? TransactionView.decodeFilter(response.getTransferFilter())
                    : TransactionView.NONE;
            backfill.readRemoteRange(
                groupId,
                remainingNodeIds,
                new OffsetRange(read.offset(), response.getEndOffset()),
                ReplicaReader.limitBytes(read.maxBytes()),
                result ->
                    callback.accept(
                        decodeResult(
                            response, filter.filterBatches(read.offset(), result.batches()))));
          } else {
            callback.accept(
                decodeResult(response, BatchCodec.decodeBatches(response.getBatchesList())));
          }
        });
  }

  /** As {@link Partitions#listOffset}, from one of {@code nodeIds}. */
  void listOffset(
      long groupId,
      List<Integer> nodeIds,
      long timestamp,
      IsolationLevel isolation,
      Consumer<OffsetResult> callback) {
    callReplicas(
        nodeIds,
        ReplicaRequest.newBuilder()
            .setGroupId(groupId)
            .setListOffsetTimestamp(timestamp)
            .setIsReadCommitted(isolation == IsolationLevel.READ_COMMITTED)
            .build(),
        (response, _) ->
            callback.accept(
                response == null
                    ? OffsetResult.createFailure(PartitionError.UNAVAILABLE)
                    : new OffsetResult(
                        getError(response), response.getOffset(), response.getTimestamp())));
  }

  /** Looks up a producer in the current state of one of {@code nodeIds}. */
  void findProducer(
      long groupId, List<Integer> nodeIds, long producerId, Consumer<ProducerLookup> callback) {
    callReplicas(
        nodeIds,
        ReplicaRequest.newBuilder()
            .setGroupId(groupId)
            .setListOffsetTimestamp(Partitions.LATEST_TIMESTAMP)
            .setProducerId(producerId)
            .build(),
        (response, _) -> callback.accept(ProducerLookup.decodeResponse(response)));
  }

  /** Passes the confirmed answer of one of {@code nodeIds}, or null. */
  void describeProducers(
      long groupId,
      List<Integer> nodeIds,
      ProducerQuery query,
      Consumer<@Nullable List<ProducerDescription>> callback) {
    callReplicas(
        nodeIds,
        ReplicaRequest.newBuilder().setGroupId(groupId).setDescribeProducers(query).build(),
        (response, _) -> callback.accept(response == null ? null : response.getProducersList()));
  }

  /** Passes the compacted offset of exactly this replica, or 0 if it does not answer. */
  void getCompactedOffset(long groupId, ReplicaId replica, LongConsumer callback) {
    callNextReplica(
        List.of(replica.nodeId()),
        ReplicaRequest.newBuilder().setGroupId(groupId).setGetCompactedOffset(true).build(),
        (response, _) -> {
          boolean isSameReplica =
              response != null
                  && response.getDiskId() == replica.diskId()
                  && response.getGeneration() == replica.generation();
          callback.accept(response != null && isSameReplica ? response.getOffset() : 0);
        });
  }

  /** Sends a {@code SizeLimit} to each of {@code nodeIds}, and passes the responses that arrive. */
  void requestOversizeOffsets(
      long groupId,
      List<Integer> nodeIds,
      long maxBytes,
      long endOffset,
      Consumer<List<ReplicaResponse>> callback) {
    if (nodeIds.isEmpty()) {
      callback.accept(List.of());
      return;
    }
    ReplicaRequest.Builder request = ReplicaRequest.newBuilder().setGroupId(groupId);
    request.getFindOversizeOffsetBuilder().setMaxBytes(maxBytes).setEndOffset(endOffset);
    List<@Nullable ReplicaResponse> responses = new ArrayList<>();
    for (int nodeId : nodeIds) {
      rpc.call(
          nodeId,
          Channel.LIVE,
          request.setMinGeneration(generations.getGeneration(groupId, nodeId)).build(),
          RESPONSE_TIMEOUT_MILLIS,
          new NullOnFailure<>(response -> {
            responses.add(response);
            if (responses.size() == nodeIds.size()) {
              callback.accept(responses.stream().filter(Objects::nonNull).toList());
            }
          }));
    }
  }

  /** Runs {@code onConfirmed} only if each of {@code nodeIds} answers that it has no replica. */
  void confirmNoReplica(long groupId, List<Integer> nodeIds, Runnable onConfirmed) {
    if (nodeIds.isEmpty()) {
      onConfirmed.run();
      return;
    }
    keepSessions(nodeIds);
    rpc.call(
        nodeIds.getFirst(),
        Channel.LIVE,
        ReplicaRequest.newBuilder().setGroupId(groupId).setGetCompactedOffset(true).build(),
        RESPONSE_TIMEOUT_MILLIS,
        new NullOnFailure<>(response -> {
          if (response != null && response.getHasNoReplica()) {
            confirmNoReplica(groupId, nodeIds.subList(1, nodeIds.size()), onConfirmed);
          }
        }));
  }

  /** Connects to {@code nodeIds}, and stays connected for some seconds. */
  void keepSessions(List<Integer> nodeIds) {
    nodeIds.forEach(sessions::keepSession);
  }

  long getForwardedReadCount() {
    return forwardedReadCount;
  }

  private void callReplicas(
      List<Integer> nodeIds, ReplicaRequest request, ResponseCallback callback) {
    keepSessions(nodeIds);
    callWhenConnected(nodeIds, request, CONNECT_POLL_COUNT, callback);
  }

  private void callWhenConnected(
      List<Integer> nodeIds,
      ReplicaRequest request,
      int remainingPollCount,
      ResponseCallback callback) {
    List<Integer> connectedNodeIds =
        NodeOrder.sortConnectedNodes(transport, health, request.getGroupId(), nodeIds);
    boolean awaitsBetterNode =
        connectedNodeIds.stream().allMatch(nodeId -> health.getStatus(nodeId).isDegraded())
            && connectedNodeIds.size() * 2 <= nodeIds.size();
    if (awaitsBetterNode && remainingPollCount > 0) {
      loop.scheduleMillis(
          CONNECT_POLL_MILLIS,
          () -> callWhenConnected(nodeIds, request, remainingPollCount - 1, callback));
    } else {
      callNextReplica(connectedNodeIds, request, callback);
    }
  }

  /** Passes the first definite answer, or null if no node gives one. */
  private void callNextReplica(
      List<Integer> nodeIds, ReplicaRequest request, ResponseCallback callback) {
    if (nodeIds.isEmpty()) {
      callback.onResponse(null, nodeIds);
      return;
    }
    int generation = generations.getGeneration(request.getGroupId(), nodeIds.getFirst());
    rpc.call(
        nodeIds.getFirst(),
        Channel.LIVE,
        request.toBuilder().setMinGeneration(generation).build(),
        RESPONSE_TIMEOUT_MILLIS + request.getRead().getMaxWaitMillis(),
        new NullOnFailure<>(response -> {
          if (response != null && isDefinite(getError(response))) {
            callback.onResponse(response, nodeIds);
          } else {
            callNextReplica(nodeIds.subList(1, nodeIds.size()), request, callback);
          }
        }));
  }

  private static boolean isDefinite(PartitionError error) {
    return error == PartitionError.NONE || error == PartitionError.OFFSET_OUT_OF_RANGE;
  }

  private static PartitionError getError(ReplicaResponse response) {
    return ApplyResult.getErrorByOrdinal(response.getError());
  }

  private static ReadResult decodeResult(ReplicaResponse response, List<StoredBatch> batches) {
    PartitionError error = getError(response);
    return error == PartitionError.NONE
        ? ReadResult.createForBatches(
            response.getLogStartOffset(),
            response.getIsEndOutdated() ? Partitions.UNKNOWN : response.getEndOffset(),
            response.hasFirstOpenOffset()
                ? new TransactionView(response.getFirstOpenOffset(), AbortedRanges.EMPTY)
                : TransactionView.NONE,
            batches)
        : ReadResult.createEmpty(error, response.getLogStartOffset(), response.getEndOffset());
  }
}
