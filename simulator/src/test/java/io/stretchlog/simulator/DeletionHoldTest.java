package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.BucketState;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** After a start of the whole cluster, which may be a copy, earlier objects are kept. */
class DeletionHoldTest extends TieredFixture {
  /** Exceeds the first minute of a process, and the interval between two listings. */
  private static final long DELETION_MILLIS = 180_000;

  @Test
  void exactCopyOfAStoppedClusterDeletesOnlyItsOwnObjects() {
    startWithEvictedHistory();
    takeBackup();
    Map<Long, DecodedRecord> originalRecords = new TreeMap<>(records);
    List<String> originalKeys = listAllDataKeys();
    restoreBackup();
    appendAndEvictRecords();
    deleteRecords(1, 330);
    cluster.scheduler.runForMillis(DELETION_MILLIS);
    assertThat(listAllDataKeys()).isEqualTo(originalKeys);

    appendAndEvictRecords();
    deleteTopic();
    cluster.scheduler.runForMillis(DELETION_MILLIS);
    assertThat(listAllDataKeys()).isEqualTo(originalKeys);

    NODE_IDS.forEach(cluster::kill);
    restoreBackup();
    records.clear();
    records.putAll(originalRecords);
    assertRecords(1, 2, 3);
    assertThat(getStats(1).state()).isEqualTo(BucketState.NOT_OWNED);

    buckets.values().forEach(bucket -> bucket.claimBucket(""));
    deleteRecords(1, 300);
    waitUntil("the objects are deleted", () -> listAllDataKeys().isEmpty());
  }

  @Test
  void releaseDoesNotApplyToALaterStart() {
    startWithEvictedHistory();
    restartCluster();
    cluster.scheduler.runForMillis(15_000);
    buckets.values().forEach(SimulatedObjectStore::releaseDeletions);
    List<String> keys = listAllDataKeys();
    restartCluster();
    deleteTopic();
    cluster.scheduler.runForMillis(DELETION_MILLIS);

    assertThat(listAllDataKeys()).isEqualTo(keys);
  }

  @Test
  void secondStartAlsoHoldsTheObjectsOfTheFirst() {
    startWithEvictedHistory();
    restartCluster();
    appendAndEvictRecords();
    List<String> keys = listAllDataKeys();
    restartCluster();
    deleteRecords(1, 330);
    cluster.scheduler.runForMillis(DELETION_MILLIS);

    assertThat(listAllDataKeys()).isEqualTo(keys);
  }

  @Test
  void holdSurvivesRestartsOfRegionsAndAnEmptyDisk() {
    startWithEvictedHistory();
    List<String> keys = listAllDataKeys();
    restartCluster();
    deleteRecords(1, 300);
    restartEachRegion();
    replaceDisk(1);
    cluster.scheduler.runForMillis(DELETION_MILLIS);
    assertThat(listAllDataKeys()).isEqualTo(keys);

    assertHoldUntilRelease();
  }

  @Test
  void objectsOfADeletedTopicAreDeletedAfterTheRelease() {
    startWithEvictedHistory();
    restartCluster();
    deleteTopic();
    cluster.scheduler.runForMillis(DELETION_MILLIS);

    assertHoldUntilRelease();
  }

  @Test
  void restartsOfSingleRegionsStartNoHold() {
    startWithEvictedHistory();
    restartEachRegion();

    assertNoHold();
  }

  @Test
  void restartOfAllControllersBesideRunningBrokersStartsNoHold() {
    startWithEvictedHistory();
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::kill);
    BROKER_IDS.forEach(cluster.network::isolateNode);
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::start);
    waitUntil(
        "the controllers record a start of the whole cluster",
        () -> cluster.getImage().getHistory().getColdStartId() != 0);
    cluster.network.heal();
    cluster.awaitInSync();

    assertNoHold();
  }

  @Test
  void oneSurvivingControllerPreventsAHold() {
    startWithEvictedHistory();
    List<Integer> nodeIds = List.of(1001, 1002, 1, 2, 3);
    nodeIds.forEach(cluster::kill);
    nodeIds.forEach(cluster::start);
    cluster.awaitInSync();

    assertNoHold();
  }

  private void assertHoldUntilRelease() {
    assertThat(BROKER_IDS).allMatch(brokerId -> getStats(brokerId).holdsDeletions());
    int requestCount = getBucket(1).requests.size();
    cluster.scheduler.runForMillis(DELETION_MILLIS);
    assertThat(getBucket(1).requests.stream().skip(requestCount))
        .noneMatch(request -> request.startsWith("LIST"));

    buckets.values().forEach(SimulatedObjectStore::releaseDeletions);
    waitUntil("the objects are deleted", () -> listAllDataKeys().isEmpty());
    assertThat(BROKER_IDS).noneMatch(brokerId -> getStats(brokerId).holdsDeletions());
  }

  private void assertNoHold() {
    deleteTopic();
    waitUntil("the objects are deleted", () -> listAllDataKeys().isEmpty());
    assertThat(BROKER_IDS).noneMatch(brokerId -> getStats(brokerId).holdsDeletions());
  }

  private void restartCluster() {
    takeBackup();
    restoreBackup();
  }

  private void restartEachRegion() {
    for (int brokerId : BROKER_IDS) {
      List<Integer> nodeIds = List.of(1000 + brokerId, brokerId);
      nodeIds.forEach(cluster::kill);
      nodeIds.forEach(cluster::start);
      cluster.scheduler.runForMillis(20_000);
    }
  }

  /** Waits first until the owner records have the current start. */
  private void appendAndEvictRecords() {
    cluster.scheduler.runForMillis(15_000);
    appendRecords(1, 30);
    awaitEviction(1, 2, 3);
  }

  private List<String> listAllDataKeys() {
    return buckets.values().stream().flatMap(bucket -> bucket.listDataKeys().stream()).toList();
  }
}
