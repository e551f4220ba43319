package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups 1 to n of {@link ListStateMachine}s on nodes 1, 2 and 3; group g prefers node (g - 1) % 3
 * + 1. Node 4, in region a, has no replica. Records every proposal and its outcome.
 */
final class ListCluster {
  /** One proposal; {@code value} grows in call order. */
  final class Write implements ProposalCallback {
    final int nodeId;
    final long groupId;
    final long value = writes.size();
    final long startMillis = scheduler.getNowMillis();
    long waitMillis = -1;
    boolean wasLeaderless;
    Long result;
    ProposalFailure failure;

    Write(int nodeId, long groupId) {
      this.nodeId = nodeId;
      this.groupId = groupId;
    }

    @Override
    public void onApplied(long position) {
      finish();
      result = position;
    }

    @Override
    public void onFailed(ProposalFailure cause) {
      finish();
      failure = cause;
    }

    @Override
    public void onLeaderless() {
      wasLeaderless = true;
    }

    boolean isDone() {
      return waitMillis >= 0;
    }

    private void finish() {
      assertThat(isDone()).as("second callback of write %d", value).isFalse();
      waitMillis = scheduler.getNowMillis() - startMillis;
    }
  }

  static final int COMMAND_BYTES = 1000;

  final TestCluster cluster;
  final SimulatedScheduler scheduler;
  final List<Write> writes = new ArrayList<>();

  /** The period of {@link #runLoad}. */
  long loadIntervalMillis = 10;

  private final int groupCount;
  private final Map<List<Long>, ListStateMachine> machines = new HashMap<>();

  ListCluster(long seed, int groupCount) {
    this(seed, groupCount, ReplicationOptions.SIMULATION);
  }

  ListCluster(long seed, int groupCount, ReplicationOptions options) {
    this(seed, groupCount, options, StorageConfig.SIMULATION);
  }

  ListCluster(long seed, int groupCount, ReplicationOptions options, StorageConfig storageConfig) {
    this(createCluster(seed, options, storageConfig), groupCount);
  }

  /** {@code cluster} has four nodes, which have not started. */
  ListCluster(TestCluster cluster, int groupCount) {
    this.groupCount = groupCount;
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    List<ReplicaId> voters = cluster.defineGroup(1, 1, 2, 3);
    for (long groupId = 2; groupId <= groupCount; groupId++) {
      cluster.defineGroup(groupId, 1, 2, 3);
    }
    cluster.startAll(node -> openGroups(node, voters));
    for (long groupId = 1; groupId <= groupCount; groupId++) {
      cluster.awaitLeader(groupId);
    }
    scheduler.runForMillis(500);
  }

  private static TestCluster createCluster(
      long seed, ReplicationOptions options, StorageConfig storageConfig) {
    TestCluster cluster = new TestCluster(seed, 4);
    cluster.options = options;
    cluster.storageConfig = storageConfig;
    return cluster;
  }

  ReplicationHost getHost(int nodeId) {
    return cluster.getNode(nodeId).host();
  }

  List<Long> getValues(int nodeId, long groupId) {
    return machines.get(List.of((long) nodeId, groupId)).values;
  }

  Write propose(int nodeId, long groupId) {
    return propose(nodeId, groupId, COMMAND_BYTES);
  }

  Write propose(int nodeId, long groupId, int sizeBytes) {
    Write write = new Write(nodeId, groupId);
    writes.add(write);
    getHost(nodeId).propose(groupId, ListStateMachine.createCommand(write.value, sizeBytes), write);
    return write;
  }

  Write proposeAndWait(int nodeId, long groupId) {
    Write write = propose(nodeId, groupId);
    scheduler.runUntil(write::isDone, 15_000);
    return write;
  }

  /** Proposes from each given running node to a random group periodically; returns those writes. */
  List<Write> runLoad(long durationMillis, int... nodeIds) {
    int firstIndex = writes.size();
    for (long elapsedMillis = 0;
        elapsedMillis < durationMillis;
        elapsedMillis += loadIntervalMillis) {
      for (int nodeId : nodeIds) {
        TestNode node = cluster.getNode(nodeId);
        if (node.process().isAlive() && !node.loop().isPaused()) {
          propose(nodeId, 1 + scheduler.getRandom().nextInt(groupCount));
        }
      }
      scheduler.runForMillis(loadIntervalMillis);
    }
    return List.copyOf(writes.subList(firstIndex, writes.size()));
  }

  void assertAcknowledgedWithin(List<Write> expected, long maxWaitMillis) {
    scheduler.runUntil(() -> expected.stream().allMatch(Write::isDone), 15_000);
    assertThat(expected.stream().map(write -> write.failure)).containsOnlyNulls();
    assertThat(expected.stream().mapToLong(write -> write.waitMillis).max().orElseThrow())
        .isLessThanOrEqualTo(maxWaitMillis);
  }

  /**
   * Checks that the replicas agree, and that nothing is lost, duplicated, reordered or invented.
   */
  void assertConsistent(int... nodeIds) {
    scheduler.runForMillis(5000);
    for (long groupId = 1; groupId <= groupCount; groupId++) {
      List<Long> values = getValues(nodeIds[0], groupId);
      for (int nodeId : nodeIds) {
        assertThat(getValues(nodeId, groupId))
            .as("group %d on node %d", groupId, nodeId)
            .isEqualTo(values);
      }
      assertThat(values).doesNotHaveDuplicates();
      Map<Integer, Long> lastAcknowledged = new HashMap<>();
      for (long value : values) {
        Write write = writes.get((int) value);
        assertThat(write.failure).isIn(null, ProposalFailure.OUTCOME_UNKNOWN);
        if (write.result != null) {
          assertThat(value).isGreaterThan(lastAcknowledged.getOrDefault(write.nodeId, -1L));
          lastAcknowledged.put(write.nodeId, value);
        }
      }
    }
    for (Write write : writes) {
      if (write.result != null) {
        assertThat(getValues(nodeIds[0], write.groupId).get(write.result.intValue()))
            .isEqualTo(write.value);
      }
    }
  }

  private void openGroups(TestNode node, List<ReplicaId> voters) {
    if (!voters.contains(node.getReplicaId())) {
      return;
    }
    for (long groupId = 1; groupId <= groupCount; groupId++) {
      ListStateMachine machine = new ListStateMachine();
      machines.put(List.of((long) node.nodeId(), groupId), machine);
      node.host()
          .openGroup(groupId, node.getReplicaId(), voters, (int) (groupId - 1) % 3 + 1, machine);
    }
  }
}
