package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.partition.backfill.BackfillConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The status predicts whether writes survive a second failure while a broker copies its history.
 */
class ReducedQuorumTest extends GateFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyABackfillingVoterCountsInQuorums(boolean isDiskLost) {
    SimulatedCluster newCluster = new SimulatedCluster(7, 1);
    newCluster.backfillConfig = new BackfillConfig(2, 1 << 10, 4 << 20, 1_000, false);
    startCluster(newCluster, 1);
    cluster.kill(1);
    cluster.scheduler.runForMillis(20_000);
    load.stop();
    cluster.scheduler.runForMillis(60_000);
    if (isDiskLost) {
      cluster.wipeDisk(1);
    }
    cluster.start(1);
    cluster.scheduler.runForMillis(15_000);

    ClusterStatus status = admin.getStatus();
    cluster.kill(2);
    cluster.scheduler.runForMillis(10_000);

    assertThat(status.brokers().getFirst().gapReplicaCount()).isPositive();
    assertThat(status.underReplicatedCount()).isPositive();
    assertThat(status.reducedQuorumCount() > 0).isEqualTo(isDiskLost);
    assertThat(admin.getStatus().leaderlessCount())
        .isBetween(isDiskLost ? 1 : 0, status.reducedQuorumCount());
  }
}
