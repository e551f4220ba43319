package io.stretchlog.simulator.faults;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * A consumer of all partitions. As the Java client, it has fetch sessions. It has at most one
 * request per broker, and discards a result whose position is outdated.
 */
final class ProtocolConsumer extends ProtocolClient {
  private static final int MAX_WAIT_MILLIS = 500;
  private static final int MAX_PARTITION_BYTES = 1 << 20;

  private static final class Cursor {
    final ModelLog log;
    long position;
    long retryMillis;
    long lastSuccessMillis;

    Cursor(ModelLog log) {
      this.log = log;
    }
  }

  private final Map<TopicPartition, Cursor> cursors = new LinkedHashMap<>();
  private final Map<Integer, FetchSessionHandler> sessionsByBrokerId = new HashMap<>();
  private final Set<Integer> busyBrokerIds = new HashSet<>();
  private LongConsumer deliveryListener = commitMillis -> {};

  ProtocolConsumer(CheckedCluster checked, SimulatedClient client) {
    super(checked.cluster, client);
    checked
        .logs
        .getLogs()
        .forEach(log -> cursors.put(cluster.getTopicPartition(log.groupId), new Cursor(log)));
  }

  /** Passes the commit time of the first batch of each result. */
  void setDeliveryListener(LongConsumer listener) {
    deliveryListener = listener;
  }

  @Override
  public List<Long> listGroupIds() {
    return cursors.values().stream().map(cursor -> cursor.log.groupId).toList();
  }

  @Override
  public long getLastSuccessMillis() {
    return cursors.values().stream()
        .mapToLong(cursor -> cursor.lastSuccessMillis)
        .min()
        .orElseThrow();
  }

  @Override
  public boolean isCaughtUp() {
    return cursors.values().stream()
        .allMatch(cursor -> cursor.position == cursor.log.getEndOffset());
  }

  @Override
  void sendRequests() {
    Map<Node, Map<TopicPartition, Long>> offsetsByLeader = new LinkedHashMap<>();
    cursors.forEach((partition, cursor) -> {
      Node leader = client.findLeader(partition);
      if (leader != null
          && cursor.retryMillis <= cluster.scheduler.getNowMillis()
          && !busyBrokerIds.contains(leader.id())
          && client.prepareToSend(leader)) {
        offsetsByLeader
            .computeIfAbsent(leader, _ -> new LinkedHashMap<>())
            .put(partition, cursor.position);
      }
    });
    offsetsByLeader.forEach(this::sendFetch);
  }

  private void sendFetch(Node leader, Map<TopicPartition, Long> offsets) {
    FetchSessionHandler session =
        sessionsByBrokerId.computeIfAbsent(
            leader.id(), id -> new FetchSessionHandler(new LogContext(), id));
    FetchSessionHandler.Builder builder = session.newBuilder();
    offsets.forEach((partition, offset) ->
        builder.add(
            partition,
            new FetchRequest.PartitionData(
                client.getTopicId(partition.topic()),
                offset,
                FetchRequest.INVALID_LOG_START_OFFSET,
                MAX_PARTITION_BYTES,
                Optional.empty())));
    FetchSessionHandler.FetchRequestData data = builder.build();
    boolean hasSession = client.library == SimulatedClient.Library.JAVA;
    long sendMillis = cluster.scheduler.getNowMillis();
    busyBrokerIds.add(leader.id());
    client.send(
        leader,
        FetchRequest.Builder.forConsumer(
                ApiKeys.FETCH.latestVersion(false), MAX_WAIT_MILLIS, 1, data.toSend())
            .metadata(hasSession ? data.metadata() : FetchMetadata.LEGACY)
            .removed(data.toForget())
            .replaced(data.toReplace()),
        response -> {
          busyBrokerIds.remove(leader.id());
          decodeResponse(session, hasSession, response)
              .forEach((partition, result) ->
                  handleResult(cursors.get(partition), offsets.get(partition), sendMillis, result));
        });
  }

  private static Map<TopicPartition, FetchResponseData.PartitionData> decodeResponse(
      FetchSessionHandler session, boolean hasSession, ClientResponse response) {
    short version = response.requestHeader().apiVersion();
    if (!(response.responseBody() instanceof FetchResponse body)) {
      session.handleError(DisconnectException.INSTANCE);
      return Map.of();
    }
    return !hasSession || session.handleResponse(body, version)
        ? body.responseData(session.sessionTopicNames(), version)
        : Map.of();
  }

  private void handleResult(
      Cursor cursor, long offset, long sendMillis, FetchResponseData.PartitionData result) {
    Errors error = Errors.forCode(result.errorCode());
    ModelLog log = cursor.log;
    cluster.trace.recordEvent(
        "kafka-fetch-" + error, this, log.groupId, offset, result.highWatermark());
    List<StoredBatch> batches = new ArrayList<>();
    for (var batch : FetchResponse.recordsOrFail(result).batches()) {
      ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
      batch.writeTo(bytes);
      batches.add(new StoredBatch(batch.baseOffset(), bytes.array()));
    }
    boolean isOutOfRange = error == Errors.OFFSET_OUT_OF_RANGE;
    long nextOffset = log.checkRead(offset, isOutOfRange, result.highWatermark(), batches, this);
    if (error != Errors.NONE && !isOutOfRange) {
      prepareRetry(error);
      cursor.retryMillis = cluster.scheduler.getNowMillis() + SimulatedClient.RETRY_BACKOFF_MILLIS;
    } else if (offset == cursor.position) {
      cursor.position = isOutOfRange ? log.getStartOffset() : nextOffset;
      if (!batches.isEmpty()) {
        cursor.lastSuccessMillis = sendMillis;
        deliveryListener.accept(log.getBatch(offset).commitMillis);
      }
    }
  }
}
