package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.Permit;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.partition.remote.BucketOwner;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Only a proven loss is a gap, and no failure of a bucket loses a record. */
class BucketFaultTest extends TieredFixture {
  enum Damage {
    DELETED,
    TRUNCATED,
    FLIPPED_BLOCK,
    FLIPPED_INDEX,
    SWAPPED
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSAL", "TIMEOUT"})
  void failedBucketIsNoGapAndItsRegionReadsFromAnother(Fault fault) {
    startWithEvictedHistory();
    getBucket(1).faults = _ -> fault;
    appendRecords(1, 30);
    assertRecords(1);
    awaitState(1, BucketState.UNAVAILABLE);
    restartBroker(1);
    cluster.awaitInSync();
    assertRecords(1);

    assertThat(getCopiedBytes(1)).isZero();
    assertThat(getLocalBytes(1)).isGreaterThan(9_000);
    waitUntil("the backlog is reported", () -> getStats(1).pendingBytes() > 9_000);
    getBucket(1).faults = _ -> Fault.NONE;
    awaitEviction(1);
    awaitState(1, BucketState.HEALTHY);
    assertThat(getStats(1).lostObjectCount()).isZero();
  }

  @Test
  void regionsWithoutTheirBucketsMayRestartButTheLastWithOneMayNot() {
    startWithEvictedHistory();
    List.of(1, 2).forEach(id -> getBucket(id).faults = _ -> Fault.REFUSAL);
    List.of(1, 2).forEach(id -> awaitState(id, BucketState.UNAVAILABLE));
    cluster.scheduler.runForMillis(3_000);

    for (PermitRequest request :
        List.of(
            new PermitRequest(3, false, false, "test"),
            new PermitRequest(1, true, false, "test"))) {
      long permitId = admin.requestPermit(request);
      cluster.scheduler.runForMillis(GateFixture.BLOCKED_MILLIS);
      assertThat(admin.getPermit(permitId).describeBlockers())
          .contains("cannot read its region's bucket");
      admin.withdrawPermit(permitId);
    }
    long permitId = admin.requestPermit(1);
    waitUntil(
        "the permit is granted", () -> admin.getPermit(permitId).state() == Permit.State.GRANTED);
  }

  @Test
  void hungBucketsDelayNoOtherTopicAndGiveNoWrongAnswer() {
    startWithEvictedHistory();
    admin.createTopic("orders", 1);
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    cluster.scheduler.runForMillis(10_000);
    load.stop();
    restartBroker(1);
    cluster.awaitInSync();
    buckets.values().forEach(bucket -> bucket.faults = _ -> Fault.TIMEOUT);
    List<ReadResult> reads = new ArrayList<>();
    List<OffsetResult> lookups = new ArrayList<>();
    this.<Boolean>callPartition(
        1,
        (host, done) -> {
          for (int i = 0; i < 1_000; i++) {
            host.read(groupId, i % 300, 1 << 20, 100, reads::add);
            host.listOffset(groupId, 0, lookups::add);
          }
          done.accept(true);
        });
    cluster.scheduler.runForMillis(500);

    long startMillis = cluster.scheduler.getNowMillis();
    long tieredGroupId = groupId;
    groupId = cluster.getPartition("orders", 0).groupId();
    assertThat(readBatches(1, 0).batches()).isNotEmpty();
    assertThat(findOffset(1, 0).offset()).isZero();
    assertThat(cluster.scheduler.getNowMillis() - startMillis).isLessThan(200);
    groupId = tieredGroupId;
    waitUntil("all are answered", () -> reads.size() + lookups.size() == 2_000);
    assertThat(reads)
        .allMatch(read -> read.error() == PartitionError.NONE && read.sizeBytes() == 0);
    assertThat(lookups).allMatch(lookup -> lookup.error() == PartitionError.UNAVAILABLE);
  }

  @ParameterizedTest
  @EnumSource
  void readRepairsADamagedObjectFromTheOtherRegions(Damage damage) {
    startWithEvictedHistory();
    restartBroker(1);
    cluster.awaitInSync();
    damageObject(getBucket(1), damage);
    assertRecords(1);
    awaitEviction(1);

    assertThat(getStats(1).lostObjectCount()).isEqualTo(1);
    assertThat(getCopiedBytes(1)).isBetween(1L, 50_000L);
    cluster.scheduler.runForMillis(5_000);
    replaceDisk(1);
    awaitEviction(1);
    List.of("b", "c").forEach(region -> buckets.get(region).faults = _ -> Fault.REFUSAL);
    assertRecords(1);
    assertThat(getStats(1).lostObjectCount() + getCopiedBytes(1)).isZero();
  }

  @Test
  void damageInTransitIsNoLoss() {
    startWithEvictedHistory();
    Set<Integer> damagedRanges = new HashSet<>();
    getBucket(1).rangeFilter =
        bytes -> {
          bytes[0] ^= damagedRanges.add(Arrays.hashCode(bytes)) ? 1 : 0;
          return bytes;
        };

    assertRecords(1);
    assertThat(damagedRanges).isNotEmpty();
    assertThat(getStats(1).lostObjectCount()).isZero();
  }

  @Test
  void auditFindsAMissingObjectThatNobodyReads() {
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    damageObject(getBucket(1), Damage.DELETED);

    waitUntil("the object is missed", () -> getStats(1).lostObjectCount() == 1);
    awaitEviction(1);
    assertThat(getCopiedBytes(1)).isPositive();
  }

  @Test
  void segmentStaysUntilItsObjectIsReadable() {
    startCluster();
    alterTopic("local.retention.ms", -1);
    appendRecords(1, 300);
    cluster.scheduler.runForMillis(30_000);
    damageObject(getBucket(1), Damage.DELETED);
    alterTopic("local.retention.ms", 0);
    awaitEviction(1);

    assertThat(getStats(1).lostObjectCount()).isEqualTo(1);
    assertRecords(1);
    assertThat(getCopiedBytes(1)).isZero();
  }

  @Test
  void emptiedBucketIsRepairedOnlyAfterAClaim() {
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    getBucket(1).objects.clear();
    assertRecords(1);
    cluster.scheduler.runForMillis(60_000);
    assertThat(getStats(1).state()).isEqualTo(BucketState.UNCLAIMED);
    assertThat(getCopiedBytes(1) + getStats(1).lostObjectCount()).isZero();
    assertThat(getBucket(1).objects).isEmpty();

    getBucket(1).claimBucket("");
    waitUntil("the objects are missed", () -> getStats(1).lostObjectCount() > 0);
    awaitEviction(1);
    List.of("b", "c").forEach(region -> buckets.get(region).faults = _ -> Fault.REFUSAL);
    assertRecords(1);
  }

  @Test
  void uploadWithAnUnknownOutcomeIsRepeatedAndItsLateCopyIsHarmless() {
    startCluster();
    SimulatedObjectStore bucket = getBucket(1);
    bucket.faults = request -> request.matches("PUT .*v1") ? Fault.DELAY : Fault.NONE;
    appendRecords(1, 300);
    awaitState(1, BucketState.FAILING);
    assertThat(getLocalBytes(1)).isGreaterThan(90_000);
    bucket.faults = _ -> Fault.NONE;
    restartBroker(1);
    awaitEviction(1);
    int objectCount = bucket.listDataKeys().size();
    bucket.releaseDelayedRequests();
    replaceDisk(1);
    cluster.scheduler.runForMillis(120_000);

    assertThat(bucket.listDataKeys()).hasSizeGreaterThan(objectCount);
    assertRecords(1);
    assertThat(getCopiedBytes(1)).isZero();
    deleteRecords(1, 300);
    waitUntil("every copy is deleted", () -> bucket.listDataKeys().isEmpty());
  }

  @Test
  void retentionContinuesWhileEveryBucketFails() {
    startWithEvictedHistory();
    buckets.values().forEach(bucket -> bucket.faults = _ -> Fault.REFUSAL);
    BROKER_IDS.forEach(this::restartBroker);
    cluster.awaitInSync();
    appendRecords(1, 30);
    alterTopic("retention.ms", 600_000);
    cluster.scheduler.runForMillis(500_000);
    assertThat(getHost(1).getLogStartOffset(groupId)).isZero();

    waitUntil(
        "the disks are freed", () -> BROKER_IDS.stream().allMatch(id -> getLocalBytes(id) == 0));
    assertThat(getHost(1).getLogStartOffset(groupId)).isEqualTo(330);
  }

  @Test
  void emptyDiskWaitsForItsBucketButAReturningDiskDoesNot() {
    startWithEvictedHistory();
    cluster.kill(2);
    appendRecords(1, 300);
    awaitEviction(1, 3);
    getBucket(2).faults = _ -> Fault.REFUSAL;
    cluster.start(2);
    cluster.awaitInSync();
    assertThat(getCopiedBytes(2)).isGreaterThan(90_000);

    replaceDisk(2);
    cluster.scheduler.runForMillis(60_000);
    assertThat(hasGaps(2)).isTrue();
    assertThat(getCopiedBytes(2)).isZero();
    assertRecords(2);
    getBucket(2).faults = _ -> Fault.NONE;
    awaitEviction(2);
    cluster.awaitInSync();
    assertRecords(2);
  }

  @Test
  void fullDiskUploadsAndEvictsOnceItsBucketReturns() {
    lowFreeBytes = 512 << 10;
    startCluster();
    alterTopic("local.retention.ms", -1);
    getBucket(3).faults = _ -> Fault.REFUSAL;
    appendRecords(1, 1_500);
    cluster.scheduler.runForMillis(15_000);
    cluster.getDisk(3).setFreeBytes(0);
    waitUntil("the disk is full", () -> cluster.getProcess(3).storage().getWal().isFull());
    appendRecords(1, 90);

    getBucket(3).faults = _ -> Fault.NONE;
    waitUntil("the disk has space", () -> !cluster.getProcess(3).storage().getWal().isFull());
    cluster.awaitInSync();
    assertRecords(3);
  }

  @Test
  void repairWaitsForUploadsWhileSpaceIsLow() {
    lowFreeBytes = Long.MAX_VALUE;
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    cluster.getDisk(1).setFreeBytes(1 << 30);
    getBucket(1).faults = request -> request.matches("PUT .*v1") ? Fault.REFUSAL : Fault.NONE;
    appendRecords(1, 30);
    waitUntil("an upload is pending", () -> getStats(1).pendingBytes() > 0);
    damageObject(getBucket(1), Damage.DELETED);
    cluster.scheduler.runForMillis(60_000);
    assertThat(hasGaps(1)).isTrue();
    assertThat(getCopiedBytes(1)).isZero();
    assertRecords(1);

    getBucket(1).faults = _ -> Fault.NONE;
    awaitEviction(1);
    assertRecords(1);
  }

  @Test
  void uploadsContinuePastAGapThatNoRegionCanFill() {
    auditIntervalMillis = 30_000;
    startWithEvictedHistory();
    Map<String, byte[]> backup = new TreeMap<>(getBucket(2).objects);
    buckets.values().forEach(bucket -> bucket.listDataKeys().forEach(bucket.objects::remove));
    waitUntil("all have a gap", () -> BROKER_IDS.stream().allMatch(this::hasGaps));
    appendRecords(1, 30);
    waitUntil("the new records are evicted", () -> getLocalBytes(1) == 0);
    assertThat(admin.getStatus().underReplicatedCount()).isEqualTo(1);
    assertThat(findOffset(1, 0).error()).isEqualTo(PartitionError.UNAVAILABLE);

    backup.remove(BucketOwner.KEY);
    getBucket(2).objects.putAll(backup);
    awaitEviction(1, 2, 3);
    assertRecords(1, 2, 3);
  }

  private static void damageObject(SimulatedObjectStore bucket, Damage damage) {
    List<String> keys = bucket.listDataKeys();
    String key = keys.get(keys.size() / 2);
    byte[] content = bucket.objects.get(key);
    switch (damage) {
      case DELETED -> bucket.objects.remove(key);
      case TRUNCATED -> bucket.objects.put(key, Arrays.copyOf(content, content.length / 2));
      case FLIPPED_BLOCK -> content[content.length / 3] ^= 1;
      case FLIPPED_INDEX -> content[content.length - 9] ^= 1;
      case SWAPPED ->
          bucket.objects.put(
              key, Arrays.copyOf(bucket.objects.get(keys.getFirst()), content.length));
    }
  }
}
