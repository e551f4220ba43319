package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.partition.backfill.BackfillStats;
import io.stretchlog.partition.backfill.SourceGenerations;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.TestCluster;
import io.stretchlog.replication.TestNode;
import io.stretchlog.transport.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Partitions 1 to n on nodes 1, 2 and 3 (regions a, b and c), first led by node 1. Node 4, in
 * region a, has no replica.
 */
final class PartitionCluster {
  /** The outcome of an append. */
  record Appended(PartitionError error, long baseOffset) {}

  static final long TIMEOUT_MILLIS = 60_000;

  final TestCluster cluster;
  final SimulatedScheduler scheduler;
  PartitionSettings settings = PartitionSettings.parseTopicConfig(Map.of("retention.ms", "-1"));
  SettingsSource settingsSource = callback -> callback.accept(true);
  SourceGenerations assignedGenerations = (_, _) -> 0;
  long maxProducerCount = Long.MAX_VALUE;
  BackfillConfig backfillConfig = BackfillConfig.DEFAULT;

  /** The identities with which these nodes open partition 1 at their next start. */
  final Map<Integer, ReplicaId> learnersByNodeId = new HashMap<>();

  private final int partitionCount;
  private final Map<Integer, PartitionHost> hosts = new HashMap<>();
  private final Map<Integer, PartitionNode> partitionNodes = new HashMap<>();
  private List<ReplicaId> voters;
  private int valueCount;

  PartitionCluster(long seed, int partitionCount) {
    this.partitionCount = partitionCount;
    cluster = new TestCluster(seed, 4);
    scheduler = cluster.scheduler;
  }

  PartitionCluster start() {
    for (long groupId = 1; groupId <= partitionCount; groupId++) {
      voters = cluster.defineGroup(groupId, 1, 2, 3);
    }
    cluster.startAll(this::startHost);
    for (long groupId = 1; groupId <= partitionCount; groupId++) {
      cluster.awaitLeader(groupId);
    }
    scheduler.runForMillis(300);
    return this;
  }

  PartitionHost getHost(int nodeId) {
    return hosts.get(nodeId);
  }

  List<ReplicaId> getVoters() {
    return voters;
  }

  BackfillStats getBackfillStats(int nodeId) {
    return getHost(nodeId).getStats().backfill();
  }

  long getWallClockMillis() {
    return cluster.getNode(4).loop().currentTimeMillis();
  }

  /** Finalizes an upgrade. Every node must be running. */
  void raiseFeatureLevel(int featureLevel) {
    cluster.network.setFeatureLevel(featureLevel);
    hosts.keySet().forEach(id -> cluster.getNode(id).transport().raiseFeatureLevel(featureLevel));
  }

  void setClockOffset(Duration offset, int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).loop().setWallClockOffsetMillis(offset.toMillis());
    }
  }

  /** Calls an asynchronous method and returns the value of its only callback. */
  <T> T awaitResult(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    scheduler.runUntil(() -> !results.isEmpty(), TIMEOUT_MILLIS);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  Appended append(int nodeId, long groupId, byte[] batch) {
    return awaitResult(callback ->
        getHost(nodeId)
            .append(
                groupId, batch, (error, offset) -> callback.accept(new Appended(error, offset))));
  }

  /** Appends distinct batches of three records, about 1 KB each, to every partition. */
  void appendBatches(int nodeId, int batchCount) {
    List<PartitionError> errors = new ArrayList<>();
    for (int i = 0; i < batchCount; i++) {
      for (long groupId = 1; groupId <= partitionCount; groupId++) {
        getHost(nodeId)
            .append(groupId, createDistinctBatch(), (error, offset) -> errors.add(error));
        if (valueCount % 20 == 0) {
          scheduler.runForMillis(10);
        }
      }
    }
    scheduler.runUntil(() -> errors.size() == batchCount * partitionCount, TIMEOUT_MILLIS);
    assertThat(errors).containsOnly(PartitionError.NONE);
  }

  byte[] createDistinctBatch() {
    String value = ++valueCount + "-" + "x".repeat(300);
    long nowMillis = getWallClockMillis();
    return createBatch(
        createRecord(nowMillis, "a" + valueCount, value),
        createRecord(nowMillis, "b" + valueCount, value),
        createRecord(nowMillis, "c" + valueCount, value));
  }

  ReadResult read(int nodeId, long groupId, long offset, int maxWaitMillis) {
    return awaitResult(
        callback -> getHost(nodeId).read(groupId, offset, 64 << 10, maxWaitMillis, callback));
  }

  OffsetResult listOffset(int nodeId, long groupId, long timestamp) {
    return awaitResult(callback -> getHost(nodeId).listOffset(groupId, timestamp, callback));
  }

  OffsetResult deleteRecords(int nodeId, long groupId, long offset) {
    return awaitResult(callback -> getHost(nodeId).deleteRecords(groupId, offset, callback));
  }

  /** Consumes {@code [fromOffset, toOffset)} as a client does; any error fails the test. */
  List<DecodedRecord> consumeRange(int nodeId, long groupId, long fromOffset, long toOffset) {
    List<DecodedRecord> records = new ArrayList<>();
    long deadlineMillis = scheduler.getNowMillis() + TIMEOUT_MILLIS;
    long offset = fromOffset;
    while (offset < toOffset) {
      assertThat(scheduler.getNowMillis())
          .as("time at offset %d", offset)
          .isLessThan(deadlineMillis);
      ReadResult result = read(nodeId, groupId, offset, 100);
      assertThat(result.error()).isEqualTo(PartitionError.NONE);
      if (result.sizeBytes() == 0) {
        scheduler.runForMillis(100);
      }
      for (DecodedRecord record : TestBatches.decodeRecords(result)) {
        if (record.offset() >= offset && record.offset() < toOffset) {
          records.add(record);
        }
        offset = Math.max(offset, record.offset() + 1);
      }
    }
    return records;
  }

  List<DecodedRecord> consumeAll(int nodeId, long groupId) {
    PartitionHost host = getHost(nodeId);
    return consumeRange(
        nodeId, groupId, host.getLogStartOffset(groupId), host.getEndOffset(groupId));
  }

  /** Runs until {@code nodeId} has the end offsets of {@code referenceNodeId}, gaps or not. */
  void awaitTail(int nodeId, int referenceNodeId) {
    long deadlineMillis = scheduler.getNowMillis() + TIMEOUT_MILLIS;
    for (long groupId = 1; groupId <= partitionCount; groupId++) {
      long id = groupId;
      scheduler.runUntil(
          () -> getHost(nodeId).getEndOffset(id) >= getHost(referenceNodeId).getEndOffset(id),
          deadlineMillis - scheduler.getNowMillis());
    }
  }

  void awaitNoGaps(int nodeId) {
    long deadlineMillis = scheduler.getNowMillis() + TIMEOUT_MILLIS;
    while (getBackfillStats(nodeId).partitionCount() > 0) {
      assertThat(scheduler.getNowMillis())
          .as("time, with %s", getBackfillStats(nodeId))
          .isLessThan(deadlineMillis);
      scheduler.runForMillis(20);
    }
  }

  /** Checks that the nodes hold equal records on their own disks. */
  void assertReplicasEqual(int... nodeIds) {
    scheduler.runForMillis(1_000);
    for (int nodeId : nodeIds) {
      awaitTail(nodeId, nodeIds[0]);
      awaitNoGaps(nodeId);
    }
    for (long groupId = 1; groupId <= partitionCount; groupId++) {
      List<DecodedRecord> expected = consumeAll(nodeIds[0], groupId);
      for (int nodeId : nodeIds) {
        long gapReadCount = getHost(nodeId).getStats().gapReadCount();
        assertThat(consumeAll(nodeId, groupId)).as("node %d", nodeId).isEqualTo(expected);
        assertThat(getHost(nodeId).getStats().gapReadCount()).isEqualTo(gapReadCount);
      }
    }
    assertThat(cluster.fatalErrors).isEmpty();
  }

  void setBackfillConfig(int nodeId, BackfillConfig config) {
    partitionNodes.get(nodeId).setBackfillConfig(config);
  }

  long getTransferSavedBytes(int nodeId) {
    return partitionNodes.get(nodeId).getTransferSavedBytes();
  }

  long getServedBytes(int nodeId) {
    return partitionNodes.get(nodeId).getServedBytes();
  }

  private void startHost(TestNode node) {
    PartitionNode partitions =
        new PartitionNode(
            node.host().getNode(),
            node.transport(),
            cluster.getLocator(),
            (groupId, nodeId) -> assignedGenerations.getGeneration(groupId, nodeId),
            callback -> settingsSource.refreshSettings(callback),
            node.storage(),
            node.loop(),
            backfillConfig,
            Math.min(maxProducerCount, cluster.options.maxProducerCount()));
    partitionNodes.put(node.nodeId(), partitions);
    PartitionHost host = partitions.getHost(0);
    hosts.put(node.nodeId(), host);
    if (learnersByNodeId.containsKey(node.nodeId())) {
      host.openPartition(1, learnersByNodeId.get(node.nodeId()), List.of(), 1, settings);
    } else if (voters.contains(node.getReplicaId())) {
      for (long groupId = 1; groupId <= partitionCount; groupId++) {
        host.openPartition(groupId, node.getReplicaId(), voters, 1, settings);
      }
    }
  }
}
