package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.PartitionSettings;
import io.stretchlog.simulator.SimulatedProcess;
import java.util.List;
import java.util.Map;

/**
 * An operator who moves replicas, decommissions brokers, and deletes records and topics at random.
 */
final class ModelOperator {
  private static final String TEMPORARY_TOPIC = "temporary";

  private final FaultCluster cluster;
  private final LogChecker logs;
  private final Workload temporaryWorkload;
  private boolean isRunning;

  ModelOperator(CheckedCluster checked) {
    cluster = checked.cluster;
    logs = checked.logs;
    temporaryWorkload = new Workload(cluster, checked.registry);
    cluster.addImageListener(this::startTemporaryClients);
  }

  void start(int meanIntervalMillis) {
    isRunning = true;
    if (cluster.random.nextBoolean()) {
      writeLargeSetting(cluster.chooseRandom(cluster.brokers));
    }
    scheduleAction(meanIntervalMillis);
  }

  void stop() {
    isRunning = false;
    temporaryWorkload.stop();
  }

  private void startTemporaryClients() {
    Topic topic = cluster.getImage().findTopic(TEMPORARY_TOPIC);
    if (isRunning
        && topic != null
        && logs.getLogs().stream().noneMatch(log -> log.groupId == topic.getGroupId(0))) {
      temporaryWorkload.addClients(
          logs.addLog(topic.getGroupId(0), PartitionSettings.parseTopicConfig(Map.of())), 100);
    }
  }

  private void scheduleAction(int meanIntervalMillis) {
    cluster.scheduler.scheduleMillis(
        (long) (cluster.random.nextExponential() * meanIntervalMillis),
        () -> {
          if (isRunning) {
            runRandomAction();
            scheduleAction(meanIntervalMillis);
          }
        });
  }

  private void runRandomAction() {
    ModelLog log = cluster.chooseRandom(logs.getLogs());
    Partition partition = cluster.getImage().getPartition(log.groupId);
    String topic = cluster.getImage().getTopic(partition.topicId()).name();
    ClusterNode broker = cluster.chooseRandom(cluster.brokers);
    switch (cluster.random.nextInt(22)) {
      case 0 -> sendRequest("POST", "/v1/brokers/" + broker.id + "/decommission", null);
      case 1, 2 -> sendRequest("DELETE", "/v1/brokers/" + broker.id + "/decommission", null);
      case 3, 4, 5 ->
          sendRequest("DELETE", "/v1/moves/" + topic + "/" + partition.partitionIndex(), null);
      case 6, 7, 10 -> createOrDeleteTopic();
      case 11 -> writeLargeSetting(broker);
      case 8 -> deleteRecords(broker, log);
      case 9 -> transferLeadership(log.groupId, partition);
      default ->
          sendRequest(
              "POST",
              "/v1/moves",
              new MoveInfo.Request(topic, partition.partitionIndex(), broker.id));
    }
  }

  private void sendRequest(String method, String path, Object body) {
    cluster.sendAdminRequest(cluster.chooseRandom(REGIONS), method, path, body, result -> {});
  }

  private void createOrDeleteTopic() {
    if (cluster.getImage().findTopic(TEMPORARY_TOPIC) == null) {
      sendRequest("POST", "/v1/topics", new TopicInfo.CreateRequest(TEMPORARY_TOPIC, 1, Map.of()));
    } else {
      sendRequest("DELETE", "/v1/topics/" + TEMPORARY_TOPIC, null);
    }
  }

  /** Makes the snapshot of the controllers too large for the live channel. */
  private void writeLargeSetting(ClusterNode broker) {
    if (broker.isServingClients()) {
      SimulatedProcess process = broker.getProcess();
      Map<String, String> updates =
          Map.of("large", "x".repeat(cluster.random.nextInt(16_000, 40_000)));
      process.execute(() ->
          process
              .broker()
              .getAgent()
              .getControllerClient()
              .updateSettings(updates, List.of(), _ -> {}));
    }
  }

  private void deleteRecords(ClusterNode broker, ModelLog log) {
    if (broker.isServingClients()) {
      SimulatedProcess process = broker.getProcess();
      long offset = cluster.random.nextLong(log.getEndOffset() + 1);
      log.allowDeletionBefore(offset);
      process
          .getOwnerLoop(log.groupId)
          .execute(() ->
              process.getPartitions(log.groupId).deleteRecords(log.groupId, offset, result -> {}));
    }
  }

  private void transferLeadership(long groupId, Partition partition) {
    ClusterNode leader = cluster.findLeader(groupId);
    if (leader != null) {
      SimulatedProcess process = leader.getProcess();
      int targetNodeId = cluster.chooseRandom(partition.replicas()).nodeId();
      process
          .getOwnerLoop(groupId)
          .execute(() -> process.getGroups(groupId).transferLeadership(groupId, targetNodeId));
    }
  }
}
