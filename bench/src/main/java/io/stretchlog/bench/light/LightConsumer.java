package io.stretchlog.bench.light;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Sends the Fetch and OffsetCommit requests of a default Java consumer that has been assigned its
 * partitions, from offset 0. It joins no group. Used only on the thread of its {@link ClientLoop}.
 */
public final class LightConsumer implements Runnable {
  private final ClientLoop loop;
  private final ClientMetadata metadata;
  private final OffsetCommitter committer;
  private final String rack;
  private final String topic;
  private final Consumer<ConsumerRecords<byte[], byte[]>> onRecords;
  private final Consumer<Exception> onError;
  private final Map<Integer, Long> positions = new HashMap<>();
  private final Map<Node, FetchSession> sessions = new HashMap<>();

  /** By partition: the id of the broker to which its leader has referred this consumer. */
  private final Map<Integer, Integer> preferredReplicas = new HashMap<>();

  private final Set<Node> busyConnections = new HashSet<>();

  /** The metadata from which {@link #sessions} were created. */
  private @Nullable Cluster sessionCluster;

  /** {@code rack} is the setting {@code client.rack}, which may be empty. */
  public LightConsumer(
      ClientLoop loop,
      String groupId,
      String rack,
      String topic,
      List<Integer> partitions,
      Consumer<ConsumerRecords<byte[], byte[]>> onRecords,
      Consumer<Exception> onError) {
    this.loop = loop;
    this.rack = rack;
    this.topic = topic;
    this.onRecords = onRecords;
    this.onError = onError;
    metadata = new ClientMetadata(loop);
    metadata.addTopic(topic);
    committer = new OffsetCommitter(loop, metadata, groupId, onError);
    partitions.forEach(partition -> positions.put(partition, 0L));
  }

  public long getPosition(int partition) {
    return positions.getOrDefault(partition, 0L);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Every refresh restarts the sessions, even an equal one.
  public void run() {
    if (!metadata.refreshMetadata()) {
      return;
    }
    if (metadata.getCluster() != sessionCluster) {
      createSessions();
    }
    sessions.forEach((connection, session) -> {
      if (!busyConnections.contains(connection) && metadata.isReady(connection)) {
        sendFetch(connection, session);
      }
    });
    committer.commitIfDue(topic, positions);
  }

  private void createSessions() {
    sessionCluster = metadata.getCluster();
    sessions.clear();
    for (int partition : positions.keySet()) {
      Node connection = findConnection(partition);
      if (connection != null) {
        sessions.computeIfAbsent(connection, _ -> new FetchSession()).addPartition(partition);
      }
    }
  }

  private @Nullable Node findConnection(int partition) {
    Integer replicaId = preferredReplicas.get(partition);
    Node replica = replicaId == null ? null : metadata.getCluster().nodeById(replicaId);
    return replica == null
        ? metadata.findLeaderConnection(new TopicPartition(topic, partition))
        : metadata.getConnection(replica);
  }

  private void sendFetch(Node connection, FetchSession session) {
    busyConnections.add(connection);
    loop.sendRequest(
        connection,
        session.buildRequest(rack, topic, metadata.getCluster().topicId(topic), positions),
        response -> handleResponse(connection, session, (FetchResponseData) response.data()),
        () ->
            handleResponse(
                connection,
                session,
                new FetchResponseData().setErrorCode(Errors.NETWORK_EXCEPTION.code())));
  }

  private void handleResponse(Node connection, FetchSession session, FetchResponseData response) {
    busyConnections.remove(connection);
    if (!session.equals(sessions.get(connection))) {
      return;
    }
    checkError(connection, response.errorCode());
    session.advanceEpoch(response.sessionId());
    Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> received = new HashMap<>();
    for (var topicResponse : response.responses()) {
      for (FetchResponseData.PartitionData partition : topicResponse.partitions()) {
        checkError(connection, partition.errorCode());
        if (FetchResponse.isPreferredReplica(partition)) {
          preferredReplicas.put(partition.partitionIndex(), partition.preferredReadReplica());
          sessionCluster = null;
        }
        List<ConsumerRecord<byte[], byte[]>> records = decodeRecords(partition);
        if (!records.isEmpty()) {
          received.put(new TopicPartition(topic, partition.partitionIndex()), records);
          positions.put(partition.partitionIndex(), records.getLast().offset() + 1);
          session.markAdvanced(partition.partitionIndex());
        }
      }
    }
    onRecords.accept(new ConsumerRecords<>(received, Map.of()));
  }

  /** A first batch may start before the position; later records are passed on as they are. */
  private List<ConsumerRecord<byte[], byte[]>> decodeRecords(FetchResponseData.PartitionData data) {
    int partition = data.partitionIndex();
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      batch.ensureValid();
      for (Record record : batch) {
        if (!records.isEmpty() || record.offset() >= getPosition(partition)) {
          records.add(
              new ConsumerRecord<>(
                  topic,
                  partition,
                  record.offset(),
                  Utils.toNullableArray(record.key()),
                  Utils.toNullableArray(record.value())));
        }
      }
    }
    return records;
  }

  private void checkError(Node connection, short errorCode) {
    if (errorCode != 0) {
      onError.accept(Errors.forCode(errorCode).exception());
      sessions.remove(connection);
      preferredReplicas.clear();
      metadata.markStale();
    }
  }
}
