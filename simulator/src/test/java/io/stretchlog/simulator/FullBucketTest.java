package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.BucketState;
import io.stretchlog.partition.remote.BucketOwner;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bucket of region a refuses every write, also of its owner record, while it has records. */
class FullBucketTest extends TieredFixture {
  /** Exceeds the first minute of a process, and the interval between two listings. */
  private static final long DELETION_MILLIS = 180_000;

  @Test
  void restartedBrokerDeletesExpiredObjectsAndResumesItsUploads() {
    startWithFullBucket();
    restartBroker(1);
    cluster.awaitInSync();
    appendRecords(1, 30);
    deleteRecords(2, 300);

    awaitEviction(1);
    awaitState(1, BucketState.HEALTHY);
    assertRecords(1);
  }

  /** Its stored metadata is then ahead of the owner record. */
  @Test
  void brokerThatRestartsTwiceEvictsItsSegmentsAndDeletesExpiredObjects() {
    startCluster();
    alterTopic("local.retention.ms", 3_600_000);
    appendRecords(1, 300);
    cluster.scheduler.runForMillis(20_000);
    refuseWritesUntilEmpty();
    for (int count = 0; count < 2; count++) {
      restartBroker(1);
      cluster.awaitInSync();
    }

    alterTopic("local.retention.ms", 0);
    awaitEviction(1);
    deleteRecords(2, 300);
    waitUntil("the objects are deleted", () -> getBucket(1).listDataKeys().isEmpty());
  }

  @Test
  void topicIsDeletedAfterElectionsOfTheControllerLeader() {
    startWithFullBucket();
    for (int controllerId : SimulatedCluster.CONTROLLER_IDS) {
      cluster.kill(controllerId);
      cluster.scheduler.runForMillis(10_000);
      cluster.start(controllerId);
      cluster.scheduler.runForMillis(10_000);
    }
    deleteTopic();

    waitUntil("the objects are deleted", () -> getBucket(1).listDataKeys().isEmpty());
  }

  @Test
  void exactCopyDeletesNothing() {
    startWithFullBucket();
    List<String> keys = getBucket(1).listDataKeys();
    takeBackup();
    restoreBackup();
    deleteRecords(1, 150);
    cluster.scheduler.runForMillis(DELETION_MILLIS);
    deleteTopic();
    cluster.scheduler.runForMillis(DELETION_MILLIS);

    assertThat(getBucket(1).listDataKeys()).isEqualTo(keys);
  }

  /** An expected failure: the hold, which an operator could release, needs a write. */
  @Test
  void knownIssueStartOfTheWholeClusterNeedsAWriteBeforeItsRelease() {
    startWithFullBucket();
    NODE_IDS.forEach(cluster::kill);
    NODE_IDS.forEach(cluster::start);
    cluster.awaitInSync();
    deleteRecords(2, 300);
    cluster.scheduler.runForMillis(DELETION_MILLIS);

    assertThat(getBucket(1).listDataKeys()).isNotEmpty();
    assertThat(BROKER_IDS)
        .map(id -> BucketOwner.parse(getBucket(id).objects.get(BucketOwner.KEY)).holdsDeletions())
        .as("whether release-deletions accepts the region")
        .containsExactly(false, true, true);
  }

  /** A copy of a cluster at level 2 records no start, and can then raise its level. */
  @Test
  void recordFromBelowFeatureLevel3PermitsNoDeletion() {
    startWithFullBucket();
    List<String> keys = getBucket(1).listDataKeys();
    BucketOwner owner = BucketOwner.parse(getBucket(1).objects.get(BucketOwner.KEY));
    BucketOwner oldOwner =
        new BucketOwner(
            owner.claimId(),
            owner.instanceId(),
            owner.position(),
            /* isContested= */ false,
            /* holdsDeletions= */ false,
            /* recordsColdStarts= */ false);
    getBucket(1).objects.put(BucketOwner.KEY, oldOwner.encode());
    restartBroker(1);
    deleteRecords(2, 300);
    cluster.scheduler.runForMillis(DELETION_MILLIS);

    assertThat(getBucket(1).listDataKeys()).isEqualTo(keys);
  }

  private void startWithFullBucket() {
    startWithEvictedHistory();
    refuseWritesUntilEmpty();
  }

  private void refuseWritesUntilEmpty() {
    SimulatedObjectStore bucket = getBucket(1);
    List<String> keys = bucket.listDataKeys();
    bucket.faults =
        request ->
            request.startsWith("PUT") && keys.stream().anyMatch(bucket.objects::containsKey)
                ? Fault.REFUSAL
                : Fault.NONE;
  }
}
