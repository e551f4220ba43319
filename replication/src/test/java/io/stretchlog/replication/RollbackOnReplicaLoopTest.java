package io.stretchlog.replication;

import io.stretchlog.replication.api.ReplicationOptions;

/**
 * The schedules of {@link RollbackTest} with the groups on a replica loop, which writes and
 * acknowledges entries while the core loop records and sends the positions.
 */
class RollbackOnReplicaLoopTest extends RollbackTest {
  private static final long CONNECTION_MILLIS = 250;

  @Override
  TestCluster createCluster() {
    TestCluster cluster = super.createCluster();
    cluster.hasReplicaLoop = true;
    return cluster;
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
