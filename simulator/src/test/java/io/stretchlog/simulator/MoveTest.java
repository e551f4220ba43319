package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.storage.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves, and everything that is built from them, on a cluster under load. */
class MoveTest {
  private SimulatedCluster cluster = new SimulatedCluster(6, 2);
  private SimulatedAdmin admin;
  private SimulatedLoad load;

  private void startCluster() {
    cluster.startAll();
    admin = cluster.getAdmin("a");
    admin.createTopic("orders", 8);
    cluster.awaitInSync();
    load = new SimulatedLoad(cluster, "orders");
    cluster.scheduler.runForMillis(2_000);
  }

  /** Returns the other broker of the region of {@code brokerId}. */
  private static int getSibling(int brokerId) {
    return brokerId <= 3 ? brokerId + 3 : brokerId - 3;
  }

  private Partition getPartition() {
    return cluster.getPartition("orders", 0);
  }

  @Test
  void leaderIsMovedAwayAndBackWithoutAFailedSend() {
    startCluster();
    new MajorityChecker(cluster, load);
    int sourceId = getPartition().preferredLeaderNodeId();
    for (int targetId : List.of(getSibling(sourceId), sourceId)) {
      assertThat(admin.startMove("orders", 0, targetId).error()).isEqualTo(ControllerError.NONE);
      cluster.awaitInSync();
      assertThat(getPartition().getReplicaNodeIds())
          .startsWith(targetId)
          .doesNotContain(getSibling(targetId));
      cluster.waitUntil(
          "the source is deleted",
          () ->
              !cluster
                  .getProcess(getSibling(targetId))
                  .listStoredGroupIds()
                  .contains(getPartition().groupId()),
          5_000);
      cluster.waitUntil(
          "the target leads",
          () -> cluster.findLeader(getPartition().groupId()) == targetId,
          30_000);
    }
    load.verifyAllReplicas();
    assertThat(load.getUnacknowledgedCount()).isZero();
    assertThat(load.getLongestWaitMillis()).isLessThan(1_000);
  }

  /** The steps are those of {@link #getMoveStep}. */
  @ParameterizedTest
  @CsvSource({
    "a,0", "a,1", "a,2", "a,3", "a,4", "b,0", "b,1", "b,2", "b,3", "b,4", "c,0", "c,1", "c,2",
    "c,3", "c,4"
  })
  void losingAnyRegionAtAnyStepOfAMoveLosesNothing(String region, int step) {
    startCluster();
    Partition before = getPartition();
    int targetId = getSibling(before.findReplicaInRegion("b").nodeId());
    admin.send("POST", "/v1/moves", new MoveInfo.Request("orders", 0, targetId), response -> {});
    cluster.scheduler.runUntil(() -> getMoveStep(before, targetId) >= step, 30_000);
    assertThat(getMoveStep(before, targetId)).isEqualTo(step);
    cluster.listNodeIds(region).forEach(cluster::powerOff);
    load.awaitWritesToAllPartitions(15_000);
    cluster.scheduler.runForMillis(3_000);
    assertThat(getPartition().replicas())
        .as("the source stays until every new voter is in sync")
        .isEqualTo(before.replicas());
    cluster.listNodeIds(region).forEach(cluster::start);
    load.verifyAllReplicas();
    assertThat(getPartition().getReplicaNodeIds()).contains(targetId);
  }

  /**
   * Returns 0 once the move is recorded, 1 with the learner, 2 once the swap is admitted, 3 when
   * joint, 4 after it.
   */
  private int getMoveStep(Partition before, int targetId) {
    Move move = getPartition().move();
    if (move == null) {
      return -1;
    }
    int step = move.phase() == Move.Phase.SWAPPING ? 2 : 0;
    for (ReplicaId replica : before.replicas()) {
      GroupStatus status =
          cluster
              .getProcess(replica.nodeId())
              .getGroups(before.groupId())
              .getStatus(before.groupId());
      boolean isVoter = status.voters().stream().anyMatch(voter -> voter.nodeId() == targetId);
      step =
          Math.max(
              step,
              isVoter ? (status.outgoingVoters().isEmpty() ? 4 : 3) : status.learners().size());
    }
    return step;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4})
  void cancelledMoveEndsWithOneVoterSet(int step) {
    startCluster();
    Partition before = getPartition();
    int targetId = getSibling(before.findReplicaInRegion("b").nodeId());
    admin.startMove("orders", 0, targetId);
    cluster.scheduler.runUntil(() -> getMoveStep(before, targetId) >= step, 30_000);
    admin.call("DELETE", "/v1/moves/orders/0", null);
    load.verifyAllReplicas();
    boolean hasMoved = getPartition().hasMemberOn(targetId);
    if (step != 2) {
      assertThat(hasMoved).isEqualTo(step == 4);
    }
    assertThat(cluster.getProcess(hasMoved ? getSibling(targetId) : targetId).listStoredGroupIds())
        .doesNotContain(before.groupId());
  }

  @ParameterizedTest
  @ValueSource(strings = {"region cut off", "follower stalled", "follower paused"})
  void nothingMovesWhileAnotherRegionIsNotInSync(String fault) {
    startCluster();
    Partition before = getPartition();
    int followerId = before.findReplicaInRegion("c").nodeId();
    switch (fault) {
      case "region cut off" -> cluster.network.isolateRegion("c");
      case "follower stalled" -> cluster.getDisk(followerId).setStalled(true);
      default -> cluster.getProcess(followerId).node().pause();
    }
    cluster.scheduler.runForMillis(2_000);
    admin.startMove("orders", 0, getSibling(before.findReplicaInRegion("b").nodeId()));

    assertMembersStay(before);
    assertThat(admin.listMoves())
        .singleElement()
        .satisfies(move ->
            assertThat(move.blockers().getFirst().describe())
                .contains("broker " + followerId + " (region c) did not answer"));
  }

  @Test
  void nothingMovesWithoutTheControllerQuorum() {
    startCluster();
    Partition before = getPartition();
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(2_000);
    admin.startMove("orders", 0, getSibling(before.findReplicaInRegion("b").nodeId()));
    List.of(1002, 1003).forEach(cluster::kill);
    cluster.network.heal();

    assertMembersStay(before);
    assertThat(admin.getStatus().isStale()).isTrue();
    cluster.start(1002);
    cluster.waitUntil("the move ends", () -> getPartition().move() == null, 30_000);
  }

  private void assertMembersStay(Partition before) {
    cluster.scheduler.runForMillis(15_000);
    GroupStatus status =
        cluster
            .getProcess(cluster.findLeader(before.groupId()))
            .getGroups(before.groupId())
            .getStatus(before.groupId());
    assertThat(status.learners()).isEmpty();
    assertThat(status.voters()).containsExactlyInAnyOrderElementsOf(before.replicas());
  }

  @Test
  void swapWaitsForAPermitInAnotherRegion() {
    startCluster();
    Partition before = getPartition();
    long permitId = admin.requestPermit(before.findReplicaInRegion("c").nodeId());
    cluster.waitUntil(
        "the grant", () -> admin.getPermit(permitId).state() == Permit.State.GRANTED, 10_000);
    admin.startMove("orders", 0, getSibling(before.findReplicaInRegion("b").nodeId()));
    cluster.scheduler.runForMillis(10_000);
    assertThat(admin.listMoves())
        .singleElement()
        .satisfies(move ->
            assertThat(move.blockers().getFirst().describe()).contains("holds permit " + permitId));
    assertThat(admin.confirmPermit(permitId).result())
        .as("the waiting move must not block the permit in turn")
        .isEqualTo(ControllerResult.SUCCESS);
    int nodeId = before.findReplicaInRegion("c").nodeId();
    cluster.kill(nodeId);
    cluster.start(nodeId);
    load.verifyAllReplicas();
  }

  @Test
  void deadBrokerIsDecommissioned() {
    startCluster();
    cluster.powerOff(2);
    assertThat(admin.call("POST", "/v1/brokers/2/decommission", null).error())
        .isEqualTo(ControllerError.NONE);
    assertThat(admin.call("POST", "/v1/brokers/5/decommission", null).error())
        .isEqualTo(ControllerError.CONFLICT);
    cluster.waitUntil(
        "the decommission ends",
        () -> cluster.getImage().getNode(2).state() == Node.State.DECOMMISSIONED,
        60_000);
    assertThat(cluster.getImage().getPartitions()).allMatch(partition -> partition.hasMemberOn(5));
    load.verifyAllReplicas();
    cluster.start(2);
    cluster.waitUntil(
        "the old replicas are deleted",
        () -> cluster.getProcess(2).listStoredGroupIds().isEmpty(),
        10_000);
    assertThat(cluster.getProcess(2).broker().getAgent().isDraining()).isTrue();
  }

  @Test
  void brokerThatIsMerelyDownIsNeverReplaced() {
    cluster.tuning = cluster.tuning.with(Settings.CONTROLLER_REBALANCE_DELAY_MS, 0);
    startCluster();
    load.stop();
    cluster.powerOff(2);
    long version = cluster.getImage().getVersion();
    cluster.scheduler.runForMillis(600_000);
    assertThat(cluster.getImage().getVersion()).isEqualTo(version);
  }

  @Test
  void addedBrokerReceivesItsShareOfReplicasAndLeaders() {
    cluster.tuning = cluster.tuning.with(Settings.CONTROLLER_REBALANCE_DELAY_MS, 4_000);
    startCluster();
    admin.createTopic("payments", 26);
    cluster.start(7);
    cluster.awaitInSync();
    new MajorityChecker(cluster, load);
    cluster.scheduler.runForMillis(20_000);
    load.verifyAllReplicas();
    assertThat(admin.getStatus().brokers())
        .filteredOn(broker -> broker.region().equals("a"))
        .hasSize(3)
        .allSatisfy(broker -> assertThat(broker.replicaCount()).isBetween(10, 14))
        .allSatisfy(broker -> assertThat(broker.leaderCount()).isBetween(2, 6));
    assertThat(load.getUnacknowledgedCount()).isZero();
  }

  @Test
  void addedBrokerIsFilledAlthoughTheBusiestBrokersReplicasCannotMove() {
    cluster.tuning = cluster.tuning.with(Settings.CONTROLLER_REBALANCE_DELAY_MS, 4_000);
    startCluster();
    load.stop();
    admin.call("POST", "/v1/rebalancing", new MoveInfo.Rebalancing(false));
    admin.call(
        "POST",
        "/v1/topics",
        new TopicInfo.CreateRequest("pinned", 40, Map.of("stretchlog.brokers.per.region", "1")));
    int pinnedId = cluster.getPartition("pinned", 0).replicas().getFirst().nodeId();
    admin.createTopic("payments", 20);
    IntStream.range(0, 20)
        .forEach(index -> admin.startMove("payments", index, pinnedId == 1 ? 4 : 1));
    cluster.start(7);
    cluster.scheduler.runForMillis(10_000);
    admin.call("POST", "/v1/rebalancing", new MoveInfo.Rebalancing(true));
    cluster.scheduler.runForMillis(60_000);
    // The busiest broker has only about 5 replicas of other topics to give.
    assertThat(admin.getStatus().brokers())
        .filteredOn(broker -> broker.id() == 7)
        .singleElement()
        .satisfies(broker -> assertThat(broker.replicaCount()).isGreaterThan(9));
  }

  @Test
  void regionIsRebuiltFromEmptyDisks() {
    startCluster();
    new MajorityChecker(cluster, load);
    for (int nodeId : cluster.listNodeIds("a")) {
      cluster.powerOff(nodeId);
      cluster.wipeDisk(nodeId);
      cluster.start(nodeId);
    }
    cluster.awaitInSync();
    cluster.listNodeIds("b").forEach(cluster::powerOff);
    load.awaitWritesToAllPartitions(15_000);
    cluster.listNodeIds("b").forEach(cluster::start);
    load.verifyAllReplicas();
  }

  @Test
  void restoredDiskRejoinsUnderANewIdentity() {
    startCluster();
    long oldDiskId = cluster.getImage().getNode(2).diskId();
    SimulatedDisk backup = cluster.getDisk(2).copy();
    cluster.scheduler.runForMillis(3_000);
    cluster.kill(2);
    cluster.getDisk(2).restore(backup);
    cluster.start(2);
    cluster.waitUntil("the broker detects the rollback", () -> !cluster.isRunning(2), 10_000);
    cluster.start(2);
    load.verifyAllReplicas();
    assertThat(cluster.getImage().getNode(2).diskId()).isNotEqualTo(oldDiskId);
  }

  @Test
  void diskThatIsLostAgainDuringItsRebuildIsRebuilt() {
    startCluster();
    for (int delayMillis = 1_000; delayMillis < 3_500; delayMillis += 300) {
      cluster.kill(2);
      cluster.wipeDisk(2);
      cluster.start(2);
      cluster.scheduler.runForMillis(delayMillis);
    }
    load.verifyAllReplicas();
  }

  @Test
  void auditRemovesAMemberThatThePlacementDoesNotName() {
    startCluster();
    Partition partition = getPartition();
    cluster.waitUntil(
        "no leadership transfer is due",
        () -> cluster.findLeader(partition.groupId()) == partition.preferredLeaderNodeId(),
        10_000);
    cluster.scheduler.runForMillis(100);
    SimulatedProcess leader = cluster.getProcess(partition.preferredLeaderNodeId());
    ReplicaId foreignReplica =
        cluster
            .getImage()
            .getNode(getSibling(partition.findReplicaInRegion("b").nodeId()))
            .toReplicaId(9);
    leader
        .getOwnerLoop(partition.groupId())
        .execute(() ->
            assertThat(
                    leader
                        .getGroups(partition.groupId())
                        .changeMembership(
                            partition.groupId(), partition.replicas(), List.of(foreignReplica)))
                .isNull());
    cluster.waitUntil(
        "the audit reports the drift",
        () -> cluster.getProcess(1002).controller().getLocalStatus().driftCount() == 1,
        5_000);
    cluster.awaitInSync();
    assertThat(leader.getGroups(partition.groupId()).getStatus(partition.groupId()).learners())
        .isEmpty();
  }

  @Test
  void kafkaReassignmentAndElectionPassTheGate() {
    startCluster();
    List<Integer> brokerIds = getPartition().getReplicaNodeIds();
    int first = brokerIds.get(0);
    int second = brokerIds.get(1);
    int third = brokerIds.get(2);
    assertThat(reassignPartition(List.of(first, getSibling(first), second)))
        .isEqualTo(ControllerError.INVALID_REPLICA_ASSIGNMENT);
    assertThat(reassignPartition(List.of())).isEqualTo(ControllerError.NO_REASSIGNMENT_IN_PROGRESS);
    assertThat(electLeader()).isEqualTo(ControllerError.ELECTION_NOT_NEEDED);
    long permitId = admin.requestPermit(first);
    cluster.waitUntil(
        "the grant", () -> admin.getPermit(permitId).state() == Permit.State.GRANTED, 10_000);
    assertThat(electLeader()).isEqualTo(ControllerError.BLOCKED);
    admin.withdrawPermit(permitId);
    assertThat(reassignPartition(List.of(getSibling(third), first, second)))
        .isEqualTo(ControllerError.NONE);
    load.verifyAllReplicas();
    assertThat(getPartition().getReplicaNodeIds()).startsWith(getSibling(third));
    assertThat(electLeader()).isIn(ControllerError.NONE, ControllerError.ELECTION_NOT_NEEDED);
    cluster.waitUntil(
        "the preferred replica leads",
        () -> cluster.findLeader(getPartition().groupId()) == getSibling(third),
        1_000);
  }

  @Test
  void singleCopyIsRecoveredOnlyOnRequestAndADivergedCopyIsDiscarded() {
    cluster = new SimulatedCluster(7, 1);
    startCluster();
    assertThat(recoverFromSingleCopy(false).partitions()).isEmpty();
    cluster.kill(1);
    cluster.scheduler.runForMillis(5_000);
    load.stop();
    cluster.powerOff(3);
    cluster.kill(2);
    cluster.wipeDisk(2);
    cluster.start(2);
    cluster.start(1);
    cluster.scheduler.runForMillis(15_000);
    RecoveryInfo plan = recoverFromSingleCopy(false);
    assertThat(plan.partitions())
        .hasSize(10)
        .allSatisfy(partition -> assertThat(partition.abandonedBrokerIds()).containsExactly(2, 3));
    assertThat(admin.getStatus().leaderlessCount()).isEqualTo(10);
    Map<Long, String> survived = load.readPartition(1, getPartition().groupId());
    assertThat((long) survived.size())
        .isPositive()
        .isLessThan(load.getAcknowledgedEndOffset(getPartition().groupId()));

    assertThat(recoverFromSingleCopy(true).isExecuted()).isTrue();
    load = new SimulatedLoad(cluster, "orders");
    load.awaitWritesToAllPartitions(15_000);
    cluster.start(3);
    cluster.scheduler.runForMillis(5_000);
    load.verifyAllReplicas();
    assertThat(load.readPartition(3, getPartition().groupId()))
        .containsAllEntriesOf(survived)
        .isEqualTo(load.readPartition(1, getPartition().groupId()));
  }

  private RecoveryInfo recoverFromSingleCopy(boolean acceptDataLoss) {
    return admin.recoverFromSingleCopy(1, acceptDataLoss);
  }

  private ControllerError reassignPartition(List<Integer> brokerIds) {
    return cluster.callController(
        1, (client, callback) -> client.reassignPartition("orders", 0, brokerIds, callback));
  }

  private ControllerError electLeader() {
    return cluster.callController(
        1, (client, callback) -> client.electPreferredLeader("orders", 0, callback));
  }
}
