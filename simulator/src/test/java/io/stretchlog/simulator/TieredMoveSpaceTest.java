package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.ControllerError;
import org.junit.jupiter.api.Test;

/** The replicas of a tiered partition have different sizes. */
class TieredMoveSpaceTest extends TieredFixture {
  @Test
  void moveInARegionWithoutABucketNeedsSpaceForTheWholeHistory() {
    cluster.hasKafkaLayer = true;
    startCluster();
    int sourceId = cluster.findLeader(groupId) % 3 + 1;
    buckets.remove(SimulatedCluster.getRegion(sourceId));
    restartBroker(sourceId);
    cluster.awaitInSync();
    appendRecords(sourceId, 900);
    awaitEviction(cluster.findLeader(groupId));
    cluster.scheduler.runForMillis(20_000);

    int targetId = sourceId + 3;
    cluster.start(targetId);
    cluster.awaitInSync();
    cluster.getDisk(targetId).setFreeBytes(cluster.storageConfig.minFreeBytes() + 100_000);
    cluster.scheduler.runForMillis(3_000);

    assertThat(admin.startMove(TOPIC, 0, targetId).error())
        .isEqualTo(ControllerError.INVALID_REPLICA_ASSIGNMENT);
  }
}
