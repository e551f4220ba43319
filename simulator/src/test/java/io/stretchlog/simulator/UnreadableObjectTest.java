package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An object that its server lists, but cannot return. */
class UnreadableObjectTest extends TieredFixture {
  @Test
  void objectIsNoCopyAfterOneFailedReadAndIsRepaired() {
    startWithoutCachedRecords();
    String key = refuseFirstObject(1);
    readBatches(1, 0);
    cluster.scheduler.runForMillis(3_000);

    assertThat(admin.getStatus().regions())
        .map(RegionStatus::canBeLost)
        .containsExactly(true, false, false);
    long permitId = admin.requestPermit(2);
    cluster.scheduler.runForMillis(5_000);
    assertThat(admin.getPermit(permitId).describeBlockers()).contains("broker 1 (region a)");
    admin.withdrawPermit(permitId);

    waitUntil("the object is lost", () -> getStats(1).lostObjectCount() == 1);
    awaitEviction(1);
    assertThat(getBucket(1).objects).containsKey(key);
    cluster.scheduler.runForMillis(5_000);
    assertThat(admin.getStatus().regions()).allMatch(RegionStatus::canBeLost);
    List.of(2, 3).forEach(brokerId -> getBucket(brokerId).faults = _ -> Fault.REFUSAL);
    assertRecords(1);
  }

  @Test
  void moveWaitsForTheSourcesRepair() {
    startWithoutCachedRecords();
    cluster.start(4);
    cluster.awaitInSync();
    refuseFirstObject(1);
    readBatches(1, 0);

    admin.startMove(TOPIC, 0, 4);
    cluster.awaitInSync();
    awaitEviction(4);

    List.of(2, 3).forEach(brokerId -> getBucket(brokerId).faults = _ -> Fault.REFUSAL);
    assertRecords(4);
  }

  @Test
  void briefFailureIsNoLoss() {
    startWithoutCachedRecords();
    refuseFirstObject(1);
    readBatches(1, 0);
    cluster.scheduler.runForMillis(10_000);

    getBucket(1).faults = _ -> Fault.NONE;
    cluster.scheduler.runForMillis(60_000);

    assertThat(getStats(1).lostObjectCount()).isZero();
    assertThat(admin.getStatus().regions()).allMatch(RegionStatus::canBeLost);
  }

  @Test
  void objectThatFailsInEveryRegionIsAdoptedAgainOnceItIsReadable() {
    startWithoutCachedRecords();
    BROKER_IDS.forEach(this::refuseFirstObject);
    BROKER_IDS.forEach(brokerId -> readBatches(brokerId, 0));
    waitUntil("all have a gap", () -> BROKER_IDS.stream().allMatch(this::hasGaps));
    cluster.scheduler.runForMillis(120_000);

    getBucket(2).faults = _ -> Fault.NONE;

    awaitEviction(1, 2, 3);
    assertRecords(1, 2, 3);
  }

  private void startWithoutCachedRecords() {
    startWithEvictedHistory();
    cluster.scheduler.runForMillis(120_000);
    BROKER_IDS.forEach(this::restartBroker);
    cluster.awaitInSync();
    awaitEviction(1, 2, 3);
  }

  private String refuseFirstObject(int brokerId) {
    String key =
        getBucket(brokerId).listDataKeys().stream()
            .filter(candidate -> parseKey(candidate).fromOffset() == 0)
            .findFirst()
            .orElseThrow();
    getBucket(brokerId).faults =
        request -> request.equals("GET " + key) ? Fault.REFUSAL : Fault.NONE;
    return key;
  }
}
