package io.stretchlog.simulator.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.simulator.clients.SimulatedClient;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** A {@code read_committed} consumer of topics that have one partition each. */
final class CommittedConsumer {
  private static final int MAX_WAIT_MILLIS = 500;

  private static final class Cursor {
    final TopicPartition partition;
    long position;
    int deliveryCount;
    long retryMillis;
    boolean isFetching;

    Cursor(String topic) {
      partition = new TopicPartition(topic, 0);
    }
  }

  private final FaultCluster cluster;
  private final SimulatedClient client;
  private final TransactionChecker checker;
  private final Map<String, Cursor> cursorsByTopic = new LinkedHashMap<>();
  private final Set<Integer> busyBrokerIds = new HashSet<>();
  private final int maxPartitionBytes;

  CommittedConsumer(
      FaultCluster cluster,
      SimulatedClient client,
      TransactionChecker checker,
      List<String> topics) {
    this.cluster = cluster;
    this.client = client;
    this.checker = checker;
    topics.forEach(topic -> cursorsByTopic.put(topic, new Cursor(topic)));
    maxPartitionBytes = cluster.random.nextBoolean() ? 1 << 20 : 500;
    client.start(this::sendRequests);
  }

  String getRegion() {
    return client.region;
  }

  long getPosition(String topic) {
    return cursorsByTopic.get(topic).position;
  }

  int getDeliveryCount(String topic) {
    return cursorsByTopic.get(topic).deliveryCount;
  }

  private void sendRequests() {
    Map<Node, Map<Uuid, Cursor>> cursorsByLeader = new LinkedHashMap<>();
    cursorsByTopic.forEach((topic, cursor) -> {
      Node leader = client.findLeader(cursor.partition);
      if (leader != null
          && !cursor.isFetching
          && cursor.retryMillis <= cluster.scheduler.getNowMillis()
          && !busyBrokerIds.contains(leader.id())
          && client.prepareToSend(leader)) {
        cursorsByLeader
            .computeIfAbsent(leader, _ -> new LinkedHashMap<>())
            .put(client.getTopicId(topic), cursor);
      }
    });
    cursorsByLeader.forEach(this::sendFetch);
  }

  private void sendFetch(Node leader, Map<Uuid, Cursor> cursorsByTopicId) {
    Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
    cursorsByTopicId.forEach((topicId, cursor) -> {
      cursor.isFetching = true;
      partitions.put(
          cursor.partition,
          new FetchRequest.PartitionData(
              topicId,
              cursor.position,
              FetchRequest.INVALID_LOG_START_OFFSET,
              maxPartitionBytes,
              Optional.empty()));
    });
    busyBrokerIds.add(leader.id());
    client.send(
        leader,
        FetchRequest.Builder.forConsumer(
                ApiKeys.FETCH.latestVersion(false), MAX_WAIT_MILLIS, 1, partitions)
            .isolationLevel(IsolationLevel.READ_COMMITTED),
        response -> {
          busyBrokerIds.remove(leader.id());
          cursorsByTopicId.values().forEach(cursor -> cursor.isFetching = false);
          if (response.responseBody() instanceof FetchResponse body) {
            for (var topic : body.data().responses()) {
              handleResult(cursorsByTopicId.get(topic.topicId()), topic.partitions().getFirst());
            }
          }
        });
  }

  private void handleResult(Cursor cursor, PartitionData result) {
    Errors error = Errors.forCode(result.errorCode());
    cluster.trace.recordEvent(
        "committed-fetch-" + error,
        this,
        cursor.partition,
        cursor.position,
        result.lastStableOffset());
    if (error != Errors.NONE) {
      ProtocolClient.prepareRetry(client, this, error);
      cursor.retryMillis = cluster.scheduler.getNowMillis() + SimulatedClient.RETRY_BACKOFF_MILLIS;
    }
    for (RecordBatch batch : FetchResponse.recordsOrFail(result).batches()) {
      batch.ensureValid();
      for (Record record : batch) {
        if (!batch.isControlBatch() && record.offset() >= cursor.position) {
          String value = UTF_8.decode(record.value()).toString();
          checker.checkDelivery(
              this, cursor.partition.topic(), cursor.deliveryCount++, record.offset(), value);
        }
      }
      cursor.position = Math.max(cursor.position, batch.nextOffset());
    }
  }

  @Override
  public String toString() {
    return "the consumer in region " + client.region;
  }
}
