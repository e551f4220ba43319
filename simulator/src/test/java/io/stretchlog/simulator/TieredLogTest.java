package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.ControllerError;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Upload, eviction, adoption and retention, with buckets that work. */
class TieredLogTest extends TieredFixture {
  @Test
  void eachRegionServesEvictedHistoryFromItsBucketAlsoAfterARestart() {
    startWithEvictedHistory();
    BROKER_IDS.forEach(this::restartBroker);
    cluster.awaitInSync();
    assertThat(alterTopic("local.retention.ms", 3_600_000)).isEqualTo(ControllerError.NONE);
    appendRecords(2, 30);

    assertRecords(1, 2, 3);
    for (int brokerId : BROKER_IDS) {
      assertThat(cluster.getProcess(brokerId).getPartitionStats().gapReadCount()).isZero();
      assertThat(getCopiedBytes(brokerId)).isZero();
      assertThat(getStats(brokerId).readBytes()).isPositive();
    }
    cluster.scheduler.runForMillis(30_000);
    assertThat(getStats(1).pendingBytes()).isZero();
    assertThat(getLocalBytes(1)).as("what local.retention.ms keeps").isGreaterThan(9_000);
    List.of(3, 1003).forEach(cluster::kill);
    assertRecords(1, 2);
  }

  @Test
  void emptyDiskAdoptsTheObjectsAndCopiesOnlyTheRest() {
    startWithEvictedHistory();
    List<String> keys = getBucket(3).listDataKeys();
    cluster.kill(3);
    appendRecords(1, 30);
    awaitEviction(1, 2);
    cluster.wipeDisk(3);
    cluster.start(3);
    cluster.awaitInSync();
    awaitEviction(3);

    assertThat(getCopiedBytes(3)).as("30 of 330 records").isBetween(9_000L, 12_000L);
    assertThat(getBucket(3).listDataKeys()).containsAll(keys).hasSize(keys.size() + 1);
    assertRecords(3);
  }

  @Test
  void targetOfAMoveAdoptsTheObjectsAndTheSourceLeavesThem() {
    startWithEvictedHistory();
    List<String> keys = getBucket(1).listDataKeys();
    cluster.start(4);
    cluster.awaitInSync();
    assertThat(admin.startMove(TOPIC, 0, 4).error()).isEqualTo(ControllerError.NONE);
    waitUntil("the source is deleted", () -> !getHost(1).hasReplica(groupId));
    cluster.scheduler.runForMillis(120_000);

    assertThat(getCopiedBytes(4)).isZero();
    assertThat(getBucket(4).listDataKeys()).isEqualTo(keys);
    assertThat(getStats(1).objectCount()).isZero();
    assertRecords(4, 1);
  }

  @Test
  void regionWithoutABucketKeepsEverythingAndCanCopyFromObjects() {
    buckets.remove("c");
    startCluster();
    appendRecords(1, 300);
    awaitEviction(1, 2);
    replaceDisk(3);
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitInSync();

    assertThat(getLocalBytes(3)).isGreaterThan(90_000);
    assertRecords(3);
  }

  @Test
  void lookupAfterDeleteRecordsInsideAnObjectFindsTheFirstRetainedRecord() {
    startWithEvictedHistory();
    deleteRecords(1, 151);
    waitUntil(
        "the objects below the log start are deleted",
        () -> getBucket(2).listDataKeys().stream().allMatch(key -> parseKey(key).toOffset() > 151));

    assertThat(parseKey(getBucket(2).listDataKeys().getFirst()).fromOffset()).isLessThan(151);
    assertThat(readBatches(2, 150).error()).isEqualTo(PartitionError.OFFSET_OUT_OF_RANGE);
    assertRecords(1, 2, 3);
  }

  @Test
  void retentionBySizeCountsAnOffsetOnceThatIsOnTheDiskAndInObjects() {
    startCluster();
    alterTopic("local.retention.ms", -1);
    appendRecords(1, 300);
    cluster.scheduler.runForMillis(30_000);
    long sizeBytes = getLocalBytes(1);
    assertThat(BROKER_IDS).allMatch(id -> getStats(id).storedBytes() > sizeBytes / 3);

    alterTopic("retention.bytes", sizeBytes);
    cluster.scheduler.runForMillis(30_000);
    assertRecords(1);
    alterTopic("local.retention.ms", 0);
    awaitEviction(1, 2, 3);
    alterTopic("retention.bytes", sizeBytes / 2);
    waitUntil("the log start advances", () -> getHost(1).getLogStartOffset(groupId) > 0);

    assertThat(getHost(1).getLogStartOffset(groupId)).isBetween(50L, 150L);
  }

  @Test
  void retentionByTimeDeletesOnlyExpiredObjects() {
    startWithEvictedHistory();
    cluster.scheduler.runForMillis(200_000);
    appendRecords(1, 30);
    alterTopic("retention.ms", 200_000);
    records.headMap(300L).clear();

    waitUntil(
        "only the new records have objects",
        () ->
            buckets.values().stream()
                .flatMap(bucket -> bucket.listDataKeys().stream())
                .allMatch(key -> parseKey(key).fromOffset() >= 300));
    awaitEviction(1, 2, 3);
    assertThat(getHost(1).getLogStartOffset(groupId)).isEqualTo(300);
    assertRecords(1, 2, 3);
  }

  @Test
  void futureTimestampDoesNotDelayTheEviction() {
    startCluster();
    alterTopic("local.retention.ms", 60_000);
    timestampOffsetMillis = 3_600_000;
    appendRecords(1, 3);
    timestampOffsetMillis = 0;
    appendRecords(1, 300);
    cluster.scheduler.runForMillis(50_000);
    assertThat(BROKER_IDS).allMatch(id -> getLocalBytes(id) > 90_000);

    cluster.scheduler.runForMillis(30_000);

    assertThat(BROKER_IDS).allMatch(id -> getLocalBytes(id) == 0);
    assertRecords(1, 2, 3);
  }

  @Test
  void recreatedTopicHasOnlyItsOwnObjects() {
    startWithEvictedHistory();
    List<String> oldKeys = getBucket(2).listDataKeys();
    getBucket(2).objects.put("notes/readme", new byte[1]);
    getBucket(2).faults = request -> request.startsWith("DELETE") ? Fault.REFUSAL : Fault.NONE;
    deleteTopic();
    createTopic();
    appendRecords(1, 90);
    awaitEviction(1, 2, 3);
    replaceDisk(2);
    awaitEviction(2);
    assertThat(getBucket(2).listDataKeys()).containsAll(oldKeys);
    assertRecords(2);

    getBucket(2).faults = _ -> Fault.NONE;
    waitUntil(
        "the old objects are deleted",
        () -> Collections.disjoint(getBucket(2).listDataKeys(), oldKeys));
    assertThat(getBucket(2).objects).containsKey("notes/readme");
    assertRecords(1, 2, 3);
    assertThat(getStats(2).lostObjectCount()).isZero();
  }

  @Test
  void disabledCopyStopsUploadsButNotReads() {
    startWithEvictedHistory();
    alterTopic("remote.log.copy.disable", true);
    List<String> keys = getBucket(1).listDataKeys();
    appendRecords(1, 30);
    replaceDisk(1);
    cluster.scheduler.runForMillis(60_000);

    assertThat(getBucket(1).listDataKeys()).isEqualTo(keys);
    assertThat(getLocalBytes(1)).isBetween(9_000L, 12_000L);
    assertRecords(1);
  }

  @Test
  void readersThatExceedTheCacheFetchEachBlockAboutOnce() {
    startCluster();
    appendRecords(1, 1_500);
    awaitEviction(1);
    List<RemoteObject> objects =
        getBucket(1).listDataKeys().stream().map(TieredFixture::parseKey).toList();
    long[] offsets = objects.stream().mapToLong(RemoteObject::fromOffset).toArray();
    long startBytes = getStats(1).readBytes();

    for (boolean hasRead = true; hasRead; ) {
      hasRead = false;
      for (int index = 0; index < offsets.length; index++) {
        long offset = offsets[index];
        if (offset < objects.get(index).toOffset()) {
          ReadResult result =
              callPartition(1, (host, done) -> host.read(groupId, offset, 3_500, 100, done));
          offsets[index] = result.batches().getLast().getEndOffset();
          hasRead = true;
        }
      }
    }

    long storedBytes = objects.stream().mapToLong(RemoteObject::storedBytes).sum();
    assertThat(getStats(1).readBytes() - startBytes).isLessThan(storedBytes * 13 / 10);
  }

  @Test
  void otherTopicsCauseNoRequest() {
    cluster.startAll();
    admin.createTopic("orders", 3);
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    cluster.scheduler.runForMillis(15_000);
    load.verifyAllReplicas();

    assertThat(getBucket(1).requests).containsOnly("GET owner", "PUT owner", "LIST /");
  }
}
