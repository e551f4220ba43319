package io.stretchlog.bench.load;

import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.OverrideScope;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TopicExistsException;

/** Creates and deletes the topics of a workload through the Kafka protocol. */
public final class TopicAdmin implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(150);
  private static final int PARTITIONS_PER_REQUEST = 2000;

  private interface Condition {
    boolean isMet() throws ExecutionException, InterruptedException;
  }

  private final Clients clients;
  private final Workload workload;
  private final Topology topology;
  private final Admin admin;

  public TopicAdmin(Clients clients) {
    this.clients = clients;
    workload = clients.workload();
    topology = new Topology(workload);
    admin = clients.createAdmin();
  }

  /** Waits for {@code min.brokers} brokers, creates the topics, and waits until they are served. */
  public void createTopics() throws IOException, InterruptedException {
    int minBrokerCount = workload.getInt(Key.MIN_BROKERS);
    waitUntil(
        "at least min.brokers=" + minBrokerCount + " brokers",
        () -> admin.describeCluster().nodes().get().size() >= minBrokerCount);
    short replicationFactor = (short) workload.getInt(Key.REPLICATION_FACTOR);
    int partitionCount = workload.getInt(Key.PARTITIONS_PER_TOPIC);
    sendCreateRequest(List.of(new NewTopic(topology.getControlTopicName(), 1, replicationFactor)));
    Map<String, String> settings = workload.getOverrides(OverrideScope.TOPIC, clients.region());
    List<NewTopic> topics =
        listLoadTopics()
            .map(name -> new NewTopic(name, partitionCount, replicationFactor).configs(settings))
            .toList();
    int topicsPerRequest = Math.max(1, PARTITIONS_PER_REQUEST / partitionCount);
    for (int index = 0; index < topics.size(); index += topicsPerRequest) {
      sendCreateRequest(topics.subList(index, Math.min(topics.size(), index + topicsPerRequest)));
    }
    // The admin client computes for minutes on one call for 150,000 partitions.
    int totalCount = topology.getPartitionCount();
    for (int index = 0; index < totalCount; index += PARTITIONS_PER_REQUEST) {
      Map<TopicPartition, OffsetSpec> partitions =
          IntStream.range(index, Math.min(totalCount, index + PARTITIONS_PER_REQUEST))
              .boxed()
              .collect(Collectors.toMap(topology::getTopicPartition, _ -> OffsetSpec.latest()));
      waitUntil(
          "every partition to answer ListOffsets",
          () -> admin.listOffsets(partitions).all().get().size() == partitions.size());
    }
  }

  /** Waits until this region's brokers list all topics, which another process is creating. */
  public void awaitTopics() throws IOException, InterruptedException {
    waitUntil(
        "the topics of `bench create-topics`",
        () -> admin.listTopics().names().get().containsAll(listLoadTopics().toList()));
  }

  /** Returns, by partition name, the index of its leader among this region's brokers. */
  Map<String, Integer> readGatewayIndexes() throws ExecutionException, InterruptedException {
    List<Integer> brokerIds =
        admin.describeCluster().nodes().get().stream()
            .filter(node -> clients.region().equals(node.rack()))
            .map(Node::id)
            .sorted()
            .toList();
    Map<String, Integer> indexes = new HashMap<>();
    for (TopicDescription topic :
        admin.describeTopics(listLoadTopics().toList()).allTopicNames().get().values()) {
      for (TopicPartitionInfo partition : topic.partitions()) {
        if (partition.leader() != null) {
          indexes.put(
              new TopicPartition(topic.name(), partition.partition()).toString(),
              brokerIds.indexOf(partition.leader().id()));
        }
      }
    }
    return indexes;
  }

  public void deleteTopics() throws IOException, InterruptedException {
    try {
      admin
          .deleteTopics(
              Stream.concat(listLoadTopics(), Stream.of(topology.getControlTopicName())).toList())
          .all()
          .get();
    } catch (ExecutionException e) {
      throw new IOException(
          "could not delete the topics "
              + workload.getString(Key.NAME_PREFIX)
              + "-*: "
              + e.getCause(),
          e);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private Stream<String> listLoadTopics() {
    return IntStream.range(0, workload.getInt(Key.TOPICS)).mapToObj(topology::getTopicName);
  }

  private void sendCreateRequest(List<NewTopic> topics) throws IOException, InterruptedException {
    try {
      admin.createTopics(topics).all().get();
    } catch (ExecutionException e) {
      throw new IOException(
          "could not create topics: "
              + e.getCause()
              + (e.getCause() instanceof TopicExistsException
                  ? " Choose another name.prefix."
                  : ""),
          e);
    }
  }

  private void waitUntil(String description, Condition condition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    String lastError = "";
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        if (condition.isMet()) {
          return;
        }
      } catch (ExecutionException e) {
        lastError = "; last error: " + e.getCause();
      }
      Thread.sleep(300);
    }
    throw new IOException(
        "timed out waiting for "
            + description
            + " at "
            + clients.bootstrapServers().get()
            + lastError);
  }
}
