package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.partition.TestBatches;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;

/**
 * Producers in every region that write to one topic through a local broker, and the record of what
 * was acknowledged.
 */
final class SimulatedLoad {
  long sendIntervalMillis = 50;

  private final SimulatedCluster cluster;
  private final List<Long> groupIds;

  /** By group and offset, the acknowledged values. */
  private final Map<Long, TreeMap<Long, String>> acknowledged = new TreeMap<>();

  private int sentCount;
  private int acknowledgedCount;
  private long longestWaitMillis;
  private boolean isRunning = true;

  SimulatedLoad(SimulatedCluster cluster, String topic) {
    this.cluster = cluster;
    groupIds = cluster.getImage().findTopic(topic).groupIds();
    groupIds.forEach(groupId -> acknowledged.put(groupId, new TreeMap<>()));
    sendPeriodically();
  }

  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  int getUnacknowledgedCount() {
    return sentCount - acknowledgedCount;
  }

  long getLongestWaitMillis() {
    return longestWaitMillis;
  }

  /** Returns the end of the acknowledged offsets of a group; 0 for a group of another topic. */
  long getAcknowledgedEndOffset(long groupId) {
    TreeMap<Long, String> values = acknowledged.get(groupId);
    return values == null || values.isEmpty() ? 0 : values.lastKey() + 1;
  }

  /** Runs until a message that is sent from now on has been acknowledged in every partition. */
  void awaitWritesToAllPartitions(long timeoutMillis) {
    long startMillis = cluster.scheduler.getNowMillis();
    cluster.waitUntil(
        "every partition acknowledges a new message",
        () ->
            acknowledged.values().stream()
                .allMatch(values ->
                    !values.isEmpty()
                        && Long.parseLong(values.lastEntry().getValue().split("/")[0])
                            > startMillis),
        timeoutMillis);
  }

  /** Stops sending, and lets the pending sends complete. */
  void stop() {
    isRunning = false;
    cluster.scheduler.runForMillis(2_000);
  }

  /**
   * Stops, waits for the cluster to be in sync, and checks that each replica serves every
   * acknowledged message at its offset.
   */
  void verifyAllReplicas() {
    stop();
    cluster.awaitInSync();
    assertThat(acknowledgedCount).isPositive();
    for (long groupId : groupIds) {
      for (ReplicaId replica : cluster.getImage().getPartition(groupId).replicas()) {
        SimulatedProcess broker = cluster.getProcess(replica.nodeId());
        assertThat(broker.getGroups(groupId).getStatus(groupId).voters())
            .containsExactlyInAnyOrderElementsOf(
                cluster.getImage().getPartition(groupId).replicas());
        Map<Long, String> stored = readPartition(replica.nodeId(), groupId);
        assertThat(stored.values()).doesNotHaveDuplicates();
        stored.keySet().retainAll(acknowledged.get(groupId).keySet());
        assertThat(stored)
            .as("group %d on %s", groupId, replica)
            .isEqualTo(acknowledged.get(groupId));
      }
    }
  }

  /** Reads everything that the broker's replica holds. */
  Map<Long, String> readPartition(int brokerId, long groupId) {
    TreeMap<Long, String> values = new TreeMap<>();
    while (values.size()
        < cluster.getProcess(brokerId).getPartitions(groupId).getEndOffset(groupId)) {
      TestBatches.decodeRecords(readBatches(brokerId, groupId, values.size()))
          .forEach(record -> values.put(record.offset(), record.value()));
    }
    return values;
  }

  /** Reads once, and asserts that the result has a batch. */
  ReadResult readBatches(int brokerId, long groupId, long offset) {
    SimulatedProcess process = cluster.getProcess(brokerId);
    AtomicReference<ReadResult> result = new AtomicReference<>();
    process
        .getOwnerLoop(groupId)
        .execute(
            () -> process.getPartitions(groupId).read(groupId, offset, 1 << 20, 0, result::set));
    cluster.scheduler.runUntil(() -> result.get() != null, 15_000);
    assertThat(result.get().batches())
        .as("offset %d of group %d on broker %d", offset, groupId, brokerId)
        .isNotEmpty();
    return result.get();
  }

  private void sendPeriodically() {
    if (isRunning) {
      SimulatedCluster.REGIONS.forEach(this::sendMessage);
      cluster.scheduler.scheduleMillis(sendIntervalMillis, this::sendPeriodically);
    }
  }

  private void sendMessage(String region) {
    RandomGenerator random = cluster.scheduler.getRandom();
    List<SimulatedProcess> gateways =
        cluster.listNodeIds(region).stream()
            .filter(cluster::isRunning)
            .map(cluster::getProcess)
            .filter(process ->
                process.broker() != null
                    && process.broker().getAgent().isServing()
                    && !process.broker().getAgent().isDraining())
            .toList();
    if (gateways.isEmpty()) {
      return;
    }
    long groupId = groupIds.get(random.nextInt(groupIds.size()));
    SimulatedProcess gateway =
        gateways.stream()
            .filter(process -> process.getPartitions(groupId).hasReplica(groupId))
            .findFirst()
            .orElse(gateways.getFirst());
    long sendMillis = cluster.scheduler.getNowMillis();
    String value = sendMillis + "/" + sentCount++;
    byte[] batch =
        TestBatches.createBatch(
            TestBatches.createRecord(gateway.node().getLoop().currentTimeMillis(), "key", value));
    gateway
        .getOwnerLoop(groupId)
        .execute(() ->
            gateway
                .getPartitions(groupId)
                .append(
                    groupId,
                    batch,
                    (error, offset) -> {
                      if (error == PartitionError.NONE) {
                        assertThat(acknowledged.get(groupId).put(offset, value))
                            .as("earlier value at offset %d of group %d", offset, groupId)
                            .isNull();
                        acknowledgedCount++;
                        longestWaitMillis =
                            Math.max(
                                longestWaitMillis, cluster.scheduler.getNowMillis() - sendMillis);
                      }
                    }));
  }
}
