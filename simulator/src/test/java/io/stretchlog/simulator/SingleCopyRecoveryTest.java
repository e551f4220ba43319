package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Partition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from a single copy does what its plan showed, and ends with a leader. */
class SingleCopyRecoveryTest extends GateFixture {
  @Test
  void planThatHasChangedIsNotExecuted() {
    startCluster(1);
    cluster.kill(3);
    cluster.scheduler.runForMillis(5_000);
    RecoveryInfo plan = admin.recoverFromSingleCopy(1, false);
    assertThat(plan.partitions()).isEmpty();
    cluster.kill(2);
    cluster.scheduler.runForMillis(5_000);

    assertThat(admin.sendRecovery(1, plan.planId()).error()).isEqualTo(ControllerError.CONFLICT);
    assertThat(
            admin
                .call(
                    "POST", "/v1/recoveries", Map.of("survivorBrokerId", 1, "acceptDataLoss", true))
                .error())
        .isEqualTo(ControllerError.INVALID_REQUEST);
    assertThat(cluster.getImage().getPartitions())
        .allMatch(partition -> partition.recoveryGeneration() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void brokersMayStartOnEmptyDisksAfterTheRecovery(boolean doBothStart) {
    startCluster(1);
    load.stop();
    cluster.scheduler.runForMillis(2_000);
    long groupId = cluster.getPartition("orders", 0).groupId();
    Map<Long, String> records = load.readPartition(1, groupId);
    List.of(2, 3).forEach(cluster::kill);
    List.of(2, 3).forEach(cluster::wipeDisk);
    cluster.scheduler.runForMillis(5_000);
    admin.recoverFromSingleCopy(1, true);

    (doBothStart ? List.of(2, 3) : List.of(2)).forEach(cluster::start);
    load = new SimulatedLoad(cluster, "orders");
    load.awaitWritesToAllPartitions(15_000);
    if (!doBothStart) {
      cluster.start(3);
    }
    load.stop();
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitInSync();
    assertThat(load.readPartition(3, groupId)).isNotEmpty().containsAllEntriesOf(records);
  }

  @Test
  void leadersReturnToTheirRegionsAfterTheRecovery() {
    startCluster(1);
    load.stop();
    List<Partition> partitions = List.copyOf(cluster.getImage().getPartitions());
    List.of(2, 3).forEach(cluster::kill);
    cluster.scheduler.runForMillis(5_000);
    admin.recoverFromSingleCopy(1, true);

    List.of(2, 3).forEach(cluster::start);

    cluster.waitUntil(
        "every partition has its former leader",
        () ->
            partitions.stream()
                .allMatch(
                    each -> cluster.findLeader(each.groupId()) == each.preferredLeaderNodeId()),
        60_000);
  }

  @Test
  void brokerWithANewIdMayReplaceALostOneAfterTheRecovery() {
    startCluster(1);
    load.stop();
    cluster.scheduler.runForMillis(2_000);
    long groupId = cluster.getPartition("orders", 0).groupId();
    Map<Long, String> records = load.readPartition(1, groupId);
    List.of(2, 3).forEach(cluster::kill);
    cluster.scheduler.runForMillis(5_000);
    admin.recoverFromSingleCopy(1, true);

    cluster.start(5);
    cluster.scheduler.runForMillis(10_000);
    admin.call("POST", "/v1/brokers/2/decommission", null);

    load = new SimulatedLoad(cluster, "orders");
    load.awaitWritesToAllPartitions(15_000);
    load.stop();
    cluster.scheduler.runForMillis(10_000);
    assertThat(load.readPartition(5, groupId)).isNotEmpty().containsAllEntriesOf(records);
  }

  @Test
  void survivorMayBeDecommissionedBeforeTheOtherBrokersStartOnEmptyDisks() {
    startCluster(1);
    load.stop();
    cluster.scheduler.runForMillis(2_000);
    long groupId = cluster.getPartition("orders", 0).groupId();
    Map<Long, String> records = load.readPartition(1, groupId);
    List.of(2, 3).forEach(cluster::kill);
    List.of(2, 3).forEach(cluster::wipeDisk);
    cluster.start(4);
    cluster.scheduler.runForMillis(5_000);
    admin.recoverFromSingleCopy(1, true);
    assertThat(admin.call("POST", "/v1/moves", new MoveInfo.Request("orders", 0, 4)).error())
        .isEqualTo(ControllerError.INVALID_REPLICA_ASSIGNMENT);
    assertThat(admin.call("POST", "/v1/brokers/1/decommission", null).error())
        .isEqualTo(ControllerError.NONE);
    cluster.scheduler.runForMillis(5_000);

    List.of(2, 3).forEach(cluster::start);

    cluster.waitUntil(
        "broker 1 has no replica",
        () -> !cluster.getImage().getPartition(groupId).hasMemberOn(1),
        60_000);
    assertThat(load.readPartition(4, groupId)).isNotEmpty().containsAllEntriesOf(records);
  }

  @Test
  void secondLossOfTwoDisksNeedsANewPlan() {
    startCluster(1);
    List.of(2, 3).forEach(cluster::kill);
    cluster.scheduler.runForMillis(5_000);
    admin.recoverFromSingleCopy(1, true);
    List.of(2, 3).forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);
    cluster.awaitInSync();

    List.of(2, 3).forEach(cluster::kill);
    List.of(2, 3).forEach(cluster::wipeDisk);
    List.of(2, 3).forEach(cluster::start);
    cluster.scheduler.runForMillis(30_000);
    ClusterStatus status = admin.getStatus();
    assertThat(status.leaderlessCount()).isEqualTo(status.partitionCount());
  }
}
