package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.Permit;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region counts as a copy of the evicted records only while its bucket provably has them. */
class BucketGateTest extends TieredFixture {
  @Test
  void otherRegionsCannotBeLostUntilAnEmptiedBucketIsRepaired() {
    startWithEvictedHistory();
    getBucket(1).objects.clear();
    awaitState(1, BucketState.UNCLAIMED);
    cluster.scheduler.runForMillis(5_000);
    assertThat(listLosableRegions()).containsExactly("a");

    getBucket(1).claimBucket("");
    waitUntil("the bucket has objects", () -> !getBucket(1).listDataKeys().isEmpty());
    awaitEviction(1);
    cluster.scheduler.runForMillis(5_000);
    assertThat(listLosableRegions()).containsExactly("a", "b", "c");
  }

  @Test
  void claimOfAnEmptiedBucketPermitsNoStopBeforeItIsListed() {
    startWithEvictedHistory();
    getBucket(1).objects.clear();
    awaitState(1, BucketState.UNCLAIMED);
    cluster.scheduler.runForMillis(5_000);
    long permitId = admin.requestPermit(2);
    getBucket(1).faults = request -> request.startsWith("LIST") ? Fault.REFUSAL : Fault.NONE;
    getBucket(1).claimBucket("");
    cluster.scheduler.runForMillis(15_000);
    // A request expires 30 s after its last poll.
    admin.getPermit(permitId);
    cluster.scheduler.runForMillis(15_000);
    assertThat(admin.getPermit(permitId).describeBlockers()).contains("has not verified");
    assertThat(listLosableRegions()).containsExactly("a");

    getBucket(1).faults = _ -> Fault.NONE;
    waitUntil(
        "the permit is granted", () -> admin.getPermit(permitId).state() == Permit.State.GRANTED);
    assertThat(getCopiedBytes(1)).isGreaterThan(90_000);
  }

  @Test
  void brokerWithoutItsBucketCopiesTheEvictedRecords() {
    startWithEvictedHistory();
    // The catalog must be durable, and the entries must have left the WAL.
    cluster.scheduler.runForMillis(120_000);
    SimulatedObjectStore bucket = buckets.remove("a");
    restartBroker(1);
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitInSync();
    assertThat(getLocalBytes(1)).isGreaterThan(90_000);
    assertRecords(1);

    List<String> keys = bucket.listDataKeys();
    buckets.put("a", bucket);
    restartBroker(1);
    awaitEviction(1);
    assertThat(bucket.listDataKeys()).isEqualTo(keys);
    assertRecords(1);
  }

  @Test
  void lastCheckFailsSoonAfterABucketHas() {
    startWithEvictedHistory();
    long permitId = admin.requestPermit(2);
    waitUntil(
        "the permit is granted", () -> admin.getPermit(permitId).state() == Permit.State.GRANTED);

    getBucket(1).faults = _ -> Fault.TIMEOUT;
    cluster.scheduler.runForMillis(1_000);

    assertThat(admin.confirmPermit(permitId).result().message()).contains("its region's bucket");
  }

  @Test
  void slowBucketsFailNoLastCheckOfASchedulerThatKeepsAsking() {
    startWithEvictedHistory();
    getBucket(2).latencyMillis = 3_500;
    getBucket(3).latencyMillis = 2_000;
    cluster.scheduler.runForMillis(20_000);
    long permitId = admin.requestPermit(1);
    waitUntil(
        "the permit is granted", () -> admin.getPermit(permitId).state() == Permit.State.GRANTED);

    for (int count = 0; count < 30; count++) {
      assertThat(admin.confirmPermit(permitId).result().message()).isEmpty();
      cluster.scheduler.runForMillis(500);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void moveWaitsForEveryRegionsBucket(int brokerIdWithoutBucket) {
    startMoveToBroker4();
    waitUntil("the target has adopted the objects", () -> getStats(4).objectCount() > 0);
    getBucket(brokerIdWithoutBucket).faults = _ -> Fault.REFUSAL;
    cluster.scheduler.runForMillis(2_000);
    cluster.getProcess(3).node().resume();
    cluster.scheduler.runForMillis(60_000);

    assertThat(admin.listMoves()).singleElement().asString().contains("cannot read its region's");
    assertThat(getLocalBytes(1)).isGreaterThan(90_000);
    getBucket(brokerIdWithoutBucket).faults = _ -> Fault.NONE;
    cluster.awaitInSync();
    assertRecords(4);
  }

  @Test
  void deadBrokerIsDecommissionedWhileAnotherRegionLacksItsBucket() {
    startWithEvictedHistory();
    cluster.start(4);
    cluster.awaitInSync();
    getBucket(2).faults = _ -> Fault.REFUSAL;
    cluster.kill(1);

    admin.call("POST", "/v1/brokers/1/decommission", null);

    waitUntil("the replica has moved", () -> !cluster.getPartition(TOPIC, 0).hasMemberOn(1));
  }

  /** The source has the history on its disk. Broker 3 is paused, so that the move cannot end. */
  private void startMoveToBroker4() {
    startCluster();
    alterTopic("local.retention.ms", -1);
    appendRecords(1, 300);
    cluster.start(4);
    cluster.scheduler.runForMillis(120_000);
    admin.startMove(TOPIC, 0, 4);
    cluster.scheduler.runUntil(
        () ->
            cluster.getProcess(4).findLog(groupId) != null && getHost(4).getEndOffset(groupId) > 0,
        30_000);
    cluster.getProcess(3).node().pause();
  }

  private List<String> listLosableRegions() {
    return admin.getStatus().regions().stream()
        .filter(RegionStatus::canBeLost)
        .map(RegionStatus::name)
        .toList();
  }
}
