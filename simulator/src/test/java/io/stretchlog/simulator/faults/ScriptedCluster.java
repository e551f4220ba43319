package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.MoveInfo;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.Partition;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionHost;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A {@link CheckedCluster} for scripted schedules, with one partition on brokers 1, 2 and 3, first
 * led by broker 1. Brokers 4, 5 and 6 are the second brokers of regions a, b and c.
 */
final class ScriptedCluster extends CheckedCluster {
  static final String TOPIC = "scripted";
  private static final long TIMEOUT_MILLIS = 15_000;

  final ModelLog log;

  /** {@code unreliableRegion} may lose disks without a permit; null for none. */
  ScriptedCluster(String unreliableRegion) {
    this(unreliableRegion, Map.of("retention.ms", "-1"));
  }

  ScriptedCluster(String unreliableRegion, Map<String, String> topicConfig) {
    super(new FaultCluster(1, ClusterOptions.DEFAULT, false), unreliableRegion);
    log = createPartition(TOPIC, topicConfig, List.of(1, 2, 3));
    convergence.waitUntilInSync(() -> null);
  }

  ClusterNode getNode(int nodeId) {
    return cluster.getNode(nodeId);
  }

  Partition getPartition() {
    return cluster.getImage().getPartition(log.groupId);
  }

  RaftNode getRaftNode(int brokerId) {
    return getNode(brokerId).findRaftNode(log.groupId);
  }

  void runForMillis(long millis) {
    cluster.scheduler.runForMillis(millis);
  }

  /** Runs until {@code condition} holds, checking it after every task. */
  void runUntil(BooleanSupplier condition) {
    cluster.scheduler.runUntil(condition, 4 * TIMEOUT_MILLIS);
  }

  /** Injects a fault, and returns the action that ends it. */
  Runnable startFault(Kind kind, int nodeId) {
    return faults.injectFault(kind, getNode(nodeId), Integer.MAX_VALUE);
  }

  /** Calls a broker, and runs until it has answered. */
  <T> T callBroker(int brokerId, long groupId, BiConsumer<PartitionHost, Consumer<T>> request) {
    runUntil(getNode(brokerId)::isServingClients);
    return cluster.callBroker(getNode(brokerId), groupId, request);
  }

  PartitionError appendBatch(int brokerId, ModelLog target) {
    ModelBatch batch =
        registry.createBatch(target.groupId, -1, 0, cluster.scheduler.getWallClockMillis());
    return callBroker(
        brokerId,
        target.groupId,
        (partitions, callback) ->
            partitions.append(
                target.groupId, batch.bytes, (error, offset) -> callback.accept(error)));
  }

  /** Appends batches one after another; each must be acknowledged. */
  void appendBatches(int brokerId, int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      assertThat(appendBatch(brokerId, log)).isEqualTo(PartitionError.NONE);
    }
  }

  /**
   * Reads once from {@code offset}, checks the result against the model and returns the next
   * offset.
   */
  long readBatches(int brokerId, long offset, int maxBytes) {
    ReadResult result =
        callBroker(
            brokerId,
            log.groupId,
            (partitions, callback) ->
                partitions.read(log.groupId, offset, maxBytes, 100, callback));
    assertThat(result.error()).isNotEqualTo(PartitionError.OFFSET_OUT_OF_RANGE);
    assertThat(result.endOffset()).isLessThanOrEqualTo(log.getEndOffset());
    if (result.batches().isEmpty()) {
      runForMillis(50);
    }
    return log.checkBatches(offset, result.batches(), getNode(brokerId));
  }

  /** Reads every retained record through a broker, within 15 s. */
  void consumeAll(int brokerId) {
    long deadlineMillis = cluster.scheduler.getNowMillis() + TIMEOUT_MILLIS;
    for (long offset = log.getStartOffset();
        offset < log.getEndOffset();
        offset = readBatches(brokerId, offset, 64 << 10)) {
      assertThat(cluster.scheduler.getNowMillis())
          .as("time at offset %d", offset)
          .isLessThan(deadlineMillis);
    }
  }

  /**
   * Requests a move of the replica in the region of {@code targetBrokerId}, and waits for its
   * record.
   */
  void startMove(int targetBrokerId) {
    MoveInfo.Request body = new MoveInfo.Request(TOPIC, 0, targetBrokerId);
    cluster.sendAdminRequest(
        "a",
        "POST",
        "/v1/moves",
        body,
        result -> assertThat(result).isEqualTo(ControllerResult.SUCCESS));
    runUntil(() -> getPartition().move() != null);
  }

  /** Returns whether a committed, non-joint configuration has a voter on {@code brokerId}. */
  boolean isCommittedVoter(int brokerId) {
    Configuration configuration = raftChecker.getCommittedConfiguration(log.groupId);
    return !configuration.isJoint()
        && configuration.voters().stream().anyMatch(voter -> voter.nodeId() == brokerId);
  }

  /** Makes a connected voter lead. */
  void transferLeadership(int targetBrokerId) {
    cluster.waitUntil(
        "broker " + targetBrokerId + " leads",
        TIMEOUT_MILLIS,
        () -> {
          ClusterNode leader = cluster.findLeader(log.groupId);
          if (leader != null) {
            leader
                .getProcess()
                .getGroups(log.groupId)
                .transferLeadership(log.groupId, targetBrokerId);
          }
          return leader == getNode(targetBrokerId);
        });
  }
}
