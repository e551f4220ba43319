package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.remote.BucketOwner;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import io.stretchlog.storage.api.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A bucket outlives a fork of the history; see model/objects.pml. */
class ObjectFencingTest extends TieredFixture {
  @Test
  void objectsOfAnAbandonedHistoryAreNotAdoptedAtReusedOffsets() {
    startWithEvictedHistory();
    cluster.kill(1);
    cluster.scheduler.runForMillis(5_000);
    appendRecords(2, 90);
    awaitEviction(2, 3);
    records.tailMap(300L).clear();
    recoverFromBroker1();
    // The other regions return when the new history has sealed the same offsets.
    cluster.start(3);
    cluster.scheduler.runForMillis(20_000);
    appendRecords(1, 120);
    awaitEviction(1, 3);
    cluster.start(2);
    awaitEviction(2);

    assertRecords(1, 2, 3);
    assertThat(getCopiedBytes(2)).as("120 of 420 records").isBetween(36_000L, 45_000L);
  }

  @Test
  void abandonedReplicaDoesNotDeleteBelowItsOwnLogStart() {
    startWithEvictedHistory();
    List<String> keys = getBucket(2).listDataKeys();
    Map<Long, DecodedRecord> retained = new TreeMap<>(records);
    cluster.kill(1);
    cluster.scheduler.runForMillis(5_000);
    getBucket(2).faults = request -> request.startsWith("LIST") ? Fault.REFUSAL : Fault.NONE;
    deleteRecords(2, 300);
    cluster.scheduler.runForMillis(1_000);
    records.putAll(retained);
    cluster.network.isolateNode(2);
    cluster.kill(3);
    cluster.start(1);
    cluster.scheduler.runForMillis(15_000);
    admin.recoverFromSingleCopy(1, true);

    getBucket(2).faults = _ -> Fault.NONE;
    int requestCount = getBucket(2).requests.size();
    cluster.scheduler.runForMillis(120_000);
    assertThat(getBucket(2).requests.stream().skip(requestCount))
        .anyMatch(r -> r.matches("LIST .+/0/"));
    cluster.network.heal();
    cluster.start(3);
    cluster.scheduler.runForMillis(120_000);
    assertThat(getBucket(2).listDataKeys()).isEqualTo(keys);
    assertRecords(1, 2, 3);
  }

  @Test
  void recoveryDoesNotAbandonAGapThatAnotherRegionsBucketCovers() {
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    List.of(2, 3).forEach(cluster::kill);
    List.of(2, 3).forEach(cluster::wipeDisk);
    getBucket(1).objects.remove(getBucket(1).listDataKeys().get(1));
    waitUntil("the survivor has a gap", () -> hasGaps(1));

    assertThat(admin.recoverFromSingleCopy(1, true).partitions())
        .allMatch(partition -> partition.lostRanges().isEmpty());
    List.of(2, 3).forEach(cluster::start);
    awaitEviction(1, 2, 3);
    cluster.awaitInSync();
    assertRecords(1, 2, 3);
  }

  @Test
  void rangeIsAbandonedOnlyOnceEveryBucketHasBeenListed() {
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    buckets.values().forEach(bucket -> bucket.objects.remove(bucket.listDataKeys().getFirst()));
    waitUntil("all have a gap", () -> BROKER_IDS.stream().allMatch(this::hasGaps));
    getBucket(3).faults = _ -> Fault.REFUSAL;
    restartBroker(3);
    cluster.scheduler.runForMillis(30_000);
    assertThat(admin.recoverFromSingleCopy(1, false).partitions()).isEmpty();

    getBucket(3).faults = _ -> Fault.NONE;
    cluster.scheduler.runForMillis(30_000);
    OffsetRange lost =
        admin.recoverFromSingleCopy(1, true).partitions().getFirst().lostRanges().getFirst();
    assertThat(lost.fromOffset()).isZero();
    records.headMap(lost.toOffset()).clear();
    awaitEviction(1, 2, 3);
    cluster.awaitInSync();
    assertRecords(1, 2, 3);
  }

  @Test
  void rangeIsNotAbandonedWhileALostDisksBucketIsUnlisted() {
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    cluster.kill(3);
    for (int brokerId : List.of(1, 2)) {
      getBucket(brokerId).objects.remove(getBucket(brokerId).listDataKeys().getFirst());
      waitUntil("broker " + brokerId + " has a gap", () -> hasGaps(brokerId));
    }
    cluster.wipeDisk(3);
    cluster.start(3);

    for (int attempt = 0; attempt < 1_000 && hasGaps(1); attempt++) {
      assertThat(admin.recoverFromSingleCopy(1, false).partitions()).isEmpty();
    }
    awaitEviction(1, 2, 3);
    assertRecords(1, 2, 3);
  }

  @Test
  void rangeThatNoBucketHasIsAbandonedOnceALostDisksSuccessorHasListed() {
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    buckets.values().forEach(bucket -> bucket.objects.remove(bucket.listDataKeys().getFirst()));
    waitUntil("all have a gap", () -> BROKER_IDS.stream().allMatch(this::hasGaps));
    replaceDisk(3);
    cluster.scheduler.runForMillis(30_000);

    OffsetRange lost =
        admin.recoverFromSingleCopy(1, true).partitions().getFirst().lostRanges().getFirst();
    records.headMap(lost.toOffset()).clear();
    awaitEviction(1, 2, 3);
    cluster.awaitInSync();
    assertRecords(1, 2, 3);
  }

  @Test
  void recognizedCopyWithTheSameInstanceIdChangesNothingUntilItClaims() {
    startWithEvictedHistory();
    takeBackup();
    Map<String, byte[]> objects = new TreeMap<>(getBucket(1).objects);
    cluster.copiedNodeIds.addAll(NODE_IDS);
    restoreBackup();
    assertRecords(1, 2, 3);
    waitUntil("the copies are confirmed", cluster.copiedNodeIds::isEmpty);
    NODE_IDS.forEach(cluster::kill);
    NODE_IDS.forEach(cluster::start);
    replaceDisk(1);
    cluster.awaitInSync();
    deleteTopic();
    cluster.scheduler.runForMillis(180_000);
    assertThat(getStats(1).state()).isEqualTo(BucketState.NOT_OWNED);
    assertThat(getBucket(1).objects).containsExactlyEntriesOf(objects);

    getBucket(1).claimBucket("");
    waitUntil("the objects are deleted", () -> getBucket(1).listDataKeys().isEmpty());
  }

  @Test
  void copiedControllerInARunningClusterKeepsTheOwner() {
    startWithEvictedHistory();
    for (int controllerId : SimulatedCluster.CONTROLLER_IDS) {
      cluster.kill(controllerId);
      cluster.scheduler.runForMillis(10_000);
      cluster.copiedNodeIds.add(controllerId);
      cluster.start(controllerId);
      cluster.scheduler.runForMillis(20_000);
    }
    appendRecords(1, 30);

    awaitEviction(1, 2, 3);
  }

  @Test
  void unrecognizedCopyDeletesNothingBeforeItsOriginalCanContest() {
    startWithEvictedHistory();
    takeBackup();
    List<String> keys = getBucket(1).listDataKeys();
    // A claim before the start prevents a hold, so only the contest protects the objects.
    getBucket(1).claimBucket("");
    restoreBackup();
    deleteTopic();
    cluster.scheduler.runForMillis(40_000);
    BucketOwner owner = readOwner();
    writeOwner(
        new BucketOwner(
            owner.claimId(),
            "",
            owner.position(),
            /* isContested= */ true,
            /* holdsDeletions= */ false,
            /* recordsColdStarts= */ true));
    cluster.scheduler.runForMillis(180_000);

    assertThat(getStats(1).state()).isEqualTo(BucketState.NOT_OWNED);
    assertThat(getBucket(1).listDataKeys()).isEqualTo(keys);
  }

  @Test
  void runningOwnerContestsARecordThatACopyHasAdvanced() {
    startWithEvictedHistory();
    long version = cluster.getImage().getVersion() + 1;
    writePosition(
        readOwner().position().toBuilder()
            .setBranchId(7)
            .setBranchStartVersion(version)
            .setVersion(version)
            .build());
    cluster.scheduler.runForMillis(15_000);

    assertThat(readOwner().isContested()).isTrue();
  }

  @Test
  void brokerThatLagsBehindTheRecordDoesNotContestIt() {
    startWithEvictedHistory();
    cluster.network.isolateNode(1);
    admin.call("POST", "/v1/topics", new TopicInfo.CreateRequest("later", 1, Map.of()));
    writePosition(cluster.getImage().encodePosition());
    awaitState(1, BucketState.NOT_OWNED);
    cluster.scheduler.runForMillis(30_000);
    cluster.network.heal();
    cluster.scheduler.runForMillis(30_000);

    assertThat(getStats(1).state()).isEqualTo(BucketState.HEALTHY);
  }

  @Test
  void copyOfTheClusterReadsItsOriginalsBucketsAndChangesNothing() {
    startWithEvictedHistory();
    takeBackup();
    instanceId = "drill";
    restoreBackup();
    Map<String, byte[]> objects = new TreeMap<>(getBucket(1).objects);
    awaitState(1, BucketState.NOT_OWNED);
    appendRecords(1, 30);
    cluster.scheduler.runForMillis(30_000);
    assertRecords(1, 2, 3);
    deleteRecords(1, 300);
    cluster.scheduler.runForMillis(120_000);
    deleteTopic();
    cluster.scheduler.runForMillis(120_000);

    assertThat(getBucket(1).objects).containsExactlyEntriesOf(objects);
  }

  @Test
  void restoredClusterKeepsLaterTopicsUntilItClaimsAndNeverServesLaterObjects() {
    startWithEvictedHistory();
    takeBackup();
    long restoredGroupId = groupId;
    Map<Long, DecodedRecord> restoredRecords = new TreeMap<>(records);
    List<String> restoredKeys = getBucket(1).listDataKeys();
    restoreBackup();
    appendRecords(1, 90);
    awaitEviction(1, 2, 3);
    String prefix = restoredKeys.getFirst().substring(0, 37);
    groupId = createLaterTopic();
    appendRecords(1, 30);
    cluster.scheduler.runForMillis(30_000);
    List<String> allKeys = getBucket(1).listDataKeys();
    assertThat(allKeys).anyMatch(key -> !key.startsWith(prefix));

    NODE_IDS.forEach(cluster::kill);
    restoreBackup();
    groupId = restoredGroupId;
    records.clear();
    records.putAll(restoredRecords);
    appendRecords(1, 120);
    cluster.scheduler.runForMillis(120_000);
    assertThat(getStats(1).state()).isEqualTo(BucketState.NOT_OWNED);
    assertThat(getBucket(1).listDataKeys()).isEqualTo(allKeys);

    buckets.values().forEach(bucket -> bucket.claimBucket(""));
    awaitEviction(1, 2, 3);
    waitUntil(
        "the later topic's objects are deleted",
        () -> getBucket(1).listDataKeys().stream().allMatch(key -> key.startsWith(prefix)));
    replaceDisk(1);
    awaitEviction(1);
    assertRecords(1, 2, 3);
  }

  private BucketOwner readOwner() {
    return BucketOwner.parse(getBucket(1).objects.get(BucketOwner.KEY));
  }

  private void writeOwner(BucketOwner owner) {
    getBucket(1).objects.put(BucketOwner.KEY, owner.encode());
  }

  private void writePosition(Wire.MetadataPosition position) {
    writeOwner(
        new BucketOwner(
            readOwner().claimId(),
            "",
            position,
            /* isContested= */ false,
            /* holdsDeletions= */ false,
            /* recordsColdStarts= */ true));
  }

  private long createLaterTopic() {
    Map<String, String> settings = Map.of("remote.storage.enable", "true", "segment.ms", "2000");
    admin.call("POST", "/v1/topics", new TopicInfo.CreateRequest("later", 1, settings));
    cluster.awaitInSync();
    return cluster.getPartition("later", 0).groupId();
  }

  private void recoverFromBroker1() {
    List.of(2, 3).forEach(cluster::kill);
    cluster.start(1);
    cluster.scheduler.runForMillis(15_000);
    admin.recoverFromSingleCopy(1, true);
  }
}
