package io.stretchlog.bench.light;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** One light client's view of the cluster, and its connection to each broker. */
final class ClientMetadata {
  private final ClientLoop loop;
  private final List<String> topics = new ArrayList<>();
  private final Map<Node, Node> connectionsByBroker = new HashMap<>();
  private Cluster cluster = Cluster.empty();
  private boolean isStale = true;
  private int bootstrapIndex;
  private long nextRequestMillis;
  private long refreshMillis;

  ClientMetadata(ClientLoop loop) {
    this.loop = loop;
    bootstrapIndex = loop.allocateBootstrapIndex();
  }

  void addTopic(String topic) {
    topics.add(topic);
  }

  Cluster getCluster() {
    return cluster;
  }

  void markStale() {
    isStale = true;
  }

  /** Requests metadata if it is stale, and returns whether all topics have ever been described. */
  boolean refreshMetadata() {
    if (isStale) {
      sendToAnyBroker(
          new MetadataRequest.Builder(topics, false),
          response -> {
            Cluster received = ((MetadataResponse) response).buildCluster();
            if (received.topics().containsAll(topics)) {
              cluster = received;
              isStale = false;
              refreshMillis = loop.getTimeMillis();
            }
          });
    }
    return !cluster.nodes().isEmpty();
  }

  /** Does nothing while such a request is outstanding or recent, or no connection is ready. */
  void sendToAnyBroker(AbstractRequest.Builder<?> request, Consumer<AbstractResponse> onResponse) {
    List<Node> brokers = loop.getBootstrapNodes();
    Node connection = getConnection(brokers.get(bootstrapIndex % brokers.size()));
    if (!loop.isReady(connection)) {
      bootstrapIndex += loop.hasFailed(connection) ? 1 : 0;
    } else if (loop.getTimeMillis() >= nextRequestMillis) {
      nextRequestMillis = Long.MAX_VALUE;
      loop.sendRequest(
          connection, request, onResponse.andThen(_ -> startBackoff()), this::startBackoff);
    }
  }

  @Nullable Node findLeaderConnection(TopicPartition partition) {
    Node leader = cluster.leaderFor(partition);
    if (leader == null) {
      markStale();
      return null;
    }
    return getConnection(leader);
  }

  String describeRoute(TopicPartition partition) {
    PartitionInfo info = cluster.partition(partition);
    return "leader=%s replicas=%s metadata-age-ms=%d bootstrap-index=%d"
        .formatted(
            info.leader() == null ? "none" : info.leader().idString(),
            Arrays.stream(info.replicas()).map(Node::idString).collect(Collectors.joining(",")),
            loop.getTimeMillis() - refreshMillis,
            bootstrapIndex);
  }

  /** Like {@link ClientLoop#isReady}; a failed connection also makes the metadata stale. */
  boolean isReady(Node connection) {
    isStale |= loop.hasFailed(connection);
    return loop.isReady(connection);
  }

  Node getConnection(Node broker) {
    return connectionsByBroker.computeIfAbsent(broker, loop::createConnection);
  }

  private void startBackoff() {
    nextRequestMillis = loop.getTimeMillis() + ClientLoop.RETRY_BACKOFF_MILLIS;
  }
}
