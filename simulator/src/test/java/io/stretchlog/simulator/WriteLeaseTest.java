package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.TestBatches;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The copies on brokers 2 and 3 acknowledge nothing after a recovery from broker 1, although their
 * processes were only paused.
 */
class WriteLeaseTest extends GateFixture {
  private static final List<Integer> ABANDONED_IDS = List.of(2, 3);

  private final List<PartitionError> outcomes = new ArrayList<>();

  @BeforeEach
  void startIdleCluster() {
    startCluster(1);
    load.stop();
  }

  @Test
  void pausedCopiesAcknowledgeNothingWhileNobodyCanTellThem() {
    appendToAbandonedCopies(1);
    assertThat(outcomes).containsOnly(PartitionError.NONE);
    outcomes.clear();
    pauseNodes(ABANDONED_IDS);
    admin.recoverFromSingleCopy(1, true);
    CONTROLLER_IDS.forEach(cluster::kill);
    resumeWithoutTheSurvivor();

    appendToAbandonedCopies(20);
    assertThat(outcomes).isNotEmpty().doesNotContain(PartitionError.NONE);
  }

  @Test
  void recoveryChangesNothingUntilTheLeasesHaveExpired() {
    pauseNodes(ABANDONED_IDS);
    RecoveryInfo plan = admin.recoverFromSingleCopy(1, false);
    assertThat(plan.leaseWaitMillis()).isBetween(55_000L, 57_000L);
    assertThat(plan.unfencedNodeIds()).isEmpty();
    cluster.scheduler.runForMillis(50_000);

    assertThat(ABANDONED_IDS).allMatch(this::holdsWriteLease);
    assertRecoveryIsBlocked(plan.planId(), List.of());

    admin.recoverFromSingleCopy(1, true);
    assertThat(ABANDONED_IDS).noneMatch(this::holdsWriteLease);
  }

  @Test
  void recoveryWaitsForGrantsThatRestartedNodesHaveForgotten() {
    cluster.scheduler.runForMillis(60_000);
    pauseNodes(ABANDONED_IDS);
    List<Integer> grantorIds = List.of(1, 1001, 1002, 1003);
    grantorIds.forEach(cluster::kill);
    grantorIds.forEach(cluster::start);
    cluster.scheduler.runForMillis(15_000);

    assertThat(admin.recoverFromSingleCopy(1, true).partitions()).isNotEmpty();
    assertThat(ABANDONED_IDS).noneMatch(this::holdsWriteLease);
  }

  @ParameterizedTest
  @ValueSource(ints = {1003, 4})
  void unreachableGrantorNeedsTheOperatorsStatementAndAFullWait(int nodeId) {
    cluster.start(4);
    cluster.awaitInSync();
    pauseNodes(List.of(2, 3, nodeId));
    cluster.scheduler.runForMillis(60_000);
    RecoveryInfo plan = admin.recoverFromSingleCopy(1, false);
    assertThat(plan.unfencedNodeIds()).containsExactly(nodeId);
    assertThat(plan.leaseWaitMillis()).isZero();
    assertRecoveryIsBlocked(plan.planId(), List.of());

    cluster.kill(nodeId);
    assertRecoveryIsBlocked(plan.planId(), List.of(nodeId));
    cluster.scheduler.runForMillis(59_000);
    assertRecoveryIsBlocked(plan.planId(), List.of(nodeId));
    cluster.scheduler.runForMillis(2_500);

    assertThat(executePlan(plan.planId(), List.of(nodeId)).parse(RecoveryInfo.class).isExecuted())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerThatRestartsAloneRenewsNoLeaseForAnAbandonedCopy(boolean isDiskWiped) {
    pauseNodes(ABANDONED_IDS);
    admin.recoverFromSingleCopy(1, true);
    CONTROLLER_IDS.forEach(cluster::powerOff);
    if (isDiskWiped) {
      cluster.wipeDisk(1002);
    }
    resumeWithoutTheSurvivor();
    cluster.start(1002);

    appendToAbandonedCopies(20);
    assertThat(cluster.getProcess(2).node().getTransport().isUp(1002)).isTrue();
    assertThat(outcomes).isNotEmpty().doesNotContain(PartitionError.NONE);
  }

  private void pauseNodes(List<Integer> nodeIds) {
    nodeIds.forEach(id -> cluster.getProcess(id).node().pause());
    cluster.scheduler.runForMillis(5_000);
  }

  private void resumeWithoutTheSurvivor() {
    cluster.network.isolateRegion("a");
    ABANDONED_IDS.forEach(id -> cluster.getProcess(id).node().resume());
  }

  private boolean holdsWriteLease(int brokerId) {
    return cluster.getProcess(brokerId).broker().getAgent().holdsWriteLease();
  }

  private void assertRecoveryIsBlocked(String planId, List<Integer> endedNodeIds) {
    assertThat(executePlan(planId, endedNodeIds).error()).isEqualTo(ControllerError.BLOCKED);
    assertThat(cluster.getPartition("orders", 0).recoveryGeneration()).isZero();
  }

  private SimulatedAdmin.Response executePlan(String planId, List<Integer> endedNodeIds) {
    return admin.call(
        "POST", "/v1/recoveries", new RecoveryInfo.Request(1, null, true, planId, endedNodeIds));
  }

  /** Sends one batch a second to each partition, through each of the two brokers. */
  private void appendToAbandonedCopies(int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      for (int brokerId : ABANDONED_IDS) {
        for (long groupId : cluster.getImage().findTopic("orders").groupIds()) {
          appendBatch(cluster.getProcess(brokerId), groupId);
        }
      }
      cluster.scheduler.runForMillis(1_000);
    }
  }

  private void appendBatch(SimulatedProcess broker, long groupId) {
    byte[] batch =
        TestBatches.createBatch(
            TestBatches.createRecord(cluster.scheduler.getWallClockMillis(), "key", "value"));
    broker
        .getOwnerLoop(groupId)
        .execute(() ->
            broker
                .getPartitions(groupId)
                .append(groupId, batch, (error, _) -> outcomes.add(error)));
  }
}
