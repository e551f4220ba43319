package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.replication.api.ReplicationOptions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The schedules of {@link RollbackTest} with the groups on a replica loop, which writes and
 * acknowledges entries while the core loop records and sends the positions.
 */
class RollbackOnReplicaLoopTest extends RollbackTest {
  private static final long CONNECTION_MILLIS = 250;
  private static final int MAX_SEED_COUNT = 200;

  @Override
  TestCluster createCluster() {
    TestCluster cluster = super.createCluster();
    cluster.hasReplicaLoop = true;
    return cluster;
  }

  /** An expected failure. It searches, because each commit changes which seeds show it. */
  @Test
  void knownIssueStillMissesTheTargetOfTheElection() {
    assertThat(LongStream.range(0, MAX_SEED_COUNT).anyMatch(this::missesElectionTarget)).isTrue();
  }

  private boolean missesElectionTarget(long seed) {
    TestCluster cluster = new TestCluster(seed, 4);
    cluster.hasReplicaLoop = true;
    ListCluster list = new ListCluster(cluster, 1);
    list.proposeAndWait(1, 1);
    List.of(1, 2, 3).forEach(cluster::powerOff);
    List.of(2, 3).forEach(cluster::start);
    list.scheduler.runForMillis(super.getRestartElectionMillis());
    return IntStream.of(2, 3).noneMatch(nodeId -> list.getHost(nodeId).getStatus(1).isLeader());
  }

  /**
   * The bound for any random timeouts: the node's disk check, the replica's guard, and up to two
   * election timeouts, each of which lasts up to twice its setting.
   */
  @Override
  long getRestartElectionMillis() {
    ReplicationOptions options = ReplicationOptions.SIMULATION;
    return CONNECTION_MILLIS
        + 2 * options.diskCheckTimeoutMillis()
        + 4 * options.raft().electionTimeoutMillis();
  }
}
